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

**Undone.** Naming a single silent server after any holder's restart. After a power cut every document then named one dead machine, which `with_a_machine_dead_every_document_opens_…` forbids.

**One silent server (K24).** No reader can tell that history from a power cut with one machine dead, so it is now ruled out where it begins. Where all holders but one are marked down,
a new home is seated only once a home on a third machine has given a receipt for its `in` (`is_on_another_home`). That one is heard and tells of its copy, or two machines are silent and are named.
`a_new_home_saves_nothing_while_one_disk_alone_knows_of_it` showed the false claim. It replaces an open story that demanded the undone rule, in a history where no claim was false.
The receipt is the roll call's, which e710879b gives too. A home that still runs e710879b seats itself as before.

It costs availability if a holder dies before a new home has heard from it, and only those two machines are left: a second death among four, or one among three while the third is being filled.
That document's edits got 202 for the grace period. They now do until a machine returns or joins, or the dead ones are drained.
A document with one seated machine and no other listed, as in a cluster of one, still seats its next home with that witness alone. Readers ask that server for as long as it is a home.

**The planted bugs that the guard hid.** Four of them passed their stories once two silent machines were named, and were made to switch the guard off too. On a second reading each is a bug with the guard on.
A former or down holder that is forgotten fails `a_read_names_the_one_former_home_that_has_more`, and a home that confirms unseated fails the story above. A guest that saves with one holder fails `a_new_document_is_saved_only_once_two_of_its_homes_have_it`. None touches the guard now.

**Left.** In those first moments the claim can be false as before. Above 64 servers a peer has no link to most others, so it learns of their silence only when they are marked down. Ending that needs a link between every two servers, or no claim at all.
