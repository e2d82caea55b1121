# Filling in a blank left half of its emphasis

**Found by** a tester of the clients. It was the only kind of fault in 4,256 random quotes of nine real contracts.

**How it showed.** Replacing the quote `means ____________%` by `means 10%` turned `*____________*%` into `*10%`.

**Cause.** Marks that a writer quotes are theirs to keep or change. `place_changes` took any sign in the changed part of the quote for such a mark,
also the underscores of a blank or of `user_name`, and so did not keep the real pair whole.

**Fix.** `has_mark` asks whether the sign is a mark, by the rule that the reader uses.

**Test.** `signs_that_a_reader_sees_are_not_taken_for_quoted_marks` in `retract-prose`.
