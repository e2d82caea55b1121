# `restore` after a Ctrl-Z left no number

**How it showed.** A tester of the core found it. Lee changed `30` to `45`, a run rewrote the phrase and was reverted, and Lee pressed Ctrl-Z. `restore` then gave `within  days`.

**Cause.** The text before the run had `45`, which is withdrawn and may not come back. It lacked `30`, so that counted as a correction and was deleted.

**Fix.** `restoring_around` leaves old text that shows because its deletion was withdrawn. The spot's `original` still reads `45`.

**Test.** `restore_leaves_what_a_ctrl_z_has_brought_back`.
