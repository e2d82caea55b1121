# A restore took saved words that came after its base

- **Found by** the tester of the core. A cut-off server had closed a lawyer's run, while she went on in it elsewhere.
- **Cause.** A restore named a closed run as a whole, which also holds edits that arrive later.
- **Fix.** It names only the edits of its base. So such a run has `review: taken_back` and `reverted_by`, but not `reverted`.
- **Test.** `core_restore_takes_saved_typing_after_its_base.py`.
- **On the way.** The tester of reverts found that its agent was then not told who took it back, and a revert of it was not `redundant`.
  Both now look for a restore that holds all its edits: `core_restored_run_does_not_count_as_taken_back.py`.
