# A busy or a stale neighbour let a revoked token in

- **Found by** reading, after two end-to-end tests had each seen a revoked token honoured on a crowded machine, and by the author of [the fix for large rings](returning-server-asks-only-neighbours.md).
- **Causes.** A returning server gave up on a neighbour that had made a link and was then silent for 1.5 s, and took itself for cut off. A starved neighbour looks just so. In a large ring, one neighbour's answer was enough, although a partition had kept the revocation from that one too.
- **Fix.** A link shows that the server is not cut off, so it then waits 10 s for a first answer. It asks the 64 other servers as soon as any neighbour that is not marked down is silent.
- **Tests.** `a_returning_server_waits_for_neighbours_that_have_linked_and_are_then_too_busy_to_answer`, `it_does_so_too_if_a_neighbour_answers_that_has_missed_the_revocation`. The second wakes a paused server. One that starts dials every other once, which hid the fault in three tries at a story.
- **Not shown.** That this is what those two tests met. A neighbour that is starved for 2.5 s during the handshake still looks like one that hangs. A server whose neighbours all answer, and have all missed the revocation, asks no further.
- **Cost.** A server that returns to a large ring beside a dead neighbour dials 64 more, and its first requests can wait 1.5 s for them.
