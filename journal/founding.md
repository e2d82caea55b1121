# One act founds a cluster

## The problem

Empty disks that met could take themselves for the cluster, and then deny its documents. Whether a cluster was new was inferred, and
each inference had been patched in turn:

| Inference | What it got wrong |
| --- | --- |
| A server with no `--join` is new | A first server with a new disk |
| Two machines that name each other are new | Two added servers whose cluster is out of reach |
| `init` leaves a file, which the next start uses up | A new key after a leak, with a new disk |
| A server may save once all have met those that they name (`Search`) | Only needed because of the above |
| Rosters are weighed by who has met whom (`RosterTrust`, `met_seeds`) | The same |

## Options

1. **Keep inferring, with more evidence.** No input tells a new cluster from wiped disks, so no rule can. Not tried again.
2. **An ID in a file of its own.** A folder that lost its roster but kept the file would be a cluster of one. So the ID is a field of the roster,
   and `found` writes a roster with no members.
3. **The ID in the link's handshake.** A newcomer has none when it dials, and takes one while its links are open. It may be linked to
   two clusters at that moment, and frames can be lost or reordered, so a handshake needs a second message and a state for "not yet said".
4. **The ID in every frame** (chosen). It costs 8 bytes a frame, beside a header of 10 and TLS's 22, and needs no state: a frame of another
   cluster closes the link, and documents pass only where both ends have an ID.

A laptop does not compare IDs. A cluster that is rebuilt from backups is founded anew, and the laptops' offline work must still reach it.

## What went, and what stayed

`Search`, `RosterTrust`, `met_seeds`, `is_founded`, the vouching by weight, the doubt `unmet_address`, the key's file and the second's wait
of each list on a cluster without documents went. The checks for an *old* disk stayed, since a founder's disk can be put back to a time when it
was alone: it waits a second to be dialled, and is in doubt while it knows no other machine and an address in `--join` has not answered.

Deleting the key's file also ended another bug. That code made the peer's folder before the store did, so the store took it for an old
one and did not sync its parent.

## Costs

Every new cluster needs one command. A lone server whose roster is damaged now stays `joining` until `found` is run on it again.

## Tests

`no_set_of_empty_disks_answers_until_it_meets_one_that_is_not` wipes each subset of four servers, under three kinds of `--join`.
Seven older stories had empty disks form a cluster and then checked that it claimed little. They now check that it refuses everything.

The change moved the simulator's dice, and all six seeds that were marked as failing now pass. That mends none of their bugs.
