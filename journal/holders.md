# A document lists its holders

## The problem

Who confirmed a save, and whom a reader asked, followed from each peer's own ring. The simulator had two seeds in which a read called every
replica `in_touch` and lacked a saved edit. In 3042027897 one side's homes were p6, p3 and p1, and the other's p4, p9 and p5: a guest's copy
had been handed to servers that joined behind a cut. They saved as *homes*, so barring guests cures nothing. In 3042016720 a keyed create was
taken on both sides, and one saved it on a newcomer.

A side on an old ring cannot know of a new one. So no rule that reads rings can be right, and the settled ring, the doubtful copies, the marks of
silence and the 4 s wait (see [evidence.md](evidence.md)) had each narrowed the hole without closing it.

## The design

The ring only places copies. The document says who holds it, and only those confirm. [replication.md](../docs/replication.md#holders) has the rules.

**The argument.** Take a change that was saved before time t, and a reader who has all that each holder on its own list had at t.

1. The change is on a seated holder S, also after one lost disk: a seated origin needs one more machine, and any other origin two.
2. S is in the first list, which every copy has, or its `in` was on two seated machines before it confirmed anything. One of them, W, still has its disk.
3. By induction the reader's copy has W's `in`. If it has W's `gone` too, it has all that W held, since `gone` builds on that. Otherwise it has
   heard W. Either way it has S's `in`, and by the same two cases the change.

A model of these rules had no false claim in 100,000 stories. It had 170 with the ring's rule, 5 with one witness, and 476 if a guest needs one holder.

## What the model leaves out

The model has perfect memory: a server knows which tenure is its own, and a reader knows under which tenure it was answered. Most of the work was there.

| Question | Options | Chosen |
| --- | --- | --- |
| How does a server know that it is seated, after a restart? | A flag in its stored summary costs no change, but summaries are made again from the document and travel in backups. Asking two holders at each start stops saving while one machine is down. | A third change, `seated`. The list is then a function of the changes, and others can see who votes. |
| A server has left and dropped its copy. An old copy that still seats it reaches it. | Never take a seat from a fetched copy: but in a large cluster the first homes usually fetch a new document, and have nobody else to seat them. A fence by creation time fails under a clock that is ahead. Dropping only once *every* listed holder has `gone` lets one dead machine stop all drains, and laptops still keep old lists. | The disk stores each departure before it writes `gone` (`departures.rs`). The same record covers a `gone` that others got and a power cut took. |
| A reader with an old list asks a holder that has left. | "I have nothing" must not count, or the chain ends there. | Its answer says that it has left, and a server's word counts only for documents that it is known to share (`unshared`, which laptops had already). |
| A tenure's disk is gone, or its server has left the cluster. | Strike it at once, as the model does. That is safe once, but a copy that is months old can list several such, and with one witness a single loss is enough. Waiting until every server has shown its copies never ends while one is dead, since a restarted server shows nothing until it has met all others. | It is a *gap*: readers ask every server, as they did with no settled ring. It is struck when all that are not down have been heard, and those are listed as `in`. |
| No list at all: an upgrade, a restore, a laptop's create | Trust the ring from the first Safe on | The same gap, so up to 64 servers the claims are right before Safe too. |
| A new disk, while another holder is silent | Two witnesses would stop saving for the whole grace period. | Readers ask a *server*, so its old tenure counts as one witness. |
| Is a stage a value, or part of the name? | The last write of a value wins, so a second create could bring a tenure back. | Part of the name. |

## What failed on the way

| Wrong guess | How it showed | Now |
| --- | --- | --- |
| The first list can follow the import in a push of its own. | The import's push found nobody seated, and stayed unsaved for 250 ms. | One push. |
| A holder that is leaving is always told the news. | On a disk that was put back it waited for ever for homes that no longer listed it: 4 of 700 seeds. | It says that it is leaving, and a home answers with its version. |
| Any copy may summon the servers that it lists. | Guests with old lists summoned each other for ever: 1 of 2,000 seeds. | Only homes and holders do. |
| Some seated holder is always up. | Two disks were replaced and the third machine died: 2 of 2,000. A create had listed only the one home that was known, which died: 1 of 700. | A server whose old disk was seated seats itself if all others are down. A create passes over newcomers. |
| Without a list, two homes with whole copies are two witnesses. | A folder of ab9a881 vouched for itself through six newcomers, in an end-to-end test. | A copy without a list is whole only if its source had caught up, or once it has itself. |
| A holder can leave as soon as the homes have confirmed. | A drain was called off just after another machine died, and nothing could be saved. | A document in use waits 2 s, as its drop did. |

No seed gave a false claim of every replica in touch, at any stage. Two seeds took their final reads while a list was still changing, so the simulator now waits for that.

Two stories tell the seeds' faults directly (`retract-sim/src/stories/holders.rs`), and the code before this change fails both. A third makes joins, drains, cuts and a lost
disk at random. It showed that the judge asked too much: a server that was named `in_touch` had to vouch for its own saved changes even after it had handed them on,
and had become a home again on a side that lacked them. The reply named the real holders as out of touch. The code before this change fails that rule too.

Changes to the list are pushed only if the document is in use. Otherwise they are announced and pulled, since a push makes each holder load the document at once,
outside the shares of memory for background work.

## What it costs

Ten servers with 1,000 documents of 4,800 characters, on the harness of `retract-sync`'s stories. Its clock is simulated and a hop takes 1 ms, so
the counts are exact, and the times show only timers and round trips. Safe was first asked for after 300 ms. Real loads and fsyncs were not timed.

| | Frames, before | Now | kB, before | Now | Loads, before | Now | Changes to lists | Until Safe, before | Now |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1,000 saved edits, one by one | 4,528 | 4,528 | 318 | 318 | | | 0 | | |
| Ten idle seconds | 1,170 | 1,170 | 69 | 67 | 0 | 0 | 0 | | |
| 1,000 creates | 9,717 | 9,718 | 14,395 | 15,137 | 1,610 | 1,677 | 1,000 | | |
| A server joins: 455 copies move | 1,257 | 3,673 | 2,773 | 4,887 | 497 | 1,425 | 1,365 | 305 ms | 634 ms |
| A disk with 261 documents is replaced | 1,246 | 2,613 | 2,028 | 3,383 | 261 | 530 | 1,044 | 305 ms | 563 ms |
| A server is drained: 440 copies move | 1,196 | 3,702 | 2,562 | 4,686 | 497 | 1,397 | 1,320 | 313 ms | 615 ms |

The loads are the real cost: every holder of a document that moves now reads it, where only the sender did. Applying a change of the list to a summary,
without its document, would end that. An idle replica takes 16 bytes more, and about 100 for its list.

It is not less code. `settling.rs`, `doubts.rs`, the ring's `homes_since` and its kin and the marks of silence went, and `holders/` is longer than they were.

| Availability | Before | Now |
| --- | --- | --- |
| A server that is no home creates a document, and reaches one of its homes | Saved | 202, until it reaches two |
| A side of a cut has one holder, and a new home joins it | Saved | 202, until the others are marked down and a third machine is there |
| A holder has left, a second dies, and the drain is called off | Saved | 202, until the dead one is marked down |
| Every seated holder is marked down, and new homes have a guest's copy | Saved | 202, until one returns or all are drained |
| A disk is replaced | Its peer names every silent server until it has heard them all once | Every holder of its documents does, until each is struck |
| Above 64 servers, a document moves | Not `in_touch` for 4 s | In touch throughout |
| Everything loses power just after a move | All machines but one must return | Two holders |

`version` now moves without an edit. A restore no longer keeps it, though every old version can still be read and used as a `base`.

## What is left

- One keyed create on two sides, or a disk that is put back after a seating by one witness, can hide holders from a list. Readers [withhold their claim](bugs/doubled-create-is-falsely-in-touch.md) then.
- A disk's departures are one value that is written whole, at most 2 MB a second. It has 17 bytes for each document that ever left, and never shrinks.
- A server that was down when a gap closed must fetch that document when it returns, only to leave. Letting it write `gone` without a copy would save that.

## Measured afterwards, on real peers

The independent check found that a replaced disk takes longer to be Safe again: 0.2 to 0.6 s on a calm cluster of 100 documents, against 0.1 s for ff5ea87e, in
eight alternating runs each. At a load of over 100, one recorder run missed its 5 s by 0.2 s for that reason.

## Drains, made quick again

Seats doubled a drain's time, but they were not where it went. Each copy that left became a `moved-` file of its own, at two syncs each, on the thread that also
loads documents. One file now holds a batch, and offers follow each other sooner. The two were not timed apart.

3,000 documents on four peers, release builds, three alternating runs at a load of 100 to 118:

| Build | Seconds | CPU seconds |
|---|---|---|
| ff5ea87e, before seats | 36.9, 42.3, 48.0 | 5.7 to 6.3 |
| With seats | 55.5, 51.8, 53.0 | 20 to 23 |
| Now | 12.9, 9.9, 15.7 | 8.7 to 10.7 |

So a drain still takes more CPU than before seats, and on an idle disk the gain over ff5ea87e will be smaller.
