# more-2: Safe came with counts from before the refill

**How it showed.** The first Safe after a new disk counted 0 documents of 2,000.

**Cause.** The empty peer answered at once, and the others only when it had all their copies.

**Fix.** A status says whether copies may still be on their way. If one did and the cluster is safe, it is asked once more.

**Test.** `lists::the_first_safe_after_a_new_disk_counts_what_it_holds`, and `more_safe_with_stale_counts.py`.

**Cost.** A second round, just after a change of the ring.
