# user-16: a short list passed for the whole

**Cause.** Python's and TypeScript's paging dropped `unreachable`. `retract list` kept only the last page's.

**Fix.** They gather it over all pages. The clients raise `Incomplete` after the last entry.

**Tests.** `test_a_list_that_may_be_short_says_so_after_its_last_entry` and its TypeScript twin, `user_client_list_is_silently_short.py`.

**Cost.** A program that lists while a silent peer may hide a document has to catch `Incomplete`.

**Second try.** Raising while any peer was down refused lists that were known to be whole. A list now has `whole`, which holds with one silent machine unless
that may have the only copy: after a loss that it has not confirmed, with a doubting peer, or in a cluster with a laptop, which may be the second machine of a saved change and is not asked.
The clients raise, and the commands and MCP warn, only without it. Tests: `one_silent_machine_hides_nothing_unless_it_may_have_the_only_copy`, a new case in the script, and the
simulator, which judges every list that is `whole`.
