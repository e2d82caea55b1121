# A reordered clause went back in part

Found by a tester of the engine's fixes, while checking [the fix for moved clauses](moved-clause-leaves-new-lines.md).

**How it showed.** A whole text put clause 3 first and changed its price. A revert of clause 3 removed the new line, and the old one stayed away.

**Cause.** A clause was one range of one text, in which deleted words had been put back. A reordered clause has two places, and the outline of that text nests or misses numbers that are out of order.

**Fix.** For a run that moves, reorders or renumbers, the outline is read from the text without the run. Each head is followed into the present text by its characters, and a rewritten one by its label or words.
Written words count where they are, and deleted lines where they were. The chosen revert is then supposed, and refused with 409 if it would leave a line under a third head or run two lines together. This replaces the earlier fix.

**Tests.** `taking_back_one_of_some_reordered_clauses_leaves_each_whole`. In random reorderings without the fix, about a quarter of 4,100 clause reverts were wrong. Now none is, and 3.5% are refused, mostly because the comparison made one edit of
two clauses' words. Also `review_reordered_clause_goes_back_in_part.py`. Its second case had asked for a refusal or the old order. The redline gives that move to the neighbouring clause, so it now asks for the clause's old words in place.

**Wrong guesses.** A line with any surviving word is not the same line, since the comparison keeps a few common words. Taking back a neighbour's move too saved 1 revert in 100 from refusal, and was dropped because it undoes another clause's passage.

**What cannot be told.** A clause whose number changed, and whose first line shares under half of its words with the old, is a new clause beside a deleted one. So is one whose old line the comparison gave to another clause.
A run that deletes clause 3 and writes an unrelated clause 1 makes the very same change, and there a revert of clause 1 must not restore 3. So no rule serves both: `review_renumbered_and_rewritten_clause_stays_away.py`.

**Cost.** Such a revert reads the whole text up to four times, on a copy off the event loop.

**The fix caused two false refusals,** which testers of the clients found.

| Refused | Cause | Fix | Test |
| --- | --- | --- | --- |
| Every other clause, once a sub-clause had moved to another list | The result's heads were read in one way, and those that it was compared with in another | All three states are read alike | `review_moved_subclause_blocks_others.py` |
| The name that the redline gives a moved clause, where the outline misses its number | That is the clause before it, in which nothing changed | Such a name selects the passages that are listed under it, as before the fix. | `review_moved_clause_refused_by_its_label.py` |

**That name** came from the outline in which the moved text also stands at its old place, so the doubled number was not believed. A move that begins with a clause of the present outline now has that one's name. Test: `review_moved_clause_has_neighbours_label.py`.

**A tester of those fixes found two wrong texts.**

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A revert of an unchanged clause erased the reordered one that was listed under it | The name selected whatever was listed, also the new half of a rewritten clause | It selects only moves, and is otherwise refused | `review_unchanged_clause_erases_its_neighbour.py` |
| An item that was changed and moved into another list went back with the changed word | Out of order and before a small letter, its number was not believed | An old head that still has its number stays a head | `review_moved_item_keeps_changed_word.py` |

**Still open,** found by a tester of the last fixes: a whole text that moves a short item and changes one word in it. The comparison pairs the two lines with neither a move nor each other, so a revert of the clause
erases the item (40 of 120 such edits of five-word items). Where the items were also renumbered it can double it, which before beec0c8b was refused. No fix was tried: `review_moved_short_item_is_erased.py`.
Length turned out not to matter. With lines of 4 to 25 words, 212 of 222 moves into another section went wrong, as at 826179d, since `pair_rewritten` pairs heads only under one parent.
Within a section 42 of 138 did, against 100: `review_clause_moved_to_another_section_is_erased.py`.
