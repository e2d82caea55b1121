# K2, K12 and K13: what `original` had brought back went wrong at a later revert

- **Found by** an earlier tester of reviewing.
- **Cause.** The choice kept a word only for its writer, and not for a correction that held it. It looked only at the deletions of runs that had also written there, gave up past 512 edits, and took a value and the one typed over it for neighbours.
- **Fix.** `review/returning.rs` keeps a word for each claim too, frees every earlier deletion, and past 512 lets one edit speak for its run. So there a revert of only part of that run is not exact.
- **Test.** `review_original_then_revert_drops_a_held_word.py`, `review_original_pins_a_deletion.py`, `review_original_pins_a_long_typed_run.py` and `review_original_joins_two_values.py`.
