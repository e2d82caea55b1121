# The redo of a restore lifted a reviewer's revert

- **Found by** the tester of the core.
- **Showed:** a person took back an agent's restore. The agent's Ctrl-Z and redo put it in force again.
- **Cause:** a redo was an ordinary undo, which turns the level that all reverts of the restore share.
- **Fix:** a redo cancels its author's own undos and turns no level, so it also loses a race. A revert of the run that had not seen the restore reaches it after such a pair too.
- **Test:** `core_redo_of_a_restore_lifts_a_reviewers_revert.py`
- **Cost:** nothing.
