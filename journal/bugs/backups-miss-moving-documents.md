# Every peer's backup passed, and together they lacked documents

Found by a tester of the operator's tools. Six machines joined three, the new ones were backed up first, and up to 536 of 3,000 documents were in no backup.

**Cause.** A backup knows only its own folder. A document can arrive after one peer's backup and leave before another's.

**Fix.** A backup names the documents whose drop is in the log, and `restore` warns of those that the folder lacks at its end. The manual says when to take a set, and how to check one.

**Ruled out.** Comparing the rings of the backups. All nine can have the same ring while the documents are still on their way.

**Tests.** `a_backup_names_the_documents_that_have_left_and_not_come_back`, `operate_backups_miss_moving_documents.py`.

**Cost.** A new kind of entry, of 16 bytes a document. Restoring only some peers' backups warns too, so the exit status stays 0.
The set still lacks the documents. Nothing names one whose old peers have no backup in the set, or have since written a whole log, about 96 MiB.

**Still open,** since naming the documents does not bring them back: `operate_staggered_backups_lack_documents.py`. A peer would have to keep what it has handed on
until every new home has been backed up, which it cannot know, or `backup` would have to fetch such documents from the cluster. Neither was built.
