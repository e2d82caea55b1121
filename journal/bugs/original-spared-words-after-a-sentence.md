# `original` spared words after a colleague's sentence

**Found by** a second reader of changed tests. The expected text had been set to the engine's.

**It showed** as ` 1.` and ` 600` of a correction, which `original` left.

**Cause.** A spared sentence takes its trailing blanks along, as one range of slots. Words that had since come between the two lay in that range.

**Fix.** The range stops before such words.

**Test.** `an_insertion_hides_nothing_that_a_choice_has_brought_back`.
