# engine-7: resent keys showed twice in a forked run

Fixed. Two shortcuts for keys compared chains, which replicas cut differently once a run forks. So two peers planned one key differently, and the keys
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

**Fourth try.** 5 of 16,000 still differed in a claim on a replacement. Cutting every piece at each change was not needed. Printing both plans showed three causes.

| Cause | Fix |
| --- | --- |
| A claim needed the deleter of a part's first slot | It asks both ends of the part, or its outer letters |
| A site that was long enough at once kept its parts in backward order, so its covers were in another order too | They are reversed |
| The walk ended at the part that made the site long enough, which was a letter on one replica and a row on the other | It finishes the row |

Test: `forks::so_is_a_claim_on_a_replacement`. Cost: none. A shown row has 32 characters at most.

**A fourth cause,** in seeds 498 and 864 of the random histories. A revert of a span had parted a row of the run's keys, and a part was judged by its first slot. One replica had cut the row
there and the other had not. `Sight::parted` now cuts it there on all. A row of backspaces that a span parts is not cut so, and no seed has shown that.
