# A resumed sweep left the author's reverts and undos standing

**How it showed.** A tester of the core had an agent revert a lawyer's run on the far side of a partition. A sweep's resume after the heal said `complete`, and the revert stood.
So did the agent's words where it had undone its own revert of them.

**Cause.** Once a document had a first part, only runs whose first edit no part had seen counted as left.

**Fix.** `missed_by` in `sweeps/document.rs`. What is left is each run in effect that no part names or whose undo raced the parts, and each revert that no part has lifted.
Whatever has seen a part is later, and stays. A document's entry now also lists the `lifts` of its later parts.

**Tests.** `a_resume_lifts_the_reverts_and_undos_that_the_author_made_across_a_cut` and `sweep_resume_leaves_authors_revert.py`.

**Cost.** A resume works out the author's lifts in documents that it has done already.

Other tests have since [replaced](../scripts-that-cases-replaced.md) that script.
