# Keys moved a Markdown table's values to other columns

- **Found by** the tester of the clients. End and `0` gave `| 500 |0`, and two Backspaces joined two cells.
- **Cause.** Bars were drawn as borders, but edited as characters.
- **Fix.** `markup/borders.ts` keeps the caret in a cell, and lets no edit take a row further from the count of columns in the line under the headings. A typed bar in a full row is escaped, pasted lines are joined, and line ends and whole rows go beside the row.
- **Found by seeded edits** of the first fix: a backslash could hide a border, a bar in code became one, and stars of two cells paired. Each cell is now read alone, and a last filter keeps a full row its own bars.
- **Not chosen.** Atomic ranges for borders, which would also move the caret of someone who is typing a row as Markdown.
- **Cost.** To add or remove a column, the line under the headings must be changed first.
- **Test.** `web/tests/tables.test.ts` and `markup/borders.test.ts`.
