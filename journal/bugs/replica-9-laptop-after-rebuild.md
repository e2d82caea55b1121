# replica-9: a laptop never worked again after a rebuild on other machines

**How it showed.** It said ready, and its pinned document got 503 for good. Seed 88003460 at 099a588 looks like the same.

**Cause.** A laptop could replace entries of its roster but never drop one, so its ring differed from the servers' for good.

**Fix.** The answer to `AskRoster` gives the sender's number of entries. A laptop that has more asks for all, and drops those that are not
among them. It does so only when founded servers on two machines have the same roster, so one old disk cannot make it forget anyone.

**Test.** `laptops::a_laptop_forgets_the_servers_that_a_rebuilt_cluster_never_had`, `a_laptop_forgets_nobody_on_the_word_of_one_old_disk`.
`replica_laptop_after_rebuild.py` passes.

**Cost.** A field in that message. A laptop beside a rebuilt cluster of one machine waits for the second.
