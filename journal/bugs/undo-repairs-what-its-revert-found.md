# An undo is not exact because of its repairs

Faults of [the fix of revert-1](revert-1-formed-words.md), found before it was released. All three are fixed.

They showed in short random histories of edits inside words on up to three replicas. Each revert and undo was also made by a second reviewer at once, and then undone.

## It repaired a word that its revert had found

**How it showed.** A race had left `3net xnow`. A revert and its undo gave `3net now`, so a typed letter was gone. About one history in 90 showed it.

**Cause.** An undo skipped its repairs only if nothing but reverts had arrived since its revert, in this replica's order. A second reviewer's revert, or a key anywhere in the document, was enough to have it judge the old words.

**Fix.** The version before the revert is one more witness, so a word that stood there stays, with its mark. That costs one reading for a word that the other witnesses do not clear.

**Test.** `formed::an_undo_gives_back_a_word_that_a_race_had_formed_whatever_has_arrived_since`.

## Its repair outlasted it

**How it showed.** After an undo and an undo of that, `Pay` read `y`.

**Cause.** A repair of an undo needed only the edits at its place. None of those need be among the ones that came back, since an earlier repair can come back with an edit further away.

**Fix.** Such a repair also needs the oldest operation that came back.

**Test.** `formed::a_repair_of_an_undo_goes_with_it_where_only_an_earlier_repair_has_returned`.

## Two at once wrote two spaces

A run types ` Fees`, that edit is taken back, and the run types `Costs` at the same place. The two words are in one row of slots, where no soft space shows, so a repair parts them by a plain one.
Two undos at once each write theirs, and neither can name the other.

**Fix.** The edit breaks the row: its text goes to the same place, but as a sibling of the reverted word's last letter. The repair is then a soft space, of which only one shows. Such an edit was never on the fast path.
A soft space of the edit's own would show at once, and a row that heeds it would change the replicated rule. Text that is already stored stays in its row.

**Test.** `formed::two_undos_at_once_part_two_words_that_were_typed_in_a_row_by_one_space`.

**The folders of ab9a881.** An undo there gives `neverliable` again, which stood before its revert. `tests/released` is back to expecting exactly the text that the release gave.
