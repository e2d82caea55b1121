# Taking a laptop's owner off a document ended the wait for that laptop, and dropped its saved edit

Found by a tester of the cluster.

**How it showed.** An edit was saved on a laptop and one home, which then lost its disk. `status` awaited the laptop until a colleague shared the document without its owner, and then said Safe.
The laptop came back and was refused.

**Cause.** Only the pins of those who may read counted, and a laptop took a refusal for a confirmation of its copy.

**Fix.** `knowledge/losses/barred.rs`. Such a pin counts until the homes have been in touch for 5 s with the laptop not awaited, by when all that it saved is on each. A new home asks the others whether they have released it.
Until then a laptop is excused only if a home holds all that it has called saved, which it now keeps a bound of. Servers still take nothing from it: they cannot tell its earlier edits from its later ones. A new share brings the edit back, and `--accept-loss` gives it up.

**Tries.** At first the home had to hold the laptop's whole version. A removed owner's offline edit and one restart then kept the cluster from Safe, in an existing test and in 3 of 1,500 seeds.
The bound alone would not do either: a removed owner's laptop that stays off would be awaited after each later loss.

**Tests.** `barred::*` and `replica_removal_drops_awaited_edit.py`.

**Costs.** A laptop that crashes just after an edit loses its bound. If that edit is unsaved, and a loss or a restart comes before the release, it stays awaited although nothing may be lost. The simulator's judge allows that wait
for any removed owner's laptop with a change that no server has. Three messages, and a field in the stored roster and in a stored summary. A home that misses both a new share and a second removal keeps its first release.

A tester of the fix found that wait also after an upgrade, and after a clean stop while the edit waited. It is open, and no fix was tried: `operate_barred_laptop_is_awaited_in_vain.py`.

**That wait was far wider than it looked.** The checker of the promises found that after this fix the cluster stopped being Safe for good in all five seeds that it ran. Its laptop makes a late edit and is killed, and then any
server's restart or loss made it awaited for ever. Two changes narrow that:

- A laptop stores its bound as soon as its last wait has ended, so only a crash during the wait loses it (`nor_a_lost_disk_if_it_crashes_only_after_they_were_answered_as_unsaved`).
- One that has lost its bound waits only for an announced loss, and not for the doubt that follows a restart (`nor_do_they_hold_up_a_restart_that_comes_before_the_release_if_the_laptop_crashes`).

The second gives a part of the old bug back: a disk that is put back to a copy from the same run looks like a restart. That is open, with a marked story. Excusing every laptop without a bound was tried, and
brought the whole of the old bug back. To end both, a laptop would have to store its bound before it says `saved`, which costs a write for each save. That was not built.

With both changes, three of nine seeds still end in that wait, after a damaged or lost disk. In one the last edit was answered 5 s before the laptop was killed, so a waiting pin or unpin may keep the bound off the disk too.
Excusing every laptop without a bound passed all five seeds that it was given. It was not taken, since a silent loss is worse than a wait that an admin can end.
