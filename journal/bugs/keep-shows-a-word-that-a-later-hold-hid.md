# `keep` showed a word that a later hold of the same run had hidden

**How it showed.** Seed 2 of the generated drafting met it once the edit rules' number had changed its story. A lawyer's word was overwritten, and her later edit kept that original away. Reverting her run with `keep` showed the word.

**Cause.** The word's passage was kept, but the cover that hid it was written with an edit in another passage, and went with that.

**Fix.** `keep` also spares its run's covers that are all that hides the passage's own words.

**Test.** `so_do_reverts_among_live_work_with_choices_settling_and_two_reviewers`.

**Cost.** None.
