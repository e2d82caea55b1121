# Why a commit still takes two fsyncs

## The problem

A commit syncs the log and then its witness. The commit thread takes 8% of a full peer's core and 13 to 17% of a half-full one's, nearly all of it in those two calls.
One fsync would save half of that, and about 5 ms of a save. What the witness proves had to stay: whatever it lists was in the log, and whatever was confirmed is listed.
So a start can tell a torn write, which it cuts in silence, from damage to a confirmed one, which raises an alarm if no replica has it.

**This was not achieved.** The designs below were reasoned about, and none was built.

## The limit

Take any commit that is confirmed after one fsync. Its sectors land in any order, so a power loss just before that fsync ends can leave any subset of them.
A power loss just after it, with damage that takes the other sectors back to zeros, leaves the same bytes. The first must be cut in silence and the second reported, and nothing on the disk tells them apart.
Only something that is written after the records are durable can, and that is durable only after a second fsync.

| Design | What it gives up |
| --- | --- |
| Write the witness at once, and sync it later | Damage to the last commits before a power loss passes for a tear. |
| The witness inside the log's file, with one fsync for both | A tear looks like damage, so a plain power cut can raise the alarm of lost edits. Losing the file loses both. |
| Fill segments with a pattern, so that an unwritten sector differs from a zeroed one | A write that the disk confirmed and dropped, or a tear that leaves garbage, is still misjudged. |
| Each commit carries the witness of the one before, and confirms that one | Nothing is given up, and nothing is gained. A save waits for two ticks' fsyncs, as it would if the peer committed in every second tick. |

## Cheaper fsyncs

1,000 writes of 1,500 bytes into a zero-filled file on ext4, each synced and followed by a sleep, on a virtual disk of a very busy machine. The thread's processor time for each, in two runs:

| | µs |
| --- | --- |
| As now: a write, `fdatasync` and `fstat` | 212, 201 |
| Without the `fstat`, which notices a deleted folder | 199, 137 |
| `O_DIRECT` with `O_DSYNC` | 171, 153 |
| `O_DIRECT` and `fdatasync` | 175, 183 |
| Zeros written a page at a time; dropped from the cache | 189, 170; 207, 225 |

The time goes to the two requests to the device, which no way avoids. Direct writes might save a fifth, or 2% of a peer, but need whole sectors, and so would write confirmed bytes again.

What remains is fewer commits, which [ticks](ticks.md) give at the price of waiting. `a_commit_takes_two_fsyncs_however_many_edits_it_has_and_a_load_takes_none` counts them.
