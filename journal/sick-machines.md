# Leaving a machine that is hung, sick or cut off

## The problem

A peer that stood still kept its readers for 12 s in the Rust client and 2.5 s in the editor, since only a client that was owed an answer counted silence. A peer with a slow disk or a bad link
kept all its clients: `status` named it after three seconds, and nothing acted on that. And typists left too readily. With no fault at all, 1,000 to 2,400 clients left peers that "had gone silent" in each
run at 25,000 and 50,000 edits a second on three real servers. Each such move costs a handshake, a welcome, and resends at an old base.

## Silence

| Option | |
| --- | --- |
| The peer sends a heartbeat every 100 ms | It would meet the target of 250 ms for readers, at 43,000 frames a second in an idle firm. Not built. |
| The peer sends one every 500 ms | Half the cost of a ping. But a program that reads "until all is quiet" would never end. Not built. |
| A second, idle socket to another machine, which says when the first has gone | No traffic, but twice the sockets, and peers would have to watch each other every 100 ms. Not built. |
| **The client pings after half a second of quiet** | It works with the last release too. A busy document needs none. Readers wait up to 0.8 s, so **their 250 ms is missed.** |

Two things keep that from being a stampede.

- **A client keeps its socket until another machine has welcomed it.** If the old peer speaks first, the dial is dropped and patience grows. A false alarm then costs a handshake at most, and nothing is sent twice.
  Where all machines are slow alike, the old one wins that race, since it needs one turn of its loop and the new one five or so.
- **A peer says how late it runs,** in its welcome and in the answer to a ping. Before, each new session began at 200 ms and had to learn by moving. The figure is the second longest stall among the
  last eight seconds. The longest would have given every client 5 s of patience after one pause.

## Sickness

The plan was that a client whose save is late tries another replica. That does nothing for readers, and under overload every save is late. So the peer judges itself, and each sign is a comparison.

| Sign | Why a busy cluster does not show it |
| --- | --- |
| Three commits in a row, over 400 ms, end 50 ms after another home has confirmed the same save. Or one is 700 ms late. | Twice the other home's own time is allowed besides, and twice the loop's latest stall. |
| Most links, to at least two machines, take 50 ms more than their best for 400 ms | Its own stalls are allowed for, and links to machines that say that they are busy do not count. |
| No other machine has spoken for 250 ms, nor answered a question within 250 more | Time counts in ticks of at most 80 ms, and grows with its own lateness. |

The question is the existing one for the time, which every release answers. Only a peer with clients or unsaved changes asks it.

- **`sick` is a new message,** and not `leaving`. A client of the last release would follow `leaving` to a peer that is just as cut off. It goes only to clients that name a `home`: sent to all, it surprised a test that reads every message in order, as a user's program might.
- **The next peer must show that it is well.** A peer that is cut off cannot know whether the others still hear each other. So the hello says `only_if_well`, and the new peer waits for word from another machine
  that is under 100 ms old. Asking its health instead would not do: an idle peer notices a cut only after 1.5 s. The hello is checked and caught up like any other.
- **A sick peer calls the move off** when it recovers, and reminds those who stay at doubling gaps.
- **Calls** get the header that a leaving peer sends, which all three clients already follow.

In the simulator, a typist and a reader have moved after 0.55 s from a disk that takes 100 to 200 ms, 0.73 s from one that hangs, 0.54 s from a link with 50 ms more each way, and 0.54 s from a cut.
Nobody moves if all disks are that slow, or if the sick machine is another.

## Measured

`DOCUMENTS=700 MEASURE=20 compare/failures`, with the real contracts: three one-core peers, 3,000 edits a second, no TLS, and folders in memory. 7cb9202e and ec90319f ran in turn, three times each, on one 32-core
virtual machine, all seven events side by side. Neither had link-time optimisation, and the second also has that hour's other changes, which make an edit somewhat cheaper. Each uses its own client. No text was wrong.
Two peers are nearly full at that rate, so what follows a failure is partly overload.

One thing is timed more strictly in both. The load took whatever a lost connection had yet to show as shown. It now waits for that client's next welcome, in the two rows "near a lost replica".

| The slowest 1% of edits in the worst second, ms | Before | After |
| --- | --- | --- |
| A peer hangs for 8 s | 8,224; 8,290; 8,323 | 655; 733; 1,613 |
| It is cut off for 8 s | 17,301; 14,942; 14,745 | 4,784; 11,599; 8,585 |
| The errors that callers saw then | 35; 19; 10 | 0; 25; 12 |
| Its disk is slow for 8 s | 892; 512; 577 | 749; 995; 1,548 |
| The same, in the median one of those seconds | 466; 443; 476 | 148; 347; 375 |
| It dies, and returns after 8 s | 9,240; 2,474; 1,294 | 1,228; 929; 1,212 |
| It returns empty | 11,796; 1,409; 1,826 | 815; 1,925; 501 |
| Twice the load for 8 s | 6,651; 4,816; 13,303 | 5,177; 4,489; 5,242 |
| 7,000 documents are imported meanwhile. None failed. | 1,613; 999; 481 | 387; 942; 282 |

The slowest revert under a hang took 7.7 to 8.2 s, and now 0.75 to 1.4 s. **Only the hang is clearly mended.** Moving off a slow disk helps little where the other two are then full, and its worst second is no better.
Under overload these agents have one request unanswered at a time, so the window does nothing for them. They have their tenth of the loop, and wait for 4 to 5 s.

## What is left

- **A cut still stops some typists until it heals.** At 500 edits a second all were saved within 0.7 s. At 2,000, typists in a busy document got `missing_changes` on their next peer: their base held a change that
  the cut-off peer took in its last half second, and that nobody sent again. I take those for runs' openings and ends, and reverts, but did not trace them. A client could carry what its base lacks, or the peer
  could keep a change from other clients until a second machine has it, at the price of a save's time on every echo. Neither was built.
- A write over HTTP that has reached a cut-off peer still waits its 5 s there, and is then saved on another. Ending that wait sooner would answer 202 to callers who can reach no other peer.
- A link that loses a few packets spoils only some round trips. It is found by the older gauge, after three seconds.
- Each lane judges itself, so one with no saves of its own does not notice a slow disk. Its readers do not wait for that disk.
- Not begun: the heal of a million changes, a first copy that travels as its stored snapshot, and the stalls of [the largest requests](stalls.md#the-largest-requests) and of a change of the ring. In a profile of a
  heal, half of the returning peer's time was merging on workers and half applying changes on its loop, nearly all of it in the engine. A stored snapshot spares its sender a load only if the log's tail travels with it, which needs a new message.
