# replica-2: Safe after two machines were given up

**How it showed.** Two machines saved an edit while cut off. Both were drained, and status said Safe without it.

**Cause.** `drain` gave up any number of machines, and nothing remembered the first.

**Fix.** Giving a server up is a numbered loss in the roster, as is a new, old or damaged disk. Each member then has its copies
confirmed and notes the number. One that has not is given up only with `--accept-loss`. See `knowledge/losses.rs`.

**Test.** `losses::the_second_of_two_machines_…`, `so_is_one_that_was_silent_…`, `machines_that_die_one_after_the_other_…`, and
`replica_safe_after_giving_up_two.py`.

**Tries.** The settled ring cannot tell: it does not wait for present homes, and forgets a member that has left.

**Cost.** Roster format 4. Each loss makes every member send one `Confirm` a copy to its homes, and change its entry once. Two
drains through different peers within one round of gossip are not caught, and nor is giving up a laptop and then the one home that
had its edit.

**Second try.** Giving up a laptop and then its only home did lose a saved edit without the flag. Giving a laptop up is now a
numbered loss, which servers answer for and other laptops do not: `losses::after_a_laptop_is_given_up_…`. Still open: two drains through
different peers at once, `losses::two_machines_are_not_given_up_at_once_through_different_peers`, which is expected to fail. Neither peer can
refuse, so status would need an alarm that an admin accepts.

**Third try.** No new alarm was needed. An order without the flag is marked as provisional, and each server takes it back when it sees an earlier loss that the member
had not shown, before it makes a ring. The roster is then as if the second order had been refused. That story now passes, with `nor_are_a_laptop_and_its_home`.
The second `drain` has still answered that it gave the machine up, and warned to keep its disk until Safe.
