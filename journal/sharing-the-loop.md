# Sharing one event loop between calls and typing

> **Partly replaced.** [One schedule](overload.md) now shares the loop, and a sweep [keeps a record of what it saw](no-dates.md).

A peer has one event loop. Whatever a call spends there, every typist on that peer waits. Two tools measure this:
`tests/time_calls.py`, which began as a Rust example, and `examples/runaway.rs` in `retract-peer`. All figures come from a 32-core machine with a load average
of 35 to 60 from other work, so only large differences mean anything.

## Slow calls

The first timing looked fine: nothing held the loop over 22 ms on a document of 3 million keystrokes. The history was too kind. It
was typed 500 keys at a place, which the engine stores as a few thousand runs. With 25 keys at a place, the same calls were:

| How long others waited, ms | Before (55c5ec4) | After (0eb2c35) |
| --- | --: | --: |
| Changes since the first version | 572 | 24 |
| Read at the first version | 154 | 18 |
| Edit at the first version | 148 | 16 |
| Authorship | 40 | 22 |
| Redline | 35 | 3 |
| Edit by quote | 23 | 0.4 |
| Read | 19 | 0.3 |

**The far past runs on a copy.** Stepping back changes the document in place, so it cannot share it with typing. A copy costs the
loop 16 to 27 ms, which is why only versions more than a twentieth of the history back use one. An edit is drafted on the copy and
then received like a change from another peer, which works because a change is a function of its request and base. The call itself
got slower, from 150 to 200 or 280 ms.

**The text is kept.** I had expected the outline and the diff to be the cost of a quote, and had moved them off the loop from the
start. The cost was spelling out the text from its fragments. A cache by version would never hit on a document where someone is
typing (reasoned, not tried), so the kept text is patched with the hunks since its version.

**Then the calls themselves.** One tool now times all four interfaces and checks each answer. Here is the big document,
beside the old tool's figures, which were taken at a similar load but include the client's parsing. The last two columns have
the same design, and probably show how much this machine's speed varies.

| ms | Before | One run at 12ed490 | Three at 872bc98 |
| --- | --: | --: | --: |
| Changes since the first version | 585 | 107 | 183 |
| Read at the first version | 200 | 42 | 65 |
| Edit at the first version | 205 | 35 | 56 |
| Authorship | 109 | 29 | 45 |

A copy used to step forward again before it was thrown away. A far step looked up each span that it touched, and now revises
every leaf in order. The engine's own speed-ups went in during the same hour, and I did not separate the shares. Some of the
gain in the first row, and probably most in the last, is the parsing that is no longer timed. The run also showed two faults that neither old tool
could: MCP fetched all 120,000 hunks to show one page (218 ms), and a document with five reverts was copied to list its
places even if none of them stood (36 ms).

What is left is the copy, 11 to 22 ms on the loop, and `restore`, which took 36 s for 20,000 documents and once 160 s.
It writes and syncs a file for each; I did not change that. [peer-pauses.md](peer-pauses.md) has the report.

**Copies for an edit** are made in four places: the engine's trailing copy, a pipelining writer's branch, the draft at a far
base, and the rehearsal of an edit that may fail. The first three are now one kind of copy, which stays where it last looked.
Their owners were not merged, since they differ in who feeds the copy and how long it lives.

## A runaway agent

A limit on requests a second cannot work here, since the table above spans three orders of magnitude (reasoned). So an author pays
for the time that their futures spend being polled, with a burst of 4 s. That bounds the average, but 16 connections inside the
burst ran back to back. Making an agent rest for as long as it has just run (b751751) gave, side by side in the same minute:

| The agent sends | Keystroke p99 and worst, ms: without breaks | With |
| --- | --- | --- |
| Nothing | 4.9, 6.8 | 4.7, 8.4 |
| Single edits | 20, 30 | 18, 36 |
| 1,000 edits to a request | 37, 61 | 28, 47 |
| 10,000 edits to a request | 74, 571 | 47, 86 |

It helps only with large requests, and the goal of not slowing lawyers at all is missed. My guess for the rest, not measured: the
flood made the links busy, which [were then paced](batching.md), and the other replicas apply its changes with no meter at all.

A request cannot be interrupted, so for large ones only their number can fall. While people type, an agent now pays a hundredfold for
what a request over 16 KiB keeps the loop beyond 2 ms (5afca61), which should leave about one keystroke in a hundred behind one.
Small requests are exempt, because the meter reads the clock and cannot tell a slow request from a stalled machine. One run of each,
on four cores of their own:

| The agent sends | Keystroke p99 before, ms | After | Requests taken before | After |
| --- | --: | --: | --: | --: |
| Whole texts | 28 | 7.8 | 2,346 | 16 |
| 10,000 edits to a request | 43 | 29 | 415 | 30 |

The second row falls short. My reading is that the 16 requests that were let in together are a large part of a 9-second run. Lawyers
on the other replicas are protected only while someone types on the agent's own peer.

The tool also found a plain bug. A 429 was sent before the body was read, so a client that writes everything first saw a reset and
no reason. Refused bodies are now read out.

## Quotes and retries

A quote has to match in the present text, and a retry on another peer has to build the same change. Those conflict, since two
peers have different presents. So a quote is placed in the text at its base, and the present only decides whether it is refused.
A quote of text that is newer than its base is placed in the present, but only after every replica has been asked for a first
copy. Refusing those outright would have been simpler, but an agent that chains its own versions never sees a colleague's words at
its base.

## Sweeps keep no record

Taking back one author everywhere needs progress, resumption and undo. A job record would need its own replication and would die
with its peer. Instead the sweep's name spells out its selection, and each document's revert carries a key made from that name, so
the documents are the record. The price is that asking for progress visits every document again. Only this design was built.

It had a hole. A retry with the same key took the time afresh, so it took back runs begun since in any document where the first
had found nothing. Those documents cannot be the record, and there may be none. So a key is stored with its time as an empty
document that nobody can open, which is placed, saved and repaired like any other. A keyed `{author}` revert that selects
nothing had the same fault, and now writes a change that holds only its key.
