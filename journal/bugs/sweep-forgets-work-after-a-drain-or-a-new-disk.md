# A sweep is complete while saved work stands, after a drain or a new disk (operator-1, 6)

- **Found by** the tester of the operator's tools.
- **Showed:** a resume took an agent's earlier edit for later work, and left it.
- **Cause:** whether silent peers could have held the edit was judged by today's holders, and by trusting the peer where it began.
- **Fix:** every server that has ever held the document counts, and an origin that has ever lost data vouches for nothing.
- **Test:** `operate_drain_makes_sweep_forget_work.py`, `operate_new_disk_makes_sweep_forget_work.py`
- **Cost:** a sweep that began with a peer silent asks about more runs.
