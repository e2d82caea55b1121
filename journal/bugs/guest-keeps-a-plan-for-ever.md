# A guest kept an open plan, and its copy, for ever

- **Found by** the simulator, in seeds 48305749, 48310933 and 48311350. `status` counted the document as `undecided` long after the heal.
- **Cause.** A peer that is no holder had sent out a plan. Two holders on its copy's list then left or lost their disks. By that list it reached no quorum, so it asked nobody. Nobody tells a guest the news, and a copy with a plan is not dropped.
- **Fix.** Such a guest asks the document's servers for their changes about once a second.
- **Test.** `a_guest_finishes_its_plan_although_the_holders_that_it_knew_have_left`.
- **Cost.** That document stays in memory while its plan waits.
- **Left.** Seed 48404531 ended with a plan open on two of five holders. [A later bug](old-round-trip-holds-up-a-plan.md) does the same.
