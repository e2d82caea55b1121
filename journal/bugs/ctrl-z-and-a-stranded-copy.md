# What a Ctrl-Z restored went when a stranded copy arrived

Fixed. It broke T1.

**How it showed.** Lee changes `correct` to `valid`, and then `valid` to `proper` by a keyed edit that is stranded on one peer and sent again to another. There he presses Ctrl-Z of the first edit,
and reads `correct proper`. At the heal that became `proper`.

**Cause.** The stranded copy is in another automatic run, so it claims the place as someone else's edit would. The retry, in the first edit's run, has no claim. Nobody had built on either, so
the later run's stood, and that was the stranded one.

**Fix.** A copy is *relied on* if a Ctrl-Z, a revert or an undo saw it stand, and names a run that a copy is in or bears on. That ranks after being built on, and before the time.
So a copy that its author took back also stands, and needs no tie.

**Tests.** `copies::what_taking_back_an_earlier_edit_left_stays_when_another_copy_arrives`, on either side, by Ctrl-Z and by a revert, also after a server has decided. `promise_ctrl_z_changes_with_stranded_copy.py`.

**Left.** If someone has also corrected the other copy, or taken something back on its text, that copy can stand with its claims. The text is then what that side's history alone would give.

**Cost.** In a document with copies, each such request is checked against the copies that bear on its run.
