# revert-1

- **Found by** the tester of the main job. Enter at the end of an agent's new clause put the lawyer's paragraph into the page header, the next cell or a heading's format.
- **Cause.** The line end was written after the agent's, and so looked like the next paragraph's.
- **Fix.** A turned line end names the one before it as its model, which e710879b also reads (`rules/turns.rs`). See [the design](../paragraphs.md).
- **Test.** `tests/bugs/revert_new_paragraph_lands_in_the_header.py`, and `crates/retract-traffic/tests/paragraphs.rs`.
- **Cost.** Each such Enter is stored whole, with about 30 more bytes.
