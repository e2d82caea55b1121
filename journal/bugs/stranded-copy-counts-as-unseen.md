# A step's stranded copy counted as a race with decisions that its saved copy had met

The tester of the core found the first, and the drills `copies_of_steps` and `copies_of_choices` the others. All came with [reverts that need no quorum](../reverts-need-no-quorum.md).

| How it showed | Cause | Fix |
| --- | --- | --- |
| Kim's undo of her revert also lifted Lee's later one. | One undo lifts reverts that raced, and his stranded copy had not seen hers. | Two requests raced only if no copy of either saw a copy of the other (`saw_request`). |
| A sparing take-back took accepted work. | The acceptance had not seen the stranded copy of the author's own step, nor the server's cancellation of it, which bears her name. | Both count as the decision that it had seen (`knew_of`). |
| A needless revert outvoted the `original` before it. | A copy that would outvote a choice gives way unless it leads, and the latest led. Here that was the stranded one. | The copy that had seen more choices leads. That is fixed when each is written, so two servers never retire each other's leader. |

**Tests.** `core_retried_revert_is_lifted_by_anothers_undo.py` and `keys_stranded_copy_sways_other_steps.py`.

**Cost.** Nothing in a document without copies. No stored change reads differently, but a peer of e710879b judges as before.

**Still open.** A step can make an earlier restore or take-back count again which had seen only one copy. A server then cancels the other in a change of its own. The text is right a moment later, but the step's preview and `changed` leave that out
(`an_undo_says_changed_although_a_stranded_copy_goes_only_after_it`). `turned_by` would find such copies beforehand. It was not built: every take-back, restore, undo and preview would have to ask it, and tell whose decision comes back.

The drills also found the reverse (`keys_stranded_copy_outlasts_two_restores.py`). The undo of a restore lifts only the copy that it had seen. A second restore still holds the other, so a server seems to cancel the first again. That cause is read from the code.
The undo would have to lift every copy, but not one that gave way. It was found too late to build and try that.
