# A refused Word reply could never be imported

- **Found by** the tester of the fixes to files and clients.
- **Showed:** everyone got `key_reused` for it.
- **Cause:** its claim landed at the heal, and named a key that had since gone to another request.
- **Fix:** such a claim counts as spent, and the claim of the file's bytes follows.
- **Test:** `word_refused_reply_can_never_be_imported.py`
