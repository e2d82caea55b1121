# engine-4: a paste carried off a colleague's words

Also editor-2. A paste moved everything between the ends of its cut, and so what others had since written in the hole. Withdrawing the cut also
took away its pins, which let a space show.

`rules/pasting.rs` sorts what shows in the hole. Text whose writer had not seen the cut comes along, with whatever goes on from it. The rest stays, and
the cut's text on its two sides is moved piece by piece. The result is checked as in engine-1.

In editor-2 the words that raced a cut were torn out by a hop, which compared Lamport times and so took them to be typed after the cut. Keys that did
not see the hiding edit no longer hop, and typing that began inside a cut goes on there.

Tests: `what_others_write_where_a_cut_was_stays_there` and `typing_that_raced_a_cut_comes_along_to_its_end` in `tests/pastes.rs`.
Cost: with more than eight texts that stay, the paste is a copy.

**Second try.** It held in 4,000 new histories of the random tester, where no edit showed anything but its splice.
