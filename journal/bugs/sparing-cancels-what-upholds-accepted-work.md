# `spare_accepted` removed accepted work that the swept author had brought back

- **Found by** the tester of the core.
- **Showed:** Kim undid a revert of her run, and Lee accepted it. A sparing sweep of Kim took it out, with an empty receipt. So it did with a colleague's run, and with words that her `keep` held.
- **Cause:** edits were spared, but all of the author's steps were cancelled.
- **Fix:** a step is spared if accepted work would go out of effect without it.
- **Test:** `core_sparing_takes_work_accepted_after_an_undo.py`
- **Cost:** a sparing sweep of an author with steps reads the acceptances of runs that were ever reverted.

## The spared step left all else that it had done (fixes-4)

- **Found by** the tester of the fixes.
- **Showed:** Kim's one undo brought back two runs of an agent, and Lee accepted one. A sparing sweep of Kim was `complete`, listed nothing, and left both.
  So it went with two passages of one run, with an undo that revived a revert, and with a take-back or a restore that had cancelled one.
- **Cause:** a step can only be cancelled whole, so it was spared whole.
- **Fix** (`sparing.rs`): an undo that accepted work needs stands, and the sweep's revert names the rest itself: the unaccepted edits, and the steps that the undo had revived.
  A take-back or a restore is cancelled, and the sweep holds the reverts that it had cancelled, and takes back their unaccepted edits.
- **Not chosen:** even levels in the sweep's revert, to bring the accepted work back. Reports read every level of a revert as work that it took, and so do earlier releases.
- **Test:** `sweep_spares_unaccepted_runs_beside_an_accepted_one.py`
- **Cost:** the receipt's `runs` can name another author's run, where the dry run listed the step among `lifts`. No change of format.

## What that fix broke, and what it missed

- **Found by** the tester of the fixes.
- **Showed:** after Kim had taken back an agent and then herself, a sparing sweep of her took a run of the agent's that a plain one left. After her undo and her restore, it took accepted work, as it had before.
- **Cause:** the plan left out her steps that stood cancelled. So it took them to be revived, although the sweep holds them.
- **Fix:** they count as cancelled from the start. That tester's random histories then showed, once in 1,500, a revert that was revived because the sweep held a restore that had cancelled it. The sweep now holds such a revert too. Four times in 3,000 it left a passage that only her own revert had held, which it now takes. Once it brought back a run that her take-back had only found, which it now holds.
- **Tests:** `fixes_sparing_sweep_takes_an_uninvolved_authors_edit.py`, `fixes_sparing_sweep_takes_accepted_work_after_a_restore.py`, and the last three stories of the first script.
- **Open:** a peer of 0.5.0 spares no step, also when it resumes an upgraded peer's sweep. Only a name that it refuses would stop it, and then no document whose replica it is could be swept or restored during an upgrade.
  The steps for upgrading say to wait. `fixes_old_peer_resumes_a_sparing_sweep_and_takes_accepted_work.py` shows it.
