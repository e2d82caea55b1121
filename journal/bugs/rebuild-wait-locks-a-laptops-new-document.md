# A new cluster that lacked one server locked the documents made on laptops

- **Found by** the tester of the operator's tools.
- **Showed:** with three of four servers running and no backup, a laptop's create got 202, and its author then got 503 everywhere.
- **Cause:** our own fix took every copy without a list of holders for a restored one, and a laptop writes no list.
- **Fix:** a document waits only if it is older than the cluster, or has another cluster's list. No backup can have any other.
- **Not chosen:** waiting only if some server has restored. In a rebuild, laptops' new documents would still be locked.
- **Test:** `rebuild_wait_locks_a_laptops_new_document.py`
- **Cost:** a document that a laptop made before the founder first started, by its own clock, still waits. One from a release without lists, made by a clock that was ahead of the founding, does not.
