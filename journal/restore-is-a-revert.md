# A restore is a revert

**Problem.** A restore typed the version's text anew. So it doubled with a second restore, glued itself to a colleague's correction, lost authors, comments and Word formats, and put words out of their run's reach.

| Option | Result |
| --- | --- |
| Keep the edit, and refuse it when stale | Two restores on two peers still double. Not built. |
| An edit that withdraws all that came between, like a Ctrl-Z | It would keep the API as it was. But an edit cannot cancel a revert, and its result gets no report or marks. Not built. |
| One revert on `base`, which raises the levels of the edits between and cancels the steps between | Chosen. Release e710879b reads it as a take-back, so it needs no format level. |

**Details that the trials forced.** A paste restates its cut also while it is reverted, so the restore releases a paste whose cut is older than the version. A run that is still open is named by its edits and not whole,
or a cut-off typist's later words would go too. Taking back the request's run cancels the restore, and so does a Ctrl-Z of its change, since both were promised.

**Measured.** 600 random histories on three replicas, with forks, moves, choices, settlements and undos, and six restores in each: all but one gave the version's text, were undone and redone exactly, and equalled a twin.
The oracle of those tests did not know that a step can be cancelled, and now does.

**The one** was an edit of a pasted copy that raced the deletion of its original vetoes that move, and a veto counts for good. The restore now [does its work with marks](bugs/restore-of-a-vetoed-move.md).
