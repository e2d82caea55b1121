# The judges and stories that had changed since 099a588

A reviewer who wrote none of these changes held each against that release.

## Put back

| What | Result |
| --- | --- |
| The second in which the simulator retries a refused write counts from the request | The system was at fault: `write-refused-after-its-fetch.md` |
| `with_a_machine_dead_every_document_works_…` gives a plain order | It now also plays without power cuts, and must then need no flag. With them, see below. |
| The client's 60 s in `review_dry_run_passes_too_many_lifts.py` | The system was at fault. Each lift visited every revert, in `leads_back`. That now stops at the first later run of edits, with the same answer. A dry run of 8,000 lifts took 6.1 s of processor time, and takes 0.3 s (single runs). Reverts with no run between them still cost the square. |
| Newcomers that name each other, a laptop's vain wait, writes that escape their mark, `original` in a huge passage, and a tab that **Sign out** misses | The manual had stated them as limits. They are known issues again. |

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

**A laptop that is awaited** (`may_be_awaited`). The two histories in `known-5-losses-misjudged.md` hold. The excuse goes by the simulator's own stops and faults, and is wider than they need after damage.

**A second for each health call** (`tests/limits`). At a load of 100 on 32 cores, a call waited 2.23 s, of which the kernel counted 1.77 s as waiting for a core. No peer can answer then. That time was left out on any machine, which
would hide a peer whose own threads crowd out its loop. It is now left out only if the machine was overloaded before the trials began. No quiet machine was at hand to run the strict form.

**The redline of over a million clauses** stays a limit, since 099a588 gave no answer either: `service-13-redline-kills-replicas.md`.

## Read, and left as they are

- The simulator's operator passes `--accept-loss` on request for any machine that died during the faults. The power cut above is the ground, but the judge does not check that a restart or loss came in that run.
- It accepts an alarm of lost edits if a damaged disk held a change that no replica has. That alarm is an open bug with marked tests: `lost-edits-alarm-after-one-damage.md`.
- J1 to J4 in `more-10-seeds-and-judge.md`, and the checker's report of a settlement. Each had held a peer to something that another process, ID or request had done.
