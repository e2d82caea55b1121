# A machine was given up without the flag while the other holder was down with a lost disk

**Who found it.** A tester of operations.

**How it showed.** Two homes saved an edit alone and went down. One was given up, the other came back with an empty disk, and `status` said Safe without the edit.

**Cause.** `drain` knew only the losses in the roster and the doubts of servers that answered. The later loss had a greater number than the order, so it voided nothing.

**Fix.** A server that returns voids each plain order for which no earlier life of it had its copies confirmed, unless it has met that member since. So does a return on the same disk, which may have been put back.
The order for a laptop is voided by the neighbours of a server whose visitor it was. That server could not do it: its disk may be from before the visit.

**Ruled out.** The flag whenever a second machine is silent. It misses a server that answers, and loses its disk before it has handed its copies on.

**Tests.** `an_order_is_void_if_it_counted_on_…`, `so_is_one_for_a_laptop_…`, `but_an_order_that_all_have_seen_through_…`, `operate_drain_before_lost_disk_returns.py`.

**Cost.** If any server was off during such an order, or restarts before it has confirmed its copies, the machine is listed as down again and needs the flag.

**A hole in that fix,** found by a breaker. The new disk confirmed its copies for its own loss before it heard of the order, which had a lower number. After one more restart the order looked seen through.
A server now notes no number while it has an unmet server. Tests: `an_order_is_void_also_if_…`, `operate_new_disk_restarts_before_it_hears.py`.
Cost: if it then dies too, it needs the flag.

**A power cut just after Safe.** `status` could say Safe a moment before each server had stored that it saw the order through, and a restart just then listed the machine as down again.
Safe now waits for that mark, and names a server that is late as counting its copies. Test: `a_power_cut_the_moment_after_safe_voids_no_order`.
Cost: a field in a status. After a plain drain of a dead machine, Safe comes only once each server has had its copies confirmed, 4,000 a second, and until then `status` takes a second longer.
