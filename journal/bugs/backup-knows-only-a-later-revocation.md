# An edit escapes its mark if its backup knew only of a later revocation (K31)

- **Found by** reading, when backups got their record of growth. A story now shows it.
- **Showed:** a revoked token edited behind a cut, another token was revoked there, the copy moved, and was backed up. After a restore the edit had no mark.
- **Cause:** a backup allowed only for revocations after the last that its server knew. An earlier one reached the restored folder with another backup or its first roster, and neither counted as news.
- **Fix:** a restore keeps each backup's revocations apart. One that some backup lacked is news to the folder's copies. The backup's format is the same, so old ones gain too.
- **Test:** `a_late_edit_is_marked_although_its_backup_knew_only_of_a_later_revocation`
- **Cost:** in that case the token's honest work is marked too in any copy of that folder which moved after the revocation, unless a server with a record of it clears that.
