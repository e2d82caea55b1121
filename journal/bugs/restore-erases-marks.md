# `restore` erased the mark on a revoked token's edit

Found by a tester of the operator's tools. One server's backup went into another's folder, and the mark was gone on every replica.

**Cause.** A summary says how many operations its copy had at which time, which means the first so many in that copy's order. `restore` merged the folder
into the backup's document, so the order became the backup's. The server then vouched for having held the edit at the revocation.

**Fix.** The backup is merged into the folder's document. Where that is damaged, so that the backup fills its gaps, the summary forgets those times.

**Tests.** `a_restore_keeps_the_order_of_a_folders_operations_or_else_has_the_summary_forget_it`, `operate_restore_erases_marks.py`.

**Cost.** Restoring into a folder with a much older copy replays the newer changes, where it replayed only what the backup lacked.
