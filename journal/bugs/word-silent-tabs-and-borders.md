# Their tab stops, languages, widths, borders and labels were in no list

- **Found by** the developer of Word files, who had put these among what saving changes.
- **Cause.** LibreOffice moves borders from a table to its cells, rounds widths, clears default tabs and turns `en` into `en-US`, so the XML cannot be compared as it stands.
- **Fix.** Compare what each cell, paragraph and character comes to (`read/boxes.rs`). A table is listed once. New words are not listed for their language, which is the keyboard's.
- **Limits.** Widths within a point, margins within 7.5 points, and borders that a style gives by a cell's place count as the same. A label that they removed cannot be told from one that was never sent.
- **Test.** `word_some_change_of_theirs_is_silent.py`.
