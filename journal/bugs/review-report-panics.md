# A report panicked: "a zone holds its stretches"

**How it showed.** Simulator seed 7002648, at 9b6d990.

**Cause.** Since scale-1, a window leaves out hidden text that was written with the revert or its undo in view, unless the run has marked it. A Ctrl-Z leaves no mark.
So a run that went on after an undo, and withdrew what its author had typed in another run, touched text that its window lacked.

**Fix.** `Window::of_zone` never leaves out slots that overlap one of the zone's touched stretches.

**Test.** `restoring::a_report_reads_what_the_run_withdrew_of_text_typed_after_its_undo` gives the same panic without the fix. That the seed has this cause is inferred: it was not played again.
