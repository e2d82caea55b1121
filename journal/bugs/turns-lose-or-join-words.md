# A revert or an undo hid someone's word or hyphen, or joined two words

Found by the judge of generated drafting. The tests are stories in `retract-traffic/tests`.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| Of `Inquiry Reduce`, typed at once, `Reduce` stayed away after an undo (85000009) | Overwriting the next word seemed to leave it no surroundings, though its rival stood there | A rival's word gives it a place | `stories.txt`, where it was open |
| An undo amid backspaces left the agent's words away (71001809) | The row had joined two words for a moment. After the undo no key found the site of that hold. | The parting blank ends a hold that came only of the joining | `undo-amid-backspaces-that-join-two-words` |
| The revert of one edit hid a hyphen that its run typed later (84002237) | Repairs protected only letters, and only other runs' | They protect the hyphen, and the edits that a revert leaves | `revert-of-one-edit-leaves-a-later-hyphen` |
| `739encumber` (71002723) | The tiling found no repair | The last check parts it | `revert-parts-a-number-*` |
| `seize,11.3%` and `$508,000proof`, unmarked (85001915, 85000602) | A colleague's text lay between two backspaces, so the row seemed to begin after it | A row is read from the backspace before | `revert-parts-a-list-item-*`, `revert-parts-a-sum-*` |
| `holder,000` had no mark (84001425) | The ending counted as written after the colleague's next word | It belongs before their next blank | `ending-that-lands-on-a-colleagues-next-word` |
