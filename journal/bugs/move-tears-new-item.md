# A move by clause carried off an item that a lawyer had added beside it

Found by a tester of the clients, at 223dd08, with no fault.

**How it showed.** A lawyer typed `(b) defects.` on the blank line below `2(a)`. An agent whose run was older moved clause 3 to the top, and the item became the contract's first line.

**Cause.** A move takes a gap along and lands in one, but relied only on the two clauses.

**Fix.** It also relies on the blank space at each seam. An edit in it, or a new line at its edge, has the move placed in the present text. Typing at the end of a line still travels with that line.

**Test.** `client_move_tears_new_item.py`.
