# A call goes round once more although its peers have answered

- **Found by** CI: a test of `doubt.test.ts` waited over 30 s for the editor to say that a revert is in doubt.
- **Cause:** the TypeScript client prolongs a call once if a health probe answers late, since the silence may have been a slow line. The routine probe of a peer that had
  just answered with 503 counted too, and each further try took 5 s. The new order of peers after a failure made that usual.
- **Fix:** only a call that has had no answer is prolonged.
- **Test:** `a revert whose reply was lost is not said to have changed nothing`, which failed in 3 of 3 runs before.
