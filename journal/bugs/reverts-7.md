# reverts-7

- **Found by** the tester of the fixes for [paragraphs](../paragraphs.md). With every run taken back, a split still stood.
- **Cause.** The repair that showed the split's line end did not depend on the deletion of the older one.
- **Fix.** It depends on the edits of all line ends at its seam (`review/repairs/lines.rs`).
- **Test.** `tests/bugs/revert_of_all_runs_leaves_a_split.py`.
