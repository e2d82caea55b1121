# A write was refused because the copy that it had waited for filled the disk's queue

Found by the checker of the promises, through simulator seed 1700000618 at ff927d5. It was first taken for [an error of the judge](three-slow-seeds.md), and a reviewer of the judges put that judge back.

**How it showed.** A peer without a copy fetched a document for a write, and after 1,061 ms answered `overloaded`. The usual queue of 64 MiB needs a much larger document for that.

**Cause.** A fetch waits for the disk before each slice, but the request went on at once after the last one.

**Fix.** A request that had to wait for its copy also waits, within its own time, while that copy is in a full queue. Any other write is refused at once, as before.

**Test.** `a_write_is_not_turned_away_because_the_copy_that_it_waited_for_fills_the_disks_queue`, which fails without the fix.

**Cost.** Such a request, also a read, ends up to one tick after the disk has made room.
