# engine-2: a pasted clause vanished

Someone who deleted what was around the hole of a cut covered the hidden text, so that a revert of the cut would not leave it without a place.
The paste moved those very slots, and the cover went on hiding them.

The cover must act while the cut is reverted and end when it is pasted. No effect could tell those apart, and the paste cannot name a cover that
it has not seen. So there are two new effects. An operation with `Unless` is withdrawn in every version that holds a `Vetoes` of the edit that it names.
A veto counts whatever its own standing is, so standings cannot go round in a circle. Each paste vetoes its cut. `Draft::claim` puts covers of
an open cut, of older hidden text inside it, and the inheritance of the cut's own claims into an operation that yields to that veto.

Wrong tries: with only the cut's own slots, the original of an agent's word inside the clause stayed covered. With those too, it stayed covered through inheritance.
Leaving such covers out altogether would bring a deleted sentence back without its surroundings.

Test: `a_paste_shows_although_the_surroundings_of_its_cut_are_deleted` in `tests/pastes.rs`.
Cost: effects 28 and 29, which earlier releases cannot read, and one more operation in each paste. Stored changes mean what they did.

**Second try.** It held on 6,000 new seeds of `tests/letters.rs`, and no letter was lost in 1,500 more in which all three writers move lines.
