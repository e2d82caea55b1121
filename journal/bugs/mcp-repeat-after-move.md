# MCP doubled a repeated edit, or dropped a wanted one, after a move

Found by a tester of the clients, at 223dd08.

**How it showed.** An agent added a sentence, moved it, and repeated the first call: it stood twice. After A, B, A and a move of the clause, B was dropped as a repeat. So was an edit that the agent had itself reverted.

**Cause.** Whether a run had undone an edit was read from plain texts, in which a move is a deletion. Reverts did not count.

**Fix.** The texts are compared without the run's later moves, and an edit whose words still show anywhere is not undone. One that its author's own reverts hold is.

**Test.** `user_mcp_repeat_after_move.py`.

**Second try.** The fix's tester found that it made a repeat redo an edit which a reviewer had reverted too, so all who hold the edit must be its author. A sentence that is deleted and written back is a move, so the present text is compared as well. `user_mcp_repeat_after_reverts.py`.

**Third try.** That made a repeated deletion take the sentence from the place to which it had been moved, as another tester found. A pasted cut is now judged by the present text alone. `user_mcp_repeated_deletion_follows_move.py`.

That tester then found the same after a reviewer had taken the move back, so a paste that a revert holds undoes nothing: `user_mcp_repeated_deletion_after_revert.py`.

**Open,** and not yet tried. Delete a sentence, write it back, move its clause, and delete it again: the last call is dropped as a repeat. Only the moves after the paste should be left out. `user_mcp_second_deletion_after_move.py`.
