# An undo joined two paragraphs after another run's second revert

- **Found by** the paragraph judge. A join is taken back. The run that wrote the next line is brought back and taken back again, and the undo of the first revert joins two untouched lines.
- **Cause.** An undo writes no repairs if it leads back to the very state before its revert, which was judged by which runs stand taken back. The second revert had ended the repairs of the first.
- **Fix.** Not if a run has been taken back anew since (`undo.rs`).
- **Test.** `an_undo_joins_no_lines_after_a_second_revert_of_the_line_between`.
- **Cost.** Such an undo judges its result, as others do.
