# A peer that wakes takes a revoked token's typing

**How it showed.** `a_peer_that_wakes_takes_no_typing_that_waited_in_a_revoked_tokens_socket` failed once on a busy machine. With two
servers it failed every time. It breaks security.md: a peer that has woken "holds its requests … until each neighbouring server in reach has said what is revoked".

**Causes.** Only a new request or socket waited for that. An open socket's edit was held up by luck, as it waited for the document's news, and
that wait is skipped while only one machine is unheard. And whether the document was open was asked before the node had been told the time,
so the first message after a pause could pass before the pause was noticed.

**Fix.** `Handle::with`, through which every use of a document goes, first asks whether the peer is briefed, and waits if not.

**Cost.** After a pause, typing on open sockets waits for one round trip to the neighbours, as new requests do.

**Test.** The same, now also with two servers.
