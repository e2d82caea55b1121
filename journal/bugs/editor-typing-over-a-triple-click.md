# Typing over a triple-clicked line or cell spoilt the next

Found by a tester of the editor. `$650` over a cell's `$500` scrambled the next row. Words over `(a) …; and` joined `(b)` to them, and a heading became body text.

**Cause.** CodeMirror's triple click selects the whole line with its end. In a table that is the row, and typing replaced the line end too.

**Fix.** `editor/paragraphs.ts`. A triple click selects a cell's words, or a paragraph with its end and the blank line below, so that a cut moves it evenly. What is typed or pasted over
that keeps the line ends. The first try did so for any selection of whole lines, and the seeded test of keys rightly wants one that keys have made replaced just as it shows.

A run with a slowed browser then showed an older fault, for any selection of several lines. Chromium joins the lines and drops a hidden `\r`, and CodeMirror corrects that only
within 50 ms. The caret then landed at the end of the next line. The editor now makes that edit itself.

**Tests.** `web/tests/paragraphs.test.ts`.
