# revert-2: `original` and `restore` left part of a word

Also engine-10, user-9 and editor-11.

**How it showed.** `Assure matter 3 attach.`, `Pay late finterest.` and `England govern.f London`. A test of seeded tangled stories failed 226 times in 1,500 stories.

**Cause.** The guess was that a passage's reach ends inside a hidden word. It does not. `Survey::apart` decides which of others' edits were
made away from the passage and so stay, and it decided by character: the nearest letter of a word counted as a correction, and the rest, deleted by the same edit, as apart from that.
The random stories showed three more causes:

- An edit typed key by key was judged at a spelling that its author only passed through.
- A letter that a claim keeps, of a run that stands taken back, was not brought back with the rest of its word.
- Something that stays, such as another's whole sentence, lay inside the hidden word.

**Fix.** `review/apart.rs` judges each edit once, and measures from whole values. `Survey::restoring` then checks every value of its result. One that never stood loses its
exceptions and comes back whole. If that cannot be, because something that stays is inside it, the value is left as `exact` leaves it, and the card shows that.
A settlement is now worked out on top of the choices that stand.

Leaving text that came and went after a revert out of windows (scale-1) then gave `Cwrd` once in 7,100 stories: a letter's deletion stayed, and the letter typed for it could not return.
Such an edit is no longer taken as made away from the passage, so the old word comes back.

**Tests.** `restoring::original_and_restore_form_no_word_in_tangled_stories` (`TANGLES=N` plays more), `original_and_restore_bring_back_whole_words_and_all_of_one_cut`,
`engine_original_breaks_word.py` and `user_original_leaves_one_letter.py`.

**Cost.** One more pass over a passage's values. No format changes.

**Second try.** 239 stories on three real contracts over HTTP, with each choice and each settlement, and 1,000 tangled stories with edits after the revert, formed no word of letters.
Two cases were left, and are now fixed:

- A word with someone's whole sentence inside it stayed away, or stayed in halves. Showing and hiding cannot mend that, so `original` and `restore` hide its letters and write it again after the sentence.
  The new letters are the reviewer's. Tests: `restoring::original_and_restore_write_again_a_word_that_has_a_whole_sentence_inside_it` and `review_original_leaves_parted_word.py`.
- `restore` joined a word to a sentence that was moved in beside it (seed 814). Both were old text, and neighbours in the old reading, which ignored the move. Two cells with such a move's end
  between them now get a soft space. Test: `restoring::restore_forms_no_word_with_a_moved_sentence_in_tangled_stories`.

Other tests have since [replaced](../scripts-that-cases-replaced.md) `review_original_leaves_parted_word.py`.
