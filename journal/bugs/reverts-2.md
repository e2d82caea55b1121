# reverts-2

- **Found by** the tester of the fixes for [paragraphs](../paragraphs.md). A section's deleted closing paragraph returned in another section, after the clause above it was moved.
- **Cause.** Plain text ranked below any numbered clause, and so travelled with it.
- **Fix.** It travels only with a heading (`rules/sections.rs`). So a numbered clause's own hidden last paragraph stays behind.
- **Test.** `tests/bugs/revert_restores_closing_words_in_another_section.py`.
