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
