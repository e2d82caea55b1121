# An undone settlement changed what a place's other settlements would write

Found by CI.

**How it showed.** After a settlement and its undo the text was as before, but `restore` and `keep` at another place would leave `y 0` instead of `y0`.

**Cause.** `written_at` tells which words have stood at a place from the cells around it and the changes that worked there. It took in what the undone settlement had left: its changes, and its hidden characters, whose blanks also ended the context early.

**Fix.** A reviewer's operation that is not in effect begins and ends no word there. Its hidden characters are left out, unless an edit at the place has seen them, and its blanks never count as context.

**Test.** `tests::random` of `retract-text`, seeds 56 and 543: "an undo opens the place again".
