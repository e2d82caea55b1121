# A reordered item such as `2.3.4 any loss` was written anew, and left a colleague's word behind

**Found by** a tester of the clients, in 13 of about 900 whole texts that reordered clauses of real contracts.

**How it showed.** A lawyer typed in an item while an agent reordered and renumbered the list. The word stayed at the old place, or stood in another item, with no mark.
Lines that are the same but for their clause number must be moved.

**Cause.** Moves were found with `clause_number`, which believes only what a line shows alone. The outline also takes `2.1` before a small letter, `**1**.`, `- 1.`, `1\.` and `(1)Text`.
Of 50 ways to write a number, every one that the outline knew and `clause_number` did not had the fault. So had an agent's deletion and insertion in two steps.

**Fix.** After lines that are equal have been paired, those left are paired by what follows such a number (`after_doubtful_number`). `clause_number` is unchanged, since sentences and replicated rules rest on it.

Pairing them for moves alone was not enough, as the author of the fix found. `- 1.` passes for a sentence, so the comparison after the move lined up the numbers, and wrote the words anew. Such a pair is now compared alone.

**Tests.** `a_line_is_moved_although_only_an_outline_would_believe_its_number`, `user_renumbered_item_strands_typing.py`.

**Cost.** If an agent deletes the line `1.5 times the fee` and writes `2.5 times the fee` elsewhere, that is a move and a changed value. The text is the same either way.

**Not covered.** The tester's texts were not kept, so its 13 trials were not run again. A line that is moved and also changed in more than its number is still written anew, as the rules say.
