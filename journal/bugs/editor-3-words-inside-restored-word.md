# editor-3: Ctrl-Z put a colleague's words inside the word that it restored

Ann backspaces over `Supplier` and types `Vendor`, Bob adds ` or its agent`, and her Ctrl-Z gave `Su or its agent pplier`.

Her last backspaces and her first letter went as one splice. A replacement followed the last slot that its own splice deleted, so `Vendor` stood between `Su` and the hidden `pplier`, and so did all that was typed after it.
It now also passes what its run has erased from there on, by keys or as the rest of the same word (`end_of_replaced` in `rules/place.rs`). That is where separate keys would have put it.
It passes no other deletion, or a revert of that one alone would bring its words back on the wrong side.

Tests: `a_replacement_follows_all_that_was_backspaced_however_the_keys_were_sent` in `tests/splices.rs`, and the browser test in `racing.test.ts`.
Cost: a replacement that ends at hidden text reads the slots around it once more.
