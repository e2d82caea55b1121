# known-12: a revert after a Word reply gave `one month ninety`

- **Found by** the tester of known bugs.
- **Cause.** A reply's edits were bare operations.
- **Fix.** They get the claims of any edit, but no hop and no soft space, since their characters must stay as marked. Replies that were imported earlier stay as they are.
- **Test.** `known_word_reply_brings_an_original_back_beside_their_words.py`.
