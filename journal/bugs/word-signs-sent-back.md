# A view's signs, sent back, did not mean what they showed (late1-2, 4, 5)

- **Found by** the tester of the Word fixes. `m<sup>2</sup>` in new words went out as text, swapped phrases made 10⁶ into 106, and words after a closing `~~` were struck.
- **Cause.** Signs were only matched with old ones, as objects. Nothing gave a new character its look, so it took its neighbour's.
- **Fix.** Signs are tokens in both texts while those are compared, and the tokens in the result say how each character is to look (`page/signs.rs`).
  New characters that would get another look get a model, which may be a character that the same edit deletes. See `page/looks.rs`.
  A writer who repeats none of the old signs has not seen them, so old words then keep their looks. Signs for a look that the document lacks are refused.
- **Tried in vain.** Retyping a letter as one splice: the engine keeps the rest of a word that is spelt as before. A model for only the raised part of an insertion: the rest follows its first character.
- **Cost.** An edit that needs a model is made on a copy of the document. A document with any such look takes 4 more bytes a character while an edit is placed. The format is unchanged.
- **Tests.** `word_signs_of_a_view_go_out_as_words.py`, `word_reordered_words_lose_their_signs.py`, `word_words_outside_the_signs_are_struck.py`, and the seeded `word_some_rewrite_gives_other_signs.py`.

## What the fix broke

The tester of the fixes found these. All but the last are fixed.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `~~not~~` became `not`, and no redline or passage showed it | Old letters with other signs were written anew, and those compare only letters | Such an edit is refused. That also stops 20 of 300 seeded rewrites that reorder like phrases. It stopped 75 before letters that agree by chance between two changes were made a part of those. | `word_unstruck_word_is_in_no_redline.py` |
| `10<sup>6</sup>` was saved as 106 | Its model was in a link, which lends no format | Nothing in a link or control is a model | `word_raised_digit_is_written_flat_unsaid.py` |
| A request's second edit raised plain words | What the first had written counted as plain | Words beside it get a model | `word_second_edit_raises_plain_words.py` |
| A struck, raised `®` was lowered | Its `~~` counted for `<sup>` too | Each kind of sign counts by itself | `word_view_retypes_a_struck_raised_sign.py` |
| A clause after a struck one got a heading's font | A model lends all its format | One with the same emphasis is preferred. Open if there is none, since a format cannot be made. | `word_new_clause_after_a_struck_one_gets_the_headings_font.py` |
