# A restore removed words that were saved after its base

- **Found by** the tester of the record.
- **How it showed.** Ann took back Lee's open run and undid that. She then restored the version between the two. All that Lee had
  written since her comparison vanished with no mark, also if she had named his run in `leave`.
- **Cause.** The restore cancelled her undo, so the revert counted again, and that holds a whole run.
- **Fix.** Where the run goes on after the base or is left, the restore keeps that revert lifted, and names the edits that it held.
  It does so before any later edit has arrived too, since one may be on its way. Only if the revert's choices would then give another
  text does it wait for a later edit, and then it says `adjusted`.
- **New with this fix, and [since ended](restored-revert-lets-its-agent-write-on.md)** (found by its tester). The old revert's `state` says `reverted`, but an agent can write on in that run
  (`record_restore_lets_a_reverted_agent_write_on.py`). We keep the fix, since the old bug lost saved words.
- **Tests.** `a_restore_of_a_version_in_which_a_run_stood_taken_back_leaves_what_that_wrote_after_its_base`,
  `a_run_that_is_left_stays_whole_although_it_stood_taken_back_in_the_version`.
- **Cost.** Such a restore is first tried on a copy.
