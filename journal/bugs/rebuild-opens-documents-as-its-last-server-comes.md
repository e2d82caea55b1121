# As a rebuild's last server came, others opened what its backup restricts

- **Found by** the tester of the operator's tools.
- **Showed:** with 15 servers, a person read up to 139 restricted documents within a second of that start. Never with four.
- **Cause:** a copy that has no list of holders asked every server only if it was whole. One that had just been fetched from a restored copy is not, so it asked only the ring's likely holders, and the later backup was elsewhere.
- **Fix:** that copy asks every server too. And the wait ends with a new ring, not with the roster, since the ring says whom to ask.
- **Tried in vain:** the change to the ring alone, which was the first guess. Fourteen documents still leaked.
- **Still open:** one silent machine is done without, also if it has the only later backup. Waiting for it would stop a rebuild with any one server, which `cluster_rebuild_stops_with_its_founder.py` forbids.
- **Test:** `rebuild_opens_documents_as_its_last_server_comes.py`
- **Cost:** the first read of such a copy asks up to 64 servers. Above that it asks the likely holders and those that offer copies, as before.
