# An agent's live backlog outlasted an overload

- **Found by** the load of [overload.md](../overload.md), with agents that send without waiting.
- **Showed:** their requests lay in the sockets with neither an answer nor a refusal, and kept the peer full after the load had ended.
- **Cause:** only calls and hellos could be refused.
- **Fix:** a session adds up how long others have held it up since its socket was last empty. Past 3 s, an agent's waits up to a second for its earlier requests to be saved, and ends with `rate_limited`. Waits for its own share do not count.
- **Test:** `agents_that_stream_far_ahead_of_a_full_peer_are_refused_and_leave_no_backlog`
- **Cost:** such an agent connects again and resends. The message is one that clients of e710879b already obey.
- **Tried in vain:** refusing only in a crowd of eight authors. The last eight kept their backlogs, and the peer stayed full.
