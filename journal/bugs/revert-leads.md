# Four faults beside revert-1 to 10

The tester of the main job gave the last two as leads. The fixer found the first two with other inputs of revert-10.
`tests/bugs/revert_beside_an_emptied_or_last_line.py` tests all four. None has a cost.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A new paragraph shared a Markdown paragraph with a restored one | Enter was turned past the ends of a line that an agent had emptied | It stops before those (`rules/turns.rs`) |
| revert-10 at the end of a text without a last line end | There is no line end to turn past | The new line goes behind the hidden words (`rules/sections.rs`) |
| A sentence was pasted over itself, and the run's words in it were called `already_removed` | Only a plain cut was matched with a paste | A replacement is matched with its own text, and marked `copied` (`review/pasted.rs`) |
| A moved clause was deleted at its new place, and the revert of the move said nothing | A move touches no text | An empty `unread` mark stands where it would be (`review/moves.rs`) |
