# A viewer's sweep, and their undo of one, say `complete`, name no document and change nothing

- **Found by** the tester.
- **Showed:** A sweep, or its undo, skips documents in which its sender has the role `view`. It does not list them, and still says `complete`.
- **Cause:** `Sweeper::visit_all` took every 403 to mean that the caller is shut out, and so has nothing to be told.
- **Fix:** a refusal for the role (`Denial::Role`) lists the document as failed, so the sweep is not complete, and an undo that is refused everywhere gets 403. A preview or a read of the sweep still lists only what its sender could take, and a sweep bound to a preview covers only that. The last sweep of `a_sweep_touches_only_what_its_sender_may_edit_in_the_matter_that_it_names` then answers 202, not 200.
- **Test:** `firm_viewers_sweep_is_complete.py`
