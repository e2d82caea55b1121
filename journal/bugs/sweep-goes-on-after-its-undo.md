# A sweep went on behind its undo

**How it showed.** A tester of the core undid a sweep that was still at work on a far server. The undo said `complete`, and 498 of 600 documents ended taken back.

**Cause.** An undo counted a pending document as done and left no trace in it, so the sweep's step wrote its revert afterwards.

**Fix.** In such a document the undo writes an empty change under a key of the sweep's, and a step that finds it does nothing. Once that is saved, the undo asks the replicas again, and undoes any revert that came first.

**First try.** The undo wrote the sweep's revert and undid it. A breaker found that the pair lifted a lawyer's own revert from an offline laptop, and that the revert stayed if its undo was refused.

**Tests.** `a_sweep_that_is_undone_takes_back_nothing_in_a_document_that_it_reaches_afterwards`, `sweep_goes_on_after_its_undo.py` and `sweep_undo_lifts_others_revert.py`.

**Without the record.** A tester saw it once more with a `previewed` sweep. The undo ran on a server that the sweep's record had yet to reach, took the sweep to select nothing, and so left no note.
Such an undo now leaves its note wherever the author has work in effect, and lists those documents as `restored`, also any that the sweep would not have touched.
Tests: `an_undo_stops_a_sweep_whose_record_it_cannot_read`, and `sweep_goes_on_after_undo_without_record.py`, which showed it in 3 of 9 runs before and 0 of 6 after.

**Cost.** One empty change and a second round trip in those documents. A resume after an undo no longer takes them back. By the code, a revert so large that it is planned on a copy can still land just after the note, until the undo is repeated.

**From an offline laptop.** A tester of the core began a sweep on an offline laptop, and undid it on a server. That said `complete`, and the laptop's revert stood when it returned. An undo cannot wait for every laptop.
So a reviewer's note now names the sweep, and a server that holds both undoes the revert in the note's name, unless that would lift someone else's. That also ends the race with a large revert above.
An agent's note does not, since an agent may not undo a person's revert.
Tests: `a_sweep_that_is_undone_on_a_server_stays_undone_when_its_offline_laptop_returns` and `sweep_on_laptop_outlasts_its_undo.py`. Cost: about 90 bytes in the note.

**An agent called off its own sweeping.** A tester of the core had the swept agent undo a reviewer's sweep. That left the note wherever the sweep had yet to arrive, and the reviewer's resume said `complete`.
The agent could as well have resumed the sweep there, and undone that as its own. A sweep's name now says that a reviewer began it, and then any other token gets 403 for both. A name can be made up, so the keys of its reverts say the same.
Sweeps from before this keep their keys, and so the hole. Test: `sweep_is_called_off_by_its_agent.py`.

Other tests have since [replaced](../scripts-that-cases-replaced.md) `sweep_on_laptop_outlasts_its_undo.py`.
