# known-6: above 64 servers, old text passed for current

**How it showed.** After growth from 7 to 72 servers, new homes overlooked two former ones that were away.

**Cause.** Former homes were guessed from join times. One that is overlooked offers its copy itself, unless it is silent.

**Fix.** In a large cluster, neighbours mark a silent server in the roster, apart from the ring. Every silent server is a possible
holder of the documents that are new to a peer or have moved, and a large ring settles no sooner than 5 s after it was made.

**Test.** `claims::in_a_large_cluster_new_homes_name_the_former_ones_that_are_silent`, with 72 servers, and
`known_overlooked_homes.py`.

**Tries.** A list of unheard holders on each copy is lost when a former home drops its copy. Rebuilding the ring at each join time
is quadratic, and trusts clocks.

**Cost.** Two more entries of gossip for each absence over 1.5 s. A new disk names every dead server of the cluster until that is
drained. A server that falls silent during a join can be overlooked for up to 5 s. The simulator still has no cluster this large.

**Second try.** The gap of up to 5 s shows with 72 servers:
`old_copies::in_a_large_cluster_a_former_home_is_named_from_the_moment_that_it_falls_silent` is expected to fail. Flapping links were not tried.
