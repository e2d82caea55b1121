# An independent check after founding, holders, undated sweeps and one-change take-backs

The checker wrote none of the product's code and changed none. It used release builds, on a 32-core machine at a load of 25 to 150.
No saved edit was lost, and no reply made a false claim. One deadline was missed.

## Runs

| Check | Commit | Result |
| --- | --- | --- |
| Promise checker, seeds 40421, 40423, 9041 and 71001 to 71003 | `9ff5a633` | All pass, 51 of 65 promises each. The peers could run 35% of the time, so its deadlines were lax. |
| The same, seeds 40421, 40423, 9041 and 72001 to 72003 | `6387218b` | All pass, 51 each. 694,722 requests and 225,816 edits. The peers could run 73 to 82% of the time. |
| Simulator, 1,500 seeds from 7,100,000,000 | `e55db67d` | All pass |
| 3,000 from 7,200,000,000 | `9ff5a633` | All pass |
| 5,500 from 7,300,000,000 | `6387218b` | All pass |
| `random_faults`, `SEED=7101 FAULTS=16 DISKS=1 MIXED=2` | `9ff5a633` | **Fails** "claims are positive 5 s after the faults", 5 times. All else passes. |
| The same with `SEED=7102`, beside `ff5ea87e` | `6387218b` | Both pass, with 89,391 and 89,461 edits |

A seed of the promise checker fixes no timing. That 9041 passes does not show its wrong word to be fixed, since the rules for words are as they were.

### The missed deadline

It is promise Y6, by the recorder's 5 s. The three misses that were printed follow an empty disk on one machine. Safe came after 5.2 s, at a load of 100 to 150 where a
status call took a second. Nothing was stuck. `ff5ea87e` passed that seed, but later, at a lower load and with twice the edits, so that does not say whether the miss is new.
The seed was not played again on the new code.

The list of holders does make this step slower. With five peers and 100 documents, an empty disk took 0.2 to 0.6 s to Safe. `ff5ea87e` took 0.1 s in seven of
eight alternate runs, and 0.7 s in one. Giving up a dead machine took 2.2 s to Safe against none, in one run each.

## The port of the promise checker

`tests/promises` is typed and formatted. Its judge prints the same as the original's on one whole record. Three things changed in what it does:

- Its sweeper answers `unsure: "take"` once a reply lists such work.
- It founds the cluster in a peer's folder. The original named the machine's, which no peer uses, so its first two runs here never formed a cluster.
- It no longer removes a file beside the key, which `init` has stopped writing.

## Plain use on real peers

| What | Commit | Result |
| --- | --- | --- |
| Founding, founding twice, a restore with and without `found`, a new disk, all by the manual | `e55db67d` | Right. Without `found`, commands blamed revoked tokens. At `6387218b` they name the command. |
| An upgrade from `ff5ea87e` with one machine off, then a dead and a wiped machine, joins and drains down to two | `9ff5a633` | No stale read, and all edits and creates were saved. A last join named only machines that had left, and failed as on `ff5ea87e`. |
| Take-backs, their undos, an agent's rights, sharing, and sweeps with one and two servers off | `9ff5a633` | Right |
| 1,296 writes by clause and 1,529 reverts by clause in seven real contracts | `e55db67d`, `6387218b` | No wrong text. 128 of 1,205 blind reverts in runs over several clauses got a question. 11 got `no_match`: in the four that were read, a paragraph added after a list's last item counts as its parent's. |
| The 18 scripts of reported bugs | `6387218b` | 10 are gone. 7 remain: five about proxies and two about MCP. The one about syncing a new folder cannot set up without `found`; a trace by hand shows the parents synced. |

Two things follow the manual and may surprise. A sweep that began with one server off asks about a run begun there after its return, even in a new document, and `take` takes that.
`authors: null` without `seen` lets a removed person in again.

## Changed tests

| Change | Verdict |
| --- | --- |
| The test of reordered clauses skipped every refusal | **Too loose.** `729c80ad` bounds it, and shows a loss: 8% of those reverts have no right answer among the offered choices, where under 5% were refused before. |
| The drafting cases sent `previewed` with every clause | Needless, and since taken back |
| The recorder never answered `unsure` | Coverage was lost, and `020bc559` answers. That was not run here. No seed of the simulator answers `leave`. |
| Six simulator seeds lost their marks | They pass by chance. Two have stories. The faults of the other four have no test now. |
| The traffic judge allows a doubled space for each racing cut | **Wider than its reason:** anywhere in the text, and after reverts too. Open. |
| The bug scripts' `call` looks and sends again after a 409 for `previewed` or `seen` | Acceptable, since `api/defaults.rs` tests those refusals. No script there can. |
| The bug scripts for reverts by clause search the listed passages for the right text | As the design asks. They show that a right choice exists, not that a person finds it. |
| An origin vouches for its changes only until it drops its copy | Sound. The rule for every replica in touch is unchanged. |
| Versions may differ after a restore, by changes of holders only | Sound |
| A slow disk in one story went from 0.1 s to 2 s; a judge's test no longer compares faults | Harmless, and at first not listed |
| Sweeps answer `unsure`, an undo without its record is not complete, offline work is marked | As the design asks. The simulator's judge of sweeps allows no clock error now. |
| Founding, one-change take-backs, the editor's session tests, pastes and imports | As strict or stricter, in the diffs that were read |

## Not done

No round on the commits after `6387218b`. No browser by hand, no laptop outside the checkers, no cluster of over 64 real servers, and no `LONG=1`.
Not read: the rewritten `take_backs.rs`, `races.test.ts`, the tests of markup and Find, and most of the traffic judge's new source.

## A later look at two misses under load

**The drain that took over 60 s** in `operate_drain_fails_verify.py`, at `f8ec5c7d`, which is before the list of holders. A leaving server writes and syncs a file for each copy that it keeps for backups, so a drain goes at the pace
of the disk's flushes. One run each, on four peers at a load of about 80:

| Documents | Folders on | ff5ea87e | 22590754 |
| --- | --- | --- | --- |
| 1,500 | The shared disk | 13.4 s | 22.8 s |
| 6,000 | The shared disk | | 56.2 s |
| 6,000 | Memory | 1.7 s | 7.7 s |

So 60 s for 6,000 is what a busy disk gives with nothing stuck. That run's logs are gone, so this is the likely cause and no proof. An unoptimised build timed out in the same way on that disk. The script then hung for ten minutes because its threads were never told to end, which is mended.
The list of holders has made a drain 1.7 to 4.5 times slower, which is real and is left for work on speed.

**Seed 7101** was read, and not played again. After an empty disk each document needs four changes in turn (`in`, `seated`, `lost`, `gone`), two rounds of confirmations and a word from every server. Each waits on a repeat of 300 ms or on a tick,
and none on a long timer. So no way to get stuck was found, and the miss fits the same slowdown at a load of over 100.
