# With host names in `--join`, a rebuild stopped with its founder

- **Found by** the tester of the operator's tools.
- **Showed:** all other servers ran, and every restored document got 503 while the founder was down.
- **Cause:** they compared hashes of the awaited addresses with the addresses in the roster, which are spelt otherwise.
- **Fix:** the founder's entry has the addresses themselves. A server that is out of touch with the founder dials them, and counts one as come when a member answers.
- **Test:** `rebuild_by_host_names_stops_with_its_founder.py`
- **Cost:** those dials, to at most sixteen addresses. With more than sixteen still awaited, only the founder can end the wait, as before.
