# A step's stranded copy counted as a race with decisions that its saved copy had met

The tester of the core found the first, and the drills `copies_of_steps` and `copies_of_choices` the others. All came with [reverts that need no quorum](../reverts-need-no-quorum.md).

| How it showed | Cause | Fix |
| --- | --- | --- |
| Kim's undo of her revert also lifted Lee's later one. | One undo lifts reverts that raced, and his stranded copy had not seen hers. | Two requests raced only if no copy of either saw a copy of the other (`saw_request`). |
| A sparing take-back took accepted work. | The acceptance had not seen the stranded copy of the author's own step, nor the server's cancellation of it, which bears her name. | Both count as the decision that it had seen (`knew_of`). |
| A needless revert outvoted the `original` before it. | A copy that would outvote a choice gives way unless it leads, and the latest led. Here that was the stranded one. | The copy that had seen more choices leads. That is fixed when each is written, so two servers never retire each other's leader. |

**Tests.** `core_retried_revert_is_lifted_by_anothers_undo.py` and `keys_stranded_copy_sways_other_steps.py`.

**Cost.** Nothing in a document without copies. No stored change reads differently, but a peer of e710879b judges as before.

## Two more, which the drills found

| How it showed | Cause | Fix |
| --- | --- | --- |
| After two restores, the undo of the first did not bring a revert back. | It lifted the copy that it had seen. The second restore still held the other, so a server took the first for late and cancelled it again. | A copy is not late if someone has lifted it who knew of that decision (`is_lifted_since`). Lifting every copy instead would have to tell which had given way. |
| An undo said `changed: false`, and the text changed a moment later. | It let a restore count again that had seen one copy, and a server cancelled the other in a change of its own. | An undo, a take-back and the revert of a restore suppose their levels, and cancel the copies that would become late (`copies_outdated_by`). |

**Tests.** `keys_stranded_copy_outlasts_two_restores.py` and `an_undo_takes_along_a_stranded_copy_that_it_outdates`.

**Cost.** In a document with copies, a step that names other steps is supposed once more.
