# known-1: edits that were damaged in every copy vanished under Safe

Also load-12: an alarm that nothing ended.

**Cause.** The alarm was in memory only, and a snapshot erased the evidence. A lost last append was not noticed at all, unless a summary named it.

**Fix.** The store counts the missing appends that no summary covers, and also recognises a record by what is left of its header. A copy that is
still short after every holder has answered twice has a loss. That is stored with its summary, shown in `status` and in reads, and keeps the copy
from being dropped. Its bytes stay in place until the log needs the room, and are set aside. It ends when the change arrives, when the
disk reads again, or by `retract accept-loss`.

**Wrong at first.** New edits made up the count of operations, and so ended the alarm. A loss that only the count shows is now never ended by
what arrives.

**Left.** Before the verdict, such a count can still be made up by other changes that the copy had not seen. That needs a document's last append
to be damaged within 2 s of a crash, and no other replica to notice. Damage to a log's very last commit still looks like a torn write.

**Tests.** `tests/stories/damage.rs`, `four_bad_bytes_anywhere_in_a_last_append_are_pinned_on_its_document`,
`a_change_that_is_damaged_on_every_disk_is_an_alarm`, and `known_damage_forgotten.py`.

**The simulator** wanted no alarm after the heal, also where damage had taken a change that was on one disk alone. Its operator now accepts
such a loss, only where a peer whose files a fault damaged reports it, and counts it. Every saved change must still be there at the end.

**Costs.** The verdict takes a second. A new call, command and field. A document that has lost its first change keeps the log from shedding
its segment until the loss is accepted.
