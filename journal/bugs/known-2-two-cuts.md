# known-2: a line that two people cut was doubled

Also revert-3, check-4 and editor-5. A paste withdrew only its own cut. With another's cut still hiding the text, it wrote a copy, which no revert reached.

A paste that has seen such cuts now releases them and their claims, and is a move (`rules/rivals.rs`). The other's later paste moves the text on, and says `adjusted`.
A rival may have cut blanks beside the text too, which stay deleted.

Test: `two_cuts_of_one_line_give_one_line_that_keeps_its_authors` in `tests/pastes.rs`. In `a_line_that_two_have_cut_is_pasted_whole_and_shows_once` both pastes are now moves, so the
other one's place wins. That test now also requires that the loser is listed, and that a revert reaches the line.

Left: if the two cuts differ in their words and both are pasted, both texts show. Releasing such a rival was tried, and brought back words that it had deleted and the paster never had.
With three people who all move lines, 3 of 4,000 random histories doubled a line even so. Cost: none to speak of.
