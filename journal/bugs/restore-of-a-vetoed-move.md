# A restore was not exact after an edit had raced a move by copy

- **Found by** the random histories of restores. The reply said `adjusted`.
- **Cause.** An edit of a pasted copy vetoes the move that the deletion of its original makes. A veto counts for good, so taking that edit back left a copy and a deletion.
- **Fix.** The restore withdraws both halves again and names the same markers in a move of its own (`restore/vetoed.rs`). It keeps what showed of the move's spaces and numbers, so it still writes no character.
- **Tests.** `a_restore_reverses_an_edit_that_raced_a_move_by_copy_and_delete`. `restores_in_random_histories_are_exact` now excuses no history.
- **Cost.** Such a restore is tried on a copy first, and would say `adjusted` if its later place among moves gave another text. The new move goes with a revert of the mover's whole run, and not of that passage alone.
  If the restore also takes back later edits of that run, the move is made for good.
