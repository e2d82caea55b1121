# After a merge of resent edits, a colleague's word lands far from its place

Open. Found by a tester of 7d7561da, the fix in [resent-keys-storm.md](resent-keys-storm.md).

**How it shows.** A cut-off server takes two keyed edits, and a colleague types a word before each. The client sends both again elsewhere, and makes three more there.
After the heal, `nuts; ripe red plums; pears;` reads `nuts;red  ripe plums; pears;`, or `red` stands at the end of the row. No word is lost.

**Since when.** The misplacing is older: it showed in 64 of 64 tries if both copies were corrected. Since 7d7561da a corrected copy yields to a longer row
that nobody corrected, so one corrected side is enough: 32 of 32, against none before. Of 1,200 random stories with colleagues typing between the edits, 21 had a joined word or a doubled space, against 13.

**Tests.** `replica_word_strays_from_resent_row.py`, and `a_word_typed_before_a_withdrawn_copy_stays_before_the_one_that_stands` in `retract-text`'s `tests/resent.rs`.
