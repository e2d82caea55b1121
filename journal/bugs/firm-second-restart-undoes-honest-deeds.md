# A second restart undid an owner's timely grant and move

- **Found by** a tester, on three real servers.
- **Showed:** an owner granted and moved at a cut-off server that had restarted, and was removed elsewhere 5 s later. The server restarted again. Both deeds were undone, so the old matter's members could read the document. All clocks were right.
- **Cause:** a deed of an earlier process was dated at the last start.
- **Fix:** it is [dated back](../matters-and-walls.md#what-a-deed-is-judged-by) from that start by the wall clock. That is still wrong if the clock was set between the two processes.
- **Test:** `a_second_restart_undoes_nothing…`, and `a_slow_clock_that_is_set_at_a_second_restart…` for what is open
