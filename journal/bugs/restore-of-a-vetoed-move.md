# A restore was not exact after an edit had raced a move by copy

- **Found by** the random histories of restores, once in 600. The reply said `adjusted`.
- **Cause.** An edit of a pasted copy vetoes the move that the deletion of its original makes. A veto counts for good, so taking that edit back left a copy and a deletion.
- **Tried.** In commit e213a9d0 the restore withdraws both halves again and names the same markers in a move of its own. The text is then exact, but the move is no longer its mover's.
  It can need only the opening of that run, since every operation of the move is withdrawn. So a revert of its passage or clause misses it, which is worse than this bug.
- **Not built.** A veto that a restore can lift. That changes which characters show, so it would wait for a new format level.
- **Fix.** The restore leaves both halves in effect, and does the move's work with marks: it covers the copy, keeps the original, and names the same markers (`vetoed.rs`). All of that needs the two halves,
  so their revert ends it. Each keep also needs its text's writer. The same serves any claim that a veto has ended. The result is tried on a copy, and if it should still differ, the reply says `adjusted`.
- **Tests.** `a_restore_reverses_an_edit_that_raced_a_move_by_copy_and_delete`. The random histories no longer skip such a case.
- **Cost.** Up to two copies of the document, only if an edit since the version has vetoed an older operation.
