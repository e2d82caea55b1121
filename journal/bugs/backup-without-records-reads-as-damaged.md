# A backup of no records read as damaged

- **Found by** the editor of the manual, by typing the operator's commands on a new cluster.
- **How it showed.** `retract backup --records-only` on a cluster without matters or revocations wrote a file that `restore` called damaged, and so it exited with 1. Nothing was lost.
- **Cause.** The file had an entry of no bytes, and the reader takes such a length for damage. A full backup already left that entry out.
- **Fix.** Both kinds begin through one function.
- **Test.** `a_backup_of_only_the_revocations_is_whole_also_if_there_are_none`.
