# Which line of a rewritten Word table is which cell

**Problem.** The plain text and the numbered view have one line for each paragraph, and nothing between cells. Agents rewrite tables in them all the same. Of 500 seeded rewrites that move, drop and reword rows,
0.6.0 wrote 221 with a value in the wrong cell.

| Option | Outcome |
| --- | --- |
| Refuse whatever changes a table's count of lines | Not built. Dropping a row is ordinary use. |
| Cut the table out by the words around it, and part it into rows of equal length | Not built. Cells have several lines, and an earlier try at such bounds failed on its second seed. |
| Anchor rows on lines that occur once, and search between the anchors | Not built. A table of `Nil` and `100` has no anchors, and the search is quadratic in the gaps. |
| **The cheapest reading of all new lines, by a beam of 12** | Linear. 430 of 500 were right. |

A reading says for each new line which old one it is. To go on in another row costs less than to reword a line, and to empty a cell costs more, so rows move and go whole. Besides the next few lines, it tries those that the next six new lines repeat.
The same search runs again inside a cell that has a table.

| Step | Right |
| --- | --- |
| 0.6.0 | 277 of 500 |
| The search | 430 of 500 |
| Empty cells of an inner table count as lines in the Markdown view | 1,000 of 1,000 |
| With reworded first cells, and lines that come and go within cells, which it was not tuned to | 400 of 400 |
| The same rewrites as one quote, before that used the search | 319 of 400 |
| Afterwards, with all four ways mixed | 1,000 of 1,000 |

**Refused.** A row that has gained as many lines at its edge as it has cells, since that is a new row. One that has gained or lost lines among the reworded lines of several cells, since nothing says which cell is meant.

**A wrong guess** was that only whole texts needed this. Quotes go through the same flat comparison.

A table that keeps its cells and their counts of lines still takes the older path, so that the commonest rewrite is written as before.

**Cost.** One changed value in a table of 10,000 lines took 1.04 s with the search at every line, and 0.12 s once a reading that goes on unchanged for over 12 lines had no rivals. 0.6.0 takes 0.06 s.
Those are single runs on a busy machine, of a debug build against a release build. 2,500 seeds are right.
