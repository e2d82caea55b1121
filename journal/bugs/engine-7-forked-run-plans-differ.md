# engine-7: resent keys showed twice in a forked run

Partly open. Two shortcuts for keys compared chains, which replicas cut differently once a run forks. So two peers planned one key differently, and the keys
after it had other parents. Both now compare operations and rows.

Test: `backspaces_are_planned_alike_whichever_branch_of_a_run_came_first` in `tests/splices.rs`. No cost.

In the random tester with every edit planned again and every writer forking, 75 of 2,259 histories had a differing plan, and now 4 of 1,757 do. Two of the three that
were read differ in a claim on a replacement, and the third was not traced. `Sight::walk` ends a piece where a chain ends, and `site.rs` and `bearing.rs` count pieces and judge each by its first slot.
That is the likely cause, and it is not proven.

**Second try.** The tester's own case `fork-deletion` still failed. A claim named the deleter of a stretch's first slot, and replicas cut a row of backspaces into different stretches.
It now asks each letter (`has_lost_its_sides`). Test: `a_deletion_beside_backspaces_is_planned_alike_whichever_branch_of_their_run_came_first`.

Still open, with no test: in 1 of about 3,500 new histories, a space typed after `!` just past a fork was a plain key on one replica and was planned by the rules on the other.
That history would not shrink below about 100 steps, and 58,000 short ones of its shape did not show it. `hidden` and `watch` in `keystroke.rs` judge whole stretches, and are the likely cause.

**Third try.** `tests/forks.rs` plans every edit on two replicas, of which one has another branch before each edit, so that its chains are cut everywhere. 29 of 4,000 histories differed,
nearly all because `keystroke.rs` took the last letters of each piece for the end of a hidden word. `Sight::walk_on` now says which pieces are only more of the last, and `keystroke.rs`, `bearing.rs`
and `open_cuts.rs` take those as one. That changes no plan in a run without forks.

Still open, in `forks::open`: 5 of 16,000 differ in a claim on a replacement. `site.rs` and `replacement.rs` judge a part by its first slot, and a part cannot span two chains.
Cutting every piece at each change would end that, but makes every walk over typed text go letter by letter, and was not tried.
