# What a Ctrl-Z restored goes when a stranded copy arrives

Open. It breaks T1.

**How it shows.** Lee changes `correct` to `valid`, and then `valid` to `proper` by a keyed edit that is stranded on one peer and sent again to another. There he presses Ctrl-Z of the first edit,
and reads `correct proper`. At the heal that becomes `proper`. Test: `promise_ctrl_z_changes_with_stranded_copy.py`.

**Cause.** Not traced. A guess: the stranded copy is in another automatic run, and holds the place as someone else's edit would.

**Tried.** Nothing.
