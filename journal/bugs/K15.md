# K15: a space that nobody typed parted a word

- **Found by** an earlier tester of the engine.
- **Cause.** Letters that replaced a stray space went after that space, and a colleague's racing soft space came before it.
- **Fix.** They follow their word directly (`is_ending` in `rules/place.rs`). Two typists can still end with a doubled space.
- **Test.** `engine_soft_space_parts_a_resumed_word.py`.
