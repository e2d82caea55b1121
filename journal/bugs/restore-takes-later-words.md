# A restore removed words that were saved after its base

- **Found by** the tester of the record.
- **How it showed.** Ann took back Lee's open run and undid that. She then restored the version between the two. All that Lee had
  written since her comparison vanished with no mark, also if she had named his run in `leave`.
- **Cause.** The restore cancelled her undo, so the revert counted again, and that holds a whole run.
- **Fix.** Where the run goes on after the base or is left, the restore keeps that revert lifted, and names the edits that it held.
  If the revert's choices then give another text than the version's, the restore says `adjusted`. It does that only once there are
  later edits to spare. Until then it is exact, and the run stands taken back.
- **Tests.** `a_restore_of_a_version_in_which_a_run_stood_taken_back_leaves_what_that_wrote_after_its_base`,
  `a_run_that_is_left_stays_whole_although_it_stood_taken_back_in_the_version`.
- **Cost.** Such a restore is first tried on a copy.
