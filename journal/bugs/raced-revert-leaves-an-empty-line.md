# A revert that races an edit leaves other line ends than one that does not

- **Found by** the judge of drafting, once its peers wrote the servers' repairs.
- **Fixed.** A line end that a server had kept for such a race outlasted the revert's undo. The repair now stands only while that revert does (`raced_lines.rs`). That holds for the revert of a move too.
  The test is `a_join_that_raced_a_revert_is_back_after_its_undo`. It costs nothing.
- **Open.** If the two take the last words of a line between them, it stays empty. A revert hides only lines that it sees emptied, and a server only those that a server had kept. No fix was tried.
  The test is `revert_that_races_a_deletion_leaves_an_empty_line.py`.
