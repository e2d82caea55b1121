# The queue, search and refusals

**Problem.** Every call was about one document. A playbook over 200 contracts took 1,105 calls, and its reviewer opened 200 pages.

## Where the queue lives

| Option | For | Against |
| --- | --- | --- |
| A table that each change updates | Always current | A keystroke pays for it, and it needs the engine's rules a second time |
| A document that lists all waiting runs | One read | One hot document, with its own access rules and its own faults |
| **In each stored summary, caught up when it is stored or read** | No change pays. It loads no document. | It must work out which runs a stretch of history has touched |

`reviews_touched_since` does the last. A seeded test compares it with a fresh look. Its first run found that a revert of a
run with a Ctrl-Z in it changes the review of another run.

## Asking all servers

The list of documents uses the survey, a message between peers. The queue and search use a forwarded HTTP call in two rounds:
each server names its best places, and then the holders of the page's documents give their copies. So no wire format changed,
the caller's token is checked on each server, and a share that one replica has yet to hear of still shuts a caller out.
The survey only says whether the answer is `whole`. A server of an earlier release counts as unreachable.

## The index only proposes

tantivy holds the matcher's own folded words, with positions, and nothing stored. A home runs the matcher on what it proposes.

- Its `Directory` is ours: plain reads and no fsync. A mapped file that shrinks ends the process, and
  syncs would queue behind the log's. A damaged index is thrown away.
- Up to eight documents that the index has yet to see are proposed blindly, so a playbook's next search sees its last edit.
- A laptop has none. It would keep the words of a document that it has had to give up.

## Refusals

| Option | Against |
| --- | --- |
| Store each refused request | Another quote of the same change passes, and an undo of the revert must find the record |
| Compare the task's name only | A rule would be barred from a whole contract |
| **Ask history what undoing a person's revert would change nearby, and compare results** | Two placings of the edit, where something was refused |

Nothing is stored, so it also holds for reverts that earlier releases made. What `all` skips depends on what a peer has seen,
so such an edit is always agreed by key. The warning has the kind `unreviewed_run`, since 0.6 clients refuse any new kind.

## Notes

A note is an optional field of its change, which earlier releases keep byte for byte. As an attribute it would have been a
second change, which can arrive without the first.

## What the index cost

The peers' time for an edit rose by 16% when the index, the queue's summaries and the access log came. Samples of a small main job
(three peers, 1,200 documents, 1,000 edits a second, on a crowded machine) put nearly all of it on the index:

| Work | Share of the peers' samples |
| --- | --- |
| tantivy's threads: indexing, merging, commits | 12.4% |
| Folding texts into words, on workers | about 6% |
| The queue's summaries; the access log's thread | under 0.1% each |

Each pause of 2.5 s had every replica fold and index the whole text, and each lane committed every 1.5 s.

| Option | Why not, or what it does |
| --- | --- |
| Index only when someone searches | Hundreds of changed texts in each lane would have to be read then, some from disk |
| Index the engine's hunks with a margin | A link changes how words fold 4 KB away, and Word documents need their layout. It would be right only by argument. |
| Add changed stretches, and keep the old entry | After a playbook has replaced "30 days" everywhere, every document would still be proposed for it |
| The system's idle class for the writer | It could hold the allocator's locks for seconds on a full machine. It has nice 19. |
| **Fold all, cut the words into parts by their content, and index the new parts** | Right by construction. An edit renews one or two parts of about 2 KB. |
| **Keep new parts in memory for up to 30 s** | Ten pauses in one paragraph cost one entry, and a search does not wait for a commit |
| **Copy ordinary ASCII in blocks when folding** | Quotes and searches fold with the same code |

Only the last three were built, and they were timed together: 1,114, 1,136 and 1,086 µs an edit before, and 929, 945 and 953 after,
side by side on a quiet machine (`PEERS=3 GENERATORS=1 DOCUMENTS=1200 RATE=1000 AUTHORS=430 WARM=5 RAMP=5 MEASURE=20 compare/main-job`).
By subtraction from the first profile, about 4% is left for the index. That was not sampled again.

The price: after a crash or a stop, the documents that changed in the last 30 s are loaded to be indexed again. A phrase of more than
ten words is looked up in rows of ten. The index takes 18 KB for a copy of 50,000 characters.

## Many replacements

Each match of `all` had `markup::verbatim` read every line above it, and in a Word document had the whole text copied several times.

- In Markdown, marks are now paired within the match's paragraph. Lines are read from just above it, unless a code fence or an open comment
  makes the top matter. Those texts are as slow as before.
- In Word, a match is placed on a page of the lines around it (`page/nearby.rs`), unless its words have signs such as `~~`.

Two seeded tests compare these with reading the whole text. The old and the new program also gave the same answers to 56 dry runs, with
2,428 matches, in seven real contracts. Medians fell from 43 to 11 ms for 100 matches, and from 94 to 35 ms for 282 in Word. The old
program ran once, on a cluster of 160 documents. The 300 ms that was first reported came from a development build on a crowded machine.

## Measured

[The figures](../docs/speed.md#across-contracts) are of fc0c1e28 (the third run), and of the same work before it was rebased.
`all` has only two. In the second run the script stopped there: it had put its matches at fixed offsets, some of them inside tags and
addresses, where they rightly do not match. It now puts them after "the". Nothing was timed while the main job ran.
