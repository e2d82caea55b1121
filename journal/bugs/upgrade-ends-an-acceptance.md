# The upgrade ends an acceptance of words whose author had used Ctrl-Z

- **Found by** the tester of the operator's tools.
- **Showed:** an agent wrote `60`, withdrew it and wrote `45`, and a lawyer accepted that on e710879b. After the upgrade the run was `open`, and a sparing sweep took `45` back.
- **Cause:** e710879b's acceptances name withdrawn edits too. The reader took "named, and withdrawn before the acceptance" for "withdrawn after it was read".
- **Fix:** the writer leaves out each passage that its author has altered since the reading, and the reader heeds only switches that the acceptance had not seen.
- **Test:** `upgrade_ends_an_acceptance.py`, `upgrade_reopens_a_complete_sweep.py`
