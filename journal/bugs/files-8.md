# A large revert holds its peer

- **Found by** the tester of the fixes to files and clients.
- **Showed:** a revert of 26,000 of 300,000 scattered edits kept `/health` silent for 20 s. e710879b answered within 0.5 s.
- **Cause:** not traced.
- **Fix:** none yet.
- **Test:** `scale_large_revert_holds_its_peer.py`, open
