# Two copies of one revert left two spaces

**Found by** the judge's kind `twice-differs`, in 2 of 3,000 plain stories.

**How it showed.** One revert gave `broker Rsolve`, and the same revert on two peers at once gave `broker  Rsolve`.

**Cause.** No soft space shows between two letters that one run wrote in a row. There a repair wrote a plain space, and each copy wrote its own.

**Fix.** It keeps a soft space that already lies there, which shows once however many keep it. Where there is none it still writes a plain one.

**Test.** `two-copies-of-a-revert-write-one-space.txt` among the passing stories. **Cost.** None.
