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
