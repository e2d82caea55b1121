# A list by activity missed changes if one clock was slow

- **Found by** the checker of promises.
- **Showed:** with one of five clocks 2 s slow, a program that followed `active_since` never heard of 13 of 30 documents.
- **Cause:** a copy's time of change, which is the cluster's, was capped by its server's own clock, and the earliest of equal copies counts.
- **Fix:** the cap, and the time up to which a reply is complete, are the cluster's time too.
- **Test:** `a_follower_of_activity_hears_of_each_change_once_although_a_clock_is_wrong`
