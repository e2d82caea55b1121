# A machine with many peers outvoted the others' clocks

Found by an engineer who read every count of peers before building lanes.

**How it showed.** The cluster's time is a median of wall clocks, and it dates revocations. With six peers on one of three machines,
a wrong clock there became everybody's time.

**Cause.** Each linked server had a vote.

**Fix.** Each machine has one, and so does each silent machine.

Two smaller counts of the same kind went with it. A leaving peer could name three peers of one machine as the places to go. And a
cluster of one machine with two peers never answered 404.

**Tests.** `a_machine_has_one_vote_on_the_time_however_many_peers_it_has` in the simulator, and `retract-sync/tests/stories/lanes.rs`.
