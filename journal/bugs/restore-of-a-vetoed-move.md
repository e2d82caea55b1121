# A restore is not exact after an edit has raced a move by copy

Open. The reply says `adjusted`.

- **Found by** the random histories of restores, once in 600.
- **Cause.** An edit of a pasted copy vetoes the move that the deletion of its original makes. A veto counts for good, so taking that edit back leaves a copy and a deletion.
- **Tried.** In commit e213a9d0 the restore withdraws both halves again and names the same markers in a move of its own. The text is then exact, but the move is no longer its mover's.
  It can need only the opening of that run, since every operation of the move is withdrawn. So a revert of its passage or clause misses it, and so does a revert of the whole run
  if the restore also takes back later edits of it. No reply says so, which is worse than this bug.
- **What would end it.** A veto that a restore can lift. That changes which characters show, so it needs a new format level.
- **Test.** `a_restore_reverses_an_edit_that_raced_a_move_by_copy_and_delete`.
