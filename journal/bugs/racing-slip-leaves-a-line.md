# A slip that raced its paragraph's deletion left an empty paragraph

- **Found by** the author of the fix for [reverts-4](reverts-4.md), which caused it.
- **Cause.** A server keeps the line for racing words as soon as the first arrives, and nothing ended that when they were erased.
- **Fix.** A server covers those line ends again, for as long as the deletion and the erasure stand (`raced_lines.rs`). A typist who has seen the line keeps it.
  Servers also look again when another's repair arrives, or a racing Ctrl-Z or revert ends one.
- **The same mistake elsewhere.** If the deleter's own run had written the paragraph, its end counted as erased, and racing words joined the next line.
- **The replay that differed.** The first try released the repair. Its code is gone, but this gives its symptom: a change that is no edit, and both releases and needs an operation, could make a
  standing depend on itself. Every receiver refused that, and the writer did not check. Both now share one check. No divergence of the replicated rule was found.
- **Rejected.** A release without a condition would outlast a revert of the erasure, and a restore.
- **Tests.** `revert_racing_slip_leaves_an_empty_paragraph.py`, `a_deleted_paragraph_has_a_line_and_a_mark_just_while_racing_words_are_left`, `a_replica_writes_no_change_that_others_would_refuse`.
- **Cost.** One more small change for such a race.
