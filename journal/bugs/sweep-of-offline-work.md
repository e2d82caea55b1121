# A sweep's undo misses a document where the swept work is on the offline laptop too

Open. Found by a tester of the core.

**How it shows.** An agent edits on an offline laptop, and is swept there. The sweep's name is carried to a server, whose undo says `complete`. The laptop returns, and the document stays taken back. A second undo restores it.

**Cause.** The undo finds documents by the author's work on the servers, and leaves its note only in those.

**Not built.** A note in each document that the laptop pins needs a survey by pin, and would still miss a document made offline. Calling the undo incomplete while the laptop is away would
take back what `sweep_on_laptop_outlasts_its_undo.py` requires for work that the servers hold.

**Test.** `sweep_of_offline_work_outlasts_its_undo.py`.

Other tests have since [replaced](../scripts-that-cases-replaced.md) `sweep_on_laptop_outlasts_its_undo.py`.
