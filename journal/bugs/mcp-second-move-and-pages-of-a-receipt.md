# MCP dropped a move that was made again, and could not page through a receipt

Found by a tester of the clients.

**The move.** An agent moved a clause down and back, edited it, and moved it down and back again. The last move got the second's receipt.
Whether a run had undone an edit was read from a comparison of texts, where the edit of the moved words looked like the move still standing. A move to a third place was no undoing either.
A move is now judged by the characters themselves: it is spent once its run's later moves have parted any that it put side by side (`Document::is_move_superseded`). Others' moves and reverts do not spend it.
Test: `clients_mcp_move_back_is_dropped_as_a_repeat.py`, which also plays 120 seeded moves among edits against a list.

Resolving the move again in the text without the run's later moves was weighed. It needs a Word document's numbers under a supposition, which the engine does not have.

**The pages.** `revert` passed `from` only to a preview, `undo_revert` took none, and `outvoted` ignored it. All follow it now.
Test: `clients_mcp_reverts_next_page_is_its_first.py`.

**Lost edits.** Only a result that succeeded had `lost_changes`, so an agent that quoted lost words was told that a colleague may have edited them. A failure has it too.
Test: `clients_mcp_refusal_is_silent_about_lost_edits.py`.

**Cost.** A repeated move reads the order of the text five times more, on a copy.
