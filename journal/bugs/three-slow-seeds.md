# Three seeds in which servers seemed too slow to heal or to save

The author of a fix to sweeps found the first, and the checker of the promises the others. Each was traced at the commit where it failed, and passes there with only the
change to the simulator. No saved edit was lost.

## 1060107459 at 826179d: a new disk lacks a document 5 s after the heal

**Cause.** An error of the judge. A twin ran on another machine while the original was cut off, and put its own place into the member's entry. The twin was thrown away, and the original's disk replaced
before it had put that right. The new disk rightly took a new ID, since the old one seemed to have moved. The judge took it for the owner of both, and so for a home of a document that it was no home of.

**Fix.** Such an entry is no replica, and the operator gives it up after the heal, as `status` advises. Any other entry that nobody answers to still fails a run.

**Test.** `a_new_disk_beside_what_a_twin_left_…` replaces the marked seed.

**Wrong guess.** The document's access had changed during the heal, which played no part.

## 1700000618 at ff927d5: `overloaded` after 1,061 ms

**Cause.** An error of the judge. A peer without a copy fetched 678 changes through a disk queue of 2,000 bytes, and the last slice filled that as the write came. The judge allows for such a refusal
for a second, but counted that from the request, so it never tried again.

**Fix.** The second counts from the first answer. The whole still has 4 s. No story: the usual queue is 64 MiB.

**That was undone.** The judge was right: `write-refused-after-its-fetch.md`.

## 1700007182 at ff927d5: nothing is saved after a power cut and a death in the first second

**Cause.** Two of four servers lost power before they had stored that they were known, and one of the other two died. That is the stated limit for new servers with one known machine in reach.

**No fix is possible.** Let A and B be known, and B be silent. Nothing that C holds tells it whether B has stored C's entry. If B has not, and C saves with A, then A can lose its disk, and A and B
deny the document. Having B publish whom it has stored only moves the moment. So C waits for B or for an order.

**What changed.** Safe could be said before those marks were stored, so an operator could not tell when that moment had passed. It now waits for them. The simulator's operator gives the dead machine up,
but only if no `status` has ever said Safe and fewer than two machines are past `joining`.

**Tests.** `a_new_cluster_that_has_said_safe_…`, `before_that_it_saves_once_…`, `servers_that_one_of_the_first_two_machines_never_let_in_…`.
