# After a merge of resent edits, a colleague's word lands far from its place

Open. Found by a tester of 7d7561da, the fix in [resent-keys-storm.md](resent-keys-storm.md).

**How it shows.** A cut-off server takes two keyed edits, and a colleague types a word before each. The client sends both again elsewhere, and makes three more there.
After the heal, `nuts; ripe red plums; pears;` reads `nuts;red  ripe plums; pears;`, or `red` stands at the end of the row. No word is lost.

**Since when.** The misplacing is older: it showed in 64 of 64 tries if both copies were corrected. Since 7d7561da a corrected copy yields to a longer row
that nobody corrected, so one corrected side is enough: 32 of 32, against none before. Of 1,200 random stories with colleagues typing between the edits, 21 had a joined word or a doubled space, against 13.

**Cause,** traced in the engine. `plums; ` was typed after the colleague's `ripe `, so its copy came with a soft space before it, and `red ` hangs on that space.
The other copy has no such space, so its fate is `Dropped` and `place_for` in `retries/again.rs` gives no place. `red ` is then written again before its old text, which is beside the withdrawn row.

**Tried, and not landed.** In `restate`, text whose parent is a dropped aside took that aside's own place, climbing on to an operation that was replaced.
The changes that replaced that one joined the form's basis. The engine test then passed. Old and new were compared on 7,193 generated merges of two rows of 2 to 6 words, with colleagues' words beside them.

| Merges with | Before | With the try |
| --- | --- | --- |
| A joined word or a doubled space | 27 | 1 |
| Words in another order than one side had them | 653 | 631 |
| A word lost or doubled | 0 | 0 |
| A new fault, where there was none | | 2 |

In those two, a colleague's word that was right moved before a neighbour: `w5; w2; a1 w0;` became `w5; a1 w2; w0;`. That was no chance of arrival: it showed in 52 and 47 of 60 orders, and in none before.
Its cause was not traced, so the try was dropped. It never ran on real peers or in the simulator, and the engine's other tests did not all finish.

**A wider fault,** which the try does not mend. In about 9% of those merges two words change order, as when `w1; w2; a0` becomes `w1; a0 w2;`. The stories are dense, and some have colleagues on both sides.
By guess, such a word hangs on text beside the copy, so it is a sibling of the copy that stands and may sort on its other side. How much of that came with 7d7561da was not measured.

**Tests.** `replica_word_strays_from_resent_row.py`, and `a_word_typed_before_a_withdrawn_copy_stays_before_the_one_that_stands` in `retract-text`'s `tests/resent.rs`.
