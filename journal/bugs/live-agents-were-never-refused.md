# An agent's live backlog outlasted an overload

- **Found by** the load of [overload.md](../overload.md), with agents that send without waiting.
- **Showed:** their requests lay in the sockets with neither an answer nor a refusal, and kept the peer full after the load had ended.
- **Cause:** only calls and hellos could be refused.
- **Open.** The fix below was undone. It showed no gain on real peers, and the tester of the core found that it broke a released promise (X6): an agent that sent 3,000 edits ahead lost its socket, where 0.5.0 saved them all. `cluster_full_peer_ends_an_agents_socket.py` guards that promise.
- **The fix that was tried:** a session adds up how long others have held it up since its socket was last empty. Past 3 s, an agent's waits up to a second for its earlier requests to be saved, and ends with `rate_limited`. Waits for its own share do not count.
- **Test:** `agents_that_stream_far_ahead_of_a_full_peer_are_refused_and_leave_no_backlog`, which is expected to fail
- **Cost:** such an agent connects again and resends. The message is one that clients of e710879b already obey.
- **Tried in vain:** refusing only in a crowd of eight authors. The last eight kept their backlogs, and the peer stayed full.

## On real peers

`compare/main-job` ran on three one-core peers with 300 authors at 12,000 edits a second, four fifths from agents with `--pipeline`. The machine's load was about 100, and the two builds ran twice each.

| | Before | After |
| --- | --- | --- |
| Agents' edits not saved when the run ended | 16%, 41% | 25%, 21% |
| Keystrokes | 4%, 10% | 6%, 5% |
| Reverts, which that load sends only once their agent has finished | 14%, 42% | 26%, 24% |

So no gain shows there: its agents resend all that was refused. Without `--pipeline`, at 16,000 a second and before the fix, all 17 reverts were saved and 55 of 284,000 keystrokes were not in time. Ten peers at 50,000 were not run.

In two of those four runs, one on each build, one revert of about 130 left other words than the load expects. A corrected short replacement kept only the last word of its original away, in a phrase where earlier reverts had left words. That was not traced.
