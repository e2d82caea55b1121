# check-7: the mark on a formed word vanished unsettled

**Cause.** A writer's two edits counted as one burst that wrote the word, unless the writer had newly seen the first or the last edit of another run there. In a forked run, the racing edit need be neither.

**Fix.** For a forked run, `Trial::news` takes its 64 latest edits at the word too.

**Tests.** `formed::a_formed_word_stays_marked_when_a_forked_run_and_its_rival_edit_nearby` and `check_merged_mark_vanishes.py`.

**Second try.** Only its script was run again, on a release build. It passes.

Other tests have since [replaced](../scripts-that-cases-replaced.md) that script.
