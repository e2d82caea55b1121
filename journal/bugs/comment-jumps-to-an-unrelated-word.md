# A comment jumped to the same word in another clause

Found by a tester of the round's fixes.

**How it showed.** An agent deleted a commented `not`, and in the same run wrote `not` in another clause. The comment moved there, was not called detached, and went out on that clause.

**Cause.** A paste of a few words is no move, and history did not tell it from typing. The fix that let comments follow such pastes guessed: any equal words that the run wrote nearby counted.

**Fix.** The editor already names a paste's cut. A short paste now stores that name, in an aside that changes no text, and a comment follows only that.
The aside uses the effect `Judges`, which earlier releases read and pass over. A new tag would have needed a new form of snapshot.
A narrower guess (only people, only later edits) was weighed. It would still follow a word that someone deletes, and pastes from elsewhere.

**Test.** `a_stretch_follows_a_few_words_only_to_the_paste_that_names_their_cut` in `retract-text/tests/exact.rs`.

**Cost.** One more operation for each short paste of a cut. A client that does not give `cut` leaves the comment detached, as in release f89a2b2c.
So does a short paste in another run than its cut, such as another tab's.
