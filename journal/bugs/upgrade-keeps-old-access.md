# After the upgrade, lists and sweeps went by the access that 099a588 had worked out

Found by a tester of the operator's tools, at 826179d. Where shares had raced, a list showed a title to someone who got 403, and a sweep was `complete` without a document that its reviewer could open.

**Cause.** We had changed how changes of access merge, and kept the format of the stored summaries. So an old summary passed for current until its document was loaded.

**Fix.** A summary without this release's postscript counts as old. That holds for one with an empty list too, since a race between opening and restricting may now end the other way.

**Test.** `lists_do_not_go_by_the_access_that_an_earlier_release_worked_out`. The tester's script, which needs a binary of 099a588, passes too.

**Cost.** The first start after the upgrade loads each document once, and the peer's part in lists and `status` waits for that.
