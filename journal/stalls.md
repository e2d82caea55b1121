# Stalls that stop everyone's typing

## Walks over all documents

A list, a search, a status and each scrape of the metrics looked at every copy, on the event loop. So did each comparison with a neighbour, at both ends, every 30 s on a busy link.

| Option | |
| --- | --- |
| A counter for each figure of the status | Whether a document is short of copies depends on who is in reach and on receipts, which change for all at once. |
| **Count copies by kind** | Copies with the same homes, seats and condition get the same answer, so a status asks once for each kind, and once for each document that a receipt names. |
| An index of title words | A search matches any part of a word, and filters by reader and author too. |
| Search in slices, and answer with what was found | A laptop's work could arrive behind the cursor, and the reply would say that nothing is awaited. |
| **Search in slices for a shortlist, and make the page in one step** | The old code then runs on the shortlist and on all that changed meanwhile. With debug assertions each page is held against a look at all copies. |
| The asker fetches a listing page by page | 600 round trips for 600,000 documents. |
| **The sender pushes stretches** | Each is what the whole answer would have said of those IDs at that moment, and the comparison counts once they join up. |

The options that are not in bold were only reasoned about. I first meant to work out the differing buckets once for a listing. A copy that turned from partial to whole meanwhile would have been in no stretch, so each works them out anew.

Three peers with 150,000 documents each, just after their import, on a busy machine. *Held* is the loop's most processor time during one wait for a health call. Calls were made three times, and the rest once.

| | Took before, ms | After | Held before, ms | After | By |
| --- | --- | --- | --: | --: | --- |
| Nothing | | | 14 | 28 | |
| List | 141 to 189 | 9 to 12 | 30 | 22 | The order by time |
| Title search | 157 to 189 | 86 to 102 | 53 | 20 | Slices |
| Status | 331 to 355 | 3 to 4 | 128 | 21 | Kinds |
| Metrics | 119 to 123 | 1 to 2 | 106 | 17 | Kinds |
| A revocation | 244 | 49 | 70 | 29 | The order by growth |
| A link comes back | | | 135 | 31 | Stretches |

Afterwards no call stands out from doing nothing. That floor is a tick of 21 to 34 ms while the import is compacted. I guess that it is the review of all loaded documents, and do not know
why it was lower before: the two builds had different imports, since a format changed between them. A peer took 353 MB against 314. The census's entries have since moved out of `Replica` into a table, which I did not time.

Still in proportion to all documents: placing them after a change of the ring, a peer's dues while it refills, the start of showing a loss, the first reading of the cluster's time, a
failed disk, and on a laptop the review of its ends. Pinned documents are walked each second.

## The heal

Typing was said to stall for 1.6 s because a merge copies and adopts on the loop. A probe on every use of the node found nothing over 0.21 s. The rest was a wait: a peer that is back
in reach held every use of a document until it had caught up, or for 1.5 s, in case the user had been removed. For a socket that it served a moment earlier, that only stops an author 1.5 s sooner, after any length of partition.
Such sockets now go on. After a pause they still wait, and so does every new caller. A story checks that a removed reader is shown nothing written since.

One of three one-core peers is cut off while four documents get a million plain keys. The worst echo of a key on that peer, in ms:

| | Before | After |
| --- | --- | --- |
| In a healing document | 997, 217, 317 | 21, 30, 179 |
| In another | 194, 21, 21 | 21, 21, 180 |
| Safe after, s | 1.5, 0.5, 1.1 | 0.6, 0.9, 0.7 |

The load on the machine was about 100. I did not find the cause of the 180.

**One huge document still misses 50 ms.** In `compare heal`, with 1.2 million changes on both sides, the loop was held for up to 111 ms in a link's message (the copy for an export or a merge), 91 to 209 to adopt,
45 for the notices, and 59 to copy for an old base. That was before the word engine. Repeating the merge on its worker would shorten only the adoption, and not its patches, which step over the whole backlog.
It was not built. All of these need a document that is cheap to copy.

`known_long_backlog.py` gave no figure: on that machine its load had written 363,000 of its million changes after four minutes. It stays open.

## The largest requests

Not mended. The same probe, before the word engine, in ms:

| 100,000 edits in 9.8 million characters | | Texts of 10 million characters | |
| --- | --: | --- | --: |
| Adopting the draft at its origin | 410 | A replica takes the import | 350 |
| A replica applies it after a load; any later push | 362; 85 | One flush | 129 |
| Finding out whether it changed the text | 195 | A welcome | 56 |
| Finding out that its revert is slow | 187 | A read | 52 |
| The revert's effect; adopting the revert | 115; 68 | | |

Moving only the apply to a worker would have halved the worst and left five others over 50 ms. A sketch for it: keep a large change as an orphan that waits for itself, apply it to a copy, and swap. Its
patches are then stale if anyone has typed meanwhile, and working them out again costs about as much as the apply. So the better way is probably to lend the document itself to the worker,
and let only that document's typists wait.
