# The change format and its names

## The problem

Three demands pull against each other.

1. A change is named by a hash, but 32 bytes a keystroke is 96 MB at 3 million, against a budget of 18 MB in memory and
   2.4 MB on disk. So old hashes cannot be stored, and text cannot be addressed by them.
2. An edit retried on another peer must show once, even if the first copy turns up later and has been edited. The only
   way that needs no agreement between peers is for both to build the same bytes.
3. Then no peer may add anything of its own, such as a writer ID or a counter. So two *different* requests with one run
   and one base both claim "the next place in the run", and nothing can prevent it. An agent that sends two tool calls
   in parallel does this on a single peer. Forks are ordinary input.

Point 3 was the surprise. We began by thinking of a fork as a rare accident after a lost disk.

## How text is addressed

These were compared on paper; only the last was built.

| Option | Why not |
| --- | --- |
| By the hash of the inserting change | Each delete or anchor in old text needs an old hash: either 96 MB, or a recomputation of some 0.3 ms per edit. |
| By run, number and 4 bytes of hash | Still 12 MB that no compressor shrinks. |
| By position at the parents' version, as Eg-walker does | Never ambiguous, and small. But every *remote* change that is concurrent with anything must step the text back, and a laptop's week of edits interleaved with live typing costs their product. |
| Give a forked change a fresh chain name | A peer cannot know that it forks, because the other change may be on another peer. |
| **By run and number, resolved among the change's own ancestors** | Chosen. |

A change's ancestors are the same set on every replica. If one of them has the number, that is it. If several do, the
reference carries a rank. A replica that holds a single candidate skips the ancestry check, so unforked runs pay nothing.
The few changes that need a rank, or whose span crosses a fork, are also stored as bytes, because their encoding cannot
be rebuilt from the operations alone.

The price is that replicas cut a forked run into different chains, depending on which branch came first, and nothing
that is written down may depend on that. The random test re-sends a third of its edits to a replica that got the history
in another order, and demands the same hash. It found no fault in edits. It did find one in reports: two forked heirs
with equal clocks tied, and replicas named different changes as responsible (4 seeds in about 7,000).

## Keeping the bytes pure

- **No time in an edit.** The API's edit carries none, and the peer's clock would differ on a retry. Times are in a
  run's opening and close.
- **A run's opening has no parents.** Otherwise a first edit whose base is older than the opening would have the opening's
  parents in its past, and its offsets would mean another text.
- **The previous change of the run is named apart from the parents.** If it were always a parent, a writer who pauses
  would make each walk of the graph go back to its last keystroke.
- **The burst is a function of the history,** through one flag per operation. The cached burst is only a cache.
- **The policy reads a bounded window, and the bounds count characters and breaks in numbering, never fragments.** Fragment
  boundaries differ between replicas.

What is left: two peers that run different releases of the policy can build different bytes for one request. A key
catches that if the second peer already holds the first copy. Otherwise the edit would show twice, so a release that
changes the policy has to keep the old one for retries or be rolled out while writers are idle.

## Edits at an old base

We step the live tree back: the operations beyond the base become absent, through the same code that reverts them, and
step forward again afterwards. A read-only overlay was the alternative. It would not disturb the tree, but needs a second
implementation of visibility, with keeps and inherited covers, and its offsets must be recomputed between the splices of
one request. [old-bases.md](old-bases.md) tells how this collapsed on a busy document, and what we added.

A change of several splices has to be applied as it is planned, and the tree has no rollback. When such a change might
be a retry or invalid, it is first written on a copy of the document. That is a cost in proportion to the document, on a
rare path, in exchange for having no rollback code.

One thing we missed: a run can be in effect now but reverted *at the base* (revert, the writer reads, undo, the writer
sends). The edit was accepted, was invisible at its own base, and its second splice landed in the wrong place. Our random
test had skipped exactly that case as "nothing to check". The simulator and the checker of client records both found it
within minutes of first running. It is refused now.

## Old hashes

History is cut into blocks of 1,024 operations, and a hash is kept only if a later block names it. Any block can then be
re-encoded and rehashed alone. Blocks of 256 would have made that four times cheaper, at 375 KB instead of 94 KB for 3
million keystrokes; we chose by that arithmetic, not by measurement. The newest 1,024 hashes and each chain's last stay in
memory, which covers nearly every parent that a live change names.
