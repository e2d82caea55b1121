# A paste among others' cuts was written as a copy

Found by `prose_stays_right_through_a_split_a_pause_and_a_kill`, in two runs, one of them a full CI. A pasted line counted as the paster's writing, and a revert of the paster's run then showed it twice.

**The cause** was in the engine, and was read from the failed run's disks. Someone had typed into a line while it was being cut, so a server had written a repair that kept that line's end.
A repair *needs* every edit around its seam, and that included the cut of the next line. The paste of that next line withdraws its cut, which ended the repair and hid the line end above.
The paste's own check saw a change that nobody had asked for, withdrew the move, and wrote a copy.

Both earlier guesses were wrong: neither the move of the line above nor a paste-over had any part. They had been made from the clients' record, which does not show servers' repairs.
No seeded test had met it, because `tests/letters.rs` never calls `reconcile`, and so has no repairs.

**The kind** is anything outside the cut that ends with the cut: servers' repairs, reverts' repairs, and the cut's own claims. `tests/movers.rs` plays the recorded workload's edits on four replicas that do reconcile.

| Engine | Stories of 60 turns with a copy, without reverts | With reverts and undos |
| --- | --- | --- |
| Before | 34 of 3,000 | 22 of 3,000 |
| The paste says again what repairs did outside its hole (`rules/lapses.rs`) | 0 of 4,000 | 1 of 4,000 |
| And what it cannot repeat just ends, and the paste says `adjusted` | | 0 of 5,000, and 0 of 15,000 of 100 turns |

The second step is what a race of the paste with that repair gives anyway. The first is still needed, or a deleted line's stranded words would run into the next line.

The test on real processes then passed 98 runs of 98, seven at a time. That is weak evidence by itself: the old engine also passed 58 runs without a copy, so the seeded stories are the test of this bug.
Ten more runs of the old engine failed while the machine's disk stalled, because no removal of a guest was saved in time to be tried. One of them also ended on different versions, which was not traced.
The judge's 1,500 stories from seed 95,000,000 have the same digest as before, so they never meet this. A request with 54 cuts and pastes takes 0.06% more instructions.

Two more faults of pastes showed in those stories, and are fixed.

- Words that were typed into a line while its cut stood reverted stayed behind when the revert was undone and the line pasted. Their writer had seen the cut, so they counted as written into the hole. Now its standing for that writer decides.
- A soft space between two words that had raced the cut moved with them, but the check expected it to stay, and typed a space at the old place.

**Tried in vain.**

- Copying a revert's repair with its condition. An edit may not last only while a revert does, and every other replica refused the change. Without the condition, a hidden line end stayed hidden for good. So only its kept line ends are renewed.
- Renewing all of the cut's covers. One that reached into a neighbouring line, which others had cut, then deleted those words for good. Covers of words are renewed only while they wait for another paste.
- Not tried: making repairs need fewer edits. It would leave the reverts' repairs, the claims and all stored repairs.

**Still open,** each as a test that is expected to fail in `tests/movers.rs`.

- `original` on a line that is cut and not yet pasted can undo others' corrections elsewhere in that line, since the cut makes all of it contested. 1 of 15,000 stories.
- If the last line of a text is cut while someone types in it, their words end the text without a line end. A revert at that time takes the text for one that has none, and hides its last. About 1 story in 600, if the last line is one of five that are worked on.
