# A whole list lacked shared or renamed documents while a partition healed

Found by a tester of the core.

**How it showed.** 100 documents were shared with Bob on one side of a cut, and edited on the other. During the heal, his list had none of them, no `unreachable`, and `whole`.

**Cause.** All three copies knew that they lagged, so the one with the latest run was believed, and that one lacked the share. A run's time says nothing about who has the later share or title.

**Fix.** If a lagging replica's listing is overruled, the page names the objector as `unreachable` and is not `whole`. The document stays out, since the objector may hold a removal.

**Ruled out.** Comparing the copies' latest shares and titles would give the right list. But a summary does not hold their versions, and a copy that is not in memory has only its summary.

**Test.** `replica_list_is_short_during_a_heal.py`.

**Cost.** A list can be not `whole` while a removal or a new title is on its way to a replica. An objection names its peer, within wire format 6.
