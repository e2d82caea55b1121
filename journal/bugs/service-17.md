# service-17: a long deletion held the loop

The tester of the service deleted 260,000 much-edited characters, and the peer answered nobody for 2.5 s.
`write::draft` counted only splices that also insert, so the rules judged a pure deletion on the loop. Now it counts every deletion.

Test: `tests/bugs/service_long_deletion_holds_the_loop.py`. Cost: such an edit copies the document.

That left the same stall below 64 KiB: 52,000 characters in short lines, with 10,000 edits, held the loop for 1.8 s on a debug build.
So an edit other than a keystroke now also leaves the loop if over 2,000 fragments lie within 100 characters of its steps.

Such an edit still takes seconds for its writer. A flat profile suggested `line_ends::starts_line`, which reads the last 20,000
characters for each line. Passing whole fragments of newer runs there showed no gain on a very busy machine, and was dropped.
