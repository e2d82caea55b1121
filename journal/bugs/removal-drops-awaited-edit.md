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

**Costs.** Three messages, and a field in the stored roster. A home that misses both a new share and a second removal keeps its first release.

## A laptop that had lost its bound was awaited for ever

Found by a tester of the fix, and by the checker of the promises.

**How it showed.** After a damaged or lost disk, a removed owner's laptop stayed awaited while it was online, and nothing saved was missing. The black-box check failed Y6 in all five seeds that it first ran.

**Cause.** The bound was in memory, and reached the disk only with a summary while nothing waited to be saved. After a crash, a stop during a wait, or an upgrade, the laptop answered with all that it held.
That takes in edits from after the removal, which no server will ever hold.

**Tries.** Storing the summary as soon as the last wait ended left three of nine seeds failing. Excusing a laptop without a bound after a mere restart hid a disk that was put back. Excusing it always brought the whole of the first bug back.
The summary is no place for the bound: the store drops one that comes while a snapshot is written, and gives no answer for it.

**Fix.** `bounds.rs`. A laptop keeps the heads that it has called saved in a blob of its own, and stores that before a reply says `saved` or its count of unsaved changes falls. Both tries are gone.
The bound no longer takes in unsaved changes that the laptop only received. The laptop also names all that it holds, in case damage has left it less than its bound.

A folder of an earlier release has no bound, and its count of unsaved changes cannot stand in: after a crash that includes saved ones. So all that it holds at the upgrade counts as saved, and nothing later does.
That part is asked about only after a loss. The doubt after a restart is about a visit, and visits began with this release.

The first try had also refreshed a summary that still called a saved pin unsaved, so that a restarted laptop needed two homes. The summary is now stored when the pin is saved.

**Tests.** `whenever_it_stops_it_is_awaited_for_what_it_called_saved_…` is a seeded judge of both sides. Also `a_saved_edit_on_a_removed_owners_crashed_laptop_…`, `nor_a_lost_disk_if_it_crashes_while_they_wait`,
`edits_from_an_offline_spell_…`, `a_folder_without_a_bound_…` and `operate_barred_laptop_is_awaited_in_vain.py`. The simulator's judge no longer excuses this wait.

**Costs.** A save on a laptop takes one more file write and two more fsyncs, in turn with its loads and snapshots. Saves that come meanwhile share the next write. The file has about 50 bytes for each document saved from there.
On a busy machine with a real disk, the median of 300 saves in a row went from 3 to 4.5 ms to 8 to 12 ms, in three runs of each.
A laptop that cannot write that file says `saved: false`. Servers are not affected. `AskExcuse` has changed.

**Left.** An unsaved edit from before the upgrade, or from before damage to that file, looks like a saved one. It holds the laptop up if its owner is removed before it reaches a server, and a disk is lost before the pin is released:
`an_unsaved_edit_from_before_an_upgrade_holds_up_no_loss` is expected to fail.
