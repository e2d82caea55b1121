# Taking back a clause that was moved and changed left its new lines behind

Found by a tester of the engine's fixes, at 7463270. 099a588 has it too.

**How it showed.** One whole text moved clause 4 up and changed $300 to $900 in its second line. After a revert of clause 4, that line stood under clause 1.

**Cause.** The unchanged lines are a move, and the changed one is deleted at the old place and written at the new. A clause was looked for in one place only, so one of those two was left out.

**Fix.** If a move holds the clause's first line, and new lines directly follow it, the unnumbered passages that directly follow its two ends are part of it too.

**Tests.** `a_clause_that_is_moved_and_changed_goes_back_whole`, and `review_moved_clause_leaves_new_lines.py`.

**The first fix caused two bugs,** which its tester found. It took all that followed the move's other end up to the next clause of that depth. With numbers out of order the outline nests them, and a promoted
sub-clause has another depth, so other clauses' edits went too. `review_promoted_clause_takes_others.py`, `review_moved_clause_takes_others.py`.

**Replaced.** 122 of that tester's 920 random clause reverts were still wrong. See [reordered-clause-goes-back-in-part.md](reordered-clause-goes-back-in-part.md).

Other tests have since [replaced](../scripts-that-cases-replaced.md) `review_moved_clause_takes_others.py`, `review_moved_clause_leaves_new_lines.py`, `review_promoted_clause_takes_others.py`.
