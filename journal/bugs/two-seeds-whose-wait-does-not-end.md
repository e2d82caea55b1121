# Two seeds in which a wait does not end

Open. **Found by** the checker of the promises, among 10,000 new seeds at b563be2b. Neither loses a saved edit, and no fix was tried.

| Seed | How it showed | Test |
| --- | --- | --- |
| 2614052570 | A drained server that had a twin never hands on its last copy, of which it has only a part. | `a_drained_server_that_had_a_twin_hands_on_its_last_copy` |
| 2614052949 | A removed owner's laptop that lost its disk stays awaited, so a sweep is not `complete`. It probably came with [the wait for such laptops](removal-drops-awaited-edit.md). | `a_removed_owners_laptop_that_lost_its_disk_is_not_awaited` |

Both tests play the seed, so a change to the protocol can hide the bug and turn them red. Trace them at the commit that added them before dropping either.
