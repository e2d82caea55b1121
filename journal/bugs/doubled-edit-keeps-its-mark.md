# The last copy of a doubled edit stayed marked `repeated`

- **Found by** a script that the reviewer of the judges had asked for.
- **Showed:** after someone deleted one copy by hand, the other was still called a repeat.
- **Cause:** the mark asked only whether both changes were in effect.
- **Fix:** a copy does not count once none of its words shows.
- **Test:** `known_doubled_edit_is_deleted_reverted_and_undone.py`
- **Cost:** `places` looks at a copy's words up to the first that shows.
