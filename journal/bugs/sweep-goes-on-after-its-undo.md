# A sweep went on behind its undo

**How it showed.** A tester of the core undid a sweep that was still at work on a far server. The undo said `complete`, and 498 of 600 documents ended taken back.

**Cause.** An undo counted a pending document as done and left no trace in it, so the sweep's step wrote its revert afterwards.

**Fix.** In such a document the undo writes the sweep's revert and undoes it. A step that comes later finds its key used. One that races on another replica is a second copy of a keyed request, which is undone when it turns up.
A mere marker would have needed a rule of its own for that race.

**Tests.** `a_sweep_that_is_undone_takes_back_nothing_in_a_document_that_it_reaches_afterwards` and `sweep_goes_on_after_its_undo.py`.

**Cost.** Those documents get a revert and an undo in their history, and show the reverted text for a moment. A resume after an undo no longer takes them back.
