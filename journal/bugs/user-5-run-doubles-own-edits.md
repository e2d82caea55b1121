# user-5: a run doubled its own edits

Also the edit by offset that got `key_reused` when it was repeated with its own key.

**Showed.** A whole text wrote an earlier edit of its run a second time: `6060 days`.

**Cause.** Its base lacked that edit, because the caller used one read twice, or because an old receipt had taken the run's base back.

**Fix.** The peer refuses a whole text whose base lacks an edit of its run. The clients remember the base of each of the caller's keys, send a repeat
unchanged, and take a receipt's version only if the run has not gone on.

**Not done.** Joining the versions in the client. After an edit with its own `base`, the next offsets count in that text, so a join would shift them.

**Tests.** `a_whole_text_is_refused_if_its_base_lacks_the_runs_own_edits`, `test_a_repeated_key_gets_its_receipt_and_leaves_the_runs_base` and its TypeScript twin, `user_run_doubles_its_own_edits.py`.

**Cost.** A program that sends two whole texts from one read in one run now gets `conflict` for the second.
