# The undo of a cancelled revert lifted a colleague's later one

- **Found by** the checker of the promises. The model of steps then found the same for a second undo, if the later revert named the run by its span.
- **Showed:** Ann took a run back, Bob restored it, and Cy took it back anew. Ann's undo brought the agent's words back.
- **Cause:** a restore or a take-back cancels a revert and writes no level on its run. So Cy's revert wrote Ann's level again, and one undo lifts all of a level.
- **Fix:** a step shares a level only with one that it repeats, and an overtaken step is undone below whoever overtook it. See [one model of steps](../model-of-steps.md).
- **Tests:** `retract-text/tests/steps.rs`, and `the_undo_of_a_sweep_fails_where_its_run_was_restored_and_taken_back_anew`.
- **Cost:** none in format. In a mixed cluster, an undo that an older peer takes still has the fault.
