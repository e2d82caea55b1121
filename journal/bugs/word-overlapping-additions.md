# Overlapping additions of both sides both stayed

- **Found by** the author of [the fix for equal additions](word-both-added-the-same.md): `prior written written and signed notice`. Its test then showed that `a short written` beside `a long written` had no mark at all.
- **Cause.** An import looked only for one addition that holds the other whole.
- **Fix.** If one ends with the words that the other begins with, their run deletes those from ours and puts its own there. Paragraphs overlap only by whole ones. Either run can still be taken back alone, and a warning says to read the joined words.
  Additions at one place that share words in any other way have no right merge. Both stay, with a warning and a comment.
- **Test.** `additions_that_overlap_are_joined_and_others_that_share_words_are_marked`, in both orders and with each run taken back first.
