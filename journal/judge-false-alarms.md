# The judge's false alarms

About half of the [traced breaches](checking-each-result.md) were the judge's. Each was read with its operations and reports, and the labels are a model's.

| False alarm | Seeds | The judge now | What still fails |
| --- | --- | --- | --- |
| An entry lay at its word's own slot, but was expected in another sentence | 71002943, 84000017, 84001974, 85001654, 72000501 | Also takes for the word's home each word that has been in one sentence with it (`mates`) | An entry in any other sentence: `Plant::TellsAtTheEnd` |
| Of two writings of a spelling, it took the one that may stay away for the one that shows | 84000005 | Takes the other, if both stand and only one shows | Losing either where both have a place: `twin` in `planted.rs` |
| It missed the deletion of a hyphen that a race had left alone | 84002131, 84002522, 85000441 | Stops following a racer's sign that is in no word once someone deletes such a sign | Losing that sign by a turn alone, or any letter or digit |
| One edit of a stream was taken back, and a hold on the stream's first word kept it | 84001563 | Reads the stream as one passage, as the redline does | Whatever stays in a passage that nobody changed |
| A word that a run put before its replacement stayed away after an undo, as did that replacement, since someone had overwritten the original in another spelling | aged 71000070 | Looks beneath the run's whole row, as it does without the other spelling | A word whose row lies over nothing that was overwritten |

Each has a story in `tests/stories/passing`, but for 84000005, whose story has another fault.

**Left.** 84001636 (a deleted paragraph keeps text away), 84001497 (a racing prefix lands on a word that was typed back), plain 84000344 (a whole word retyped within a compound), 84000316 and 85001290 (the entry lies before a new sentence that was typed at its place).
