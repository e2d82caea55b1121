# replica-1: mending from a replica that was behind erased intact changes

**Showed.** With one flipped bit on each of two disks, two saved edits were lost under Safe. With one, a removed user was served.

**Cause.** Any whole replica, however old, ended the mending. The stored changes that lacked a parent then became orphans, which expire,
and a snapshot replaced them.

**Fix.** `replica/mending.rs`. A damaged copy logs what it had (`Damage`) before it fetches anything, and stays unserved until it has all that
or every holder has answered. Its stored changes wait outside the orphans' budget, and apply as soon as their parents come, so two damaged
copies fill each other's gaps. The rest is known-1.

**Tests.** `a_replica_that_is_behind_does_not_end_the_mending`, `a_copy_with_a_loss_keeps_out_whom_it_had_shut_out`, and both `replica_mending_*.py`.

**Costs.** A copy that still lacks something answers 503 while a holder is out of reach and not yet marked down. A new form of stored summary.

**Second try.** Wiped, cut and unreadable sectors on two of three disks lost nothing and left no alarm. Both scripts passed three times.
