# `original` left a correction, and joined it to the next clause

- **Found by** the tester of the core. An agent adds a clause, a lawyer corrects one word, and `original` or `restore` gives `penalty 2. Send it by post.` Release e710879b was right.
- **Cause.** A stranded word now keeps its line. The choice took it for someone's whole line, which stays, and hid the line end as the run's.
- **Fix.** Words that are alone in the run's line only because the run's own have gone are a correction (`review/survey`). What does stay there keeps the line's ends (`review/own_lines.rs`).
- **Tests.** `core_original_glues_a_correction_to_the_next_clause.py`, `original_deletes_a_correction_in_a_new_paragraph_and_leaves_a_sentence_its_line`.
- **Cost.** Nothing.
