# user-4: taking back one clause took its neighbour too

**Causes.** The guess was that edits are not cut at clause starts. Lines that are only inserted or only deleted were already an operation each. There were three others:

- Passages were parted either before or after a row of line ends, by how the passage began, and the operations could end on the other side.
- A comparison could replace several clauses in one splice.
- A paragraph added to one clause slid past the hidden clause after it, which is user-10.

**Fix.** A passage ends on whichever side of the line ends its operations allow. `clause_cuts.rs` in the service cuts a compared replacement into one splice for each clause, paired by number.
A revert by clause is refused with 409 if a passage in it still holds words outside it, as one from an earlier release can.

**Tests.** `review::clauses_written_or_deleted_in_one_splice_are_a_passage_each`, those in `clause_cuts.rs`, and `user_clause_revert_takes_neighbour.py`.

**Left.** Unnumbered text that one edit puts in place of a whole clause is that clause's replacement, but reads as part of the clause before. Taking that one back restores it.

**Second try.** Five clauses of a real contract, three of them each rewritten, extended, deleted or left by one whole text, and then one taken back: 69 of 508 stories were wrong or refused.
Two causes are fixed, and `review_clause_revert_takes_deleted_neighbour.py` shows both:

- A replacement that ended before a line end gave the first clause a line end of the second, so a rewritten clause and a deleted one after it were one passage. The line end now goes with the second.
- With hidden clauses put back, a doubled number made the next clause read as part of this one, and its revert deleted two clauses. A passage that shows words outside the present clause is now refused with 409.

Words that the comparison matches across clauses are open: `review_clause_revert_crosses_clauses.py`.
