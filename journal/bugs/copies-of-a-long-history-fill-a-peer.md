# Copies of a long history nearly filled a peer

The project's CI found that `scale_heal_kills_peer.py` had become slow, and now and then lost a peer. The cut-off one had taken 1,718 MiB
of its 2,048 before the heal, against 831 on e710879b.

**Cause.** The script replaces 1.2 million characters by ` a `. The rule against doubled spaces (`rules/blanks.rs`) adds 42% more
operations to that history, so the document takes about 550 MiB. Each large edit copied all of it, and a snapshot built it once more from the disk.
These figures are for a tenth of the script's document, of 55 MiB:

| Work | Most memory, MiB |
| --- | --: |
| A copy, before | 50 |
| A copy that shares strokes and leaves until they change (`ecow`) | 15 |
| Saving a copy | 13 |
| Loading the snapshot | 74 |

**Fix.** Copies share those parts, and a document of over 96 MiB is saved from a copy. Sharing alone left 1,552 MiB.

**In vain.** One arena of the allocator saved 10% of the peak, and a low threshold for `mmap` 22%, so fragmentation was not the cause.
Nor was a budget of steps: e710879b plans these edits on a copy too. `blanks::soften` takes only 16% of the planning.

**Tests.** `retract-text/tests/copies.rs`, and the script, unchanged. **Cost.** Copying such a document for a snapshot holds the loop for about 0.5 ms a MiB.
