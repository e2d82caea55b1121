# known-10: removed users and revoked tokens still write on a peer that is cut off

Open.

**How it shows.** After a saved removal or revocation, the person or token writes on a server that has not heard, or through an offline laptop. The edit stays,
with no mark. `known_writes_after_removal.py` and `known_revoked_token_on_laptop.py` show it.

**Cause.** Such a peer must take the edit, and nothing looks at it again after the heal.

**Not tried.** The plan is a mark of a new kind, written as a change. A removal is in the document, so a server can tell that an edit had not seen it. But an honest
edit made just before the removal had not seen it either. A revocation is not in the document, and a run does not name its token, so that half needs a new field in a run's opening.
