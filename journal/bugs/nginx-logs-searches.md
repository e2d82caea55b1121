# The example for nginx logs the words of searches (live-7)

- **Found by** the tester of live sessions.
- **Showed:** nginx's error log had a search's URL while the peer was down.
- **Cause:** the example turned off only the access log.
- **Fix:** it discards the error log of that location too.
- **Test:** `live_nginx_logs_words_of_a_search.py`
- **Cost:** nginx no longer logs why it could not reach the peer.
