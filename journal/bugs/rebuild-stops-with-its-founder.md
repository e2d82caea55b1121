# A rebuild stops with its founder (cluster-2)

- **Found by** the tester of the cluster's fixes.
- **Showed:** the founder died before the last server had started. The others had all backups, and answered 503 for restored documents.
- **Cause:** only the founder knew whom it awaited, so only it could end the gathering.
- **Fix:** its entry carries a mark of each address that it awaits, once those are at most sixteen. Any server sees from the roster that all have come.
- **Not chosen:** ignoring a dead founder's mark. A server that has yet to start may have the backup that restricts a document.
- **Test:** `cluster_rebuild_stops_with_its_founder.py`
