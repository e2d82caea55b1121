# known-15, the server's side: a peer whose fsync hung stayed ready

**Cause.** Only an error from the store made a disk count as unusable.

**Fix.** `disk_health.rs` counts the ticks for which appends have waited with no commit. After 4 s a server is treated as with a failed disk:
it is not ready, says `elsewhere`, and passes requests on. The next commit ends that. A laptop, or a server that reaches no other working
machine, goes on waiting, since its clients have nowhere better. A pause of the whole process does not count.

**Tests.** `a_server_whose_disk_hangs_sends_its_clients_elsewhere_until_it_answers`, and `known_hung_disk.py`.

**Costs.** A write that meets a commit of over 4 s gets 503 and is sent again, where it used to wait.

**Second try.** Repeated stalls of 3.8 to 9 s on one, two and all three servers under writes lost and doubled nothing, and `status` was Safe a second later.
With one server stalling, every write was saved. Pauses of 1 to 6 s, of one process or all, never gave `disk_failed`, on a machine with twice as much load as cores.
