# revert-8

- **Found by** the tester of the main job. A deleted last sub-clause returned under another heading after its section was moved.
- **Cause.** The move closed at the last line end that showed.
- **Fix.** Hidden lines after moved ones travel if they rank below one of those (`rules/sections.rs`). See [the design](../paragraphs.md).
- **Test.** `tests/bugs/revert_subclause_returns_in_another_section.py`, and `crates/retract-traffic/tests/paragraphs.rs`.
- **Cost.** Ranks are guessed from the text. In Word, a parent that reads as a full sentence takes no hidden sub-clause along.
