# service-18: memory that counts against nobody

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| 100 unread dry runs took 1.5 GiB | Only replies to GET were counted | Every large reply is. If there is no room, a POST gets 503, since a 429 would promise that nothing was written. | `service_unread_previews_kill_peer.py` |
| 600 sockets that did not read killed the peer | Only messages over 16 KiB were counted | All that waits for a socket is, once that is over 16 KiB | `small_messages_that_nobody_reads_count_against_their_reader`, `service_stalled_sockets_kill_peer.py` |
| 64 frame headers killed it | The library sets room aside on a header's word | That room is charged: see [operate-12](operate-12-pings-lift-a-sockets-limit.md). Sockets without a token share one account of 256 MiB. | `the_room_that_frame_headers_claim_counts_against_their_author`, `service_frame_headers_reserve_memory.py` |
| 60 idle sockets on the largest documents killed it | A watched document never left memory | Over the budget, one above 32 KiB leaves last of all, and comes back with its next change. Its sockets stay open, unless it comes back damaged. | `over_budget_a_large_watched_document_leaves_memory_and_its_watchers_miss_no_change`, `service_sockets_hold_documents.py` |

Charging a socket's author for its document was considered and dropped: a hundred lawyers in one long contract would have used up the peer's share between them.
The cost of the last fix is a load before the next keystroke, on a peer that is over its budget.

**Second try.** 8,000 unfinished heads of 120 KB took 1,100 MiB with no token. A connection keeps its grown buffer after the request too. Now only 512 idle connections
may have sent over 16 KiB for one request, and an open request on such a connection counts 128 KiB more against its author. Tests: `only_so_many_idle_connections_keep_large_buffers`,
`service_long_heads_kill_peer.py`. It costs an uncontended lock for each read from a client.
