# reverts-2

- **Found by** the tester of the fixes for [paragraphs](../paragraphs.md). A section's deleted closing paragraph returned in another section, after the clause above it was moved.
- **Cause.** Plain text ranked below any numbered clause, and so travelled with it.
- **Fix.** It travels only with a heading, or with a clause that the next of its rank follows (`rules/sections.rs`). After a section's last clause nothing tells it from closing words, so it stays.
- **Test.** `tests/bugs/revert_restores_closing_words_in_another_section.py`.
- **A second fault** showed when that rule was tried with blank lines. Each counted as plain text, so only the first hidden item of a moved clause went along, and only with one of its two line ends.
  Blank lines now go with the line before them. The test of both is `hidden_items_and_paragraphs_move_with_their_clause`.
