# Two new servers that met only each other saved a document which the cluster then denied

Open. Found by the checker of the promises, through simulator seed 1700005294 at ff927d5, and shown on real peers. 099a588 has it too.

**How it showed.** Both name the cluster in `--join`, which is out of reach, and one also names the other. They say `saved` of a new document, and stop. The cluster says Safe, a `whole` list and 404. The document is back when either returns.

**Cause, by reading.** `is_known` holds for everyone until some member is known, so that a cluster can form. These two look like one that is forming.

**Not yet tried.** Count nobody as known while `--join` has addresses that were never met and the cluster is not founded. Servers that name each other must still form a cluster while one of them is yet to start, and so must those that join through a wiped founder.

**Test.** `operate_newcomers_save_unknown_to_cluster.py`, marked as expected to fail.
