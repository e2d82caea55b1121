# user-4: taking back one clause took its neighbour too

**Causes.** The guess was that edits are not cut at clause starts. Lines that are only inserted or only deleted were already an operation each. There were three others:

- Passages were parted either before or after a row of line ends, by how the passage began, and the operations could end on the other side.
- A comparison could replace several clauses in one splice.
- A paragraph added to one clause slid past the hidden clause after it, which is user-10.

**Fix.** A passage ends on whichever side of the line ends its operations allow.
A revert by clause is refused with 409 if a passage in it still holds words outside it, as one from an earlier release can.

**Tests.** `review::clauses_written_or_deleted_in_one_splice_are_a_passage_each`, and `user_clause_revert_takes_neighbour.py`.

**Second try.** Five clauses of a real contract, three of them each rewritten, extended, deleted or left by one whole text, and then one taken back: 69 of 508 stories were wrong or refused.
Two causes are fixed, and `review_clause_revert_takes_deleted_neighbour.py` shows both:

- A replacement that ended before a line end gave the first clause a line end of the second, so a rewritten clause and a deleted one after it were one passage. The line end now goes with the second.
- With hidden clauses put back, a doubled number made the next clause read as part of this one, and its revert deleted two clauses. A passage that shows words outside the present clause is now refused with 409.

**Third try.** A seeded test of such stories, with added clauses, headings and no last line end too, failed 868 of 3,872 times. Cutting a splice after the comparison came too late, since
the words had been matched across clauses by then. `compare/clauses.rs` now pairs the changed clauses first: those that share most of a sentence, and then by number, unless the next
pair shows that numbers have shifted. Words are matched only within a pair, no hunk spans two, and a clause without a partner is deleted or written whole. A deleted clause and a written one
with another number are two passages. `clause_cuts.rs` is gone.

Pairing by number alone, the first guess, would lose every renumbered clause's authors. Asking for half of a sentence's words left 15 failures, all from two sentences that share nine words, so it is
two thirds where no number after them has changed.

**Tests.** `clause_passages::tests` in the service, and `review_clause_revert_crosses_clauses.py`. No story fails, also with the sentences of a real contract.

**Cost.** Changed lines whose words matched across clauses are compared twice. A phrase that a rewrite took from the next clause is the rewriter's.
A sentence that really went from one clause into the next is still one edit of both, and so is a splice by offsets that spans them. Those get the 409.

**Four assertions** on exact splices went with `clause_cuts.rs`. They are back, on the comparison, as `clauses_that_are_replaced_together_are_a_splice_each` in `retract-prose/tests/diff.rs`.
Each clause still has splices of its own, which now spare its number and stop. Where a last clause without a line end goes and the new text ends in one, the deletion takes the line end before it, and the last one is written.

Other tests have since [replaced](../scripts-that-cases-replaced.md) `user_clause_revert_takes_neighbour.py`, `review_clause_revert_crosses_clauses.py`, `review_clause_revert_takes_deleted_neighbour.py`.
