# engine-11: `keep` did not keep a passage whose run had used Ctrl-Z

A sentence was cut, pasted, and the paste undone. `keep` brought the sentence back.

**Cause.** `keep` spared the passage's edits alone. The paste and its Ctrl-Z write and delete no text, so they are in no passage. With the Ctrl-Z taken back, the paste withdrew the cut again.
Random stories showed the same for a key that only erased a soft space: `keep` added a space.

**Fix.** `review/sparing.rs` also spares the run's operations that are in no passage but act on it: those on its soft spaces, and those that withdraw or release its edits, at any remove.
They are a second `Spares` link of the same operation, so `outvoted` still names the passage.

**Tests.** `restoring::keep_holds_the_ctrl_z_of_a_paste_too`, `each_reading_is_what_choosing_it_gives_in_tangled_stories` and `engine_keep_ignored_after_ctrl_z.py`.

**Second try.** Only its script was run again, on a release build. It passes.

Other tests have since [replaced](../scripts-that-cases-replaced.md) that script.
