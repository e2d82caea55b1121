# Huge pages without another allocator

## The problem

Outside the engine a peer's profile is flat, and the dear functions are whichever first touch a document or a socket. A chain of dependent reads, one in each page, shows why.
On a busy 32-core EPYC virtual machine, best of five:

| ns a read | Small pages | Huge pages |
| --- | --: | --: |
| 16 MB | 34 | 18 |
| 512 MB | 543 | 287 |

So half of a miss is spent finding the page. The GNU allocator asks for huge pages only if a variable of the environment tells it to, and most systems give none unasked.

## The options

| Option | Verdict |
| --- | --- |
| mimalloc, which asks for them | A peer's peak was 584 MB beside one with 327. It had been [removed once](cost-of-an-edit.md) for the same reason. |
| `GLIBC_TUNABLES`, with heaps that are writable from the start | 363 MB. But the program would have to start itself again, and each heap counts in full against `ulimit -d`. |
| Advise the heaps, and let the kernel's own thread move them | It moves 16 MB in 10 s, so a 3.5 GB peer would take over half an hour. Not built. |
| **Move the blocks that are full, with `MADV_COLLAPSE`** | Built. It adds at most a sixteenth to a block, leaves what a trim has freed, and never runs on a small or idle peer. |

## What it gains

Three six-core peers on one quiet 32-core EPYC virtual machine: the realistic load at 32,000 edits a second, 12,000 documents, 25 s, builds without LTO. The peers of one run had different programs, and those
changed places from run to run, so the host's noise and the peers' unequal loads cancel. Each cell has a peer's processor seconds in the three runs. No request failed, and no text was wrong.

| | In the program | In the kernel | Both, mean | Peak, MB |
| --- | --- | --- | --: | --- |
| f0273d4a | 85.8, 83.7, 86.5 | 36.4, 35.2, 35.0 | 120.8 | 1,943 to 2,045 |
| With [cheap handshakes and the table of copies](handshakes-and-frames.md) | 83.0, 80.3, 84.5 | 36.1, 36.5, 35.7 | 118.7 | 2,039 to 2,041 |
| **And huge pages** (d5b74312) | 73.6, 74.4, 77.4 | 39.0, 38.0, 37.3 | **113.2** | 1,923 to 2,021 |
| The same, in three other runs beside the next two | 71.3, 69.9, 72.1 | 37.9, 37.0, 37.6 | 108.5 | 2,000 to 2,053 |
| And mimalloc 3.3, preloaded | 71.9, 74.1, 74.1 | 39.1, 37.6, 37.0 | 111.3 | 3,067 to 3,220 |
| And jemalloc 5.3, preloaded | 77.2, 78.8, 78.8 | 38.9, 38.4, 39.1 | 117.1 | 1,587 to 1,636 |

Huge pages take 9% off the program's time and 5% off the whole, with 79 to 91% of the peak on them. The kernel's part grows: the heap was still growing, and a peer with more rest also writes more frames.

**My wrong guess** was that the allocator's 8% of the profile called for another allocator. Much of that was misses too. On huge pages the GNU one is as quick as mimalloc, in two thirds of the memory.
jemalloc gives back so much that few blocks are full.

Moving a block took about 2% of a one-core peer while its heap grew, in one piece and at the loop's priority. So it now has a thread of its own, which works a fifth of the time at most. The table is from before that.
