# K14: text that raced a last key landed inside the word

- **Found by** an earlier tester of the engine.
- **Cause.** Both followed the same letter, and sorted by their runs' names.
- **Fix.** What follows another run's word or last key has a lean of 1 (`rules/place.rs`), which costs two bytes.
- **Test.** `engine_append_races_last_key.py`.
