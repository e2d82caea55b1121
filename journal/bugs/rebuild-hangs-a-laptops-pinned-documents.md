# While a rebuild awaited a server, a laptop's pinned document hung for 30 s

- **Found by** the tester of the operator's tools.
- **Showed:** the 503 that is due after 5 s came after 30.
- **Cause:** servers give a laptop no answer about a document that an awaited backup may restrict, and it waited as for a slow answer.
- **Fix:** the laptop sees the wait in its roster, and takes silence about such a document for being cut off.
- **Not chosen:** an empty answer. The laptop would call its copy caught up, although the backups may have more.
- **Test:** `rebuild_hangs_a_laptops_pinned_documents.py`
- **Cost:** as before, the pin is read only with `stale=true` until the last server has come.
