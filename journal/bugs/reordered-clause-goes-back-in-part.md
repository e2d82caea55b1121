# A reordered clause went back in part

Found by a tester of the engine's fixes, while checking [the fix for moved clauses](moved-clause-leaves-new-lines.md).

**How it showed.** A whole text put clause 3 first and changed its price. A revert of clause 3 removed the new line, and the old one stayed away.

**Cause.** A clause was one range of one text, in which deleted words had been put back. A reordered clause has two places, and the outline of that text nests or misses numbers that are out of order.

**Fix.** For a run that moves, reorders or renumbers, the outline is read from the text without the run. Each head is followed into the present text by its characters, and a rewritten one by its label or words.
Written words count where they are, and deleted lines where they were. The chosen revert is then supposed, and refused with 409 if it would leave a line under a third head or run two lines together. This replaces the earlier fix.

**Tests.** `taking_back_one_of_some_reordered_clauses_leaves_each_whole`. In random reorderings without the fix, about a quarter of 4,100 clause reverts were wrong. Now none is, and 3.5% are refused, mostly because the comparison made one edit of
two clauses' words. Also `review_reordered_clause_goes_back_in_part.py`. Its second case had asked for a refusal or the old order. The redline gives that move to the neighbouring clause, so it now asks for the clause's old words in place.

**Wrong guesses.** A line with any surviving word is not the same line, since the comparison keeps a few common words. Taking back a neighbour's move too saved 1 revert in 100 from refusal, and was dropped because it undoes another clause's passage.

**What cannot be told.** A clause whose number changed, and whose first line keeps next to none of its wording, is a new clause beside a deleted one.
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

## A clause that was moved and changed was erased

Found by a tester of the last fixes. 099a588 has it too.

**How it showed.** A whole text moved a clause into another section and changed one word. A revert of the clause erased it (212 of 222 random cases), and a revert of its old section doubled it.
Within a section, 42 of 138 went wrong.

**Cause.** Only unchanged lines are moves. A changed one is a deletion and an insertion, and those were paired only if both were heads under one parent.

**Fix.** `review/likeness.rs` pairs deleted and written lines anywhere by their words and pairs of words. Wording that a third line also has counts for little.
A sure pair is taken back from either end, as a move is. A doubtful one is refused as `ambiguous`, with both lines. The comparison is unchanged, so stored runs gain too.

**Tests.** `clause_passages/tests/moved.rs` in `retract-service`, `review_clause_moved_to_another_section_is_erased.py` and `review_moved_short_item_is_erased.py`.
Of 1,063 random moves with changes in public contracts, 855 lost the line. Now none does: 839 are right and 224 refused. No revert of 434 unrelated new clauses changed.

**Failed tries.** Discounting all wording that a third line has lost 29 lines, since real contracts repeat whole clauses: twelve shared words now always raise doubt.
Pairing the heads of tables refused `review_clause_loses_table_head.py`. Taking back a line that the comparison had made out of a third one undid that one's change, and is refused.

**Cost.** More reverts by clause read the whole text on a copy: those of any run that writes a word in one passage and deletes it in another.
Items such as `2.3.2 the price` are no clauses to the comparison, so its edits can span two of them, and those reverts are refused.

## A paragraph that moved with its item stayed

A lead from a tester. A run added a paragraph to item (b), and moved both to the end of the list. There the outline reads the paragraph as the close of the list, so a revert of (b) took back only the move.
New paragraphs that a clause's move carried now count as part of it: `review_moved_item_keeps_new_paragraph.py`.

## What the pairing of lines broke

| Found by | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| A tester of the last fixes | A run amended a clause in place and added its mirror for the other party. A revert of either got 409. | The old line was more like the mirror than like its own new wording, so the two were tied | A line that mostly stays is not paired, unless its other wording is paired with a third line | `review_amended_clause_is_tied_to_its_mirror.py` |
| The author of the fix | MCP answered the new `ambiguous` with advice to use `find` | All tools but `rewrite_clause` shared one hint | A revert advises `changes` | `mcp_doubtful_revert_advises_a_quote.py` |

A clause that is moved and changed while a new one in mostly the same words takes its place is the same change as the first row, and is read so.
A run that deletes a clause and amends its mirror was worse: a revert of either took back both. The same fix covers it.

Of 631 synthetic reverts beside a mirror, 84 were right before this fix and 501 are now. None of 869 reverts of moved clauses changed. Before lines were paired, 52 more were right, of which 43 are now refused and 9 read as a move.
In those that were looked at, the amended line is short and keeps under half its letters. Another 71 were wrong then too. In those that were looked at, only a heading parts the two lines, and the comparison makes one out of the other.

## Still open

The author of the fix saw most of these in about 25 of 4,000 synthetic reverts, and in a move by quote. 099a588 gives the same texts, except for the mirror, which the pairing caused. A revert of the whole run is right in each.
No fix was tried, since each would change how lines are paired or assigned, and no tester was left to check that.

| How it shows | Cause | Test |
| --- | --- | --- |
| A short moved item is erased | It shares too little with its old wording to raise doubt | `review_moved_clause_in_common_words_is_erased.py` |
| A moved item that kept its number shows in both wordings | The same. Its number is out of order, so the name finds only the deleted line. | `review_rewritten_clause_out_of_order_is_doubled.py` |
| A clause that was put above its heading returns to its section with the change and the new number | The comparison moves the heading, which is shorter. The section's revert takes back that move, and the change counts under the section before. | `review_clause_moved_past_a_heading_keeps_its_change.py` |
| A clause that was mostly rewritten in place is taken for a new one, and its mirror elsewhere for the old one | Nothing tells that from a move and a new clause in its place | `review_rewritten_clause_is_taken_for_its_mirror.py` |
| A new paragraph stays after a revert of the item that was moved away from it | Written words count where they are, which is now under another item | `review_paragraph_left_by_a_move_stays.py` |

## Generated runs

Generated runs over paragraphs of eight public contracts, with synthetic numbering: one to three amendments, moves, deletions, new clauses or
look-alikes, as a whole text or by quote, renumbered or not. Clauses were reverted one at a time, as dry runs. Seeds 0 to 599, 4,002 reverts:

| Build | Right | Refused | Wrong words | Right words, wrong section |
| --- | --- | --- | --- | --- |
| daf5e708 | 3,435 | 171 | 380 | 16 |
| Before the last round of fixes | 3,451 | 329 | 204 | 18 |

Of those that were right at daf5e708, 85 are refused and 4 wrong. Of those that were wrong, 87 are right and 91 refused.
"Right" includes many clauses whose words did not change. "Wrong" includes changes that no rule can decide: a move with a total rewrite,
a new clause in a deleted one's place, and a look-alike right beside its renumbered original. So this is no rate for real use.

Causes, from reading the code and the failures. The second and third are confirmed, in [one file](moved-clause-returns-with-its-change.md) [each](renumbered-subclauses-leave-their-clause.md).

- Nothing holds one correspondence between old and present lines. `likeness::find` ranks by wording and gives a line's place two signs.
  It ignores a kept number, the neighbours, and a move that carried the line.
- `halves.rs` ties only lines that were deleted and written again. A line that a move carried has no tie to its amendments, so a revert
  of its old section takes the move alone. It is the same when the comparison moves the heading.
- `mend_depths` nests a number only under a label that ends in a stop, so a renumbered `1.4.1` seems to fall out of `1.4`. A revert of `1.4`
  is then refused, or answers `no_match`.
- `review_renumbered_and_rewritten_clause_stays_away.py` is the same change as a deletion beside an unrelated new clause. To pass it, or to
  refuse it, would spoil that revert.

Other tests have since [replaced](../scripts-that-cases-replaced.md) `review_amended_clause_is_tied_to_its_mirror.py`, `review_rewritten_clause_is_taken_for_its_mirror.py`, `review_clause_loses_table_head.py`, `review_moved_subclause_blocks_others.py`, `review_moved_item_keeps_changed_word.py`, `review_moved_item_keeps_new_paragraph.py`, `review_paragraph_left_by_a_move_stays.py`, `review_clause_moved_past_a_heading_keeps_its_change.py`, `review_moved_clause_in_common_words_is_erased.py`, `review_renumbered_and_rewritten_clause_stays_away.py`, `review_reordered_clause_goes_back_in_part.py`, `review_rewritten_clause_out_of_order_is_doubled.py`, `review_clause_moved_to_another_section_is_erased.py`, `review_moved_short_item_is_erased.py`, `review_unchanged_clause_erases_its_neighbour.py`.
