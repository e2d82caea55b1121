# An online laptop with a new or old disk stayed awaited

Found by a tester of the operator's tools. A server restarted once while a laptop was on, and once while it was off. Then the laptop got a new disk.
It saved as usual, but `status` was never Safe and no sweep was `complete`.

**Cause.** A server remembers the greatest number that a laptop was ever asked to show, but entries stop naming a laptop that has shown it.
The new disk began with `shown` at 0, and nothing told it the number.

**Fix.** A laptop that meets an entry of its own with a greater `shown` notes that in its `doubted`, which laptops did not use. It then has its copies confirmed for that number, as after any loss.

**Not chosen.** Taking over the old `shown`, as a server does, since it may be a twin's and say nothing of these copies. Nor having servers forget the number: a laptop that has yet to show would lose its alarm.

**Tests.** `a_laptop_with_a_new_disk_shows_its_copies_again_for_restarts_that_no_entry_tells_of_any_more`, and `operate_laptop_with_new_disk_stays_awaited.py`, which showed the fault in 2 of 5 runs on a busy machine.

**Cost.** One more round of confirmations after a laptop's new or old disk. A laptop that was already stuck has replaced its old entry, so it still needs a server's restart while it is linked.
