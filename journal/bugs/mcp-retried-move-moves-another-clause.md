# MCP made a retried move again, on other clauses

Found by a tester of the round's fixes.

**How it showed.** An agent moved clause 2 after 3 with `renumber`, moved clause 4 away, and repeated the first call. The clauses that now bore 2 and 3 were swapped back.

**Cause.** The fix for [a dropped second move](mcp-second-move-and-pages-of-a-receipt.md) called a move reversed once its run had changed any seam of it. The names were then resolved anew.

**Fix.** Two more things must hold (`relocate::is_reversed`). The run's own moves have parted the passage from the very neighbour that the call named. And the call's names still mean the passages that they meant.
The first alone is not enough: a third clause that is put between the two parts them, and the numbers are still those of others.
Others' moves are supposed away for the first. A trial without that overruled a lawyer who had moved the clause since.
The guide's promise is as it was before that fix.

**Test.** `tests/bugs/mcp_retried_move_moves_another_clause.py`.

**Cost.** Where its run has changed a seam, a repeated move reads the outline twice more, on a copy.
