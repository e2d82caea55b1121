# Lanes that had not written went on taking edits while their disk hung

- **Found by** the tester of lanes.
- **How it showed.** A server of six cores had said `disk_failed` for 8 s, and 19 of 24 edits that were sent to it still waited 4 s and got 503.
- **Cause.** When one lane's disk fails, the others try theirs. That write had no ticket, so it showed a full disk, but nothing timed it.
- **Fix.** They also send the empty commit that a slow load uses, which is timed.
- **Test.** `lanes_miss_that_their_disk_hangs.py`.
- **Cost.** One commit on each lane. The other lanes still notice 4 s after the first.
