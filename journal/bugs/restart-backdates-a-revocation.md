# A restart backdates a revocation (operator-3)

- **Found by** the tester of the operator's tools.
- **Showed:** honest saved work was marked `unauthorized`.
- **Cause:** a server that does not know the cluster's time gives an early date and corrects it later. That it had to was only in memory.
- **Fix:** it stores that, with its wall clock. The next process corrects the date by how far that clock has gone.
- **Test:** `operate_restart_backdates_a_revocation.py`
