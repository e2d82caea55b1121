# editor-12: "Remove it" deleted more than its card said

This is the peer's side. With `$1,000` by an agent and `,000` by a lawyer, the outcome's `removes` had only `,000`.

**Cause.** `Survey::removals` left out the run's own words. That is right before a revert, which takes them anyway, but after one they are kept text that a settlement deletes.

**Fix.** For a settlement, `removes` names all that shows now and goes, each after its author.

**Test.** `restoring::removing_a_kept_value_names_all_that_goes`.

**Second try.** Its test holds. A spot in a long passage still named no words.

**Third try.** Such a spot now has outcomes for `remove` and `restore`, with all that they delete. The restoring is worked out once for the passage. Listing its words at each spot would cost
spots times words, so past 1,200 bytes only the first spot offers `restore`. That costs each report a pass over its long passages.
Tests: `restoring::each_spot_of_a_long_passage_names_the_words_that_its_actions_delete`, `review_long_passage_names_no_words.py`, and one in web/tests/receipts.test.ts.

`remove` also deleted a loose space that no outcome showed (engine-13). Widening the spot over it was tried, and put a space in front of nearly every `present`. An outcome now has
`spaces_before` and `spaces_after`, and the card mentions them. `review_remove_drops_unshown_space.py` applies those, and the tangled stories no longer excuse a space.

Other tests have since [replaced](../scripts-that-cases-replaced.md) `review_long_passage_names_no_words.py`.
