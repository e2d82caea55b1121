# A peer did not keep to its `cut_off`

The tester of the core found these.

| Bug | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| core-1 | One call wrote its words twice | The peer said that it had stored nothing, and a late promise moved its ballot on | `give_up` leaves that ballot able to gather promises, and no more. A retry takes it up, so slow disks still get through. |
| core-5 | A write that a laptop called `pending` never came | Only a seated holder's vote was finished | A plan that a laptop or a guest sent out is finished too, and its copy stays until then |
| core-7 | `alone` after an hour wrote a second change | That plan was forgotten like a promise | It is kept until it is written |
| core-4 | `status` never said Safe again | A plan whose parent was lost stayed open | A mended copy that has caught up drops a plan whose parents it lacks |

**Tests.** `core_cut_off_write_lands_twice.py`, `core_pending_write_on_laptop_vanishes.py`, `core_laptop_forgets_its_plan.py`, `core_plan_without_parent_never_ends.py`, and two stories in `stories/effects.rs`.

**Cost.** A guest with such a plan cannot be drained until a quorum is back. It counts as `undecided`.
