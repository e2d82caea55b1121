# A revert's receipt changed when its run closed

- **Found by** the tester of the record.
- **How it showed.** The revert of an open run that a restore had taken back was not `redundant`. Once the run closed, its retry was.
- **Cause.** It asked whether the run is closed now.
- **Fix.** It asks whether the revert had seen the close, and counts only the edits that it had seen.
- **Test.** `whether_a_revert_after_a_restore_was_redundant_does_not_change_when_its_run_closes`.
