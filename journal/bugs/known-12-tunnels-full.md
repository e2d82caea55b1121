# known-12: 4,096 tunnelled sockets stop a peer's forwarding

**How it showed.** One author opened that many sockets through a peer without a replica. Others' reads there got no answer.

**Cause.** All requests to one peer shared one HTTP/2 connection, and the library queues what exceeds its streams.

**Fix.** A connection with half of its streams in use takes no more, and the next request opens another. The full one lasts as long as its streams.

**Tests.** `requests_that_stay_open_never_leave_another_without_a_way`, `known_tunnels_full.py`.
