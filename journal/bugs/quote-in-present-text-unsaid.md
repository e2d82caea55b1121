# A client's next edit deleted a lawyer's sentence after a quote was placed in the present text

Found by a tester of the clients, at 223dd08, with no fault.

**How it showed.** A lawyer added a sentence and made two words bold. An agent's quote of those words succeeded. Its next whole text, made from its own copy, deleted the sentence, and offsets gave `2Utahes`.

**Cause.** A stale quote gets a second chance in the present text. The reply's `version` then holds others' changes, and nothing said so. The clients' own resend at a newer version did the same.

**Fix.** The reply is `adjusted` whenever the change has a parent beyond `base`. That is read from the history, so a repeat on any peer says it too. The clients treat their resend alike.

**Test.** `client_run_takes_in_others_unsaid.py`.

**Cost.** After such a reply a run refuses offsets and whole texts until it is given a `base` that was read.

**Second try.** The fix's tester found the same after `rewrite` of a clause that was read later than the run's base. The Python and TypeScript runs treat that as `adjusted` too. `client_clause_rewrite_takes_in_others.py`.

**Third try.** That refused the offsets of a lone agent which had read its clause before opening the run, since the opening makes another version. It had worked in 099a588.
The run now remembers both versions, and when offsets or a whole text follow, it reads the two texts and refuses only if they differ. That costs two reads for each such rewrite.
It still refuses after a clause that was read before an edit of the run itself: the new base lacks that edit, and offsets from a copy that has it would land elsewhere.
The Rust `Run` never had the check, since its caller sets `base` by hand. Tests: `test_offsets_follow_a_clause_of_another_version_if_that_has_the_same_text` and its TypeScript twin.
