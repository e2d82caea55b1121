# The upgrade ends an acceptance of words whose author had used Ctrl-Z

- **Found by** the tester of the operator's tools.
- **Showed:** an agent wrote `60`, withdrew it and wrote `45`, and a lawyer accepted that on e710879b. After the upgrade the run was `open`, and a sparing sweep took `45` back.
- **Cause:** e710879b's acceptances name withdrawn edits too. The reader took "named, and withdrawn before the acceptance" for "withdrawn after it was read".
- **Fix:** the writer leaves out each passage that its author has altered since the reading, and the reader heeds only switches that the acceptance had not seen.
- **The fix's own bug,** found by the tester of the reverts' fixes: the writer missed an edit that was both withdrawn and taken back by a colleague. It now reads the edit's own standing.
- **Cannot be fixed:** an acceptance of e710879b does not store what was read. So one that came after an unread Ctrl-Z is the same change as one after a read Ctrl-Z, and stands as it did there.
- **Test:** `reviewing_unread_ctrl_z_counts_as_accepted.py`, `upgrade_ends_an_acceptance.py`, `upgrade_reopens_a_complete_sweep.py`
