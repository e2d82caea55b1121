# Words that nobody wrote had no mark

**Found by** the reviewer of the release, in generated stories, and then by the judge's kind `unmarked`: 14 of 3,000 stories with every ingredient.

A word counts as written if it stood after someone's burst of keys, and not before. That gave it to whoever happened to press a key beside it.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `56.7%refederal`, `fform` and `expe` after a revert | They had stood for a moment, while a colleague was in the middle of a word | A word must also stand once those colleagues' keys have finished theirs (`review/typists.rs`) |
| `17.5%200` and `site-based`, with no revert | The typist went on after a race, and so seemed to have written it | A row of keys that raced a letter of the word has not written it (`runs_into`) |
| `Detail -compensate` | The race that showed the soft space lay one word further | The writer of a soft space counts as a racer |
| A lone `$` or `%` | It is no value, so nothing asked who wrote it | It is judged as a loose hyphen is |
| `ly` lost its mark when its line was cut and pasted | Three bytes were too few for a move | A line of two characters moves |
| `seatq` after a revert of one edit | A new slip mended an old one | A letter is mended only if the words after it were erased first |
| `66` after the revert of `66[4\|1]` with a stray space | Its own typist had passed through it, and a colleague's claim held that state | A row that is taken back whole counts to its end |
| `vestDiligence`, where two typed a new word before a soft space | Only the first pinned that space, and their next letter ended the pin | Each pins it (`share_pin`) |
| `com95.6% mit` | A key that raced the letter after an erased slip could sort first | It leans behind, as it does after a typed letter (`is_fresh_slip`) |

Two of the first also have a right text now. An ending sorts before the next token of whoever sent the word in one piece, which gives `period-based site`.
A space that is typed after a space goes behind the word that a colleague has just erased there, which gives `200 17.5%`.

**Tried in vain.** Letting a line of one character move changed what `original` leaves in `an_insertion_hides_nothing_that_a_choice_has_brought_back`.
Following a colleague's keys through a whole sentence broke the bound of `a_long_line_without_spaces_is_judged_once`, so they are followed for ten characters around the word.

**Tests.** The stories in `retract-traffic/tests/stories/passing`, and `tests/formed.rs`.

**Cost.** In 100 stories of live work, 6 words that someone had written were marked, where it had been 4. No edit reads more.
