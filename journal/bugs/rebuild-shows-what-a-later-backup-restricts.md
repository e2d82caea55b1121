# A rebuild showed a document that an awaited backup restricts

- **Found by** the tester of the operator's tools, as a lead.
- **Showed:** before the last server had joined, lists had the title, and `stale=true` gave the text, also through a laptop.
- **Cause:** only catching up waited for the backups, and those three ways do not catch up.
- **Fix:** the check of access, a laptop's pull and a list all ask `may_lack_a_backup`.
- **Test:** `access_rebuild_shows_what_a_later_backup_restricts.py`
- **Cost:** until every server of the founder's `--join` has come, only admins list or read restored documents. A document that a laptop made meanwhile looked restored, which [a later fix](rebuild-wait-locks-a-laptops-new-document.md) ended.
