# A fast clock undoes a timely grant

- **Found by** an engineer, in the simulator, while writing the story of a second restart.
- **Showed:** an owner granted at a cut-off server that had restarted with a clock a minute fast. She was walled off elsewhere 5 s later, and the grant was undone.
- **Cause:** by reading, a server that is learning the time holds back its unchecked dates, but not the entries. So the grant is judged by the time that it bears.
- **Fix:** none yet. Sending the stand-in date at once would let a late grant stand, with right clocks, if the link broke again before the true date. Holding back the entry would let edits overtake a return, and be marked.
- **Test:** `a_fast_clock_undoes_no_grant…`, expected to fail
