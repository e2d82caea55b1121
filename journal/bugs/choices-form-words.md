# A choice or a settlement can form a word

Open. Found by the judge of generated drafting, with `choices`, `settling` and `reviewers`. [testing.md](../../docs/testing.md#generated-drafting) has the count.

**How it shows.** `original` gives `455.Change`, and the settlement `keep` gives `Safety -except`. The preview shows the same text.

**Cause,** by reading only. A revert's repairs judge its plain result, and those in a chosen passage are dropped. A choice parts words with soft spaces alone, which do not show between letters that one run wrote in a row.
`keep` brings a passage's edits back into text that has changed around them, with scraps of a race as they stood.

**No fix was tried.** Judging a choice's result as a revert's would have to agree with every preview and outcome.

**Tests.** `the_choice_original_parts_a_sentence_from_the_one_that_was_typed_over_it` and `the_settlement_keep_leaves_no_hyphen_apart_from_its_word` in `retract-traffic/tests/open.rs`.
