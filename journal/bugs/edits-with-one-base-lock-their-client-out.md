# Edits with one base locked their client out

- **Found by** a tester of the core.
- **Showed:** from its 1,445th edit with one `base`, every call of a client got 413.
- **Cause:** none of those edits builds on another, so each added a head to `Retract-After`, which clients put in the URL.
- **Fix:** a write whose `after` has over 32 heads adds an empty change that builds on all. Once that is saved too, the reply names it alone.
- **Test:** `edits_with_one_base_keep_their_clients_after_short`.
- **Cost:** one empty change in 32 such writes, which is saved together with its write.
