# known-5, the rest: losses that were missed, and ones that were imagined

The stories are in `losses.rs`. Each was expected to fail, or failed without its fix. Failing seeds are no tests, since any change of the protocol makes them play differently.

## A disk that is put back to a copy from its peer's present run

**Showed.** Safe was said without an offline laptop's edit that only this disk had confirmed.

**Cause.** No server can tell this from a power cut at the time of the copy. So both must be doubted, and the only choice is whom to wait for.

**Fix.** `knowledge/losses/visits.rs`. A server's neighbours store which laptops it has, and await those when they see it in another life. A laptop saves with one
home only once that is stored. A visit ends when receipts show each copy on another machine.

**Tries.** A list in the server's own entry would flood the cluster at each laptop's coming and going, and the entry of the next life overwrites it. A flag without
names would wait for every offline laptop after most restarts. Two homes for each laptop edit would break the first promise.

**Tests.** `a_disk_that_is_put_back_…`, `a_laptop_that_comes_just_as_its_home_is_cut_off_…`, `a_restart_waits_only_for_…`.

**Costs.** A laptop that goes off within seconds of a server's stop is awaited, though nothing was lost. The simulator's operator may now give such a laptop up. Each visit
costs each neighbour two stores of the roster. A new message, and fields in the roster and the heartbeat. Not covered: clusters of under three machines, which are
never Safe, and a second server that is silent meanwhile. `status` waits for that one, but `drain` needs no flag for it.

## A newcomer that only a lost disk knew of

**Showed.** A server joined through one machine while the rest were off, and saved with it. That machine lost its disk, and Safe and `complete` were false.

**Fix.** `knowledge/losses/newcomers.rs`. The others cannot wait for a server that they have never heard of, so nothing is saved with it until two machines have its entry.
Other newcomers do not count among those, or two could vouch for each other.

**Tests.** `newcomers_that_one_lost_disk_would_leave_forgotten_save_nothing` replaces the open story, whose set-up needed such a save. `a_newcomer_stands_in_…`, `a_new_disk_is_no_newcomer`.

**Costs.** With one old machine in reach, a newcomer stands in only once the others are drained. Each newcomer changes its entry once more, and is ready a moment later.

**Wrong at first.** In seed 500215 at 49cbb37 one of the first two known machines died while the cluster formed, and nothing was ever saved. Of just two, one that is marked down is
now left out: `and_for_one_of_two_that_is_marked_down`. Such a pair is never Safe.

## Imagined losses

A start that was announced but never stored made the next one look like an old disk. An entry now says which stored life it follows, until its own is stored:
`a_start_that_ends_before_…`, `but_it_hides_no_older_disk`. The first now lets the laptop's visit end before the restarts. It costs one more change of the entry at each start.

An empty folder at a moved server's old address took that server's entry for its own lost disk (seed 310007409 at fa1e3b8). It now ignores an entry that is not in its place.

The moved server could still take that guesser's entry for a disk that it had lost. An entry of another disk and place that is not known has saved nothing, so it is no loss.
The story `an_empty_peer_that_guesses_…` never reached this code: with one seed, both folders drew the same ID. They now differ.

## Waits that did not end

A breaker wrote `waits.rs`. Clusters of 2 to 70 formed, and newcomers joined past dead and full machines. Two stories failed.

- A server's return had every laptop awaited that was linked when it died, however long it had worked on since. Its neighbours now have those laptops show
  their copies after three link timeouts, by when nobody relies on what they stored, and drop each that does. A server that is cut off cannot confirm such a copy alone.
  Tests: `a_laptop_that_has_worked_on_…`, `operate_outage_leaves_laptop_awaited.py`. Cost: a list in the entry, and a store of the visitors at each new link of a laptop.
- A neighbour whose disk was put back dropped its number from its entry. The others went on waiting for it, and the laptop could never learn it, so it was awaited
  even while online. A server now takes back the numbers in its earlier entries. Test: `a_disk_that_is_put_back_forgets_no_number_…`.

## A machine that is dead while another is put back

**Fix.** `knowledge/losses/partners.rs`. After a start, a server reports each neighbour that it has not caught up with, and `drain` needs the flag for those.
So that an ordinary restart does not cause that, it stores which silent neighbours it no longer depends on.

**Tests.** `a_machine_that_was_silent_while_…`, `so_does_one_that_was_off_…`, `restarts_well_before_or_after_…`.

**Costs.** A machine that dies in a power cut needs the flag, since that looks the same. `with_a_machine_dead_every_document_works_…` and the simulator's operator
now pass it in that case. A field in the roster and in a status, and a roll call each second until a silent neighbour is cleared.

## The last three

The author of the earlier fixes had left each as a story that was expected to fail.

**Lists, and a machine that was cut off when the copy was made.** A server stored that a silent neighbour was *cleared*, and an old copy still said so. If that neighbour came back
to this server alone, no other machine sees anything but a restart, so no witness can help short of stopping those two from saving. Clearing is gone. After a restart every other server is unmet,
also one that the old roster lacks or has marked down, and a list is not `whole` without an unmet server.
Tests: `and_one_that_was_cut_off_then`, `no_list_is_whole_without_…`, `nor_without_one_that_had_not_joined_…`.
Cost: any restart while a machine is dead makes lists not `whole` until that is drained, and the drain needs the flag. `restarts_well_before_or_after_…` demanded the opposite, and now covers
restarts before the death and joins after it. The simulator's operator passes the flag after any such restart. That hides no loss, since each saved change must afterwards be on all its homes' disks.
Up to 64 servers, a restart dials all of them once. The stored roster and a survey's answer have changed.

**The stand-in for one of two machines.** After the first machine's disk is lost or put back, the two hold the same bytes as if nobody had stood in, so only not saving helps. The exception for a machine
that is marked down is gone. `but_not_for_one_of_two_that_is_only_marked_down` replaces the open story and `and_for_one_of_two_…`, whose set-ups needed that save.
Cost: if one of only two known machines dies, also while a cluster forms, nothing is saved until it is back or drained.

**A server that was off while another restarted.** Its list of that one's visitors was old. Each server now stores its own list, and its entry has the last of each of eight earlier lives, less the laptops
that have shown their copies since. A neighbour uses it only if it is of the same life and no older than its own, so an old disk releases nobody. One list for all lives would not do: a disk that is put back
can have forgotten a life. Tests: `a_server_that_was_off_…`, `nor_one_that_was_there_for_the_restart_…`, `but_an_older_list_…`. Cost: a field in the entry, and a store of the roster for each visit.
A laptop is still awaited in vain by a server that was away for more than eight such lives, or if it went off while both servers were away (open: `no_laptop_is_awaited_that_worked_on_…`).
The simulator's judge excused an awaited laptop after any earlier stop or loss. It now does so only for one after the laptop's last 5 s in reach of all, or for damage.

## The judges and stories that these fixes had loosened

A read that named a laptop was excused for all that the laptop had saved before any server lost data. As at 099a588, it is now excused only for a change that the loss left on the laptop alone, and it must still name the laptop.
`nor_is_a_cluster_that_has_given_a_machine_up` plays the plain order again, beside the one with the flag.

The rest cannot be met without a false claim, for the reasons above: the flag in `with_a_machine_dead_every_document_works_…`, the two newcomer stories in which nothing may be saved, and the laptops that may be awaited.

**The laptop that worked on while two servers were off** stays open. A third server's release cannot stand for theirs: it cannot tell that they were off, and the laptop may have gone on saving with one while the other
was its witness. Only the laptop could say that a visit has ended and was shown, and a returning server would have to hear that before it awaits anyone. That was not built. The wait ends when the laptop is online.

## Why the judge of 099a588 cannot be met

That judge switches a laptop off as the faults end, and then demands Safe. `a_power_cut_leaves_the_servers_the_same_bytes_…` plays two histories, with a laptop and Ada cut off from the other two servers.

1. Ada loses power, and the laptop goes off. Nothing is lost, and that judge demands Safe.
2. The laptop saves an edit with Ada, and goes off. Ada's disk is put back to just before the edit. Safe would be false.

Ten seconds after the heal, every file of every server is the same in both. So any system in which a laptop saves with one server has to give one answer to both.

That shows that some excuse is needed, and not that today's is the narrowest. After a loss, the servers await every laptop with pins, where the lists of visitors might allow fewer.

For the laptop that worked on while two servers were off, a fix looks possible, and was designed but not tried. With each showing, the laptop's entry would name the life and the stamp of each visit that had ended before it.
A returning server would hold its old lists back until it had that entry, and name those laptops meanwhile. It needs a field in the heartbeat, and delays every doubt after a restart.
It would still wait in vain if another laptop had changed the list. A mistake there hides a loss, while today's wait ends when the laptop is online.
