# service-17: a long deletion held the loop

The tester of the service deleted 260,000 much-edited characters, and the peer answered nobody for 2.5 s.
`write::draft` counted only splices that also insert, so the rules judged a pure deletion on the loop. Now it counts every deletion.

Test: `tests/bugs/service_long_deletion_holds_the_loop.py`. Cost: such an edit copies the document.
