# Two new servers that met only each other saved a document which the cluster then denied

Found by the checker of the promises, through simulator seed 1700005294 at ff927d5, and shown on real peers. 099a588 has it too.

**How it showed.** Both name the cluster in `--join`, which is out of reach, and one also names the other. They say `saved` of a new document, and stop. The cluster says Safe, a `whole` list and 404. The document is back when either returns.

**Cause.** `is_known` held for everyone until some member was known, so that a cluster which nobody has founded can save. These two look like one.

**Fix.** Until a member is known, servers save only if no address can lead elsewhere: one of them has no `--join`, or each has met all that it names. Each says in its entry how far it has got
(`Search`), so it also holds for newcomers that name only a newcomer, and it outlasts a restart or a death.

**Tries.** Looking only at the peer's own `--join` lets two servers save that both name a third newcomer. `knows_all_seeds` would not do either: after a restart one newcomer vouches for the other.

**Tests.** `newcomers::newcomers_that_meet_only_each_other_…`, `servers_that_cannot_be_newcomers_…`, `two_of_three_…`, and `operate_newcomers_save_unknown_to_cluster.py`.

**Cost.** A field in each entry, on the wire and on disk. Servers that name each other only in a circle save nothing until all have started once, unless one was told that the cluster is new.

**No fix is possible** for two new servers that name *each other* as well as the cluster. Let the list be A, B, C, X and Y. In one history A, B and C are a cluster out of reach, and in the other they have
yet to start. X and Y have the same inputs in both, and in the second they must form a cluster, as they did in 099a588. That stays open: `nor_do_two_that_name_each_other_…` is expected to fail.
