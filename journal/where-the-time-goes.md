# Where the time goes

The question for a quiet 32-core machine: at the firm's full size, 60,000 documents and 4,300 authors, at what load does the main job
break, and are the peers then computing, sending, on disk or waiting? The machine that builds the project is too busy to tell.

## Before the speed work: f89a2b2c on ten one-core peers

`WATCH=compare/where_time_goes.py compare/main-job`, with the real contracts, TLS and cursors, for 60 s at each rate. One run each, on one 32-core EPYC virtual machine:
ten cores for the peers and the rest for the generators. The build had no link-time optimisation, and `perf` sampled it at 97 Hz. The peers share one disk and talk over loopback.
No text was wrong in any run.

| Edits a second offered | 10,000 | 15,000 | 25,000 | 50,000 (the firm's peak) |
| --- | --: | --: | --: | --: |
| Requests that failed | 0 | 20,030 | 33,834 | 1,018,386 |
| **A 2,000-edit revert,** ms: typical; slowest 1% | | | | |
| shown to half of its document's clients | 36; 150 | 1,106; never | 126; 30,409 | 12,517; never |
| to 90% of them | 47; 156 | 1,131; never | 163; 30,409 | 12,976; never |
| to the last | 47; 157 | 1,131; never | 163; 30,409 | 12,976; never |
| saved, shown and with its report | **168; 569** | 1,507; never | 360; 30,540 | 15,401; never |
| Reverts timed | 77 | 74 | 179 | 307 |
| **A keystroke,** saved and shown | 44; 490 | 1,090; never | 971; never | 19,530; never |
| **The limit:** a keystroke on the floor | 3.6; 10.6 | 3.5; 10.5 | 3.5; 11.0 | 4.3; 11.4 |
| µs of a core for an edit offered; on the floor | 934; 387 | 600; 274 | 402; 203 | 202; 156 |
| **Share of the ten cores,** % | | | | |
| computing | 63 | 60 | 75 | 75 |
| in the kernel | 27 | 19 | 23 | 21 |
| idle, with the disk busy; idle otherwise | 4; 4 | 0; 0 | 0; 0 | 0; 0 |
| taken by the host | 2 | **21** | 1 | 3 |
| The least and the most busy core | 85; 98 | 100 | 98; 100 | 100 |
| **Share of the peers' samples,** % | | | | |
| sending and receiving: the kernel; TLS | 17; 4 | 16; 9 | 16; 4 | 17; 6 |
| disk: the kernel; the store, hashes and compression | 7; 7 | 4; 2 | 4; 4 | 3; 2 |
| the engine; of that, functions of the edit rules; of reports | 21; 3; 1 | 20; 5; 1 | 27; 6; 1 | 29; 8; 2 |
| allocating and copying | 13 | 13 | 15 | 15 |
| replication, the service, sockets and tasks | 14 | 13 | 15 | 11 |
| waking and sleeping | 7 | 8 | 4 | 3 |
| **Ready to run, but waiting for the core,** % of the time: the event loop; workers | 25; 73 | 28; 71 | 27; 68 | 40; 75 |

**How the limit is counted.** The floor (`retract-bench floor`) is a server with no engine. On the same cores and disk it takes the same load over TLS, syncs each edit on two
servers and tells the same clients. A revert needs that wait too, and about 1 ms to turn 2,000 edits on each replica (`retract-bench engine`: 0.9 ms). So its limit is about 5 ms,
and 12 ms for the slowest 1%. At 10,000 edits a second we are at 9 and 13 times that until it shows, and at 34 and 47 times with the report.
The floor itself is 93% busy at 50,000, so ten cores cannot carry the peak with these frames, whatever the engine does.

**Why the last were last.** There is no long tail among a revert's replicas: the last client sees it under a millisecond after the 90th percentile, and 11 ms after the median.
Most documents have few clients, so those two are often one. No machine was slower, and none failed. The slowest reverts are those that met a full core:

- Every core is 85 to 98% busy at a fifth of the peak. A report needs about 35 ms of a core that it shares with the event loop, and arrives 120 ms after the revert shows.
- Keystrokes in the busiest document wait 100 ms, against 37 in the quiet ones.
- Workers and the bulk thread take a fifth of all cores at 10,000. By the sampled functions that is mostly loading documents and compressing snapshots.
- Past its limit the cluster gets worse than it need be. At 15,000 the host took a fifth of the time, clients left peers that seemed silent 11,897 times, and their handshakes doubled the cost of TLS.

**So the machines are busy, and each must have less to do.** In order: more cores for a server ([lanes](lanes.md)); fewer loads, frames and fsyncs for an edit;
a [cheaper report](quick-reverts.md) that nobody has to wait for; and then refusing work early under overload.

## With lanes

The question for the same machine: what do three servers of six cores carry at full size, and what stops them?

`PEERS=3 CORES=6 GENERATORS=7`, and otherwise as above, on another machine of that kind, with a full release build. With three machines every document has three replicas,
so these do not compare one to one with the first table. One run each, from one set of documents. No text that could be checked was wrong.

- **A** is a39a1014: lanes, and the [quicker revert](quick-reverts.md). The reviewer is answered at the save, and then asks for the report.
- **B** is 0b3bc81e, which adds [cheaper loads](loads-and-frames.md) and the search index. The documents had been made without an index, so each run began by building one.
- **B, 8 GB** is the same with `--memory-mib 8000` in place of 1,536.

| Edits a second offered | A 10,000 | B 10,000 | A 25,000 | B 25,000 | B, 8 GB 25,000 | A 50,000 | B, 8 GB 50,000 |
| --- | --: | --: | --: | --: | --: | --: | --: |
| Requests that failed | 0 | 0 | 11,878 | 6,450 | 0 | 31,878 | 12,897 |
| **A revert,** ms: typical; slowest 1% | | | | | | | |
| shown to half of its clients | 10; 45 | 11; 118 | 24; 89 | 22; 103 | 13; 53 | 58; 7,733 | 391; never |
| to 90% | 12; 47 | 13; 136 | 32; 107 | 30; 116 | 17; 69 | 75; 7,733 | 436; never |
| to the last | 12; 47 | 13; 136 | 32; 107 | 30; 116 | 17; 70 | 76; 7,733 | 436; never |
| saved and shown | 21; 192 | 19; 219 | 45; 164 | 37; 157 | 25; 111 | **97; 7,733** | 485; never |
| with its report too | 59; 279 | 60; 358 | 122; 461 | 113; 676 | 72; 299 | **243; 6,914** | 1,155; 29,491 |
| Reverts timed | 70 | 79 | 207 | 196 | 206 | 399 | 299 |
| **A keystroke** | 15; 270 | 17; 404 | 36; never | 41; 397 | 20; 237 | 144; never | 2,081; 38,797 |
| **The limit:** on the floor | 3.6; 1,702 | | 4.3; 11.5 | | | 5.3; 18.9 | |
| µs of a core for an edit; on the floor | 1,044; 283 | 1,163 | 613; 252 | 633 | 606 | 335; 173 | 288 |
| **Share of the 18 cores,** %: computing; in the kernel | 32; 20 | 39; 20 | 60; 21 | 65; 19 | 61; 20 | 74; 16 | 53; 18 |
| idle with the disk busy; idle otherwise | 22; 13 | 16; 9 | 11; 4 | 8; 4 | 12; 5 | 4; 5 | 2; 2 |
| taken by the host | **12** | **16** | 4 | 3 | 2 | 1 | **25** |
| Samples, %: sending and TLS; disk and the store | 27; 17 | 26; 13 | 16; 16 | 16; 11 | 17; 11 | 11; 11 | 22; 6 |
| the engine; allocating and copying | 17; 12 | 18; 11 | 26; 14 | 27; 15 | 25; 15 | 35; 16 | 26; 14 |
| Workers' share of the cores | 10 | 11 | 18 | 16 | 15 | 18 | 8 |
| The loops wait for a core, % of the time | 8 | 15 | 26 | 30 | 23 | 32 | 37 |

Two more runs gave nothing. `perf` failed in one at 25,000, and in B's at 50,000 the generators missed their start.

**What stands in the way.**

- Lanes share the work evenly: the busiest loop has 1.1 to 1.2 times the mean. At 50,000 the typical revert now takes 97 ms, where ten cores took 15 s. But the cores are 89 to 96% busy,
  and the slowest 1% wait for seconds. That is 18 times the floor's typical wait, and 400 times its slowest 1%. Which lane or document held those up was not traced.
- **Memory.** With five times the default, the run at 25,000 had no failure, no client moved, and the typical waits were a third to a half shorter. That is one run against one.
- **The failures at 25,000** are keystrokes after `run_closed`. The editor would open another run, but the load counts every later key as failed. Probably a lane that is short of memory
  evicts a document whose typist has moved to another server, and so ends their run. That fits the run with more memory, and is not proved.
- At 10,000 the cores have room, and the slowest 1% still wait 200 to 400 ms. The save is late there, not the showing. The host took over a tenth of the time, and the floor's own slowest 1% took 1.7 s,
  so this machine's one shared disk cannot settle that. Three real servers can.
- Workers still take a sixth of the cores. Part of that may be one-time snapshots, since 30 s of warming leave most of the documents' past in the log. Use `WARM=240` next.

## On real machines

The question for three servers and their generators, each a machine of its own: with a disk and a network stack for each server, what holds up the slowest 1% of reverts
at 50,000 edits a second? One machine could not tell, since even the floor's slowest 1% took 1.7 s on its shared disk. And does a server with lanes keep every saved edit
when its power is cut under load, which only a real machine can show?

### The start: 7cb9202e

`compare/main-job-part` on three servers and three machines of generators, each a virtual machine with eight EPYC cores. The peer had six, and the virtual network took 1.2 of the other two.
`WARM=240 RAMP=10 MEASURE=60`, one run, without link-time optimisation.

| 50,000 edits a second | 7cb9202e |
| --- | --: |
| Requests that failed; texts that were wrong | 266,103; 0 |
| **A revert,** ms: typical; slowest 1% | |
| shown to half of its clients; to 90%; to the last | 107; 21,365, then 129; 21,365, then 130; 21,365 |
| saved and shown | **163; never** |
| **A keystroke** | 737; never |
| **The limit:** one bare round trip beside the load, typical; slowest 1% | 3.3 to 3.8; 13 to 20 |
| One commit | 1.1 to 1.6; 11 to 13 |
| **Share of the 18 cores,** %: computing; in the kernel; idle; taken by the host | 80; 13; 5; 2 |
| The loops run; they wait for a core, % of the time | 49; 45 |

A revert needs two round trips, a commit and about 1 ms of work: 10 ms typically. For the slowest 1% one round trip alone takes most of the 25 ms here, and in other runs it took 28 to 280.

**Why the last were last.** A typist who is late sends many keys at once on an old base. That request was planned on a copy, for up to seconds, by threads that took a quarter of the cores
from the loops, which made more typists late. Reviewers then asked up to 36 s late. At 25,000 a second the slowest reverts were those in the two busiest documents, whose plans held the loop for
40 to 100 ms and then went to a copy. [Reverts first](reverts-first.md) has what was changed in the loop.

### Power cuts

One server lost its power under 15,000 edits a second, and 35 s later all three did, within 5 s. Each started again at once. The build was 7cb9202e with haste and the lanes' own cores.
18,675 texts were right and none wrong. 35 could not be foretold, since 4,766 requests gave up while the servers came back. Beside that load `retract-bench record` made 65,182 edits and 9,275 reverts
and undos, and the checker found every text right. It was not given the faults' times, so it did not count the promise about crashes as exercised. The server whose log was read had to make its search index anew.

### One machine again

Their hosts took up to 60% of the time, which hides what a change of the loop gains. So the next question is for one machine of 32 cores, without a virtual network: what does each such change gain by itself?

[Reverts first](reverts-first.md) has that. These are the runs at the highest rates, one each, with `RAMP=10` and without link-time optimisation. The new builds had 0.7.0's changes to edits, reverts, the index and the
loop as they were at the time, and a tick that strain made 2 or 9 ms longer. The documents had had two minutes of load, except in the third column.

| Edits a second | 7cb9202e 40,000 | New 40,000 | New 50,000: fresh documents, no index, disk in memory | New 50,000, 2 ms | New 50,000, 9 ms |
| --- | --: | --: | --: | --: | --: |
| Requests that failed | 88,881 | 0 | 0 | 433 | 54 |
| A revert, saved and shown: typical; slowest 1%, ms | 159; 9,568 | 21; 127 | 47; 142 | 47; 9,568 | 65; 5,833 |
| A keystroke | 508; never | 63; 901 | 86; 746 | 295; 10,813 | 153; 4,489 |
| Cores, %: computing; in the kernel; idle; taken by the host | 74; 16; 5; 6 | 70; 20; 9; 1 | 75; 15; 8; 3 | 68; 20; 4; 8 | 72; 19; 3; 6 |

Reverts in a document whose client had just moved are counted apart, and are not in that row. At 40,000 those were 48 of 192 before, of which 9 failed, and 13 of 199 after, of which the slowest took 1,057 ms.

Of the 21 ms at 40,000, the generator's timer takes 1, arriving and being answered 5, the write 1 and the save 10. Eighteen lanes share one disk there, whose commits take 1.8 ms and 6.4 in the slowest 1%.

**What stands in the way.**

- **The processor, at 50,000.** The loops take 4.2 of a server's six cores, loads and snapshots 0.6, commits 0.4, previews and reports 0.2, and late typists' copies up to 0.5. Of the loops, the engine is 40% and writing to sockets 16%. Nothing else has over 3%.
  Once typists are a second late their requests cost more than their keys did, and the cluster does not catch up.
- **Stalls, below that.** In 30 s at 40,000, a loop was without its core for 30 to 166 ms 53 times. Whether the host or the system had it was not separated. A single edit held a loop for over 18 ms 63 times,
  and copying one of the busiest documents for a draft or a preview took up to 68 ms. A revert in the busiest document takes 9 to 30 ms to write.
- **Batching hides the room.** At 30,000 the cores are 87% busy and at 40,000 92%, because the holds grow only as far as they must. Holding more would shorten reverts and lengthen keystrokes.

### The end: aa177f20

The last question is for real machines again: what does the merged build carry there, with the repository's own release profile?

Six new machines as at the start, after 200 s of load, with `RAMP=10 MEASURE=60`. Runs at 25,000 and 50,000 each began from the same documents, and those at 10,000 and 40,000 followed one at 25,000.
These hosts were worse than the start's, which took 2%, so the two tables are no pair. No text was wrong. Shares are of each server.

| Edits a second | 10,000 | 25,000 | 25,000 | 40,000 | 50,000 | 50,000 |
| --- | --: | --: | --: | --: | --: | --: |
| Requests that failed; clients that moved | 0; 5,057 | 0; 16,832 | 0; 7,827 | 35,365; 13,862 | 5,429; 11,270 | 14,082; 8,006 |
| **A revert,** ms: typical; slowest 1% | | | | | | |
| shown to half of its clients | 15; 56 | 12; 129 | 13; 98 | 45; 9,044 | 29; 7,143 | 27; 12,583 |
| to 90% | 22; 65 | 15; 130 | 20; 106 | 63; 9,044 | 42; 7,143 | 62; 12,583 |
| to the last | 22; 65 | 15; 130 | 20; 106 | 63; 9,044 | 43; 7,143 | 63; 12,583 |
| saved and shown | 27; 73 | 26; 144 | 27; 141 | 89; 11,534 | **56; 7,209** | **86; 16,515** |
| the same, near a client's move | 35; 279 | 34; 111 | 28; 187 | 136; 53,477 | 89; 20,054 | 141; 31,326 |
| Reverts in those two rows | 67; 19 | 110; 79 | 142; 55 | 121; 209 | 181; 233 | 246; 155 |
| **The limit:** a bare round trip, to the quickest and slowest server: typical | 4 to 10 | 5 to 10 | 7 to 13 | 6 to 12 | 6 to 10 | 4 to 12 |
| its slowest 1% | 29 to 431 | 29 to 55 | 52 to 105 | 46 to 186 | 45 to 65 | 23 to 147 |
| Cores, %: computing | 30, 17, 29 | 49, 25, 40 | 47, 21, 49 | 62, 32, 68 | 64, 46, 62 | 69, 32, 65 |
| in the kernel | 20, 14, 21 | 22, 17, 20 | 22, 12, 22 | 20, 12, 20 | 21, 18, 20 | 19, 12, 20 |
| idle | 40, 18, 44 | 28, 14, 25 | 30, 10, 24 | 9, 4, 7 | 13, 8, 12 | 11, 2, 12 |
| **taken by the host** | 11, 51, 6 | 1, 44, 15 | 1, 57, 5 | 10, 52, 5 | 2, 28, 6 | 1, 54, 2 |

A build just before it ran for 200 s at 50,000, and 72,970 requests failed.

**Why the last were last.** One server had half its processor, and every document has a replica on it. It named itself sick, or was slow, and its clients moved by the thousand. A client that has moved is no longer waited for,
so "shown" here often means on two servers, which flatters it. From 40,000 on, the slowest reverts were asked seconds late, because the edits before them were not yet saved. Up to 25,000 the typical revert takes two to three
round trips, and a bare round trip's own slowest 1% is over the target. So these machines cannot show 25 ms, whatever the build.

Not measured: one lane against six, four cores, 492499d6, and servers with no cores to spare for their network. No rate that was tried had a slowest 1% of 20 ms, for keystrokes or reverts.

## One lane against six

The question for one quiet 32-core machine: how many times the rate of three one-core servers do three six-core servers carry, with the same documents and authors? Issue 62 asks for 4.5.

These are of eadbbd31, with `DOCUMENTS=12000 RAMP=12 MEASURE=40`, one run each. That load counted reverts near a move apart, so a cell gives the worse of the two groups' slowest 1%.

| Cores of a server | Edits a second | Taken by the host | Requests that failed | Revert, slowest 1%, ms | Keystroke |
| --- | --: | --: | --: | --: | --: |
| 1 | 2,000 | 1% | 44 | 29 | never |
| 1 | 3,000 | 0% | 20 | 56 | 144 |
| 1 | 4,000 | 8% | 3,336 | 20,578 | 35,914 |
| 1, with 1.5 GB | 4,000 | 2% | 3 | 7,995 | 14,811 |
| 1, with 1.5 GB | 5,000; 6,000; 8,000 | 2 to 3% | 2,795; 3,823; 7,971 | over 15,000 | over 30,000 |
| 4 | 20,000 | 11% | 0 | 754 | 2,490 |
| 4 | 25,000 | 1% | 0 | 66 | 258 |
| 4 | 30,000 | 1% | 0 | 3,736 | 5,308 |
| 6 | 30,000 | 5% | 0 | 578 | 754 |
| 6 | 40,000 | 6% | 0 | 2,654 | 5,964 |
| 6 | 45,000 | 3% | 13 | 13,697 | 15,335 |
| 6 | 50,000 | 9% | 50 | 20,054 | 22,938 |

One core keeps up to 3,000, four to 25,000, and six to 30,000 here. That is ten times, but it is no measure of lanes alone: 4,300 authors' sockets, cursors and opens take much of a single core at any rate.
The failures that were printed at 2,000 and 3,000 were all `run_closed`, as in the run with little memory above. They are still not traced.

## The last table: 0.7.0

Three peers of six cores as processes on one 32-core machine, with 60,000 documents, 4,300 authors and a full release build of 1c62870b with fa78531e and 665a30f4. `WARM=120` at 30,000, then `RAMP=10 MEASURE=60`, each run from
the same documents. `perf` sampled at 97 Hz. Every revert counts, and [waits for clients that moved](honest-load.md#every-revert). No text was wrong, and 11 could not be checked. This is the largest size that was quiet; the peers share one disk and talk over loopback.

| Edits a second | 25,000 | 40,000 | 40,000 | 45,000 | 50,000 | 50,000 | 50,000 | 50,000 |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| Requests that failed; clients that moved | 0; 6 | 0; 69 | 1; 3,667 | 0; 380 | 44; 1,791 | 288; 1,995 | 53; 3,408 | 0; 74 |
| Reverts, none of which failed | 185 | 296 | 300 | 332 | 370 | 368 | 389 | 369 |
| **A revert,** ms: typical; slowest 1% | | | | | | | | |
| shown to half of its clients | 8; 52 | 12; 43 | 29; 4,080 | 15; 77 | 20; 4,915 | 21; 5,014 | 30; 1,270 | 13; 67 |
| to 90% | 10; 85 | 15; 72 | 37; 4,080 | 20; 111 | 28; 4,948 | 30; 5,014 | 41; 1,278 | 20; 87 |
| to the last | 10; 85 | 15; 76 | 38; 4,080 | 20; 112 | 28; 4,948 | 30; 5,472 | 42; 1,278 | 20; 88 |
| **saved and shown** | 13; 126 | 19; 76 | 50; 4,129 | 22; 121 | **30; 4,948** | **33; 5,472** | **50; 1,278** | **22; 98** |
| the same, from when it was really asked | 12; 126 | 18; 68 | 47; 795 | 21; 120 | 29; 205 | 31; 393 | 48; 647 | 21; 93 |
| the same as it was counted before, without those near a move | 13; 126 | 19; 76 | 40; 500 | 22; 120 | 28; 430 | 30; 125 | 44; 651 | 22; 98 |
| with its report | 43; 408 | 52; 412 | 124; 4,260 | 59; 494 | 72; 5,046 | 76; 5,571 | 119; 1,311 | 54; 467 |
| **A keystroke** | 14; 180 | 19; 224 | 76; 4,817 | 28; 750 | 58; 5,669 | 66; 7,733 | 90; 4,620 | 31; 408 |
| µs of a core for an edit | 533 | 401 | 388 | 366 | 336 | 333 | 327 | 329 |
| **Share of the 18 cores,** %: computing; in the kernel | 47; 23 | 64; 23 | 62; 19 | 67; 23 | 69; 22 | 70; 21 | 68; 19 | 68; 22 |
| idle with the disk busy; idle otherwise | 17; 5 | 9; 3 | 6; 3 | 7; 2 | 5; 3 | 6; 3 | 5; 3 | 8; 3 |
| taken by the host | **9** | 0.8 | **11** | 0.4 | 0.4 | 1.5 | **5** | 0 |
| The loops run; wait for their core, % | 56; 9 | 67; 13 | 66; 16 | 69; 14 | 68; 16 | 69; 16 | 69; 17 | 69; 14 |

**The limit.** The floor at 50,000, on the same cores and disk, takes 169 µs an edit, 3.9 ms typically and 33 ms for the slowest 1% (one run of 15 s; 19 ms on an earlier machine). With 1 ms to turn the edits, a revert needs 5 and 34 ms.
We are at 4 to 10 times the typical limit, 3 to 160 times that of the slowest 1%, and twice the floor's processor time. On this machine even the floor missed 25 ms.

**Of the samples** in the last run: the engine 31%, sending and TLS 17%, replication, the service and tasks 16%, allocating and copying 12%, the disk and the store 10%, waking and sleeping 4%, and others 10%.

**Why the last were last.** There is no tail among replicas: the last client is within a millisecond of the 90th percentile. Of the three slowest reverts in each of the four runs that took seconds, eleven were asked 1.7 to 11.5 s late,
because the load's reviewer waits until the run and its corrections are saved and previewed. They then took 12 to 190 ms. The twelfth waited 11 s for one replica's clients. Four of the twelve were in the busiest document.

**What stands in the way.**

- **50,000 is the edge.** The cores are 90% busy, and the same documents gave 98 ms in one run and 5 s in another, with a quiet host in both. Once typists fall behind, their requests go to workers, which then wait for a core 33 to 42% of the time against 26%,
  and clients move by the thousand. Whether moving helps or hurts was not tested. Losing a tenth of the cores tips 40,000 over too.
- **Below the edge the slowest 1% are still 76 to 121 ms.** The loops are ready but without their core for 13 to 14% of the time, since commits and workers take a further 18% of the same cores. At 25,000 and a quiet host they were [29 to 41 ms](reverts-first.md#the-early-hold-on-news-taken-out).
- **Neither memory nor search is the cause.** One run of eadbbd31 at 50,000 with `--memory-mib 8000` took 3,326 ms. One with the search index switched off took 1,303 ms, at 326 µs an edit against 323 to 330 with it, and 3.3 GB against 3.7 to 3.9.
  Full peers hide a cost by batching, so that only shows it to be small. Nobody asked the queue or searched during these runs.

## Before the second round of speed work: 6a2158d7

The question for one quiet 32-core machine: what does the main job at full size wait for now, and in which callers is the processor time spent? The machine that builds the project is too busy to tell.

Three peers of six cores, 60,000 documents and 4,300 authors, with `WARM=120` at 30,000 and then `RAMP=10 MEASURE=60`. One run each, from the same documents. The release builds had 16 units of code,
or at 40,000 the usual four and frame pointers. **The host was not quiet:** it took 8 to 14% of the time. No text was wrong, and 174 could not be checked.

| Edits a second | 30,000 | 40,000 | 50,000 |
| --- | --: | --: | --: |
| Requests that failed; clients that moved | 0; 9,332 | 1,111; 11,460 | 7,450; 5,579 |
| Reverts | 224 | 299 | 369 |
| **A revert,** ms: typical; slowest 1% | | | |
| shown to half of its clients | 29; 203 | 54; 15,925 | 154; 30,540 |
| to 90% | 35; 432 | 63; 15,925 | 196; 30,540 |
| to the last | 35; 1,147 | 65; 15,925 | 210; 34,079 |
| saved | 42; 250 | 80; 15,991 | 231; 29,491 |
| **saved and shown** | **44; 1,147** | **81; 15,991** | **252; 34,079** |
| the same, from when it was really asked | 42; 1,147 | 74; 1,180 | 157; 22,807 |
| the same by the old count, without those near a move | 36; 171 | 72; 1,770 | 179; 19,530 |
| with its report | 102; 1,147 | 192; 16,056 | 469; 31,457 |
| **A keystroke** | 67; 3,211 | 113; 13,894 | 447; 27,656 |
| µs of a core for an edit | 500 | 400 | 312 |
| **Share of the 18 cores,** %: computing; in the kernel | 57; 21 | 65; 21 | 63; 19 |
| idle with the disk busy; idle otherwise | 5; 5 | 4; 3 | 2; 3 |
| taken by the host | **12** | **8** | **14** |
| The loops run; wait for their core, % | 63; 15 | 67; 16 | 64; 20 |

**The limit.** The floor at 50,000 took 222 µs an edit on this machine, 27 ms typically and 181 ms for the slowest 1% (15 s). On a quiet one it had taken 169 µs, 3.9 and 33 ms. A revert needs 1 ms more.

**Of the samples** at 40,000, by caller:

| | % |
| --- | --: |
| The engine: the rules at an edit's origin; stepping to old bases; receiving; loads; the rest | 13; 3; 4; 3; 13 |
| `sendto` | 11.5 |
| glibc's allocator, also when the engine calls it | 9 |
| TLS handshakes | 7 |
| `fdatasync`; zstd; the search index | 4; 1.3; 1 |

**Why the last were last.** They waited for others, in two loops that feed themselves.

- Lanes of all three equally busy peers called themselves sick and handed their clients on, or were left as silent. Each move cost a handshake on the loop, by P-384, which rustls offers first with ring.
  At 30,000 the five slowest reverts were saved within 250 ms, and then waited 1 to 5 s for one peer's clients.
- From 40,000 on, typists fell seconds behind. The five slowest reverts were asked 15 to 22 s late, since the edits before them were not yet saved, and then took 50 to 160 ms.

**The hottest document,** alone on three one-core peers with timers added, in one run of 70 s. A keystroke took 30 ms typically and 198 for the slowest 1%, and an agent's edit 34 and 897.

| On the three peers | Count | Typical; slowest 1%, ms | In all, s |
| --- | --: | --: | --: |
| One key of a person, on the loop | 90,633 | 0.4; 4.4 | 52 |
| Writing frames to 107 clients | 18,697 | 0.7; 5 | 18 |
| A preview or report, on a worker at the loop's priority | 51 | 290; 720 | 14 |
| Waiting for a commit | 20,796 | 0.2; 3 | 8.9 |
| An agent's request, on the loop | 10,200 | 0.35; 6.2 | 7.5 |
| An agent's late request, on a copy | 35 | 92; 600 | 4.5 |
| Copying the document | 78 | 6.7; 23 | 0.6 |

Its edits wait in the loop's queue, which fills whenever a preview or report takes half of the core. An agent that is once 140 ms late stays late, since its request then goes to a copy that gets a tenth of the core.
A typical revert there takes 0.2 ms to select, 7.7 to plan and apply, 19 to save, and 10 in ticks, queues and the generator.

## After it

The question for the same kind of machine: do cheaper handshakes, huge pages and the changes to late typists and sick links hold at full size, and what is largest then?
