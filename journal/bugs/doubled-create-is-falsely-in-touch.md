# A read called every replica in touch, and lacked work that its list did not lead to

known-4 (K23), K24 and K25. The tester of the known bugs showed the first on real peers. Simulator seed 48314790 showed it with no join, in a cluster's first seconds.

**Cause.** A reader heard only those on the document's list. Two silent machines can take the same keyed create with a list of their own, at any later time.
And a holder that alone had seated another forgets it if its disk is put back.

**Fix.** `knowledge/strangers.rs`. A saved change is on two machines, and a server that is heard tells the homes of its copies. So a read also names the silent servers off its list if they are on two machines. Above 64 servers a copy with a gap does so for every server. Only the claim changes: nothing waits or is refused for it.

| Not chosen | Why |
| --- | --- |
| List every silent server in a keyed create's first list | With two machines down, no new document would take a comment without `alone` |
| Note them beside the list, for readers alone | It misses a cut that begins after the create, and a retry behind that |
| The far side saves no create whose homes were all on the other | An office that is cut off for days could never save some new documents |

**Tests.** `known_create_on_both_sides_is_falsely_in_touch.py`, and in `stories/holders.rs` `a_create_that_newcomers_save_on_the_other_side_leaves_no_false_claim` and `a_disk_that_is_put_back_hides_no_holder_that_it_alone_had_seated`.
Two stories had demanded the claim on one side of such a cut. That side cannot tell them from the failing one, so they now demand that exactly the two silent machines are named.

**Cost.** While two machines are silent, every document's reads, exports and editors warn of it, also those with all their holders in reach.
A read looks up each server once.

**What the fix broke.** A healthy new cluster named a server among a document's replicas until its first word had come. `service_long_head_breaks_forwarding.py` failed 6 of 16 runs.
A server whose first word is on its way is now not silent: in the reader's first 2 s, or while they are linked.
The reply to a create without a key named dead machines too, which two `replica_two_dead_` scripts showed. It now lists only the holders.

**Undone.** Naming a single silent server after any holder's restart. After a power cut every document then named one dead machine, which `with_a_machine_dead_every_document_opens_…` forbids. So K24 stays open for one server.

**Left.** In those first moments the claim can be false as before. Above 64 servers a peer has no link to most others, so it learns of their silence only when they are marked down. Ending that needs a link between every two servers, or no claim at all.
