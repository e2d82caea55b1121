# The revert of a raced deletion hides a typist's later keys (fixes2-10)

- **Found by** the second tester of the fixes. e710879b has it too.
- **Showed:** two type at the ends of a paragraph that a third deletes, so their keys touch. One types on. After the deletion's revert, her `150` reads `1`.
- **Cause:** not traced.
- **Fix:** open, and none was tried.
- **Test:** `revert_of_a_raced_deletion_hides_a_typists_keys.py`
