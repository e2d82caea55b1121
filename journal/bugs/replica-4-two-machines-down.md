# replica-4 and replica-8: refused for good while two machines were down

**How it showed.** Documents whose homes were all up got 503, and a laptop's new documents were never saved.

**Cause.** Servers that are marked down stay possible holders, and more than one missing machine needed a witness.

**Fix.** When all that are missing are marked down and another machine has answered, the copy is served, and its replies name
them. A home takes a new document from a laptop on the same terms.

**Test.** `claims::documents_open_after_restarts_while_two_machines_are_down_and_name_those`,
`laptops::a_laptop_saves_a_new_document_while_two_machines_are_down`, and `replica_two_dead_*.py`.

**Cost.** An old copy is now served once its two newer homes have been away for the grace period, also to a user whom only those
two know to be removed. `an_old_copy_and_those_made_from_it_do_not_vouch_for_each_other` expected 503 there. It now expects the
old text with both homes named.

**Second try.** The cost above broke the rule that an old disk catches up before it answers, and weakened guarantees.md. What was
decided for replica-4 concerns copies that have missed nothing. A peer now stores which copies were still waiting for two machines when it saw
them marked down (`knowledge/settling/doubts.rs`). Those, and copies made from them, need a witness as before. The story expects 503 again,
and the promise reads as it did. `old_copies.rs` has both sides, under restarts, old disks and empty ones. It costs one small stored file and
a new `Quality`. If the third home restarts between two machines' death and their being marked down, it cannot tell itself from an old
disk, and their shared documents wait until one returns or is drained, as at 099a588.
