# A `remove` outlasted the return of its run

**How it showed.** A tester of the core found it. Two runs in one phrase were taken back together, and a stranded `365` was removed. Bringing back the run that it corrected
gave `over  days` if that run had the greater ID.

**Cause.** A rewrite of a passage held only while the first of its runs, by ID, stood taken back.

**Fix.** It names all of them, and so does the operation that closes the place. When any comes back, the settlement is lifted and the place is open again.

**Test.** `a_removal_goes_when_one_of_its_passages_runs_comes_back`, with both orders of IDs.
