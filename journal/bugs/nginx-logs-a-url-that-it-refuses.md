# nginx logged the words of a search that it refused

- **Found by** a tester of the operator's tools.
- **Cause.** The example turned the logs off in its `location`. A URL that is too long or malformed is refused before any is chosen.
- **Fix.** It turns them off for the whole `server`.
- **Test.** `live_nginx_logs_words_of_a_search.py`, which now has both logs on, and sends three such URLs.
- **Cost.** nginx logs nothing of that site.
