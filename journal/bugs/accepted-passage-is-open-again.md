# An accepted passage was open again in the simulator

About one seed in 5,000 said so. There were two causes.

| Seeds | Cause | Fix |
| --- | --- | --- |
| 48306438 | The author made one more edit after the reading and before the acceptance, and withdrew it. It lay against the passage, which then counted as altered. | An edit that the acceptance does not name, and that is out of effect, alters nothing |
| 48201013, 48303493, 48317569 | The judge was wrong. Part of the passage stood taken back when it was read, and an undo brought that back. Nobody has accepted that part. | It excuses a passage only if its run was partly reverted at the reading, and it reads differently now |

Seeds 426 and 48200366 played out differently by then, and were not traced.

**Test.** `a_passage_stays_accepted_if_an_unread_edit_beside_it_is_withdrawn`. **Cost.** Nothing.
