# `spare_accepted` removed accepted work that the swept author had brought back

- **Found by** the tester of the core.
- **Showed:** Kim undid a revert of her run, and Lee accepted it. A sparing sweep of Kim took it out, with an empty receipt. So it did with a colleague's run, and with words that her `keep` held.
- **Cause:** edits were spared, but all of the author's steps were cancelled.
- **Fix:** a step is spared if accepted work would go out of effect without it.
- **Test:** `core_sparing_takes_work_accepted_after_an_undo.py`
- **Cost:** a sparing sweep of an author with steps reads the acceptances of runs that were ever reverted.
- **Open** (fixes-4, by the tester of the fixes): a spared undo also leaves others' unaccepted edits that it had brought back. A step can only be cancelled whole. `sweep_spares_unaccepted_runs_beside_an_accepted_one.py` shows it.
