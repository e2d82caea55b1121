# The engine beside other engines, before 0.5.0

These figures are of engines that were several times faster than that of 0.6.0, whose own are in [speed](../docs/speed.md).

**The present revert rules cost time and memory that release `ab9a881` did not spend.** A revert takes twice as long, local
edits run at half its rate, opening the big document takes four times as long, and an edit in another run's text
about seven times. The target was that no figure is more than 15% worse than the release's. It is **missed**: of the times, only
remote changes and the two histories of 100 authors meet it.

```sh
compare/run RECORDINGS
```

This builds Retract and its rivals and prints the two tables below, and then those of [throughput](figures/throughput.md) and
[peer speed](figures/peer-speed.md). It takes an hour or more, and Retract may run out of time on the longest history. It needs Node 22, and
checks every text that it times against a plain string. `RECORDINGS` is a folder with
`seph-blog1`, `sveltecomponent` and `json-crdt-patch`, each as `.json.gz`, from Joseph Gentle's
[editing-traces](https://github.com/josephg/editing-traces) (CC BY 4.0; the last was collected by Vadim Dalecky). For
less than all of it:

```sh
cd compare
cargo run --release --no-default-features --features rivals -- engines RECORDINGS   # the first table
cargo run --release --no-default-features -- engines RECORDINGS                     # Retract alone; or: awkward
target/release/compare part RECORDINGS retract local 3                              # or: remote, big, growth, moves
target/release/compare case retract duel 10                                         # one awkward history, at 10 times its size
```

The revert over HTTP needs the `retract` program, built for release, and 8 cores. It is timed with its report until it is saved, on
three peers, after 30,000 keystrokes and after 3 million. In both the run is in the same pasted text and among 80,000 other
edits. It takes 16.5 ms (11.6–26.7) and 17.1 (10.1–27.0) on a busy machine, which meets the target of at most 1.3 times as long.

```sh
cargo run --release --no-default-features --features servers -- report ../target/release/retract RECORDINGS
```

The Retract column is of `dc01bff`. It and the release ran in turn, three times each, with `part` and `case`, on an
otherwise idle virtual machine with 32 AMD EPYC cores. Up to 24 of those processes ran side by side, each pinned to a core.
Cells are medians, with ranges. Processes that share the machine slow one another, so the ranges are wide.

**The other columns are from an earlier run**, one engine at a time on a like machine: the `baseline` tag, yrs 0.28.2, Loro
1.17.1, Automerge 0.12.0 and diamond-types 1.0.0. The host has other tenants, which can slow every engine by half, so
ratios to them are rough. A dash means that the engine cannot do it.

## Ordinary work

| Work | Retract | `ab9a881` | `baseline` | yrs | Loro | Automerge | diamond-types | Target |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Revert the run on its author's replica, ms | 1.83 (1.70–1.98) | 0.80 (0.71–1.09) | 2.03 (1.80–2.57) | 4.49 (3.17–4.93) | minutes | – | – | Half of yrs's best: **missed**, 0.9 |
| Revert it on another replica, ms | 1.93 (1.77–2.41) | 0.88 (0.73–1.05) | 2.08 (1.49–3.26) | 3.58 (2.57–4.45) | – | – | – | The same: **missed**, 0.9 |
| Apply that revert on another replica, ms | 1.80 (1.73–1.90) | 0.81 (0.70–1.12) | 1.80 (1.46–2.49) | 2.97 (2.36–3.89) | not reached | – | – | Half: **missed**, 0.6 |
| The revert after 300,000 keystrokes, ms | 3.2 (2.2–3.9) | 0.70 (0.68–0.80) | | | | | | |
| The revert after 30 million, ms | 3.7 (3.5–3.7) | 1.25 (1.24–1.68) | | | | | | At most twice the row above: met, 1.1 |
| Local edits, one change each, thousands/s | 638 (597–641) | 1,233 (835–1,425) | 477 (426–509) | 37 (37–38) | 348 (346–366) | 47 (46–47) | 13,510 (12,785–14,283) | Twice Loro: **missed**, 1.8 |
| Remote changes, one at a time, thousands/s | 2,381 (2,335–2,399) | 2,491 (2,485–2,555) | 1,560 (1,353–1,595) | 680 (543–695) | 101 (86–104) | 1.0 (0.9–1.0) | 632 (626–643) | Twice the best: met, 3.5 |
| Open from disk and make one edit, ms | 151 (149–171) | 38 (36–40) | 47 (44–52) | 91 (79–97) | 705 (698–727) | 2,214 (2,175–2,240) | 429 (425–430) | |
| The same, and revert, ms | 153 (150–173) | 38 (37–41) | 49 (46–54) | 94 (82–101) | – | – | – | Half: **missed**, 1.6 |
| Heap after that, MB | 39.2 | 10.9 | 26.6 | 24.2 | 13.1 | 23.6 | 22.6 | Half: **missed**, 1.6 times yrs |
| The first 3 million keystrokes on disk, MB | 1.38 | 1.18 | 1.22 | 2.23 | 2.46 | 1.38 | 1.07 | No more than Loro: met |
| 300,000 keystrokes, none repeated, on disk, MB | 0.305 | 0.246 | 0.260 | 0.223 | 0.275 | 0.159 | 0.125 | The same: **missed**, 1.1 |

- With 1,000 moves in the big document, the revert takes 2.4 ms (2.2–2.7), opening 196 ms (175–217) and 42.1 MB, and a move 0.2 ms.
- That line, the local and remote rows and the history of reverts and undos are of `8466a96`, with five processes side by side. With 24,
  local edits ran at 363 (355–521) against the release's 872, and remote changes at 1,514 against 1,683.
- The two rows that follow the history's length are from a busy machine, but for the release's first.
- Building the big document takes about a minute, and the release 5 s. Two fifths of its keys are backspaces, mostly through
  earlier runs' words, and each such word costs a claim, a soft space and a release. Opening and the heap pay for those.
- yrs's reverts were slow in its run. Its fastest in any run was 2.1 ms.

**The big document** has 3 million keystrokes: the recordings, taken apart into single keys and repeated with their
letters rotated. A compressor still finds the repeated positions, which is why the last row is there. Then an agent
replaces 2,000 words while six authors type 80,000 keys, each on their own replica and in their own part of the text, with
200 exchanges of changes (2 for Automerge, which scans the document at each). The typing rows use 300,000 keystrokes of
the first recording, or as many as fit in 5 s. Opening reads a file from the page cache.

**The heap** is what the allocator has handed out. Retract keeps a loaded document's history and slots packed, and unpacks
a part for good once an edit, a revert or a report looks into it. Reading the whole text does not. Loro's figure is
without the revert, which it cannot make after opening.

Retract hashes every change and makes the patches for editors, and its remote row includes decoding and hashing. The
rivals make no patches. yrs runs without garbage collection, and is handed the IDs of the run's insertions and deletions
for nothing. Loro's undo works only on the author's replica, and took 7 minutes the one time that it was left to finish.
diamond-types has no hashes and no undo.

## Awkward histories

Each cell has milliseconds and peak heap in MB, at the stated size and at ten times that. The limit is 30 s with set-up.
The heap includes the benchmark's own texts and all
replicas. Each rival ran once, and the machine's other cores were busy. Engines without an undo skip the revert that ends
the first, fourth, sixth and last rows.

| History | Retract | `ab9a881` | yrs | Loro | Automerge | diamond-types |
| --- | --- | --- | --- | --- | --- | --- |
| One spot overwritten by 10,000 runs | 1,590 (1,311–1,736), 13 → 15,510 (11,530–16,330), 129 | 227 (171–250), 10 → 2,015 (1,483–2,045), 101 | 5, 0.1 → 54, 0.5 | 24, 6 → 243, 54 | 191, 2 → 1,785, 16 | 2, 2 → 13, 17 |
| Two authors overwrite one spot in turn, 10,000 times | 1,652 (1,277–1,794), 10 → 15,310 (13,780–17,440), 105 | 255 (190–257), 5 → 2,211 (1,949–2,428), 52 | 885, 4 → over | 222, 27 → 2,446, 269 | 15,842, 15 → over | 58, 6 → 608, 49 |
| 10,000 edits beside a million deleted characters | 1,378 (963–1,528), 5 → 15,500 (12,530–16,440), 49 | 40 (39–40), 3 → 365 (281–401), 26 | 319, 4 → over | 11, 8 → 114, 93 | 586, 475 → over | 1, 7 → 8, 62 |
| A 40,000-edit run | 1,130 (985–1,705), 24 → 14,740 (13,300–17,150), 225 | 182 (172–195), 17 → 1,847 (1,308–1,847), 154 | over | 10,994, 310 → over | 2,717, 148 → over | 9, 17 → 108, 153 |
| 1,000 reverts and undos of a 200-edit run | 69 (68–70), 1.7 → 709 (654–861), 15 | 76 (49–79), 1.8 → 444 (429–611), 17 | 147, 77 → 1,663, 741 | over | – | – |
| 100,000 runs | 1,426 (1,367–2,074), 85 → 19,230 (14,210–19,930), 856 | 554 (495–581), 78 → 4,592 (4,515–5,573), 835 | 47, 20 → 476, 193 | 169, 58 → 1,779, 480 | 989, 17 → 14,032, 203 | 10, 10 → 99, 85 |
| 100 concurrent authors, 200 keys each | 15 (11–16), 4.2 → 231 (140–265), 48 | 14 (14–15), 4.1 → 201 (179–205), 47 | 18, 22 → 198, 215 | over | over | over |
| 100 authors in 20 rounds of concurrent typing | 21 (19–29), 29 → 235 (208–267), 129 | 23 (19–26), 25 → 204 (197–245), 126 | 3, 5 → 25, 8 | over | 690, 360 → over | 6,443, 418 → over |
| A laptop and an office merge 50,000 keys each | 138 (92–144), 22 → 984 (747–999), 172 | 84 (79–94), 17 → 751 (642–783), 159 | 126, 112 → over | 11, 4 → 137, 46 | 1,078, 165 → over | 160, 21 → 1,642, 200 |
| Every tenth word of a million characters, as a whole text | 474 (342–553), 19 → 4,157 (4,103–5,653), 204 | 191 (151–214), 25 → 2,233 (1,460–2,277), 223 | – | over | over | – |

Both finish all ten within the limit at both sizes. An edit in another run's text costs 30 to 160 µs. The target is that time and
memory grow no faster than the job. Ten times the job takes 7 to 15 times the time and at most 11.4 times the memory, and the
release 9 to 14 times the time. A change costs a little more for each author who is typing at once.

A run costs about 850 bytes.
