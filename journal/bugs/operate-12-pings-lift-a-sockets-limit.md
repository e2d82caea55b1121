# operate-12: pings lift a socket's memory limit

**How it showed.** With a ping between the fragments of a first message, a socket without a token held 30 MiB.

**Cause.** The count of unfinished bytes was reset at every message that the library gave out, and it gives out pings between fragments.

**Fix.** `Gauge` follows the frame headers on their way to the library. What they announce is charged until the message is delivered, and
control frames count for nothing. The library is now driven through its `WebSocketContext`, so that its buffers can be dropped after an
error, and after a large message, which it would otherwise keep for good. See also [service-18](service-18-uncounted-memory.md).

**Not done.** Lowering the library's own limits until the `hello` would have mended this case, and left the same hole for a socket with a token.

**Cost.** Each frame's header is parsed twice.

**Tests.** `neither_pings_nor_a_bare_header_get_a_first_message_past_its_limit`, the tests in `gauge.rs`, `operate_pings_lift_limit_before_hello.py`.

**Second try.** A hello byte by byte between pings, pongs between fragments, 60,000 pings, lengths of 2^63, long control frames and frames out of order, directly and through a tunnel. Memory stayed under 30 MiB.
