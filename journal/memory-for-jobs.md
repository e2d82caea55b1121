# Memory for jobs

Five requests within the limits ended a peer that was capped at 2 GiB. A counting allocator gave these peaks, in bytes, with
vectors at their emptiest:

| Work | A character | A paragraph |
| --- | --: | --: |
| Opening a file | 40 | 850 |
| Laying it out | 30 to 45 | 1,100 to 2,200 |
| A redline | 23 for each side if nothing differs, else 100 | 1,000 |
| Pouring a text | 80 | 1,800 to 2,500 |
| Comparing a return | 240, and 370 if all differs | 2,000 to 3,300 |

| Option | Why not |
| --- | --- |
| Count jobs against the author's 256 MiB | Nothing over a million characters could ever come back. |
| Run all Word work singly | A small export would wait for a large one. |
| Estimate from the text's length before the job | Two characters can be 63 cells, so 1 KB would count as large. |
| Block the thread until there is room | Waiting threads would fill their rank's workers. |
| Count in the allocator | It cannot refuse without ending the process. |

**Chosen.** A job starts with a rough estimate, and reserves more once it has counted what it works on (`retract_word::Bulk`).
If that is not free it ends, queues with the right size and starts again. Large jobs run singly, so an estimate that is too high
costs only a wait, up to the ceiling.

Refusing to import or export what could not come back was considered. That would lock in a text which only needs to go out.
