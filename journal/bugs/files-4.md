# A second reply to a file that e710879b sent rewrites their own signs

- **Found by** the tester of the fixes to files and clients.
- **Showed:** `[4](b)` became `\[[4\](b)](b)`.
- **Cause:** the received version is read in the old release's Markdown, although its new words were spelt for today's.
- **Fix:** none yet.
- **Test:** `upgrade_second_reply_rewrites_their_own_signs.py`, open
