# user-4: taking back one clause took its neighbour too

**Causes.** The guess was that edits are not cut at clause starts. Lines that are only inserted or only deleted were already an operation each. There were three others:

- Passages were parted either before or after a row of line ends, by how the passage began, and the operations could end on the other side.
- A comparison could replace several clauses in one splice.
- A paragraph added to one clause slid past the hidden clause after it, which is user-10.

**Fix.** A passage ends on whichever side of the line ends its operations allow. `clause_cuts.rs` in the service cuts a compared replacement into one splice for each clause, paired by number.
A revert by clause is refused with 409 if a passage in it still holds words outside it, as one from an earlier release can.

**Tests.** `review::clauses_written_or_deleted_in_one_splice_are_a_passage_each`, those in `clause_cuts.rs`, and `user_clause_revert_takes_neighbour.py`.

**Left.** Unnumbered text that one edit puts in place of a whole clause is that clause's replacement, but reads as part of the clause before. Taking that one back restores it.
