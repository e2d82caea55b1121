# editor-12: "Remove it" deleted more than its card said

This is the peer's side. With `$1,000` by an agent and `,000` by a lawyer, the outcome's `removes` had only `,000`.

**Cause.** `Survey::removals` left out the run's own words. That is right before a revert, which takes them anyway, but after one they are kept text that a settlement deletes.

**Fix.** For a settlement, `removes` names all that shows now and goes, each after its author.

**Test.** `restoring::removing_a_kept_value_names_all_that_goes`.

**Second try.** Its test holds. A spot in a long passage still names no words, which is open: `review_long_passage_names_no_words.py`.
