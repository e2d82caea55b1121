# K6: a revert by clause lost or doubled a line that had moved over a like one

- **Found by** the generated reverts by clause.
- **Cause.** The comparison shows such a move as an amendment and a deletion, or as two rewrites. Doubt was raised by sizes alone.
- **Fix.** A clause is also in doubt if a line is now nearer to another line's old wording than to its own (`clause_passages/look_alikes.rs`). Wording only raises the question, and selects nothing.
- **Test.** `a_line_that_was_moved_over_a_like_one_is_asked_about`.
- **Tried.** With four fifths of the words in common, 10 of 624 rewrites in place were asked about, and with seven eighths 8. The test allows 6, which were asked before too. So it takes over nine tenths,
  or a phrase if the other line is gone or words were only added or dropped.
- **No fix is possible** for the 3 of 1,704 generated clauses that are left. Each line was moved and wholly reworded, and another took its place. A run that rewrites both in place sends the same bytes, and needs the other answer.
  A line with a tenth or more of its words changed is treated as those are.
- **Cost.** A second call for such a clause, and a comparison of the run's changed lines.

## Later: ask there too

Those 3 were still answered wrongly, in silence. Two lines are now related if each has lost over three words and a third of its words to new ones, and a line is like another's old one with over two thirds of the words in common.
None of the 1,704 clauses is then taken back wrongly, and 815 are asked about where 728 were. So a run that rewrites two lines wholly is asked about, since its bytes are those of the move.
The test's bound on needless questions now leaves those runs out. Of the other 514 clauses in place, none is asked about.

A second reading found those 110 clauses without any bound. They are counted again. Only a question about one of two wholly rewritten lines that offers the right answer is counted apart: 86 of 624, bounded at a seventh.
The other 3 are under the old bound of 1%.
