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
`old_copies::in_a_large_cluster_a_former_home_is_named_from_the_moment_that_it_falls_silent`.

**Third try.** Three holes are closed.

- For 4 s after a large ring is made, a document that has moved or is new to the peer is not in touch with anyone, a sweep of it is not complete, and a revert by clause waits.
  A neighbour now marks a server after 1.5 s of silence on an open link too, so that 4 s is enough. With 5 s the simulator's judge of doubt failed, rightly.
- A server that took its mark back was forgotten at once, perhaps before it had offered its copies. Now it stays in doubt until it has given its word.
- A former home that is cut off from a new home alone was never marked. It now raises its own count of silences.

Tests: the story above, and `in_a_large_cluster_a_former_home_that_is_back_is_named_until_it_reaches_the_new_ones`. A quarter of the simulator's seeds now set
`Tuning::small_cluster` to 2. They run these paths, but with ten machines at most they seldom overlook anyone: 500 such seeds found none of the three.
The argument still rests on time: news of a silence has to arrive within the 4 s, and a silent server needs one neighbour in reach.
