# replica-12: a snapshot over 256 MiB never reached a new disk

**Cause.** Parts past the limit were ignored and sent again, and that traffic kept the transfer from counting as stalled.

**Fix.** The receiver gives the transfer up on seeing its total, tells the sender, and fetches the history as changes. The limit is now
`Tuning::transfer_bytes`, so that a story can reach it.

**Tests.** `a_history_whose_snapshot_is_too_large_reaches_a_new_disk_as_changes`, and `replica_huge_history_never_refills.py`.

**Costs.** The sender makes one snapshot in vain.

**Second try.** The script passed three times on a release build. The new disk was filled in about 20 s.
