# The judges and stories that had changed since 099a588

A reviewer who wrote none of these changes held each against that release.

## Put back

| What | Result |
| --- | --- |
| The second in which the simulator retries a refused write counts from the request | The system was at fault: `write-refused-after-its-fetch.md` |
| `with_a_machine_dead_every_document_works_…` gives a plain order | It now also plays without power cuts, and must then need no flag. With them, see below. |

## Where the strict form asks for the impossible

**A plain drain of a machine that died in a power cut.** Two homes save an edit as the others lose power. One dies, and the other is put back to a copy from just before the edit. The four survivors then
hold the same bytes as if there had been no edit, which `look_alikes::a_machine_that_died_in_a_power_cut_…` compares. So a plain order that works in the old story gives up the only copy of a saved edit in this one.

**A newcomer saves with one of two machines.** Ada and Ben are a cluster, Ben is off, and Cyd joins. Ada then loses her disk and Cyd is switched off. Ada and Ben hold the same bytes as if Cyd had never come
(`look_alikes::a_newcomer_that_only_a_lost_disk_knew_of_…`), and after one replaced disk they must say Safe. That is false if Ada and Cyd have saved anything. Both stories that once demanded such a save
were written after 099a588, and one was expected to fail for this very reason.

**A dead founder** (`give_up_dead_founder`). It is the same history, seen from Cyd: nothing that Cyd holds after a power cut says whether Ben had stored its entry. The excuse went by the peers' own `joining`.
It now also needs that the servers of the first three machines were never well and in each other's reach for 2 s, which the simulator knows from its faults.

**The entry that a twin leaves.** The roster has the ID at the twin's address, and an empty folder starts at the original's. That is just what the cluster sees when a server has moved and is off, and a new one
starts at its old address. Taking the ID would then make twins of two different servers. The excuse held for any such entry. It now needs a fault that destroyed or damaged data on that machine before
it had been in reach of all for 2 s after the twin's end. A revocation's reply may name such a member by the twin's machine for the same reason, which already took the judge's own list of twins.

**A laptop's edit whose confirmation outlives the disk** (seed 96). A server confirms, loses its disk, and the confirmation arrives. No other server can have the edit, and the laptop cannot know. 099a588 excused the same
loss a moment after the answer, and did not even ask that a read names the laptop. The excuse held after any server's loss since the edit was sent. It now needs that very edit on the destroyed disk.
