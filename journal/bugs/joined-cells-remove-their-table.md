# Joining two cells removed their table

- **Found by** a tester of Word files.
- **How it showed.** A quote replaced `Hosting⏎Monthly`, a table's only row, by `Hosting Monthly`. The export had a paragraph and no table.
- **Cause.** The cheapest reading of the new lines was that the row had gone and a paragraph had come.
- **Fix.** A new line that has all the words of a lost row's line and its neighbour's, and at most as many others, is a join, and is refused with `read_only`, as in 0.6.0. That also holds if the line was read as a part of the row above. Other words may still take a table's place.
- **Test.** `word_joining_two_cells_removes_their_table.py`. It costs a pass over the lost rows.
