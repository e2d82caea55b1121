# replica-13: one unreadable sector in the log stopped every start

**Cause.** `Store::open` read each segment whole, and returned the error.

**Fix.** After an error it reads block by block, and a block that fails four times is damage. Two traps came with that. At the log's end
it would pass for a torn commit and be erased, so there nothing is cut and the log goes on in a new segment. And if the sector is readable
at a later start, a document's counts repeat, which used to mean a lost drop and discarded its tail: both appends are now kept. A log of
which nothing can be read still stops the start, so that a peer on a dead disk does not come up empty.

**Tests.** `an_unreadable_sector_is_damage_wherever_it_lies_and_its_bytes_come_back_with_it`, `a_disk_that_reads_nothing_is_refused_untouched`,
and `replica_bad_sector_stops_start.py`.

**Costs.** None on a sound disk.

**Second try.** A sector that could be read at every other start, with edits in between, lost nothing. On all three disks at once it left an alarm after the
bytes had come back: see known-1.
