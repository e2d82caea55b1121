# The log, and telling a torn tail from damage

## The problem

An edit is saved when two disks have synced it, so one fsync is on every keystroke's path. A peer holds up to 20,000
documents and must be ready in 2 s. After a crash it must cut an unfinished write, but never mistake damage in the
middle for one and silently cut confirmed edits. And damage has to be pinned on documents, so that only those are
fetched again.

## What we chose

One log for all documents, a snapshot file for each, and an index in memory. docs/storage.md has the formats.

**Torn or damaged.** The first record of each commit carries a flag, and a commit is written only after the one before
was synced. So an unreadable stretch with a flagged record after it was once durable, and is damage. Without one it is
a torn tail, even if whole records follow, since a disk may land a write's sectors in any order. The price is that
damage to the very last commit reads as a tear. A second fsync per commit would settle that; we did not build it,
because a peer must cope with an old disk anyway, and this is the same case.

**Whose damage.** A destroyed header names no document. Each document's appends are therefore counted, and a later
record of that document shows the jump.

**Summaries in the log.** Keeping each summary in its snapshot's header would make a start open 20,000 files. (Not
measured; at 0.1 ms for a cold read it would use up the whole 2 s.) A note in the log names the snapshot and carries
the summary, and committing the note is also what makes the switch to a new snapshot atomic.

**The store never copies changes forward.** To free an old segment it asks its caller for snapshots. Copying would make
it independent of the caller, but an idle document's tail would be rewritten for ever, and records would no longer be in
order. Reasoned, not built.

## Measured

`examples/measure.rs`, on a shared 32-core EPYC with a virtual disk, with other builds running. Three runs of 4,000
commits each, in µs.

| Appends in a commit | A plain file that grows, p50 | The store on zero-filled segments, p50 |
| --- | --- | --- |
| 1 | 127-218 | 88-144 |
| 16 | 214-275 | 99-129 |
| 256 | 339-478 | 212-240 |

Filling segments first makes a commit 1.4 to 2.4 times faster, though the store also encodes and checksums. It writes
every byte twice.

We had assumed that a second thread was enough to keep large writes away from commits. It was not: at 256 appends the
store's p99 was 1.3 to 1.6 ms against the plain file's 0.6 to 0.9. A commit's fsync queued behind the flush of the next
4 MiB segment. Large files are now synced every 512 KiB. Alternating the two builds three times:

| p99 of a commit, µs | One fsync at the end | Every 512 KiB |
| --- | --- | --- |
| 256 appends | 902-1,817 | 568-638 |
| 16 appends, beside 2.4 MB snapshots | 1,166-1,608 | 451-595 |

## What the tests found

`tests/crashes.rs` fails the disk at a random operation, then loses any of the unsynced sectors and names, and
interrupts recovery itself. It found two bugs in the first version, both in recovery:

1. A start removed replaced snapshots before it had synced the last commit. If only the process had died, that commit
   was still in the page cache, and a power loss during the start left the old note with no file. Litter is now cleared
   last.
2. A start erased a torn tail only up to the last byte that was not zero. When that erasure's own fsync failed, the
   cache showed zeros, the next start skipped them, and the torn records came back after a power loss, in the middle of
   the log. A start now rewrites the whole rest of the segment.

Losing every segment also lost every snapshot, because a start took the files for litter. They are now kept whenever
the log is damaged or missing.

The fuzzer's first run found an underflow on a file named `log-0000000000`.

## Errors that leave no write in doubt

At first every I/O error stopped the store until a restart, by the rule for fsync. A peer that ran out of descriptors
for a moment thus stayed useless. Reading the code for that showed a worse case: a load that could not open its file
reported the document as damaged, and mending would then have replaced a sound snapshot.

Errors are now told apart where they arise, not by their number alone: `EACCES` from `open` changes nothing, while the
same from `write` on a network file system leaves data in doubt. A job that meets one is repeated in place, since later
jobs depend on its order. The first version also closed all links on recovery, to reuse the path for a healed partition.
That was dropped, since a peer that is short of descriptors may be unable to dial again. It compares digests instead.
