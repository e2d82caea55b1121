# A stale list undoes a colleague's change of access (K32)

- **Found by** a reviewer of the defaults.
- **Showed:** `authors: null` let in a person whom a colleague had removed, and a whole list dropped one whom she had added.
- **Cause:** without `seen`, only names on the list were checked.
- **Fix:** such a request is refused if it undoes another author's amendment that none of the sender's own changes had seen. The refusal gives the revision, which `retract share` takes as `--seen`. Counting restrictions too was tried, and refused the ordinary use in two tests.
- **Test:** `access_stale_list_undoes_a_colleagues_change.py`
- **Cost:** a program that means to overrule a colleague must send `seen`, or use `add` and `remove`.
