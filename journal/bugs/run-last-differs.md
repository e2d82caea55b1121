# Replicas differed in a run's `last`

**How it showed.** Seed 7001074 at 9b6d990. A keyed edit had two copies, one was undone, and the run was closed on one peer while another
added an aside to it.

**Cause.** An aside counted as the run's last change only if its chain held an edit. Where a run forks, the branch that arrives first goes on
in the chain, so that depended on the order of arrival.

**Fix.** The last aside of each chain counts if any edit of the run comes before it.

**Test.** `copies::a_runs_last_change_does_not_depend_on_whether_its_close_or_an_aside_came_first`. The seed was not replayed with the fix.

**Cost.** None.
