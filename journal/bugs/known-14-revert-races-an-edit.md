# known-14: a revert that raced an edit formed a word

- **Found by** the judge of drafting, and on real peers by the tester of known bugs.
- **How it showed.** A lawyer made `milestone` plural while a reviewer took `milestone` back, and the page read `invoices`. Races also doubled spaces and left single letters.
- **Cause.** A revert judges its own result, but nobody judged what it came to together with a change that it had not seen. Edits tried to foresee that with claims, one case at a time.
- **Fix.** A server that holds both runs the same repairs where they met (`review/repairs/raced_words.rs`). `rules/crossings.rs` finds the pairs: it passes "has seen this turn" from parent to child, so a key costs no walk.
  The judge's peers had never written what servers write after a race. Now they do, which also ended its reports of joined lines that real peers did not have.
- **Tests.** `known_revert_that_races_a_plural_leaves_a_letter.py`, and six stories that moved from `retract-traffic/tests/open.rs` to `stories.txt`.
- **Cost.** One more change from each server that sees the race before another's repair. No format changes. The formed word shows until the repair arrives. A server spends up to 2 million steps at a time on it.
- **Limits.** Only the latest 64 turns of a document are watched. A repair that needs a plain space is not written, since it would show once for each server. Such words stay marked `merged`.
