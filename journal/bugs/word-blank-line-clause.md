# A blank line became an empty numbered clause

- **Found by** the tester of the clients, as a lead. Agents part paragraphs by a blank line, and in a Word document each line is a paragraph.
- **Fix.** A replacement or rewrite of numbered paragraphs that had no blank line gets none between its new ones. Edits by offset are unchanged.
- **Test.** `word_blank_line_becomes_a_clause.py`.
