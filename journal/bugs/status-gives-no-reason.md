# `status` on a laptop gave no reason

**Found by** a tester, and reproduced by the author of the fix. On a laptop that had yet to reach its cluster, `status` printed "Needs attention: .".

**Cause.** The verdict counted doubts and failed disks among servers alone, but a laptop's survey includes itself. The editor's Cluster page left out its doubt too.

**Fix.** Both count the laptop. If no figure explains the verdict, as when a silent peer is not in this one's roster, they say that not every peer has answered.

**Test.** `operate_status_gives_no_reason.py`.

**Cost.** None.
