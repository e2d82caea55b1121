# A refused new clause came back if it cited a later one

Found by the tester. An agent adds "subject to clause 3" after clause 1, which makes that clause 4. A person takes it back, and the next night the same request was accepted.

**Cause.** The repeat is compared before its renumbering, so it said 3 where the refused text said 4. Labels were left out of the comparison, but not citations.

**Fix.** Citations are left out too, and other numbers still count. So a new clause that differs only in what it cites is refused as well, until the agent says `again`.

**Test:** `a_new_clause_stays_refused_though_it_renumbers_what_it_cites`.
