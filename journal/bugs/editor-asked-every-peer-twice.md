# The editor asked every peer twice before it gave up

- **Found by** CI: `a revert whose reply was lost` needed 26 s of its 30.
- **Cause,** from a log of the page's requests. Five seconds are the test's own lost reply. Two peers then each wait 5 s for the run's writer, and say `unavailable`. The editor repeated the whole round with `stale=true`, which helps only a peer that is catching up.
- **Fix.** `Unreachable` has the codes that peers gave, and the editor repeats a call only after `catching_up` or no answer at all.
- **Test.** `web/src/api/client.test.ts`.
