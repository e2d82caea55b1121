# A rebuild opens a restricted document (operate-3)

- **Found by** the tester of the operator's tools.
- **Showed:** the rebuilt servers took a document's import from a laptop, refused its restriction, and served it to all.
- **Cause:** a server took a laptop's answer as far as it believed it. The fix of operate-1 alone leaves the leak where a colleague's edit comes before the restriction.
- **Fix:** the whole answer waits if the document is new to the server, or the laptop has seals of an earlier key. If a refused change narrows access, or a slice is missing, only sealed changes are taken.
- **Test:** `operate_rebuild_opens_restricted_document.py`, and `rebuilds.rs` among the stories of retract-sync.
- **Cost:** such an answer starts again if it breaks off. One of over 64 MiB is judged in parts of that size. A restriction that only the backups lack is still missing from what they hold.
