# A space that nobody typed parts a word or number (open)

Found by a tester of the clients, with two tabs that typed at one spot on a slow line: 2 rounds in about 100. Release 099a588 has it too.

**How it shows.** The text is Ben's `old ` and Ana's `30 `. She erases her stray space and types `00`, while he erases his space. That gives `old30 00`, marked `unread`.
His next key clears the mark, and `Pay older 30 00` stays.

**Cause.** Her backspace and her keys waited together, so they went as one splice. A replacement goes after what it replaces (`operation` in `rules/splice.rs`), here behind her erased space.
His backspace joins the two words, and the soft space that then guards their end sorts before that. Her `0` and `00` are no row, so it shows, and his next key pins it.
The soft space is inferred from these trials, and was not read from the operations. The same keys as separate edits give `older 3000`, and so does one splice that erases no space.

**Failed try.** It needs no new replicated rule. I let a person's replacement go directly after the letter before it, as `is_ending` does, if it begins with a letter, deletes a space, and
that letter and all that it deletes are one `burst`. That mended `30 `, `fe `, `fe x` and `fex `, also after a revert of Ben.
But seed 56 of `random_histories_follow_the_rule_0` then failed at "an undo opens the place again": the document's text was exact, and one reading of a place differed.
I did not find out whether the change caused that or only led the seed to an older fault, so it is not in.

**Test.** `tests/bugs/engine_soft_space_parts_a_resumed_word.py`, marked as open.
