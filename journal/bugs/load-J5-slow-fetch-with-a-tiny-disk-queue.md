# J5 of the simulator's long run: an answer takes 4 to 7 s

Seeds 21401, 24826, 33780, 44076 and 88006231 at 099a588, and 100464 at 5b018bb. A peer without a replica fetches the document to answer.
All six let 2 kB wait for the disk, and send slices of 1 kB. In the first five, 8 to 32 slices were refused during the slow call because that
queue was full.

**Cause.** After a refused slice, `after_slice` let the rest of the stream run on, though none of it could be applied, and then waited for the pull's usual repeat.

**Fix.** The rest of that answer asks for no more slices, and the pull is repeated at the next tick. The judge is unchanged.

**Test.** `a_pull_whose_slices_the_disk_cannot_keep_up_with_is_asked_again_at_once`. Its 600 changes took 2.6 simulated seconds, and now take 1.9. The seeds play differently
since the protocol changed, so they could not be tried again. With the usual queue of 64 MiB no seed showed it.

**Costs.** None.
