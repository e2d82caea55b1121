# Packs

## The problem

The log keeps about 96 MiB. When its oldest segment had to go, every document with a change there was loaded, saved as a snapshot and written to a file of its own, at two syncs.
After an import that was every document, one after another, so an idle peer worked for minutes. At the firm's peak the log turns in about 72 s, which is less than a visit and the end of its run,
so by arithmetic each visit cost a forced snapshot besides the one that it gets as it leaves memory.

A profile of three real servers at 25,000 edits a second put loads and snapshots at 0.3 of six cores, and not the sixth of all that had been guessed from the workers' share. Loading is two thirds of that, and zstd nearly all of the rest.

## Options

| Option | Verdict |
| --- | --- |
| A longer log | It only puts the work off. A start reads it all, and each append takes 40 bytes of memory. |
| Keep documents in memory for longer | The roaming authors of the main job never come back to one. |
| One file with a hard link for each snapshot | Recovery would need no change, but a copy of the folder would grow a hundredfold. |
| Pack only finished snapshots | Saves the syncs, and none of the loads. |
| **The store copies old tails as they are, into a file for up to 512 documents** | Built. Snapshots that pile up behind a write share a file too. |

A record in a pack stands where a snapshot's file did, so the index, notes and crash rule are the same: the new file, then the note, then the old file goes.

- **Only with a current summary.** Otherwise nothing could say what a damaged record had held.
- **The node agrees first.** A snapshot that a worker is making has only the appends up to its start, and would replace a record with more. The store cannot see that, so it offers the documents and waits.
- **A pack is written anew when half is outdated,** so packs take at most twice their contents.
- **Outdated records** would bring dropped documents back after any damage. So packs are searched only for documents whose note the witness says is lost, or for all if nothing says which.
- **From format level 2, on servers, for eight documents or more.** A laptop must keep nothing of a document that it has given up.

## What it gained

`DOCUMENTS=100000 compare/many-documents`, with documents of about 6,000 characters in memory-backed folders. That is about one lane's share of 3 million documents on ten servers of eight cores.
One run each, on a machine with eight to ten times more work than cores. **The old build was a release build and the new a debug build,** and the new one also has a cheaper search index, so only the counts compare.

| One server | 7cb9202e | With packs |
| --- | --: | --: |
| Loads | 33,552, and not finished | 22,827 |
| Snapshots | 23,371, and not finished | 11,291 |
| Files | 23,653 | 4,534 |
| MiB, without the search index | 802 | 384 |
| Share of a core, 20 to 30 s after the import | 36% | 20% |
| A start: seconds; of processor time | 6.0; 1.6 | 4.2; 1.7 |
| A list, ms: typical; slowest of 21 | 31; 65 | 252; 363 |

- In a debug build each list is checked against a walk over all documents, so that figure says nothing.
- The loads that remain, and the fifth of a core, were not traced. The search index reads documents that have left memory, and is the likely cause of both. The snapshots are probably those of documents that leave memory.
- Without the index, 600 imports through a small log cost no load and no snapshot, and the peer then syncs nothing: `an_import_that_outgrows_the_log_costs_no_load_or_snapshot_and_leaves_few_files`.
- The main job was not run with packs alone.
