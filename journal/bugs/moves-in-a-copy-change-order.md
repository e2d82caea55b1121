# Sentences that were moved in a copy of a keyed edit ended up in another order

Fixed. A tester of the engine found it, with a laptop that met one server just before the others.

**How it showed.** Someone moved three sentences to the end, one after another. Once the copies had met, all replicas agreed on another order. Four replicas that
exchanged changes at random did that in about one history of 70.

**Cause.** An operation that is written again goes before its old text, unless its parent has been replaced. From then on its parent was its own old form. So it no longer followed
its real parent, when another server's form of that came to stand, further on.

**Fix.** `History::place_of` looks past an operation's own earlier forms.

**Test.** `every_move_in_a_copy_holds_in_whatever_order_the_replicas_meet`. None of its first 550 seeds fails now.

**Cost.** Some operations are written again once more. No format changes.
