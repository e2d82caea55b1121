# replica-6: one full disk blocked reverts on the healthy homes

**Cause.** A copy counted as loading until its fetched snapshot was stored, which on a failed disk is never. Pulls were put off for good, and
the askers waited for any peer whose link was alive.

**Fix.** On a broken disk the stages that wait for a snapshot are given up, so the peer answers that it has no copy. And a peer that says it
cannot use its disk counts as out of reach once a pull has not moved for the usual patience, which also covers a disk that hangs.

**Tests.** `a_disk_that_fails_while_it_stores_a_snapshot_keeps_nobody_waiting`, `a_home_whose_files_hang_is_waited_for_no_longer_than_a_silent_one`,
and `replica_full_disk_blocks_revert.py`.

**Costs.** None.

**Second try.** The script passed three times. No fresh input was tried.

**The stories** passed with either half of the fix taken out, since the other covered for it. The first now wants an answer from every home within the patience, and in the
second the hung home has a change that it must load the document for. Each was seen to fail without its half.
