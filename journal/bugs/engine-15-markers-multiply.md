# engine-15: cuts and pastes of blocks hung a peer

A move has a part for each stretch with one owner, and the markers of earlier moves made stretches of their own. So each move repeated those before it.

A part that holds nothing but such markers is now left out. A move that no request spelt out may have 100 parts, and one change 500 besides the first of each. Past that a paste stays a paste.
The budget counts only what the change writes, since the document's count of markers differs between replicas.

Test: `the_markers_of_blocks_that_are_cut_and_pasted_stay_in_bounds` in `tests/pastes.rs`. Cost: past the budget, pasted text is the paster's.
