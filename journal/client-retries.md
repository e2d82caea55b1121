# When the Rust client gives up on a peer

**Problem.** A machine that dies silently leaves a request hanging. But a request may rightly take a long time too: a
write on a cut-off peer waits 5 s for a second machine, and a caller may ask for 60 s. No one timeout suits both.

The three options were compared by reasoning. Only the last was built.

| Option | Why not, or why |
| --- | --- |
| A timeout a little over `wait_ms` | A silent death costs over 5 s, against a target of 2 s. |
| Hedging: after a second, send the same request to a second replica as well | Doubles the load just when peers are slow. Worse, one peer can refuse a revert while the other makes it, and a refused revert must have no effect. |
| While waiting, call the peer's health every 750 ms, and leave if that takes 750 ms | A slow request is never cut short, and a silent peer costs 1.5 s. |

Only the first round of peers is hurried so. If all are merely slow, the next attempt waits for its answer. The test
stops a peer with SIGSTOP, and checks that the edit is saved elsewhere and shows once.

**1.5 s was still too long for a revert,** whose target is 250 ms when a machine dies, and the editor's calls had only a timeout of
15 s. A fixed 100 ms would not do: a health call on a new connection takes two or three round trips, so a client 80 ms away would
leave every healthy peer. So the pulse is now four times what that peer's last answer took, between 100 and 750 ms. A command that
makes one call still waits 1.5 s. The price is that a peer which stalls for 200 ms gets its revert repeated elsewhere, and that may
be listed twice. The editor hurries only reverts, since its reads should come from the peer that its screen follows.

**Where a retry may go.** A key is found only by a peer that holds the first copy. An edit that names its run and base
is the same change on every peer, so it may go anywhere. Any other edit stays with the peer that may have it, until
patience runs out. It moves on only after an answer that proves it was not taken, such as a refused connection or
`catching_up`. `tests/retries.rs` in the client has each case against scripted peers.

**A mistake found by reading.** Each document's handle had its own order of peers, copied from the client's. So the MCP
server, which makes a handle for every call, would have paid the 1.5 s on every call after its first peer fell silent.
Handles now tell their client which peers exist and which are dead.
