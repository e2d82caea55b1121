# Fault runs, simulation and fuzzing up to 0.6.0

[docs/testing.md](../../docs/testing.md) says how to run these. [fault-runs.md](../fault-runs.md) has what they found.

## On real machines

Ten two-core virtual machines, and the clients on two more. No promise was broken in these runs. The first is of the
present design, with one peer a machine. The others had three, and are from before ticks, the present placement, backlogs as
snapshots and the recorder's live clients.

| | 17 faults, latest | 200 faults | Ten-minute partition |
| --- | --- | --- | --- |
| Commit | `122a03a` | `13a7e3f`, upgraded by restarts to `84810a1` | `1544dd2` |
| Load beside the recorder | 6,000 edits/s offered | None | 2,000 edits/s offered |
| Edits, and reverts or undos, checked | 335,501 and 22,817 | 429,667 and 52,076 | 97,152 and 11,171 |
| 1. Saved edits whose machine crashed later | 124,597 | 393,434 | Not exercised |
| 2. Reads held against a heal | 51,121 | 31,607 | 2,673 |
| 3. Runs that ended reverted | 5,089 | 11,500 | 2,496 |
| 4. Runs undone or reverted at once | 6,854 | 15,705 | 3,368 |
| 5. Reverts asked of a peer that lacked edits | 988 | 2,729 | 534 |
| Races of reverts and undos | 4,351 | 10,294 | 1,847 |
| Interleaved reverts at 3 million operations | 1 | 1 | 0 |
| Live mirrors compared with their version | 34,509 | None | None |

**The 17 faults** came within five minutes, with the `record` flags shown below but for `--prose` and `--claims`, and 1,800 to 2,900 changes a second on each
peer. They were 3 power losses, 3 pauses, 4 partitions of 13 to 20 s, 1 one-way partition, 2 old disks, 2 empty disks, 1 machine
destroyed and replaced, and slow disks everywhere. One power loss was silent. Another hit all machines while their disks were
slow, and one of them came back empty. Then a machine joined and another was drained. The longest that a replica was seen to
lag after a fault was 625 ms. The final reads are from every replica, and `retract verify` passed on every machine.

Through the faults, the load generator's text was right on all 6,995 replicas that it compared. Of its 1.9 million edits,
506 were not saved and shown by their deadline, which left 16 of its visits to a document unjudged. Its authors stay with a peer that is
cut off but answers, so their edits are saved only at the heal. During the join and the drain many of its authors
[stopped](../fault-runs.md#mistakes-in-the-testing), and the 1,929 replicas that it could still compare were right.

**The 200 faults** came a few seconds apart over 24 minutes: 36 power losses (one of all machines), 10 kills, 29 pauses,
24 partitions, 13 one-way partitions, 39 old disks, 20 empty disks, 1 machine destroyed and replaced, 13 full disks and 15
slow disks. The longest lag was 456 ms. The replaced machine came back with an
incompatible build, so the final reads are from the other nine; [the journal](../fault-runs.md) has that story.

**The partition** split the machines five against five for 606 s, which is past the grace period, so both sides had begun to
make new copies. All replicas of the load's 2,000 documents held one version 2.8 to 4.5 s after the heal, which itself took
1.7 s. The target is 5 s. [scale.md](../figures/scale.md) has the heal between offices under heavier load.

## On one computer

Five release peers at `7901150f`, with two documents of marks and six of prose at a time, and `--claims`. Each run was made once, side by side on
a 32-core machine that other checks kept at a load of about 55.

| `random_faults` with | Faults | Edits | Reverts and undos | Longest lag after a heal | Result |
| --- | --- | --: | --: | --: | --- |
| `SEED=101 FAULTS=20` | 15 kills, 6 pauses, 11 partitions | 65,491 | 6,244 | 158 ms | Passes |
| `SEED=7 FAULTS=14 LONG=1` | 14 kills, 4 pauses, 8 partitions | 53,980 | 4,864 | 114 ms | Passes |
| `SEED=102 FAULTS=0 DISKS=1 MIXED=4` | 2 old and 4 empty disks, 2 pauses, 10 partitions | 54,548 | 5,617 | 599 ms | Passes |

The run with `LONG=1` recorded no revert at 3 million operations, so that was not exercised.
[Promises](../../docs/testing.md) has the other checks, and [the journal](../fault-runs.md) earlier results.

## How they were run

On one computer, `cargo test -p retract --test end_to_end under_faults` starts five peers, then cuts them apart, pauses one, gives
one an old disk and one an empty disk, and kills them all. A second cluster has its prose split, paused and killed. A longer run draws its faults
from a seed:

```sh
SEED=7 FAULTS=30 DISKS=1 MIXED=2 cargo test --release -p retract --test end_to_end random_faults -- --ignored --nocapture
```

Each of the `FAULTS` kills, pauses or cuts off one, two or all five peers for up to 6 s, and half of them follow the last within
1.5 s. `DISKS` then adds so many old and so many empty disks. Each of `MIXED` brings a peer back with one while others are dead, paused or
cut off. `LONG=1` adds the document of 3 million operations. The seed fixes the faults and the writers' dice but not the timing, so a
failure keeps its record and disks, and prints where they are.

On real machines, record from a machine that the faults spare:

```sh
retract-bench record --url http://10.0.0.1:7400,http://10.0.0.2:7400,... --key cluster.key \
  --documents 10 --prose 6 --claims --heavy 3 --long --seconds 1800 --out record.jsonl
retract-bench check record.jsonl faults.jsonl
```

Name every peer in `--url`, as that peer names itself, and first one that stays to the end. Run `retract-bench load` beside it,
with over 1,000 changes a second for each peer, so that the peers work in ticks. Cause faults meanwhile by any means, one at a time, and end them
before the recording ends. List them in `faults.jsonl`, with times in microseconds since 1970:

```json
{"fault": {"kind": "power_loss", "machines": ["london-3"], "from_us": 1799100000000000, "until_us": 1799100003000000}}
```

The kinds are `kill`, `power_loss`, `pause`, `partition`, `one_way_partition`, `replaced`, `old_disk`, `full_disk`,
`slow_disk` and `other`. `check` exits with 1 if a promise was broken.

## The drill

```sh
cargo build --release && target/release/retract-bench drill --dir /tmp/drill
```

This starts five machines on one computer, with 2,000 documents of 20,000 characters. It replaces each disk in turn, going on at the
first Safe from the new one. Then it replaces each machine, destroying the old one as soon as `retract drain` returns. Meanwhile 32
authors save numbered lines, half of them on the live socket, and follow the documents as they move. One client keeps listing, and
another has a new agent write in 16 documents and sweeps it at once.

It exits with 1 if the final texts lack a saved line, have one twice or keep one that a `complete` sweep covered, or if a list
with no `unreachable` lacked a document. `--retract` names another build. The tests run it with 100 documents.

| One run each | The first release | Now |
| --- | --- | --- |
| Saved edits | 160,571 | 12,418 |
| Documents, and saved edits, lost | 958, 323 | 0, 0 |
| Lists: whole, said that they may not be, wrong | 2,132, 3, 3,422 | 347, 4, 0 |
| Sweeps: the same | 1,295, 1, 0 | 57, 2, 0 |
| Visits to a document that failed | 14,598 | 0 |
| From a new disk to Safe | 0.2 s | 1.3 to 1.9 s |
| A drain | 4 to 97 s | 3.4 to 5.0 s |

## Claims

`safe.rs`, `complete.rs` and `current.rs` in `crates/retract/tests/end_to_end` play one fault each on real peers: empty, old, paused
and damaged disks, power cuts, restores, joins, a removed user's laptop and a capped line. While it lasts, a reply must be right,
a 503, or say what is missing. Afterwards every claim must turn positive. To run any such test on another build:

```sh
RETRACT_TEST_BINARY=/path/to/retract cargo test -p retract --test end_to_end current::
```

What the evidence costs, against `87c7463`, which did not ask for it. Release builds ran in turns on a 32-core machine that other
work kept at a load of 70 to 120, so processor times and counts say more than waits.

| | Before | Now |
| --- | --- | --- |
| Frames, and syncs, for a keystroke on three calm peers, in 3 runs of 300 | 4.5, 3.0 | 4.5, 3.0 |
| Bytes between peers for that keystroke, heartbeats included | 296 | 350 |
| Of 100 `status` calls, those that said Safe: three peers at 5,000 edits/s, the most that they carried there | 100, 100, 100 | 100, 100, 100 |
| The same when overloaded, at 10,000: a keystroke's p99 was 0.6 to 5 s | 100, 100, 99, 87 | 100, 100, 99, 69 |
| The same at 20,000 | 100 | 90, 92 |
| A restart with 20,000 documents, until one opens: median of 21, in 2 series | 0.43, 0.22 s | 0.56, 0.21 s |
| Its processor time | 0.19, 0.17 s | 0.19, 0.16 s |

Just after one of five machines was killed, each of 2,000 documents was opened, edited and reverted at the first attempt, with a
p99 of 15, 22 and 18 ms. The 1,204 that had a home there named it as out of touch, and the others named nobody.

## The promises

Two runs of the load, with 474,000 requests and 63 faults, and two of the drills, at `e55e67ce`. **No record lost a saved write or showed a wrong text.**
A pass means only that no run broke the promise and no known issue does. The promises are taken as 0.5.0 worded them.

| Result | Count | Promises |
| --- | --: | --- |
| Pass | 113 | All others |
| **Broken in a record** | 3 | T1, T5 and T6. A keyed revert, undo, settlement or restore needs no agreement, so two peers can each take it under a name of their own. It has one effect. A receipt's name can change, and it can be listed twice. |
| **Broken by a [known issue](../../docs/known-issues.md)** | 33 | C2, C4, C5, R1, R2, R3, R6, R7, R8, R10, R11, R19, U2, T2, T4, T8, M1, Y2, Y6, F2, A2, A4, L5, G1, X1, X2, E4, V3, D2, D3, D7, D9, B5 |
| Not exercised | 8 | G2, G4, B1 to B4, B6 and B7, which are about format levels and the editor. PROMISES.md names their tests. |

The judge also failed V1 and O3 once, since it takes an `uncertain` 409 as final. They count as passes. [The journal](../checks/promises-at-e55e67ce.md) names the bug behind each failure.

## The simulator

Of 4,000 new seeds near `1aa240cd`, one fails, by a fault of its judge. [The journal](../simulator.md) has what earlier runs found.
A seed takes about 0.6 CPU-seconds on a busy machine, so the command above takes about 17 CPU-hours. It has not been run in full since the
simulator began to run the service.

## Fuzzing

`fuzz/run.sh [SECONDS] [TARGET...]` runs libFuzzer targets through `cargo-fuzz`, from valid inputs that it generates. A
panic, an input that takes 10 s, or a single allocation over 128 MiB is a finding.

| Target | Input | Must hold | Inputs in 25 minutes on one core |
| --- | --- | --- | --- |
| `change` | Changes for a document that has every kind of change | A refusal changes nothing. Otherwise it verifies, saves, loads and takes reverts. | 1.5 million |
| `snapshot` | Columns, compressed by the target | It is refused, or fails verification, or is safe to use | 20 million |
| `wire` | Frames for a node that shares a document with a second | Both nodes settle | 3.4 million |
| `log` | Folders of raw bytes and checksummed records | The folder is refused, or opens and keeps what is then confirmed | 7.7 million |
| `backup` | Any file | It is restored or refused | 43 million |
| `word` | A Word file, or the XML of its parts | It is refused, or is read, edited and written to a file that opens again | Not in that run. 174,000 in 4 minutes on two cores of a debug build found nothing. |

That run found nothing, nor did 7 minutes of the first four at `5ad58b9`.

A snapshot's columns may claim up to 1 GiB each when unpacked; memory is taken only as the bytes really come, and
only a cluster's own peers can send one.
