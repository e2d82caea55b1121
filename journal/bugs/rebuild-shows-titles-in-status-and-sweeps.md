# While a rebuild awaited a backup, `status` and sweeps gave titles that lists hid

- **Found by** the tester of the operator's tools.
- **Showed:** a person got the title of a document that the awaited backup restricts, from `at_risk` and from a dry run.
- **Cause:** `status` looked only at the copy's readers. A sweep asks about all documents, and asked again as its caller only if one was restricted.
- **Fix:** `status` makes the same check as a read. A sweep asks again as its caller while the cluster awaits a server.
- **Test:** `rebuild_shows_titles_in_status_and_sweeps.py`
- **Cost:** a second survey in such a sweep.
