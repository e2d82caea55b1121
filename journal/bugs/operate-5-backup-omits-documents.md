# operate-5: a backup left out documents that moved while it ran

**Cause.** A document whose snapshot had gone was put off to a second reading of the log, which no longer listed it.

**Fix.** The walk keeps the segments and every snapshot open from its start, and an open file outlives its name. The command raises its
limit of open files. Where that is still too low, the documents without an open file are read first, and any that is missed is named,
with exit 1. Links were ruled out: a backup only reads the folder, and a killed one would leave them behind.

**Tests.** `a_backup_holds_the_documents_that_are_dropped_while_it_runs`, and `operate_backup_omits_moving_documents.py`.

**Costs.** One descriptor for each document, and the room of replaced files, until the backup ends.

**Second try.** The code was read again, and the script passed three times. Nothing broke.

**Third try.** A tester of the operator's tools ran both commands through a drain of 6,000 documents. `backup` named documents as missed, and `verify` called the folder damaged.
Snapshots were opened only after the log had been read, so one that went in between was missed. And the last attempt reported documents that an earlier one had read whole.
They are now opened first, and later attempts judge only what was put off.
Tests: `documents_that_come_and_go_just_after_the_log_was_read_are_no_damage` and `operate_drain_fails_verify.py`.
