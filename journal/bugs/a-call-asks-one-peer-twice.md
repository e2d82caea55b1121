# A call asks one peer twice in its first round

- **Found by** CI: a test of `doubt.test.ts` waited over 30 s for the editor to say that a revert is in doubt.
- **Cause:** the TypeScript client's calls share one order of peers, and each took the first. Another call had moved the dead peer to the back, so this one
  spent its third try on a live peer that had already answered 503 after 5 s.
- **Fix:** a call takes the first peer that it has not passed yet.
- **Test:** `a revert whose reply was lost is not said to have changed nothing` failed in every run before, and passed in 3 of 3 after.
- **A wrong guess came first,** and was committed untried: that a late health probe had prolonged the call. It did not mend the test. It stays, without a test of its own,
  since a call whose peers have answered has no reason to go round again.
