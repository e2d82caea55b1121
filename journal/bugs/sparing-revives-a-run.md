# A sparing sweep brought back a run that had been taken back

- **Found by** the tester of the fixes to sweeps.
- **Showed:** Lee takes back an agent, and Kim undoes that. One run is accepted, and the other stands reverted. A sparing sweep of Kim brought that one back.
- **Cause:** a plain sweep revives Lee's take-back, which holds the run. A sparing one keeps it cancelled, and put nothing in its place for a run that another revert held while it planned.
- **Fix:** whatever the plan would lift and a plain sweep would not is taken back too, and is among the runs that a sweep names in place of a step that it leaves.
- **The same kind:** that tester's random histories then left an unaccepted run after two undos. The plan counted on a revert that it went on to cancel, so it now looks at what goes only at its end.
- **Tests:** `sparing_sweep_revives_a_run_that_was_taken_back.py` and `sparing_sweep_leaves_a_run_after_two_undos.py`
- **Cost:** nothing.
