# Counts and lettered notes

**Found** by the tester of Word files, as leads. "Schedule 2" kept its number after Schedule 1 was deleted, and footnotes with letters read 1, 2.

**Cause.** Neither `SEQ` nor `w:footnotePr` was read.

**Fix.** A plain `SEQ` is counted, unless its stored number was wrong at the import. Notes take the format and start of the first section that has one.

**Test.** `counts_and_lettered_notes_follow_a_deletion_in_a_stored_map` in `retract-word`
