# A rebuild strands a laptop's own work (operate-1)

- **Found by** the tester of the operator's tools.
- **Showed:** after a rebuild with a new key, the servers refused the owner's edits for good.
- **Cause:** those edits built on the old cluster's list of holders. Only a seal made that acceptable, and seals die with the key.
- **Fix:** a change that only lists another cluster's holders needs no evidence, since nothing reads it. The servers' other notes, marks and alarms, were as hopeless, and now pass with an admin's token. Colleagues' edits still need their own tokens: nothing else can tell them from forgeries.
- **Test:** `operate_rebuild_strands_laptops_own_work.py`
