# MCP doubled a repeated edit, or dropped a wanted one, after a move

Found by a tester of the clients, at 223dd08.

**How it showed.** An agent added a sentence, moved it, and repeated the first call: it stood twice. After A, B, A and a move of the clause, B was dropped as a repeat. So was an edit that the agent had itself reverted.

**Cause.** Whether a run had undone an edit was read from plain texts, in which a move is a deletion. Reverts did not count.

**Fix.** The texts are compared without the run's later moves, and an edit whose words still show anywhere is not undone. One that its author's own reverts hold is.

**Test.** `user_mcp_repeat_after_move.py`.

**Second try.** The fix's tester found that it made a repeat redo an edit which a reviewer had reverted too, so all who hold the edit must be its author. A sentence that is deleted and written back is a move, so the present text is compared as well. `user_mcp_repeat_after_reverts.py`.

**Third try.** That made a repeated deletion take the sentence from the place to which it had been moved, as another tester found. A pasted cut is now judged by the present text alone. `user_mcp_repeated_deletion_follows_move.py`.

That tester then found the same after a reviewer had taken the move back, so a paste that a revert holds undoes nothing: `user_mcp_repeated_deletion_after_revert.py`.

**Fourth try.** Delete a sentence, write it back, move its clause, and delete it again: the last call was dropped as a repeat, since the present text had the sentence elsewhere.
So it was if a lawyer moved the clause, or a reviewer reverted any later edit of the run. Leaving out the moves after the paste would have mended only the first.
The history says it without any text: a paste that moves nothing has put its cut back.

The new test then showed the mirror image, which nobody had reported. Writing the sentence back a second time was dropped, because a paste cannot be supposed away.
A paste now counts as undone if its run's later edits are what hides all its words. `user_mcp_second_deletion_after_move.py` has both, with controls.

Still a repeat, with the note that says to pass a new key: a deletion whose sentence went elsewhere, was moved back, and then moved with its clause.
