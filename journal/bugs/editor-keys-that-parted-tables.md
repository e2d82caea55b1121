# Keys and pastes that parted a table

Found by the second tester of the fixes (fixes2-7), and as leads by the tester of the clients.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Enter in a heading's cell parted the headings from their table. | The new line went behind the row, as for any other. | Lines go behind the line under the headings. Above other rows, Enter there makes an empty row. |
| Backspace from the line below took the last row's bars. | It left the caret behind the last bar, where Backspace takes back a typed one. | The caret goes into the last cell. |
| A row that was selected and deleted left an empty line. | The selection had no line end. | Rows from amid others take it along. |
| Ctrl-Alt-2 made a row a heading. | Nothing asked. | Rows are passed over. |
| A spreadsheet's cells, pasted in a cell, began a second table. | They came with empty lines and a line under their first row. | They join the table as rows. |
| Cells that were cut and pasted back landed in the first, also in a Word file. | The cut leaves the borders, and the paste brought its own. | A paste at the place of such a cut puts each part back (`pasteBack.ts`). It is a copy, as before. |

**Left as it is.** Enter in any other row still begins an empty line, in which a row can be typed. Word cells that are pasted elsewhere become paragraphs of one cell.

**Test.** `web/tests/cells.test.ts`.

**Cost.** Nothing.
