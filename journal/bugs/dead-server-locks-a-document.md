# A dead server locked people out of a document

- **Found by** the tester of the operator's tools.
- **Showed:** a server died while its backlog, which ended in an unsaved restriction, was on its way. The healthy servers gave 503 to everyone else until it was back, also after a new share.
- **Cause:** [the fix for a removed person who read on](healed-server-lets-a-removed-person-read.md) kept a notice of `Readers` until its sender had left.
- **Fix:** the notice ends once its sender is bringing nothing and every other holder is in touch. The restriction is then on one machine, so it was never saved. It takes effect if that machine returns.
- **Test:** `access_dead_server_locks_a_document.py`
- **Cost:** nothing. While a second holder is out of reach too the notice stands, since the two may have saved the removal.
