# A removed person deleted a thread unnoticed

- **Found by** the tester of the operator's tools, as a lead.
- **Showed:** on a cut-off server, a removed or revoked person deleted their comment. After the heal it was gone with others' replies, and nothing was marked.
- **Cause:** servers noted the lapse, but only a comment's sharing read that.
- **Fix:** such a deletion has no effect.
- **Test:** `access_removed_person_deletes_a_thread.py`
- **Cost:** a comment returns if it was deleted just before its author's removal, and the removal had not seen that. e710879b still hides it.
