# A rebuilt cluster answers before the peer with its backups has started (operator-2)

- **Found by** the tester of the operator's tools.
- **Showed:** two empty peers said Safe, gave 404 and completed a sweep. Two with old copies showed a restricted document.
- **Cause:** addresses in `--join` counted only until a second machine had answered.
- **Fix:** the founder's entry in the roster says that it is gathering, until each of its addresses has answered once. Meanwhile its reports are in doubt, and no server opens a copy that has no holders in this cluster. Only the founder's addresses count, so a stale `--join` in an old cluster costs nothing. e710879b passes the mark on unread.
- **Test:** `operate_rebuild_is_safe_before_its_backups.py`, `operate_rebuild_serves_a_moved_copy.py`
- **Cost:** a new cluster is not Safe until all those peers have started, or the founder is restarted without them.
