# The Rust and Python clients took a long line for silence

Found by a tester of the clients.

**How it showed.** With round trips of 0.8 s, a command and Python wrote on a cut-off peer and stayed there. At 1 Mbit/s and 2 s, Python began an upload on each peer in turn and finished none.
With all peers silent, a command waited 26 s.

**Cause.** Health calls had fixed limits. Only the last peer of a round was waited for, so it got the write whatever its state, and the distance that it showed was used for that peer alone.

**Fix.**
- Both clients measure the round trip, as TypeScript does, and every limit grows by four of them, up to 7.5 s. A health call during an upload also gets the upload's time, up to as much again.
- If a call's first peer is silent and no other has been heard, the client asks them all, one more each 100 ms. The first answer measures the line. If none comes in time, the call ends.
- Python asks a peer that it has not heard lately before any write, so it sends no upload that it would abandon. TypeScript did finish, but sent an upload three or four times, and now does both for a large one.

| | Before | After |
| --- | --: | --: |
| A command, with three silent peers | 26 s | 5.9 s |
| Python's upload of 550 kB | 1.8 MB sent, and failed | 571 kB, in 15 s |

**Tests.** "a large upload crosses a long line once", `clients_far_client_stays_with_a_cut_off_peer.py`, `clients_python_never_finishes_an_upload_on_a_slow_line.py` and `clients_command_waits_26_seconds_for_silent_peers.py`.

**Cost.** A peer that falls silent during an upload of 250 kB or more is noticed 7.5 s later. Over TLS a command gives silent peers 8 s, since a first answer takes three round trips.

**Left.** There is one distance for all peers. A client beside a cut-off peer and far from all others still gives those 1.5 s (`clients_near_cut_off_peer_hides_far_ones.py`, open).
Waiting for them would add some 3 s to each call on an offline laptop, so it needs a distance for each peer that outlasts a command.
