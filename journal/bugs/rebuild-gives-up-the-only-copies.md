# A plain drain gave up the only copies of restored documents

- **Found by** the tester of the operator's tools.
- **Showed:** all backups were restored into one folder, and that server died early. A `whole` list had 22 to 39 of 1,000 documents, `drain` asked nothing, and `status` then said Safe. e710879b does the same.
- **Cause:** one silent machine is taken to hide nothing, since what is saved is on two. What is restored is on one, and only that server knew it.
- **Fix:** its entry in the roster says so, until receipts show each copy on another machine. Meanwhile no list is whole without it, it is given up only with `--accept-loss`, and `status` is not Safe.
- **Not covered:** an empty disk in that server's place before it has handed on. That is a loss like any other disk's, and the backups must be restored again.
- **Tried in vain:** asking for those receipts every 2 s. The mark outlasted the handover, and the simulator's drain was refused without need. It now asks often at first, and at once on a new ring.
- **Test:** `rebuild_gives_up_the_only_copies_unasked.py`, and `upgrade_rebuild_with_an_old_peer.py` for a mixed cluster.
- **Cost:** one more change of the ring for each server that has restored. e710879b passes the mark on unread, and does not heed it.
