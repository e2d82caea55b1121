# The abandoned copy of a take-back lifts a saved revert, and that of a span outlasts an undo

Open. A tester of the core found all three, and 099a588 has them too. Each needs a keyed request that a cut-off server took before its retry was saved elsewhere.

| How it shows | Cause, as read |
| --- | --- |
| Rae and Sam revert a run, and Sam is taken back. The run stays away, but returns at the heal. | The first copy knew only Sam's revert. Its lift wrote an even level, which wins as a racing undo does. |
| A sweep finds a run reverted already, and lists nothing. After the heal its undo lifts that revert. | The retry wrote nothing in the document, so nothing shows that the first copy was outdated. |
| A run is reverted, asked for again by `first` and `last`, and restored. It goes again at the heal. | The first copy wrote a level on the span, which the undo never saw. |

**Why it is open.** A level cannot be withdrawn, so servers would have to write the opposite one at the heal, and an empty sweep would have to leave its key in every document. Neither was tried.
Reverting or undoing once more gives the wanted text.

**Tests**, marked as expected to fail: `companions::tests::open` in `retract-sync`, and `user_abandoned_take_back_lifts_a_revert.py`.
