# Their edits of paragraphs broke a Markdown document

- **Found by** the tester of the clients. Their clause 4 in a list of `1.`s made it 1, 1, 1, 4. A split bold paragraph sent out `**`, a deleted first row sent out bars, and a deleted paragraph took our note below it.
- **Cause.** A line's end owned all bytes up to the next line, and the check of the result could only escape their signs.
- **Fix.** Notes and fences stay, marks are closed and opened at a new line end, and a table's rule moves down. The result is then read again, and each line that is not theirs has its signs escaped,
  its number written, and at last its emphasis dropped. One that still differs is in `not_applied`, as when they join two paragraphs across a `[//]:` note.
- **Cost.** Up to four passes over the text in place of one. Such a list has written numbers from then on, until their run is taken back.
- **Tests.** `word_their_new_clause_makes_every_clause_one.py`, `word_their_paragraph_edits_break_markdown.py`, and a seeded one in `retract-word/tests/files/markdown.rs`.
