# Once one run of a sweep was brought back, the sweep no longer counted for its other runs

Found by a tester of the core. 099a588 has it too.

**How it showed.** A sweep took back two runs, and a reviewer restored the first. The sweep was called `restored`, nobody was named for the second run, and the swept agent could put it back by a revert and an undo.

**Cause.** A revert counted as undone if any of its levels was lifted.

**Fix.** A revert now says which runs it holds. `reverted_by` and the rights of agents go by that. It is `reverted` while it holds any, and has `undone_by` once all are lifted.

**Test.** `sweep_stops_counting_when_one_run_returns.py`.
