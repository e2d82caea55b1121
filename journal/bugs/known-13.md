# known-13: an undo gave neither the run's word nor the original's start

- **Found by** the judge of drafting, and shown on real peers by the tester of known bugs.
- **Cause.** Another revert had put words into a restored sentence, and the three after those counted as a short replacement. Why the site ends there is not traced.
- **Fix.** A site is not short if its cut has more than three words that show (`rules/site.rs`). A row of Backspaces is not counted so.
- **Test.** `known_redo_hides_an_agents_word.py`.
