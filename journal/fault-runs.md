# What the fault runs found

[Fault testing](../docs/testing.md) has the method and the present results.

## Three bugs

**An edit landed on the wrong characters, with no fault at all.** The first 40 s of the recorded workload, on `22d9831`,
ended with a cycle in the order of the marks. A reviewer had reverted a run while it was being written, its writer had read
that state, another reviewer had undone the revert, and the writer then sent two splices at that base. The run stood
reverted at the base, so the second splice did not see the first, and deleted someone else's character three places away.
All replicas agreed on the result. The simulator found the same within minutes. Such an edit is now refused.

**A refused revert took effect.** This was the only broken promise in the first 36 faults on real machines (`37c9ae4`). A
peer passed a revert on to a replica that was cut off, tried a second replica after a second, and returned that one's
`missing_changes` at 1.42 s. The first copy was delivered at the heal, and applied at 1.52 s. The simulator could not have
found it, since it has no HTTP. Fixed in `0a9cbcb`: after an attempt that got no answer, no refusal is passed on.

**A heal took 6.7 s on a busy machine.** Six local peers shared 16 cores with other work, at a load of about 39 (`9939dad`).
After a 19 s partition, two documents were still apart at 5.4 to 6.7 s, and the next run had one at 5.4 s. Nothing was lost.
Long backlogs had just begun to travel as snapshots, which workers at nice 10 make and merge. Before, the event loop had applied
them, with a full share of a core. The scheduler's own counts, from two clusters run side by side:

| Mean, ms | Processor time | Waiting for a core, at nice 10 | At the loop's priority |
| --- | --- | --- | --- |
| Making the snapshot | 2 to 4 | 56 | 4 |
| Merging it | 42 | 481 | 89 |

That does not add up to 5 s, and neither of those clusters broke the promise. But their compactions took up to 4.3 s, and a
merge waited both for a free worker and for its own document's compaction. So both jobs now have threads at the loop's priority
(`c9764b0`), and a merge takes the place of a compaction (`4f1c4d5`). Side by side on 10 cores with 14 spinning processes,
the longest lag was 5.7 s without the two and 3.3 s with them. That is one run of each. The merged copy is still written by the
low-priority disk thread. What the higher priority costs a typist on a one-core machine during a heal was not measured.

## One result that was never explained

In that same first run, the load generator found one replica of 2,824 with the wrong text, for over 5 s and about a minute
after the last fault. Its list of examples was already full of lost connections, so the document is unknown. Three minutes
later all replicas agreed. The generator could not then tell a replica that lags from one that is wrong. It can now, and
keeps examples of each kind. It has not happened again.

## Mistakes in the testing

- **The 200-fault run had only the recorder's load**, about 300 edits and 35 reverts or undos a second. The load generator
  that was meant to run beside it had seen an old stop file and never started.
- **That run mixed builds.** Peers that restarted picked up the newest binary, so it went from `13a7e3f` through `bc57167`
  to `84810a1`. The machine that was really replaced, in the last fault, got `7283cb0`, which the others would not talk to.
  It rightly refused to answer, so the recorder gave up during its final reads. They were taken again six minutes later by a
  script, from the replicas on the other nine machines. This also showed that a peer of another version logged no reason
  and redialled 50 times a second. It now says why.
- **Filling the disk often did nothing.** The log writes into space that it has already taken, so in the first run nine
  fills of 4 s each made only four peers' disks fail.
- **The load generator reported wrong text in four runs with long partitions.** Twice the cause was traced through the
  document's authorship. An author's edits had stayed unsaved on a cut-off peer past their deadline, so the next visit took its
  starting text from a replica that lacked them, and they turned up at the heal. In the other two, the document listed had
  had such a visit too. The generator now leaves such a document unjudged.
- **After a join or a drain, some of its authors stop for good.** A document's former home closes the automatic runs that it
  opened, and the generator does not open another, as the editor does. Its failures in such runs are its own.
- **Three final reads differed in version, with one text.** The recorder's bulk edits had gone into automatic runs, and
  peers closed two of those between the reads. The bulk edits now name a run.
- The generator once reported a wrong report that was right: the agent's next run had already begun to overwrite the clause.

## Folders and backups from before the new placement

Clusters of 3 and of 10 peers at `8e3022c` were filled with 204 documents, over 600 runs and over 400 reverts. Each peer was
backed up, and then half were stopped and half killed. `1521525` opened the folders, and a new cluster the backups. The text,
version, runs, reverts, authorship and up to eight reports of each document were the same as before: from any peer at once,
and later from every replica.

## The run after the work for speed

The run at `122a03a` replaces one of 60 faults at `c3d10c8`, which also broke no promise (109,949 edits, longest lag 524 ms). It
was made once. It had no full disk, and no outage longer than the grace period; local runs with a grace of 12 or 25 s had
those outages. Its build had no prints, so that its partitions led to merges is inferred from the local runs, where cuts of the
same length did. The join and the drain were not listed as faults, so they excused nothing.

## Results on one computer, before release 099a588

Five release peers at `adb8c72`, with two documents of marks and six of [prose](checking-prose.md) at a time, and `--claims`. Each run was made once,
side by side on a 32-core machine that other work kept at a load of 80 to 115. **All three fail, on the first open fault below.**

| | `SEED=101 FAULTS=20` | `SEED=102 FAULTS=0 DISKS=1 MIXED=4` | `SEED=7 FAULTS=14 LONG=1` |
| --- | --- | --- | --- |
| Faults | 20 kills, pauses and partitions | 2 old and 4 empty disks, 4 of them during another fault | 14 kills, pauses and partitions |
| Edits, and reverts or undos | 49,963 and 4,366 | 38,149 and 3,464 | 38,378 and 3,253 |
| Lines moved | 2,671 | 2,018 | Not counted |
| `safe`, whole lists, 404s | 969, 1,213, 1,527 | 1,085, 1,290, 1,364 | 775, 959, 1,192 |
| Reads all `in_touch`, complete sweeps | 12,821, 74 | 11,621, 71 | 9,986, 55 |
| Revoked tokens, and removed guests, at a returning peer | 42, 170 | 80, 41 | 45, 125 |
| Longest lag after a heal | 254 ms | 772 ms | 376 ms |
| Claims that lapsed without a recorded fault | 30 | 18 | 18 |
| Documents of prose with a wrong line | 1 of 56 | 1 of 44 | 2 of 44 |

No saved edit was lost, no claim was made without evidence, and no revoked token or removed guest got in where the peer had to know.
Every claim was positive again 5 s after each fault. The long document was not reverted before its run ended. Two faults were open:

1. Two people cut one line at once, and one pastes after seeing the other's cut. Her paste is a copy. It is credited to her, a revert of
   its real writers leaves their words, and the line can be doubled or torn. This breaks promise 3, and needs no fault.
2. The report of a long run with thousands of contested passages is made on the event loop. The third run, on an earlier build, did revert its
   2,000 edits, and the text was right. But a report with 2,098 spots took 0.9 to 2.2 s, in which that peer answered nobody and lost `in_touch`.

## The last three runs on one computer

| Commit | `SEED=101` | `SEED=7` | `SEED=102` |
| --- | --- | --- | --- |
| `6e18634` | Not run | Not run | Two half-typed words with no mark |
| `fa1e3b8` | Failed by the checker's own fault, fixed in `d05207f` | Failed by [the padding](bugs/padding-spelt-a-mark.md) | Passed |
| `f697a0f` | Passed | Passed | Failed by [the checker's own fault](bugs/settlement-taken-for-a-revert.md) |
