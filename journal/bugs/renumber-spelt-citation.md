# Renumbering left `Section two (2)` with no warning

- **Found by** the tester of the clients, as a lead. `Section 2 (two)` was worse: its digits changed alone.
- **Cause.** The reader of citations knew no numbers in words.
- **Fix.** Both forms are citations in doubt, which stay and are warned of.
- **Test.** `word_spelt_citation_stays_unsaid.py`.
