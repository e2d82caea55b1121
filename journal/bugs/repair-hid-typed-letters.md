# A repair hid a lawyer's letters, or left a compound in halves

Found by the judge of generated drafting. A revert hid a lawyer's `-based`, whose stem she had overwritten. An undo left `sooner counsel -passage`.

**Cause.** A letter that fitted no word in effect was hidden, whoever had typed it. A word with others' words between its halves was left as it was.

**Fix.** No repair hides a standing letter of another run. Its last whole word stays instead, and is reported. The halves of a parted word go back to the words that they were in.

**Long gaps.** A place was read for at most 768 hidden characters, and a repair was written on that reading. Now it is read for up to 65,536, in fewer versions, and beyond that no letter is shown or hidden.
The old limit came from a cost that grew with the square of the gap. Its cause was that each edit's idle soft space counted as showing, so that every edit was read.
Eleven stories that were built for the old limit did not reproduce the hidden word, so this part is fixed by reading alone.
Three more tries on 492499d6 hid no word either, each with some 850 hidden characters: the story that first showed it for 192, lengthened in seven ways; 187 copies of old stories with a long
phrase in a deletion; and 431 with a long draft that is written and erased inside an edit. Eleven of those failed otherwise, with the old limit and the new alike.

**The judge.** It now allows the two results, where none passed before. Hiding the letters breaks rule 1, and leaving them alone forms a word.

**Tests.** `A-repair-hides-a-lawyers-ending-unreported`, `B-hyphenated-word-is-split-by-later-words`, `an-undo-joins-no-words-that-others-wrote-between`, and `a_word_beside_hidden_text_of_any_length_is_whole_or_marked`.

**Cost.** A place with a gap of over 768 characters that needs a repair is read whole, within the same number of steps.
