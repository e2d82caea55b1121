# known-7: a wiped first server founded a second cluster

**How it showed.** With a new disk, cut off, and two newcomers, it gave 404, an empty whole list and Safe.

**Cause.** An empty folder without `--join` could found a cluster at any time.

**Fix.** Peers claim nothing about what they lack until their roster is founded: by a file that one start uses up, or by two
machines that name each other. `retract init` leaves that file beside the key, so most set-ups do not change, and `retract found`
puts one in a folder. The judge's `is_marooned` is gone.

**Test.** `claims::newcomers_that_join_through_a_first_server_with_a_new_disk_are_no_cluster`, and `known_wiped_founder.py`, whose
set-up is unchanged.

**Tries.** Without the excuse, 2 seeds of 600 showed such a lone server saying that it was ready. It no longer does.

**Cost.** A first server with only a copy of the key needs `retract found`. So do three servers that name each other only in a
circle. Two flags in each heartbeat.

**Second try.** A backup that was restored into the folder of `retract up`, with a copy of the key, was never founded, so it gave no 404 and no whole list.
The Python and TypeScript tests of a restored cluster failed. `retract up` now always founds, since its folder holds the whole cluster.

**Second try.** On real peers with only a copy of the key: one `--join` list for all, the same with advertised host names as in
`deploy/peer.toml`, `retract found` and `retract up` all become Safe. Servers that all name only the first, and servers that name each other in a
circle, save and read, but need `retract found` for Safe. The changelog had left those two out.
