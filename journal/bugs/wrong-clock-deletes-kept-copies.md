# A wrong clock deletes the copies that a set of backups needs (core-11)

- **Found by** the tester of the core.
- **Showed:** clocks that were nine days ahead for a moment expired `moved-` files an hour old.
- **Cause:** they were dated and expired by the wall clock alone.
- **Fix:** the cluster's time and the process's running time count too. The latest of the three dates a copy, and the earliest expires it.
- **Test:** `core_wrong_clock_deletes_copies_kept_for_backups.py`
- **Cost:** under a wrong clock the files stay longer.
