# A second reading of four tests that changed from 82a2b1f7 to 7cb9202e

A model that wrote none of these changes read each with the code that it tests.

| Test, commit | Verdict |
| --- | --- |
| The access log, `api/firm/log.rs`, e0b65e4a | **A little easier, with cause.** Equal calls that are passed on can reach two replicas, and each keeps its own log, so the old demand was wrong. Each log must still have no repeats. But one call that two peers both logged would have passed. The test now demands just one line in all for the two calls that are made once. |
| A viewer's sweep, `api/firm/matters.rs`, f231834f | **Stricter.** It expected 200 for a sweep that left a document out, which was the bug. It now expects 202 and `complete: false`, and still checks which documents were swept. |
| The damaged index, `api/search.rs`, 3e7fb926 | **As strict.** It skips only files without bytes. It first waits until all 30 documents are in stored segments, so each of those is damaged. |
| `core_quiet_server_misses_its_hung_disk.py`, 7cb9202e | **As strict.** Only the set-up changed, and the script still gives up unless no document is in memory. The new wait is for a time, but the step is repeated until that state holds. |
