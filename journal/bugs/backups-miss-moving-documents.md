# Every peer's backup passed, and together they lacked documents

Found by a tester of the operator's tools. Six machines joined three, the new ones were backed up first, and up to 536 of 3,000 documents were in no backup.

**Cause.** A backup knows only its own folder. A document can arrive after one peer's backup and leave before another's.

**First try.** A backup names the documents whose drop is in the log, and `restore` warns of those that the folder lacks at its end. That brought none back.
It stays, for sets that take longer than the fix allows.

**Fix.** Before a server drops a copy, its store writes that to a `moved-` file, and only then is the drop logged. Backups hold those files, and the peer removes them after seven days.
Every saved change is on a server that has been a home. So whichever held it when a set began has it at its own turn, in its log or in such a file.
A new document that only passes through on its way to its homes is not kept, so plain load writes none.

**Ruled out.**

| Idea | Why not |
| --- | --- |
| Comparing the rings of the backups | All nine can have the same ring while the documents are still on their way. |
| Failing a backup while its peer's ring is not settled | A whole drain fits between two backups, and both peers are then settled. |
| Failing it if the peer has dropped a copy lately | It cannot know when its set began, so each join would stop all backups for as long as a set may take. |
| Keeping a copy until the peer's next backup | `backup` only reads the folder, and a peer that is never backed up would keep all for ever. |

**Tests.** `membership::backups` among the stories of retract-sync, with a random judge of joins, drains and restarts between backups.
`a_backup_holds_a_kept_copy_with_its_later_changes_and_names_one_that_is_damaged`, `operate_staggered_backups_lack_documents.py`.
`operate_backups_miss_moving_documents.py` now removes the `moved-` files first, and checks the warning as before.

**The fix hid an incomplete set.** Found by a tester of the cluster's fixes. A set without the new homes' backups used to lack the documents, with a warning.
Now it had them as of the move, with none: later edits were missing, and a user who had been removed since could read them.
`restore` now warns of each document that a moved copy brought into the folder and that no backup of the same command held as current.
It cannot tell a forgotten backup from a move between two backups, so it warns of both. A second `restore` into that folder does not warn again.
Test: `operate_restore_of_moved_copies_is_silent.py`.

**Cost.** Two fsyncs for each copy that moves. A join frees the old servers' disks a week later, and their backups stay as large until then.
A document that moves back and forth leaves a file for each day. A new kind of entry in a backup.
A server whose disk has failed or hangs does not wait for the file, so that its drain still ends.
