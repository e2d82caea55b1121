# A rewrite from the Markdown view got 500, or wrote the view's stars

A tester of the clients got 500 for a clause that ends in a cell's empty paragraph. A clause's span ends before its last line's end, which is all that an
empty line has. The view's cells were counted with that line and the old lines without it. Both have it now.

A sweep of real contracts showed that `Buyer*,*` with another name went into the file with its stars, since stars inside a word count as marks only
in a word that is unchanged. They now also do in a word of the same shape.

Test: `a_clause_that_is_sent_back_with_one_other_word_changes_only_in_that`.
