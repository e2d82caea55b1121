# revert-6

- **Found by** the tester of the main job. An undo or a racing deletion of the last clause sent a lawyer's new paragraph into the page header.
- **Cause.** Her paragraph ended with the deleted clause's line end.
- **Fix.** Enter at any line's end goes after that end, so her paragraph has its own. Words typed into a restored line keep its end against the undo (`rules/line_ends.rs`). See [the design](../paragraphs.md).
- **Test.** `tests/bugs/revert_undo_sends_a_paragraph_to_the_header.py`, and `crates/retract-traffic/tests/paragraphs.rs`.
- **Cost.** As revert-2.
