# Words that raced the deletion of a much reworded paragraph joined the next

**How it showed.** A tester of reverts typed `Never ` into a paragraph with 160 changed words, while a colleague deleted it. The next clause began with that word, and nothing was marked.

**Cause.** The server looked for the hidden line end in 256 stretches only.

**Fix.** It looks through the whole gap.

**Test.** `words_that_race_the_deletion_of_a_much_reworded_paragraph_keep_its_line`.

**Cost.** A racing key beside a long gap with no line end passes all of it once.
