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
