# A newcomer that was killed in its first moments brought back machines that had been given up

Found by a tester of the cluster.

**Cause.** It became known a moment before it had its copies confirmed for the latest loss. Its next life then voided each plain order, as if that had counted on it.

**Fix.** A server saves nothing until it is known, so no earlier loss concerns it. In its first life it notes that in the same entry. A disk that may have had an earlier life does not.

**Tests.** `a_newcomer_that_stops_in_its_first_moments_…`, and `operate_killed_newcomer_voids_order.py`, which showed it only now and then.

**Cost.** None. A newcomer that becomes known only after a restart, and is killed again just then, can still void such an order, which loses nothing.
