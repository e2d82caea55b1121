# A key's plan stayed open for half a minute after a slow link had recovered

- **Found by** the simulator, in seed 48313914. With every server up, `status` was not Safe, and still listed a lost holder.
- **Cause.** A holder that hears a proposer at work waits a second and three round trips. One that is outbid waits up to 64. Each wait was fixed when it began, by a round trip of 8 s behind a full queue. Meanwhile that key got 503, and no lost holder could be struck.
- **Fix.** `Pause` keeps the number of round trips, and goes by the present one. The repeats of a ballot, of a guest's question and of a list's chores had the same mistake.
- **Test.** `a_plan_is_finished_soon_after_a_slow_link_has_recovered`.
- **Cost.** Nothing.

## The other seeds that had not been traced

| Seed | At 8d93b2f6 |
| --- | --- |
| 48404531, 48304055, 48312924, 48315718, 48317051 | They pass. Seeds play differently after each change, so that shows nothing. The first had left a plan open, as this bug does. |
| 48308270 | No fault of the product. The seed lets 2,000 bytes wait for the disk, and the judge sends a sweep four times with no pause. Each says rightly that it is not complete. |
| 49010339, the only failure of 49000000 to 49011999 | No fault of the product. A server took a key `alone`, and its disk was emptied before anyone had the change. The judge counts the retry's change as a second one. |

Neither judge was changed.
