# A laptop's lost disk left its dead home with the only copy, unnoticed

**Who found it.** A tester of operations.

**How it showed.** An edit was saved on a laptop and one server. The server died, the laptop got a new disk, the server was given up without the flag, and `status` said Safe.

**Cause.** Only a server may number a loss, and a laptop had no way to tell of its own.

**Fix.** A laptop with a new, old or damaged disk raises its number by one, and the server that takes its entry puts its own next number there.
A disk that is put back to a copy from its last run looks like a restart. So when a visitor restarts before it has had its copies confirmed, its host's neighbours count the host as unmet, and void a plain order for it
(`knowledge/losses/restarts.rs`).

**Tests.** `a_laptop_that_loses_its_disk_…`, `but_it_hinders_no_drain_…`, `nor_does_a_restart_of_a_laptop_…`, `operate_laptops_new_disk_is_a_loss.py`.

**Cost.** Every server has its copies confirmed after such a loss, and an altered laptop can cause that at will.
A server that died as a pinned laptop went off needs the flag once that laptop has restarted. `nor_is_a_cluster_that_has_given_a_machine_up` now passes it.

**Wrong at first.** Only the server that numbered the loss voided an order, and only if it held a pin. A breaker showed that, and the copy from the last run, with `operate_laptops_new_disk_joins_elsewhere.py`
and `operate_laptop_is_put_back.py`. The neighbours' rule closes both.

**The manual left that cost out.** A tester of the fix followed `status` and started an awaited laptop, which undid a plain drain. The manual had named only a server's restart, and now names the laptop's start too.
`status` still advises the plain `drain` then, whose refusal names the flag.
