# K64: an overloaded peer took no new connection

The load generator of `compare/main-job` showed it. Three one-core peers got 24,000 realistic edits a second over TLS, from 2,000 authors.

**Cause.** Handshakes had a tenth of a round, which is about one of them, and went oldest first. Clients whose calls waited opened more connections.
Soon 7,400 were in line, and each was served or dropped after 10 s, when its caller had left. No request got far enough to be ranked or refused.

**Fix.** Handshakes have a rank of their own, which may take 2 ms in every round, and an address's newest goes first.

| One run each, at a machine load of 30 to 85 | Before (release build, 50 s) | After (debug build, 30 s) |
| --- | --: | --: |
| A person's revert on a new connection, from another program | Reset after 10 s, or saved after 9 to 10 s | Saved in 0.3 s |
| The generator's reverts that failed | 120 of 120 | 0 of 63 |
| Edits that failed | 68% | 0.7%, and the errors that it printed were 429s |
| Connections lost | 712 | 0 |

**Test.** `a_new_handshake_waits_for_no_backlog…` in `retract-service/src/schedule/tests.rs`.

**Cost.** A flood of connections can take half of the loop's rounds, where it took a tenth.

**Left.** Open sockets were slowed and never refused, until [agents got a window](../overload.md#a-window-for-agents): the median keystroke waited 7 s. Ten peers at 50,000 a second were not run.
