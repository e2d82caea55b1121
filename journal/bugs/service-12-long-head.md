# service-12: one request with no token kills a peer

**How it showed.** A `/live` URL of 65,530 bytes ended each peer that had to pass it on. A head over 16 KiB got 431 only when passed on, and
one of 100 KB ended others' tunnelled sockets.

**Causes.** `copy_for_link` put a prefix before the URL, parsed it again and expected that to work. The forwarding server had HTTP/2's default
limit on heads, an eighth of what the client's port takes, and a head far past it is an error of the whole connection.

**Fix.** One check of the URL (32 KiB) and the head (128 KiB) comes before every route. The forwarding server takes twice that, and the
copy's URL is put together from parts. The same connection also ended after 20 requests that were cancelled before it had accepted them,
so that limit is lifted: only peers reach that port.

**Tests.** `a_long_head_gets_the_same_answer_from_a_replica_and_from_a_peer_that_passes_it_on`, `service_long_url_kills_peer.py`,
`service_long_head_breaks_forwarding.py`.

**Second try.** Fifteen odd heads, at a replica and at a peer that passes them on: absolute URLs of 65 KB, 95 long headers, a long name, bytes past ASCII, hop-by-hop headers, a bad or missing host. Both gave the same status each time.
