# Signs, notes and citations in Word views, and renamed styles

Open, and no fix was tried. The tester of the Word fixes found them, and read the causes from the code.

| How it shows | Cause | Test |
| --- | --- | --- |
| late1-4: `<sup>` in new words goes out as text | Only existing signs are absorbed | `word_signs_of_a_view_go_out_as_words.py` |
| late1-2: swapping phrases makes 10⁶ into 106 | Perhaps the phrase is typed anew | `word_reordered_words_lose_their_signs.py` |
| late1-3: the typed rest of a citation after a live reference stays, unsaid | Perhaps the reader stops at the reference | `word_typed_part_after_a_reference_stays_unsaid.py` |
| late1-5: words put outside `~~` are struck | `own_steps` forgets the side of the sign | `word_words_outside_the_signs_are_struck.py` |
