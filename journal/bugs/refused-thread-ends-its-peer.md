# A refused thread ends the peer

- **Found by** a reader who checked the code against the system's manuals.
- **Showed:** under a limit on tasks, one long import or outline aborted the peer.
- **Cause:** pools of workers had no thread while idle, and tokio panics if it cannot start a pool's first. The access log and a stop started threads late too.
- **Fix:** each pool has a thread from the start and keeps those that it gets. The access log's starts with the peer, and a stop needs none.
  A lane that opens later still needs its threads then.
- **Test:** `scale_refused_thread_ends_its_peer.py`
- **Cost:** three idle threads, and one for each lane.
