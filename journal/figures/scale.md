# Scale

> Figures of earlier engines, with their methods. [docs/speed.md](../../docs/speed.md) has the current ones.

Retract on real machines, under a firm's traffic. **These runs are of earlier engines, which were several times faster.** [Speed](../../docs/speed.md) has the current figures.

Fifty two-core machines carry 150,000 edits a second in a short run, and 1,000 one-core
machines 50,000, without a failed request or a wrong character. At 50,000 the fifty meet the wait for a revert and **miss the
wait for a keystroke**, except in short runs on quiet hosts. The thousand meet both at 10,000 and **miss both** at 50,000.

| Run | Target | Result | |
| --- | --- | --- | --- |
| 50 two-core machines, 50,000 edits/s | Revert p99 50 ms | 38 and 46 ms in two runs of over 1,000 reverts. Short runs: 21 to 98. | Met, but not in short runs on crowded hosts |
| | Keystroke p99 20 ms | 36 and 40 ms. Short runs: 16 to 24 on quiet hosts, 45 to 92 on crowded ones. | **Missed** |
| One machine goes silent at that load | Its documents: p99 250 ms, no stall over 2 s | 66 ms, longest 424 ms | Met |
| One machine loses power at that load | The same, and nothing saved is lost | 184 ms, longest 770 ms. Nothing lost. | Met |
| | Copies restored within the others' targets | 4,166 copies in 13 s. All edits' p99 was about 50 ms before and after, and 362 ms for two seconds. | **Missed** |
| Three offices 80 ms apart, 50,000 edits/s | Revert p99 250 ms | 139 ms | Met |
| | Saved at LAN speed if the office has two replicas | Median 18 ms, as without offices on those machines. Other saves take 94 ms. | Met |
| | A cut-off office works on, and converges in 5 s | It works on. The last edit showed 4.3 s after the heal. | Met |
| Fsyncs 5 ms slower, 50,000 edits/s | Waits grow by about one fsync, and throughput holds | The median grew by 8 ms and the p99 not at all. Throughput held. | Met, at 1.6 fsyncs |
| Morning start, over 20,000 opens a minute | Open or revert p99 1 s | Open 42 ms, revert 27 ms | Met |
| One agent taken back in 400 documents | 2 s, typing unharmed | 0.65 s. Edits' p99 in that second was 50 ms, against 41 to 66. | Met |
| 1,000 machines, 5 peers each, 50,000 edits/s | Revert p99 50 ms, keystroke p99 20 ms | 56 ms over 1,039 reverts; 53 ms | **Missed** |
| | Forms within a minute of the last start | 7 s | Met |
| | An idle peer takes under 1% of a core and 30 MB | 0.2% and 21 MB. At most 0.3% and 38 MB: 27 of the 5,000, which many had joined through, passed 30. | Met by 99% of peers |
| 10, 50, 200 and 1,000 machines | Connections, memory and traffic per peer stay flat | [They do](#what-a-peer-costs) | Met |
| From 10 to 50 machines | The rate that meets the waits grows 4 times | From 9,300 to 50,000, but only in short runs on quiet hosts. On crowded ones the fifty missed them even at 9,800. | **Not shown** reliably |

## Wait against load

![The slowest 1% of waits against the load, on 10, 50, 200 and 1,000 machines](wait-against-load.png)

Waits are in milliseconds, from when a request was due until it was saved and shown on every connected replica. Each line is
one run. No request failed in any, and the text was right on every replica of every document that was edited. With under
100 reverts, their p99 is the slowest one. Sets A to D are different [machines](#the-machines), and D is not plotted.

| Machines | Edits/s | Seconds | Keystroke p50 | p99 | Revert p50 | p99 | Reverts | Commit |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 10 with two cores | 3,700 | 15 | 9.0 | 16 | 13 | 17 | 8 | `23c2714` |
| | 6,500 | 15 | 9.3 | 17 | 11 | 26 | 14 | |
| | 9,300 | 15 | 9.3 | 19 | 13 | 18 | 22 | |
| | 12,000 | 15 | 11 | 27 | 15 | 20 | 19 | |
| | 14,600 | 15 | 12 | 26 | 15 | 22 | 28 | |
| 50 with two cores, set A | 50,000 | 15 | 9.6 | 18 | 13 | 21 | 129 | `1037748`, set to today's tick |
| | 50,000 | 15 | 9.9 | 24 | 13 | 49 | 144 | `402a7af`, the same |
| | 50,000 | 15 | 9.2 | 16 | 13 | 23 | 108 | |
| | 50,000 | 42 | 9.9 | 23 | 13 | 28 | 312 | `feb431e` |
| Set B | **50,000** | **140** | 11 | **36** | 14 | **38** | 1,057 | `64e4d47` |
| | 9,800 | 15 | 7.1 | 27 | 10 | 61 | 26 | |
| | 25,000 | 15 | 12 | 34 | 16 | 52 | 65 | |
| | 50,000 | 15 | 15 | 52 | 20 | 61 | 117 | |
| Set C | 25,000 | 15 | 13 | 30 | 18 | 44 | 69 | `64e4d47` |
| | 50,000 | 15 | 17 | 53 | 22 | 72 | 108 | |
| | 75,000 | 12 | 22 | 68 | 29 | 67 | 125 | |
| | 100,000 | 12 | 28 | 90 | 32 | 76 | 189 | |
| | 150,000 | 12 | 39 | 106 | 37 | 84 | 276 | |
| Set D | **50,000** | **140** | 12 | **40** | 15 | **46** | 1,059 | `96976ae` |
| | 50,000 | 20 | 15 | 56 | 19 | 58 | 141 | |
| | 50,000 | 20 | 13 | 78 | 17 | 98 | 143 | |
| | 50,000 | 20 | 13 | 92 | 18 | 87 | 150 | |
| 200 with one core | 9,600 | 15 | 5.3 | 19 | 9.6 | 15 | 21 | `d283dcf` |
| | 25,000 | 15 | 5.7 | 50 | 12 | 117 | 64 | |
| | 50,000 | 20 | 9.7 | 110 | 17 | 108 | 141 | |
| 1,000 with one core | 9,800 | 15 | 7.1 | 14 | 12 | 29 | 22 | `d283dcf` |
| | 25,000 | 15 | 7.2 | 27 | 13 | 36 | 58 | |
| | **50,000** | **140** | 7.5 | **53** | 14 | **56** | 1,039 | |

Every size carried the whole firm. Two-core machines ran one peer each, and one-core machines five. We did not go above 150,000
edits/s, so the rate at which requests begin to fail is not known.

**On fifty machines** the slow keystrokes wait for a few machines that their hosts keep waiting, and for the hottest document's.
A keystroke has to show on every replica, so one starved machine delays a fifteenth of them. The median machine is under half busy
on quiet hosts. The final code ran only on crowded ones, where [set A's code is about as slow](../load-at-scale.md#code-or-hosts).

**On one core** the few hottest documents use up their machines. [The journal](../load-at-scale.md) has the profiles and what was tried.

## The thousand machines

976 machines had one core. The other 24 had six and ran the generators, with their own five peers held to one core. None of
those held the hottest document. The 200 were 184 and 16 in the same way. Each peer was told to join three machines that were listed before it.

| | |
| --- | --- |
| Until all 5,000 peers knew each other | 7.1 s after the last start. The starts took 11 s. |
| Creating 60,000 documents | 23 s |
| Keystroke p99 at 50,000 edits/s | 112 ms in the hottest document, 60 in the next nine, 27 in the next ninety, 24 in the rest |
| Connections given up for silence in those 140 s | 128. The 1.2% of edits near them had a p99 of 430 ms, and the longest took 1.6 s. With them, the keystroke p99 is 61 ms. |
| The text after that run | Right on all 28,779 replicas of the edited documents |
| A machine of the hottest document loses power at 50,000 edits/s | Its documents' p99 was 149 ms and the longest wait 418 ms. The text was right on every replica that was up. |
| After that machine's restart | All replicas of all 60,000 documents held one version |

## What a peer costs

| The median peer | 10 machines | 50 | 200 | 1,000 |
| --- | --- | --- | --- | --- |
| Peers in the cluster | 10 | 50 | 1,000 | 5,000 |
| Documents held while idle | 21,000 | none | none | none |
| Idle: links to other peers | 9 | 6 | 6 | 6 |
| Idle: packets sent a second | 22 | 13 | 14 | 15 |
| Idle: share of a core | 0.4% | 0.1% | 0.1% | 0.2% |
| Idle: memory | 166 MB, half a minute after a load | 17 MB | 17 MB | 21 MB |
| With the firm's documents: links | 9 | 15 | not measured | 14 |

## How the other rows were run

All on 50 machines at `64e4d47`, one run each.

| Row | Set | Method |
| --- | --- | --- |
| Silent machine | B | A replica of the hottest document is cut off from all others and from the clients for 16 s. "Its documents" are those that lost a connection. Their 6 reverts took up to 26 ms; by the clients' rule, one that met the dead machine would take 200 ms more. |
| Power loss | B | Another replica of the hottest document, with `--grace 30s`. The 13 s count from the end of the grace. Its documents' 12 reverts took up to 81 ms. |
| Offices | C | 17, 17 and 16 machines. Clients are beside the replica that they use. 17% of the edits were made in an office with two replicas. The cut lasted 12 s. |
| Slow disks | B | A preloaded library adds 5 ms to each of the peers' fsyncs. The disks themselves are unchanged. |
| Morning start | C | All peers restart with the page cache dropped. Authors move on every 5.5 s, at 7,900 edits/s: 27,000 opens in 72 s. |
| 400 documents | C | A run of 2,000 edits in each, taken back by one sweep, beside 50,000 edits/s. |

The trade-offs were run on these machines too: [placement and offices](../placement.md), and [batching](../batching.md).

## Worse runs

- With the hottest document at 2,800 edits/s, heals took 9 to 27 s before clients learned to wait, and 4.2 s in one run after.
- Clients that leave a peer after 200 ms and never back off (`--patience-ms 200`), and agents that never wait for an answer (`--pipeline`),
  did no harm at 50,000 edits/s on set A. Such clients [can still overload](../reconnect-storms.md) a peer that is already full.

## The load

`retract-bench load` is open loop: each request has a due time that no answer moves. A failure counts as infinitely slow.

| | |
| --- | --- |
| Documents | 60,000, log-normal in size with a mean of 50 KB and at most 1 million characters. 80% have 3 replicas, 15% have 5 and 5% have 7. |
| Popularity | The busiest 1% get half the edits. At 50,000 edits/s the hottest has 100 authors and 2,000 edits/s. The other authors move to a new document every minute. |
| People | 4,000, who make 70% of the edits: bursts of keystrokes, with backspaces and retyping |
| Agents | 300, who rewrite a few words and stream tokens. After every 2,000 edits the run is closed and a reviewer on any replica reverts it. |
| Connections | Each author has a live connection, and each replica of an open document has at least one. "Shown" is when one connection on every replica has the change. |
| Sending | Like the editor, an author has one request in flight and merges what is typed meanwhile. Each edit is timed on its own. Its base is the newest version, where the editor's may be 250 ms older. No cursors are sent. |
| Failing over | Authors, watchers and reviewers are all [the Rust client](../../docs/clients.md), and [leave a silent peer](../../docs/live.md), retry and come back as it does. An error that it hands to its caller counts as a failed request. |
| After a lost connection | That document's waits for the next 10 s are counted apart, and a client that has moved is no longer waited for. |
| The text | Each author writes in a clause of their own, so the generator knows what every document must say. It compares every replica of each edited document at the end. |

That is the plain load, which the figures on this page use. Give `create` some contracts, in Markdown or plain text, and `load`
is the realistic one. It differs so:

| | |
| --- | --- |
| Documents | The contracts' own text, with a past: `--age` edits (500) in each and 40 times as many in a busy one. Half are in agents' runs that were reverted. |
| Agents | They stream `--tokens-per-second` (340), and rest between runs to keep their share of the rate. None has a head start, so the first reverts come after about 22 s: use `--ramp 25`. |
| Lawyers | Each agent has one more person, who overwrites `--corrections` (20) of its words in each run, beginning while it streams. Those keys come on top of `--rate`. Half the corrections hold a short replacement, and half are stranded. |
| Reviews | A preview, and a second later the revert with its report. `--undo-share` (0.1) of reverts are undone, and then done again. |
| People | As in the editor, they send cursors, ask for exact answers, and type on a version that is up to 250 ms or 50 changes old. `--inexact` is for releases without exact answers. |
| Shown | When every connection to the document has the change |
| The text | The clause is also read after each revert and undo. Only the side of the original on which a stranded word stands is left open, with the spaces around it. |

Either load uses TLS if the peers' addresses begin with `https://`. Name a private certificate in `SSL_CERT_FILE`.

### On one machine

```sh
cargo build --release
compare/main-job target/release /tmp/main-job contracts/*.md     # the plain load if no contracts are given
```

This needs Linux, `taskset`, `openssl` and about 24 cores. It pins ten peers to a core each, runs the load from the other cores, and then
runs the floor on the same ones. It prints the figures last, and fails unless every request succeeded and every text was right.
The documents stay in the folder for the next run. These variables change it:

| Variable | Default | |
| --- | --- | --- |
| `PEERS`, `GENERATORS` | 10, 8 | Processes |
| `DOCUMENTS`, `AUTHORS`, `RATE` | 60000, 4300, 50000 | The load |
| `RAMP`, `MEASURE`, `FLOOR` | 25, 120, 20 | Seconds. `FLOOR=0` leaves the floor out. |
| `WARM` | 60 | Seconds of load after the import, once, so that no run pays for compacting that |
| `BENCH`, `LOAD_FLAGS` | | Another `retract-bench`, as for timing an older `retract`, and more flags for its `load` |
| `PORT` | 9100 | The first of two for each peer |

The **floor**, `retract-bench floor`, does only the unavoidable work. It has the load's seating, TLS and frames, syncs each edit on two
servers and tells every client. It spins 3 µs in place of the engine, and has no documents, opens, cursors or reverts. An edit gets cheaper
as the rate rises, so compare the two at one rate only.

### On many machines

On each of the generator machines, here number 0 of 8:

```sh
retract-bench create --url URLS --key cluster.key --docs docs.json --shard 0 --shards 8
TOKIO_WORKER_THREADS=2 retract-bench load --url URLS --key cluster.key --docs docs.json --rate 50000 \
  --seconds 140 --ramp 3 --start-at UNIX_TIME --out 0.json
retract-bench merge *.json        # anywhere, with all their results
```

`retract-bench sweep` times the 400 documents, and `retract-bench agree` waits until all replicas hold one version.
Authors do not open a new run when a join or a drain moves their document, so do neither under this load.

## The machines

Virtual machines on shared AMD EPYC hosts, with 4 GiB for each core. Fifty servers had eight generators of eight cores, and ten had two.
A round trip takes 1 to 2 ms and an fsync under 1 ms. Traffic passes through tunnels that use the machines' own cores, so it costs more
than on a real network. Processors differ by up to a factor of two between machines, and speeds vary between runs.

The hosts' other load varied too. At 50,000 edits/s the median server waited for its host 0.5 to 2% of a core's time in set A, and 3 to 6% in
the others. The worst waited over 80%. Generators waited too, and their lateness counts against the cluster.
