# One schedule, and refusing with a time

## The problem

At twice the load that a cluster could carry, it did 9% of its best rate and 95% of tries got no answer. Each author had a share, but nothing
limited agents together, and their one lane had a queue without end. It served the oldest first, whose callers were about to hang up.

The script behind that figure was lost, so `retract-bench overload` is new. 300 agents send keyed quotes into 100 documents of 50 KB at a given rate. A *rude* agent
hangs up after 1 s, and tries again at once until its request is 1 s old. That is milder than the old script must have been, since the old peer keeps 13 to 48% under it.
Thirty people type, and a reviewer makes ten reverts a second. Every request writes a word of its own, and the texts are read at the end. No run that ended showed a wrong one.

All figures are of three one-core peers with their folders in memory, on a virtual machine at a load of 60 to 150. The same build's best rate ranged from 625 to 1,306 a
second within the hour, so only large differences mean anything.

## The design

| Question | Chosen | Instead of |
| --- | --- | --- |
| What is scheduled? | Each poll of a request, which stays in its connection's task. A caller who hangs up drops it, place and all. | An executor of our own. It would need owned futures and a second way to cancel (reasoned). |
| When is the loop full? | When requests have had 2 ms since it last looked at its sockets. A calm peer sets no timer and queues nothing. | A limit on open requests, whose costs differ a thousandfold. |
| Who is next in a rank? | Each author in turn | Virtual finishing times. A refused request would have to be refunded, or a flooding author drifts back for good (reasoned). |
| Who is refused? | Whoever has waited 100 ms to begin, among eight authors or 64 requests | Any wait of 100 ms. One stall of the machine would then refuse ordinary use. |
| What if the workers are full, and the loop is not? | No agent's request begins while eight agents wait for their first worker. | Refusing at the worker alone. See the third row of the next table. |
| A long job? | It loses its worker after 10 ms, and its thread runs on beside the others. | Pausing between splices, which needs the engine's help and covers only drafts. |
| A person's new socket? | Above agents, below those who are typing | Below agents, as first planned. A lawyer could then not have opened a document during a flood. |
| An open socket? | It is read more slowly, and gets pongs. | Closing it with a time. It would come back with a welcome and all its resends (reasoned). |

This replaced the two lanes, the account at the door, the agents' breaks and the shell's two semaphores. One author's share stays, since it also bounds what they cost other peers.
So does the price on large requests, since a slice still cannot be interrupted.

## What each part gains

Seven seconds at 2,400 a second, one run each, within three minutes.

| | Saved/s | Refused/s | Unanswered/s | Keystroke p99, ms |
| --- | --: | --: | --: | --: |
| All of it (two runs) | 745, 717 | 3,699, 3,676 | 0, 0 | 44, 39 |
| Refusals leave at once, after their 100 ms | 267 | 11,912 | 5 | 648 |
| Requests begin although the workers are crowded | 772 | 555 | 1,547 | 31 |
| Nobody is refused, and those who leave are dropped | 862 | 0 | 1,534 | 49 |
| Rounds of 8 ms | 742 | 3,615 | 0 | 29 |

So most of the rate comes of not beginning what cannot be finished. Refusing *costs* 15%, and buys the answers. The wait of 100 ms alone does not slow a rude client enough.
Longer rounds change nothing here, where the workers are the limit. That shorter ones carry less, with a commit each, is reasoned.

## Before and after

Eight seconds at 2,400 a second, which is three to five times the best rate, after a ramp that finds that. The builds ran in turn.

| | Before (53e5acd1) | After |
| --- | --- | --- |
| Best rate of the ramp | 458, 735, 776 | 625, 780, 744 |
| Saved/s in the flood | 58, 356, 226 | 502, 535, 707 |
| As a share | 13%, 48%, 29% | 80%, 69%, 95% |
| Tries without an answer | 97%, 84%, 90% | 8%, 0, 0 |
| Keystroke p50; p99, ms | 33, 6, 6; 291, 51, 22 | 17, 16, 11; 1,237, 80, 202 |
| Revert p50; slowest of 80, ms | 70, 14, 13; 606, 70, 41 | 46, 42, 30; 1,559, 161, 222 |
| Refused or unanswered in the third second after | 37, 0, 0 | 0, 0, 22 |

Three earlier runs of the new build alone kept 74%, 96% and 106% and left nothing unanswered, with a keystroke p99 of 29 to 43 ms. **The target of 90% is missed,** by about
the cost of the refusals. People wait longer than before: the old loop was idle while its one worker drowned, and the new one also answers 1,200 refusals a second.
With the Rust client, which waits as it is asked, one run saved 1,168 a second of 2,000 and left none unanswered. Rude clients had got 1,019 three minutes earlier.

A refusal costs about a tenth of a millisecond, by those rates. In a profile it is spread over allocation and the HTTP layers, through which each waiting request is polled from cold memory.
Answering it before those layers is the next step.

## What failed, and what is open

- **Cheap requests fare worse.** With edits by offset, of which the cluster carried 6,000 to 6,900 a second, twice that left 31 to 74%. But that load got dearer by the second whatever the peer did:
  an agent's parallel requests fork its run, and their bases aged. With fresh bases and one offset for all, the engine's sorting of siblings took over, and the documents stayed slow after
  the flood. I removed the form. Its successor, reads of 200 KB, kept 32% against the old peer's 57%, with most tries unanswered in both, and a keystroke p99 of 60 ms against 1,111.
  The peer refused few, so I take it that the generator was full, but did not confirm that. There is no sound figure for a flood that fills only the loop.
- **With TLS** the flood opens thousands of connections. Two runs saved 379 and 644 a second, and left 51% and 27% of tries unanswered. Two more, one of each build, did not end in 40 s. The generator's
  handshakes share three cores, and I could not tell its part from the peers'. Handshakes have a low rank, but that binds only while the loop is full, and here they took the workers' time.
  Plain connections are accepted without limit: in the kernel's queue a reviewer would wait behind the flood (reasoned).
- **Agents that stream are slowed and never refused.** With 20,000 pipelined edits a second, the median keystroke took 200 ms against 635, and 24 connections were lost against 448. But agents' edits took 4.6 s against
  0.5, and the backlog outlasted the load by 12 s against 6 (one run each). That generator's reverts wait for their agent to finish, so they were as late.
- A crowd was at first any eight requests. Two end-to-end tests then failed on a busy machine: one agent sent sixteen edits at a time, which waited for each other's worker. The figures here are
  from before that change, which 300 agents do not feel (reasoned).
- My first generator had no bound on open requests, ran out of descriptors, and spun. I took that for the peer's collapse.
- The first rounds called twice as many as the last had served, so half were woken in vain. I did not measure that change alone.
- A draft whose caller has left runs to its end, on no worker. It runs under `Patience::Until`, but the engine's loop over splices does not look at that.

## In the simulator

No time passes in a poll there, so the clock has a `stopwatch`, which the overload fault makes run. Sixteen rude agents then crowd one peer, which does not count as ill. The node's own jobs go
through the same workers. 1,000 new seeds passed with no judge changed, and had 747 such faults and 793 writes refused for the load.

## A window for agents

Agents that streamed were slowed only by not being read. Their client lets 1,024 edits be unsaved, so a backlog of many seconds lay in the sockets, on ever older bases, with no answer and no refusal.

| Option | |
| --- | --- |
| A small fixed window in the client | 2,500 tokens a second over 80 ms need 200, and a full peer can bear two or three. Reasoned. |
| Read ahead, and refuse each request that has waited 100 ms | The peer would hold what now lies in the kernel, and pay to parse what it refuses. Reasoned. |
| A sliding window | The socket is then never empty, so the peer cannot tell an obedient agent from a backlog. |
| **Bursts** | The agent sends so many, and waits for all their answers. The peer times the stretch until it finds the socket empty. |

After 100 ms among eight waiting authors, `slow` names what the peer would serve in 100 ms. The client doubles that after each burst that brings no such word, so neither side needs a timer.
An agent that streams on for a second is closed with `rate_limited`, once what was taken is saved. Clients of the last release obey that. The new one resends one request, then two, and so on.

My first version refused only while eight authors were still waiting. In the story, twelve of twenty agents were refused, and the last eight kept their backlog.

Closing a run now goes ahead of agents' edits, and is never refused. A reviewer's revert often waits for it, and it ends work instead of adding any. Its own gain was not measured.

**People alone can fill a peer.** They make 70% of the realistic load, so at twice the limit no rank helps them. On three crowded cores at 8,000 edits a second, a keystroke's median was 340 ms
and an agent's edit's 172, since the few agents have their tenth. Only cheaper edits mend that.
