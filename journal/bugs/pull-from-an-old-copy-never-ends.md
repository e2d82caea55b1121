# A pull from a copy that was far behind never ended

**How it showed.** Seed 310007886 at fa1e3b8 did not end. After a dead machine was given up, homes asked guests for their copies for 280 s, and a request waited as long.

**Cause.** A pull names the asker's heads and older changes at doubling distances. A copy that is far behind knows none of the recent ones, takes the asker for one that lacks much,
and offers a snapshot. The asker merged it, gained nothing, and asked again in the same words. A home ends that by catching up, but a guest fetches nothing. With the usual
thresholds it takes a gap of 50,000 operations between two of those changes.

**Fix.** The offer names the sender's version. The asker adds that to its next question, at once if it has it all already, and otherwise after the snapshot.

**Test.** `pulling::a_pull_from_a_copy_that_is_far_behind_ends_without_a_snapshot`.

**Wrong guess.** A deadlock between the shares of memory, since the same documents stayed in them.

**Cost.** A version in `Bulky`, within wire 6.
