# A sweep could not go on while the homes of its record were down

**How it showed.** With three of five machines dead, `retract sweep start` ended with "this peer is still catching up" and no report.
`a_sweep_that_could_not_reach_every_document_says_so_and_resumes` failed in 6 of 48 runs.

**Cause.** Since the fix of load-9, a sweep that few servers answer keeps their clocks in its record. A resume opened that record only as a current copy, and one record in ten had just the dead machines for its homes.

**Fix.** A scope is written once, so the peer's own copy will do when the homes are out of reach.

**Test.** `a_sweep_resumes_where_it_began_although_all_homes_of_its_record_are_down` fails without the fix. The first test then passed 48 of 48 runs.
A first form resumed at once, while the new record was still open, and so passed without the fix.
