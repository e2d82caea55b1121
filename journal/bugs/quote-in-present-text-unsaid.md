# A client's next edit deleted a lawyer's sentence after a quote was placed in the present text

Found by a tester of the clients, at 223dd08, with no fault.

**How it showed.** A lawyer added a sentence and made two words bold. An agent's quote of those words succeeded. Its next whole text, made from its own copy, deleted the sentence, and offsets gave `2Utahes`.

**Cause.** A stale quote gets a second chance in the present text. The reply's `version` then holds others' changes, and nothing said so. The clients' own resend at a newer version did the same.

**Fix.** The reply is `adjusted` whenever the change has a parent beyond `base`. That is read from the history, so a repeat on any peer says it too. The clients treat their resend alike.

**Test.** `client_run_takes_in_others_unsaid.py`.

**Cost.** After such a reply a run refuses offsets and whole texts until it is given a `base` that was read.

**Second try.** The fix's tester found the same after `rewrite` of a clause that was read later than the run's base. The Python and TypeScript runs treat that as `adjusted` too. `client_clause_rewrite_takes_in_others.py`.
