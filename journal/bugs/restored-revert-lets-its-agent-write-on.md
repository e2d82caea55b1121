# After a restore, an agent whose revert said `reverted` could write on

- **Found by** the tester of [the fix that brought it in](restore-takes-later-words.md).
- **How it showed.** An open run was taken back and brought back. A restore then took it out again. The old revert said `reverted`, and the agent's next edit was taken.
- **Cause.** The restore names the run's edits and not the run, so as to spare any that it has not seen. Only a revert of the whole run stopped a writer.
- **Fix.** A run takes no edit while it has once been reverted whole, a restore holds some of it, and none of its edits is in effect. That is just when the old revert reads as standing. It covers the restore of a version from before the run too. An edit that raced the restore stays, and then the revert says `restored` and the run goes on.
- **Tests.** `a_revert_that_a_restore_makes_true_again_stops_its_run`, `record_restore_lets_a_reverted_agent_write_on.py`.
- **Cost.** One look-up for an edit in a run that some revert or Ctrl-Z names, and none in any other.
- **What it broke.** The tester of the fix saw a revert by clause applied in part. It took a run that a restore had stopped for one that had ended, and did not wait for its cut-off writer. It now asks `may_go_on` (`revert_by_clause_is_in_part_after_a_restore.py`).
