# Other measurements up to 0.6.0

> Figures of earlier engines, with their methods. [docs/speed.md](../../docs/speed.md) has the current ones.

## 0.5.0 beside 0.6.0

Release 0.5.0 (`e710879b`) and this one (at `603d3d4c`) ran in turn, three times each with no warm-up, on a virtual machine with 32 AMD EPYC cores. Its host was crowded during the first run of each.
**This release's fixes cost speed.** Under load the slowest keystrokes wait longer. A long typed history takes a third more disk, a third longer to open, and 1.7 times as long to type.

| Each run | 0.5.0 | 0.6.0 |
| --- | --- | --- |
| **Ten one-core peers, 10,000 edits a second** | | |
| Keystroke p50, ms | 26, 15, 16 | 35, 22, 19 |
| Keystroke p99, ms | 164, 78, 63 | 1,278, 234, 104 |
| The slowest keystroke, ms | 504, 1,057, 281 | 3,801, 1,286, 289 |
| Agent's edit p99, ms | 146, 123, 74 | 228, 253, 129 |
| Revert p50, ms | 149, 107, 117 | 156, 124, 106 |
| The slowest of about 45 reverts, ms | 416, 553, 315 | 381, 676, 264 |
| Peers' µs an edit | 827, 695, 721 | 794, 745, 730 |
| The busiest peer's core, % | 86, 75, 78 | 89, 87, 85 |
| The largest peer, MB | 647, 669, 660 | 683, 693, 683 |
| **2,000 edits among 3 million keystrokes** | | |
| Revert on the author's replica, ms | 44, 42, 40 | 47, 54, 61 |
| On another, median of three, ms | 47, 44, 47 | 49, 57, 48 |
| Open and make one edit, ms | 265, 294, 267 | 353, 345, 359 |
| The history on disk, MB | 1.52 | 2.02 |
| The whole run, mostly typing that history, s | 265, 257, 261 | 479, 430, 432 |

No request failed, and no text was wrong. The big revert ran on a core of its own, beside the load.

## Restarts

These are three runs of `RATE=6000 AUTHORS=1300 DOCUMENTS=4000 compare/restarts target/release EVENT`: three one-core peers at about 60% of what they can carry, on one 32-core EPYC
virtual machine, with their folders in memory. No request failed, and every text was right. They were made before today's engine and scheduler.

| Event | p99 of edits over 30 s, ms | Of reverts |
| --- | --- | --- |
| `calm` | 21, 21, 25 | 44, 49, 50 |
| `upgrade` of all three | 42, 56, 132 | 67, 100, 276 |
| `return` of one after a crash, and of its clients | 46, 26, 32 | 74, 62, 48 |
| The same with an `empty` disk | 122, 122, 86 | 293, 313, 201 |

## Overload

`retract-bench overload --url URLS --key KEY --phases 800x2,1000x2,1200x2,1400x2,2400x8,300x3` has 300 agents send quotes at those rates, and try again at once
when they are refused. These are three runs of the 2,400 a second, on three one-core peers of a 32-core virtual machine with a load average of about 100.

| | |
| --- | --- |
| Saved, as a share of the best rate | 80%, 69%, 95% |
| Tries with no answer in 1 s | 8%, none, none |
| A lawyer's keystroke, saved: p50; p99, ms | 17, 16, 11; 1,237, 80, 202 |
| A revert, saved: p50; slowest of 80, ms | 46, 42, 30; 1,559, 161, 222 |

## Beside a runaway agent

`cargo run --release -p retract-peer --example runaway` has one agent flood a million-character document from 16 connections,
while a lawyer types 1,500 keys into another document on the same peer.
Such an agent does slow a lawyer on its own peer, most of all if its requests are
very large. One request is one change and cannot be interrupted, on this peer or on the other replicas.

## At the limits

`python3 tests/limits/trials.py target/release/retract` tries the calls at and past these limits, each on three new peers capped
at 2 GiB, while it asks each for its health every 5 ms. `tests/limits/routes.py` does the same with every call, on texts and Word files
that are at a limit. A trial fails if a peer dies, answers wrongly, or holds a health call
for a second. Time spent waiting for a core is left out only if the machine was overloaded before the trials began. These are single runs on a 32-core machine with a load average of 70 to
90, where a peer often waits for a core. So the table also gives the event loop's processor time during one such wait. No peer died.

| Trial | Longest wait for a health call, s | Most work of the loop in one wait, s | Most memory, MiB |
| --- | --: | --: | --: |
| Every read of 10 million characters | **1.9** | 0.25 | 483 |
| 256 such reads at once | 0.1 | 0.07 | 347 |
| Three outlines of 250,000 clauses at once | 0.3 | 0.05 | 349 |
| 100,000 edits in a request, their revert and their Ctrl-Z | **1.1** | 0.35 | 1,011 |
| Whole texts and pastes of 5 million characters | **1.3** | 0.43 | 400 |
| 100,000 separate emoji | 0.4 | 0.05 | 107 |
| 1,000 moves and their revert, and a shuffled megabyte | 0.3 | 0.10 | 55 |
| 10,000 quotes | 0.1 | 0.02 | 252 |
| Bodies of tiny values | **1.1** | 0.31 | 388 |
| Frames of 32 MiB | 0.1 | 0.03 | 94 |
| 400 sockets that never read | 0.1 | 0.05 | 280 |
| A paste of 27 MB before 150 lawyers | 0.5 | 0.47 | 810 |
| Reverting an author's 15,000 runs with editors open | **1.2** | 0.42 | 73 |
| 2,000 edits that share a base | 0.4 | 0.19 | 70 |
| An agent's whole share of a history | 0.6 | 0.16 | 613 |
| 40,000 places | 0.3 | 0.15 | 339 |
| 700 documents with 4,000 readers, and twenty changes of 5,000 names | 0.5 | 0.39 | 453 |
| Several requests of 100,000 edits in one place, from one `base` (on a quiet machine) | 0.5 | 0.51 | 217 |

## The editor

`npm run bench` in `web/` times from the input event to the end of the main thread's work on the frame that shows it, in
headless Chromium with software drawing, against three release-build peers on loopback. A run has 400 keystrokes or 40
previews. Browser and peers shared four cores of a 32-core AMD EPYC that was busy with other work (load average 20 to 45).
Keys are 50 to 90 ms apart unless the row says otherwise. Two figures are two runs.

| What | p50, ms | p95, ms | Target for the p95 |
| --- | --- | --- | --- |
| A keystroke in a bare `<textarea>`, for comparison | 3.1 | 4.0 | |
| A keystroke in a million characters | 7.4, 8.1 | 10.0, 10.8 | 16 ms: met |
| The same, while an agent writes on that screen | 8.0, 8.5 | 15.8, 17.2 | 16 ms: met in one run of two |
| The same, with keys 60 to 300 ms apart | 8.1, 7.7 | 16.6, 15.8 | 16 ms: met in one run of two |
| Preview of a 2,000-edit run of 40 passages, in 50,000 characters | 52 | 71 | 200 ms: met |
| The same in a million characters | 47 | 71 | 200 ms: met |
| Preview of 2,000 separate passages in a million characters | 94 | 126 | 200 ms: met |

Beside an agent, the slowest keys wait for the browser's next 60 Hz frame. See [the journal](../editor-frames.md).

## Word files

[Two scripts](../../docs/testing.md) gave these. The first made seeded edits, moves and reverts in 16 real Word files and 4 of Markdown, with three seeds each.

| Check | Passed |
| --- | --- |
| Untouched paragraphs and parts are byte-identical | 27 of 27 |
| An untouched redline names every author of the original | 48 of 48 |
| Accepting all gives the present, and rejecting all the base, by docx-scalpel and by pandoc | 60 of 60 |
| The validator finds no new kind of error, LibreOffice prints the same numbers, and nothing leaks | 60 of 60 |
| An export that returns makes no run | 60 of 60 |
| The same once LibreOffice 7.4 has saved it | 59 of 60 clean copies, and 55 of 60 redlines. It loses some tracked deletions. |

A real file that LibreOffice has only saved gives no entry of `not_applied` in 12 cases of 16, and at most 16.

| Milliseconds for a contract of 56,000 characters, as a client of three peers sees them | Median of 7 | At ten times the size |
| --- | --- | --- |
| Import | 23 | 191 |
| Export | 8 | 51 |
| Import, 50 edits by quote, and a redline | 188 | |
| The same in adeu 3.0.7, inside the client's process | 2,871 | |

Those are from a debug build on a shared machine.

## Outlines

Of 45 real contracts and licences, four of them whole SEC filings, the outline of release 099a588 is right in 42: every numbered clause is under the right parent, and
there are no others. Of the 27 that were first read after the rules were written, it was right in 22 at the first try. The expected
outlines are model-labelled, and lack the items on a clause's own line. To check, put the texts that `crates/retract-prose/examples/outlines.txt` names in a
folder, and run:

```sh
cargo run -p retract-prose --example outlines -- FOLDER
```

The licences are Debian's, SPDX's and ScanCode's copies, and the Word files were saved by `soffice --headless --convert-to txt`.

## The store

`cargo run --release -p retract-store --example measure -- FOLDER`, on ext4 on a virtual disk of a shared 32-core AMD
EPYC machine. Other work was running. Each range is over three runs of 4,000 commits of 80-byte changes.
The figures in this section, and the waits on the other pages, were measured with one fsync a commit. The witness's fsync about doubles a commit's time.

| A commit of | p50, µs | p99, µs |
| --- | --- | --- |
| 1 append | 96-149 | 258-959 |
| 16 appends | 109-129 | 296-399 |
| 256 appends | 165-226 | 597-1,365 |
| 16 appends, while 2.4 MB snapshots are written | 95-208 | 495-1,818 |

Opening a store of 20,000 documents with a full log of 800,000 appends takes 0.10 to 0.19 s from the page cache.

A real peer on that machine, holding 20,000 copies of a 34 KB contract, is ready 0.57 to 0.80 s after its start with its
files dropped from the page cache (three starts, two of them after SIGKILL). `retract verify` beside it takes 14 s.
[peer-speed.md](peer-speed.md#idle) has the start from the page cache, and the memory.

## Placement and catching up

Processing takes no time on a simulated clock. The real processes ran over loopback on a shared 32-core machine that was
busy with other work.

| What | Result | Method |
| --- | --- | --- |
| Catch-up over an 80 ms round trip: 300,000 changes in one document and one in each of 1,000 others, 15.5 MB | 1.5 s, simulated | The set-up of the story test `a_far_office_gets_a_long_backlog_within_five_seconds_of_the_heal` |
| Neighbours of a peer, mean (most), with 60,000 documents | 12 (12) at 50 peers, 12 (14) at 1,000, 10 (13) at 5,000 | `cargo run --release -p retract-sync --example placement` |
| Documents on the fullest machine, over the mean | 1.05 at 50 machines, 1.34 at 1,000 | The same |
| Copies moved when a machine joins, in machine loads | 4.6 at 50 machines, 5.2 at 1,000 | The same |
| Refilling an empty disk with a document of 3 million keystrokes | 1.8 s, 5.7 MB | Three real processes with a core each, after `retract-bench create --history 3000000` |

[simulation.md](../../docs/testing.md) has the cost of forming and idling for clusters of up to 5,000 peers.

## Slow links

A laptop and three servers over real TCP (BBR), on a line of 1 Mbit/s with a queue of 0.2 to 2 s, one run each:

| Round trip | Paste | Saved after | Keystrokes in another document meanwhile: median, worst | Bytes on the line |
| --- | --- | --- | --- | --- |
| 40 ms | 200,000 characters | 4.2 s | 0.7 s, 1.0 s | 3.2 times the paste |
| 40 ms | 600,000 | 14 s | 0.3 s, 0.6 s | 3.4 times |
| 2 s | 200,000 | 19 s | 2.0 s, 2.3 s | 4.0 times |

A laptop sends a paste to each of the three homes. Pinning a million characters took 8.9 s. With Reno and a queue of 2 s,
keystrokes during a paste took up to 4.2 s. `cargo test -p retract --test end_to_end slow_links` plays such cases through a relay.

## Large simulated clusters

`cargo run --profile sim -p retract-sim -- scale 10 50 200 1000` starts five peers a machine within 10 s, all joining
through one, on 1 to 2 ms round trips. It creates 12 three-replica documents a peer, and then measures 20 idle seconds.
Bytes are the frames' own, without TLS or TCP. Since processing is free, the formation times are lower bounds. The largest
size takes about 15 minutes and 17 GB.

| Machines | Formed after the last start | Sent by each peer to form | Links a peer, mean (most) | Idle frames a second | Idle bytes a second |
| --- | --- | --- | --- | --- | --- |
| 10 | 1.1 s | 19 kB | 8.0 (10) | 10.0 | 223 |
| 50 | 1.1 s | 70 kB | 8.0 (9) | 10.0 | 232 |
| 200 | 1.3 s | 257 kB | 8.0 (10) | 10.0 | 233 |
| 1,000 | 1.4 s | 1,264 kB | 8.0 (9) | 10.0 | 222 |

Documents with five or seven replicas add up to eight links: [replication.md](../../docs/replication.md) has those counts.
