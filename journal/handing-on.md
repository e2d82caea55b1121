# Handing clients on

## The problem

A stop reset all of a peer's sockets at once, and their clients arrived at the others together. A peer that came back held each hello until the document
had caught up: a p99 of 772 ms in an earlier check, against 13 when calm. And nobody came back, so an upgrade left its last machine empty.

## What was built

| Part | Options | Chosen, and why |
| --- | --- | --- |
| A call at a peer that is catching up | Refuse all; pass it on; refuse those who offer to move | The last. Refusing all turns a wait of milliseconds into a 503 for plain programs. Passing on lets a later read at the same URL miss the caller's own write. And only the client knows whom it can reach, so it offers once, and then waits. |
| What counts as catching up | Any copy that has not caught up; that, but only until the machine has been level with its neighbours once | The second. Otherwise a healthy peer would send away the first client of each new document. |
| A call at a stopping peer | 503; serve it, and name others in a header | Serve it. Nothing is then in doubt. |
| An open socket | `elsewhere` and close; `leaving`, and a second's grace | `leaving`. Older clients ignore it, and fare as before. |
| The mirror during a move | Fetch the whole text; keep a second mirror; put the old socket's news aside between hello and welcome | The last. The connection is made first, so the pause is one round trip. |
| Coming back | Each client polls its old peer's health; the serving peer says when | The serving peer, which has the heartbeats. Only after a change, or a client would be sent back to a peer that it had left for its own reasons. |
| The word on fitness | Fields in each heartbeat; a message only when unwell | The message. Two more bytes in each heartbeat put a story's traffic at 18,780 bytes against its limit of 18,750. |

## Figures

`RATE=6000 AUTHORS=1300 DOCUMENTS=4000 compare/restarts`: three one-core peers on a 32-core EPYC virtual machine, with their folders in memory, and five such clusters side by
side. That is 60% of 10,000 edits a second, at which two runs had a p99 of 88 and 315 ms. Before is e2c0743f, and after is e4131793 with the return of clients added. Both have
the old edit policy, and no scheduler. They ran in turn, three times each, with about 270 reverts in a run. No request failed, and no text was wrong.

The generator times apart the edits of documents in which a client has moved. Their p99 is given, and for a return the worse of the two groups'.

| p99 in ms over 30 s | Edits before | After | Reverts before | After | Worst second's edits before | After |
| --- | --- | --- | --- | --- | --- | --- |
| Calm | 16, 47, 22 | 21, 21, 25 | 34, 59, 44 | 44, 49, 50 | 23, 106, 29 | 41, 37, 45 |
| Three restarts, by SIGKILL | 324, 383, 455 | 162, 168, 212 | 436, 856, 549 | 367, 198, 424 | 758, 827, 963 | 639, 387, 438 |
| Three restarts, by SIGTERM | 342, 293, 381 | **42, 56, 132** | 664, 541, 557 | 67, 100, 276 | 1,188, 856, 1,090 | 80, 77, 195 |
| A return after 10 s | 34, 37, 113 | **46, 26, 32** | 52, 65, 86 | 74, 62, 48 | 42, 58, 125 | 59, 45, 48 |
| A return with an empty disk | 91, 73, 144 | **122, 122, 86** | 89, 104, 204 | 293, 313, 201 | 107, 95, 173 | 188, 172, 119 |

- Turning clients away and bringing them back halves the waits of three kills by itself. Without it, each restart finds more clients on its machine than the last. The clean stop then takes off a third to three quarters of the rest.
- Before, no client came back, so that column of a return has less work in it. After, about 790 do.
- **The target for a return is 45 ms.** Two runs of three meet it. Over its first five seconds alone, the worst seconds are 59, 36 and 48 ms.
- **An empty disk misses it,** and its reverts are slower than before. The waits are high for the 12 to 16 s of copying. I did not find out whether clients come back too soon, or only the copying costs that.
- In the third round the host kept the processors waiting for 38 and 47 s in all, and in the others for 0.4 to 16.
- An earlier series lost two runs in three at the generator's start, which more time for making its tokens cured. Its few whole runs agree: 37 ms for the clean restarts, 237 for the kills (565 before), 36 for a return (74) and 64 for an empty disk (167).
- On a machine that was also compiling, a calm p99 ranged from 12 to 500 ms, so nothing could be measured there.

## Sick machines

A peer judges itself, by one rule for timers, commits and round trips: a second is bad if one sample in twenty is 50 ms late, and three bad seconds of four
make it sick. A mean would hide the tail, and one long pause must not count. In the simulator each of the four causes is named within 5 s, on that machine
alone. A real peer that was stopped for 180 ms of every 200 was named after 4.3 s. A lossy link was played only as delay.

A sick peer keeps its clients. Marking it unfit would move them with the code above, but an idle disk shows nothing, so on machines that share a disk they would
go round in circles, and a busy peer would push its load onto the next. That needs a comparison between homes first.

## Left

- A socket that a stopping peer only passes on to a replica is cut, since the peer does not read it.
- Plain calls never go back.
