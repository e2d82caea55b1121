# Reverts at the end of a text carried others' words into another clause

- **Found by** the tester of the core, in three forms. After a clause was moved to or from the end, a lawyer's sentence or paragraph went into another clause with the revert, unreported.
  The revert of a new last paragraph took the blank line above a lawyer's. Release e710879b had only the fault with the sentence.
- **Cause.** The last paragraph has fewer line ends than the others, so lines that go there cannot be [turned](../paragraphs.md) to own those after them. They lead with theirs.
  Later text was turned past those ends, or put outside the move, as it is for a moved sentence. The paragraph judge missed it, since its last line has all its ends.
- **Fix.** Text at the end of a line passes no line end that leads later text, and no marker of a move that begins with one (`rules/turns.rs`, `rules/leans.rs`). Lines that are put at the start of such a line are written from the end of the one before.
  A word that is stranded in a new last paragraph keeps the blank line above it (`rules/line_ends.rs`).
- **Tests.** `core_revert_of_a_move_carries_*.py`, `core_revert_takes_a_lawyers_paragraph_break.py`, and three in `lines.rs`, which also type key by key.
- **On the way.** A move whose text had all moved on was taken for one that begins with the next line end. The random moves showed that.
- **Rejected.** Giving the last line its missing ends for the move. A paragraph that is added after those would lose its blank line with the revert.
- **Cost.** Nothing.

## What a tester of that fix found

- **It caused one.** `original` kept line ends that then went back with their move, and stood first in the text. It now keeps none beyond such a move's edge. The test is `revert_of_a_move_puts_blank_lines_first.py`.
- **It missed the other order,** in which the move comes after the edit that is taken back. The move takes the ends before its lines, and leaves their own to the paragraph before.
  If a revert hides those, the repair now keeps them (`a_new_paragraphs_end_stays_if_a_move_to_the_end_has_left_it_to_another`). Blank lines can be left at the end.
- **Fixed later.** If the move took one of a run's line ends, that run's revert takes a blank line. If the ends that it left go back with an earlier move, two clauses are joined, as in e710879b, and nothing hidden could part them.
  The test is `revert_after_a_move_of_the_last_clause_joins_two.py`. Such a move now [takes its own ends](../the-last-line.md).
