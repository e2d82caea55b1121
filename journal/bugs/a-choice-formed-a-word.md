# A choice or a settlement formed a word

Found by the judge of generated drafting, in 58 of 3,000 stories with every ingredient.

**How it showed.** `original` left `test` of a colleague's `testing`, or `$919,` of `$919,450`. `restore` gave `238set`, and `keep` gave `49.1%-based` or `Escrow.date`.

**Cause.** A rewrite trusted any word of the versions that it is made from. The one before the run may catch a colleague between two keys, and the one without the run lacks its repairs. `keep` had a test of its own, which was looser still.

**Fix.** One last step for `original`, `restore`, `remove` and `keep` (`review/whole_words.rs`). [The design](../whole-words-in-choices.md) has the options. Three smaller causes went with it:

- A revert with `keep` dropped the repairs that only upheld the passage as it read.
- The settlement `keep` also showed what the letters that it mended had replaced.
- `remove` took a `%` from digits that stayed.

**Tests.** The stories whose names begin with `original-`, `restore-`, `remove-` and `keep-` in `retract-traffic/tests/stories/passing`, `A-original-cuts-a-colleagues-word-in-half-unmarked` and `B-settlement-forms-a-word`.

**Cost.** None for a revert without choices. Each outcome of a spot reads its passage twice more, and the history of a place only for a new word that no single row or splice wrote.
