# replica-5 and scale-3: refills and heals killed peers

**How it showed.** Refilling a disk made the donors load most of their documents. A heal made the cut-off peer copy one long
document once for each replica.

**Cause.** Loads for other peers and copies for workers counted against nothing.

**Fix.** `residency/room.rs` gives each kind a share of the budget. Loads queue for theirs, and a document leaves as soon as it is
sent or durable. Exports, checks, merges and snapshots take a lease, and all askers share one export. A document's weight is
stored with its summary. Serving and fetching have separate shares, or two peers could wait for each other.

**Test.** `memory::refilling_a_disk_keeps_every_peer_near_its_budget`, `a_heal_makes_one_copy_of_a_large_document_at_a_time`,
`replica_refill_kills_healthy_peer.py` and `scale_heal_kills_peer.py`.

**Tries.** The first version let 54 new copies in at once, as one that has yet to arrive weighed nothing. It is now taken to weigh
as much as the last few.

**Cost.** A merge still holds two more copies of its document, and a long backlog still travels as a whole snapshot. Exports and
merges of a large document now take turns. A summary of an earlier release has no weight, so its first load is judged by its text.

With the shares alone, `scale_heal_kills_peer.py` passed, but peaked at 1,693 MiB on a debug build. So a document that takes over half the
budget is now caught up by changes and never merged: `memory::a_document_whose_copies_would_not_fit_the_budget_heals_without_any`.
The script has not been run since, and the time of that heal has not been measured.

**Second try.** On a release build and a busy machine, `scale_heal_kills_peer.py` passes with a peak of 967 MiB, but the replicas
agreed only after 24 s, where the promise is 5 s (known-17). From reading `Node::admit`: while one document of over half the budget
travels to a slow peer, loads for every other peer wait. That was not run.

**Third try.** It was so: `slow_links::a_very_large_transfer_to_a_slow_peer_holds_up_no_other_peers_repairs`. One document that is larger than a share now sits beside that share,
and one that waits for its place lets those behind it pass. The peak can be higher by two shares in each kind. A second such document still waits for the first.

**Fourth try.** A second such document now overtakes the first, if only answers to peers that take under 2 MB/s keep that in memory. Those answers end, and their peers ask again for the rest.
A peer that was overtaken overtakes nobody, or two slow ones would have the documents loaded in turn. At first it did nothing, since the queue knew only a document's first asker, which was the slow peer.
Tests: `a_very_large_transfer_to_a_slow_peer_holds_up_no_other_very_large_one`, `a_slow_peer_that_is_overtaken_…`. No test reaches the rule against taking turns: in each that was tried, the first document came back through the share for fetching.
Cost: the slow peer waits for the other's repair, and its document is loaded once more. A peer that is itself fetching such a document over a slow link still fetches no second one meanwhile.
