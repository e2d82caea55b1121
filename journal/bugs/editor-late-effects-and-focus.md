# The editor undid what its user had just done

Found by CI, where a comparison went on showing five differences after "By Ben" was chosen. The rest was found by reading for the same kind.

**Cause.** Preact runs an effect a frame after the drawing that it belongs to. The comparison resets its filter in one, so a choice in between was lost. Thirty other
effects had the same gap, such as the one that listens for a dropped file. Four steps also moved the focus a frame late. The worst was the key for a comment:
what was typed before that frame replaced the selected words in the contract.

**Wrong guess.** That an older answer overwrote a newer one. `Refresher` loads one at a time. Only three calls lacked such a guard: an earlier version, a lost choice in History, and a failure in Send.

**Fix.** `ui/timing.ts` runs every effect, and every move of the focus, in the task that draws, so that no input can come between. Changing each `useEffect` to
`useLayoutEffect` would do the same, but the next one that is written would bring the gap back. A late receipt or settlement leaves the focus in a field, and those three calls drop an old answer.

**Tests.** `web/tests/late.test.ts`.
