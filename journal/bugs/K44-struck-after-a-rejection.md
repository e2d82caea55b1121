# Their tracked deletion of words that a rejection had brought back counted as silent (K44)

- **Found by** a developer, and listed as a known issue.
- **Cause.** Names can be stripped, so a tracked change was theirs only if rejecting it led towards the base. This one looks just like our own deletion.
- **Fix.** Beside a silent deletion, a tracked one is theirs if no export can have carried its name and minute.
- **Test.** `word_their_strike_of_rejected_words_is_untracked.py`.
