# A stale list undoes a colleague's change of access (K32)

- **Found by** a reviewer of the defaults.
- **Showed:** `authors: null` let in a person whom a colleague had removed, and a whole list dropped one whom she had added.
- **Cause:** without `seen`, only names on the list were checked.
- **Open.** Two rules were built and taken back. One refused to undo any change by a colleague that the sender's own changes had not seen, and the other only such an amendment. Each refused ordinary use in two tests. Without `seen`, a stale request has the same bytes as one that is meant, so any fix breaks released programs. Send `seen`, or use `add` and `remove`.
- **Test:** `access_stale_list_undoes_a_colleagues_change.py`
