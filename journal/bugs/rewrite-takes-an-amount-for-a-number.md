# A rewrite of a Word clause took an amount for an automatic number

A tester of the clients changed "month" to "quarter" in a clause, and `2 routers` became `routers`. A cell that was given `1.2` was left empty.

Any line's first word counted as any unused automatic number of the clause, with or without its stop. Nothing asked whether the writer had seen numbers.

`page/numbering.rs` now leads each new line back to the old one that it repeats or whose place it has. Those pairs show whether the text has numbers at all,
and what each line began with. A number goes to its own line first. The separate guess for whole texts is gone. See [the essay](../rewrites-from-views.md).

The new test showed one more: without its number, a short sub-clause with one other word counted as left out, and the rewrite was refused.
If a text has every numbered line, those now get their numbers for that check.

Tests: `a_clause_that_is_sent_back_with_one_other_word_changes_only_in_that` and `values_like_numbers_and_longer_titles_are_taken_as_they_are_written`.
It costs one alignment of the stretch's lines.
