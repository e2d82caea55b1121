# user-16: a short list passed for the whole

**Cause.** Python's and TypeScript's paging dropped `unreachable`. `retract list` kept only the last page's.

**Fix.** They gather it over all pages. The clients raise `Incomplete` after the last entry.

**Tests.** `test_a_list_that_may_be_short_says_so_after_its_last_entry` and its TypeScript twin, `user_client_list_is_silently_short.py`.

**Cost.** A program that lists while any peer is down now has to catch `Incomplete`.
