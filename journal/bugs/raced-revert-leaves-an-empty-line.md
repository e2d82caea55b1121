# A revert that races an edit leaves other line ends than one that does not

- **Found by** the judge of drafting, once its peers wrote the servers' repairs.
- **Fixed.** A line end that a server had kept for such a race outlasted the revert's undo. The repair now stands only while that revert does (`raced_lines.rs`). That holds for the revert of a move too.
  The test is `a_join_that_raced_a_revert_is_back_after_its_undo`. It costs nothing.
- **Fixed later.** If the two took the last words of a line between them, it stayed empty, since a revert hides only lines that it sees emptied. A server now runs the revert's own repair where the two met (`raced_words.rs`),
  and asks each side's version in place of the present. The test is `a_revert_and_a_racing_deletion_that_take_all_of_a_line_leave_no_empty_one`. Only a raced revert pays for it.
