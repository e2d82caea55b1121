# editor-16: a second choice for a kept change was previewed but not applied

**Cause.** A revert that raised no level decided nothing, although the passage that an earlier revert had kept was still listed as contested.

**Fix.** Such a revert applies `original`, or an `exact` that names the passage, to the kept passages. A plain repeat still changes nothing, and a `keep` that the reviewer's `previewed` version lacks still wins.

**Failed try.** Written as a revert of the same level, its undo lifted the first revert too, which the random test caught. It is written as a settlement, whose undo is exact.

**Test.** `restoring::another_choice_for_a_kept_passage_is_applied_if_its_reviewer_saw_the_keep`.

**Second try.** Over HTTP, 254 second choices gave the text of a first one, and their undos were exact. But their dry runs and receipts listed no marks, although `places` then had some: a settlement has no
targets, so it had no findings. Its report now has those of the reverts that it adds to (`restoring::choosing_anew_previews_and_reports_the_marks_that_it_leaves`).

**A race that was left.** A second choice that was sent before the preview had reloaded named the old preview as `previewed`, so the reviewer lost to their own `keep`.
That made the editor's test fail now and then. It now waits for the preview, and "a second choice stands although the preview has yet to catch up…" shows the race.

**A fix that was undone,** in 08c514c. The editor named the version of the reviewer's last revert instead. That version also holds what colleagues did since the preview, so a second `original` deleted
a correction that nobody had been shown. Asking that the first reply did not say `moved` was no help, since a `keep` does not say it. "but it deletes no correction that no preview has shown" guards that.

**Its fix.** A choice yields only to another reviewer's unseen `keep`. `previewed` stays the version that was shown, so unseen corrections are still spared.

Its tester found that a dry run with `previewed` did not know its reviewer, and so showed no change where the request made one: `review_dry_run_yields_to_own_keep.py`.
