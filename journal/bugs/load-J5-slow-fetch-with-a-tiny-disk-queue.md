# J5 of the simulator's long run: an answer takes 4 to 7 s

Open.

Seeds 21401, 24826, 33780, 44076 and 88006231 at 099a588, and 100464 at 5b018bb. A peer without a replica fetches the document to answer.
All six let 2 kB wait for the disk, and send slices of 1 kB. In the first five, 8 to 32 slices were refused during the slow call because that
queue was full.

The judge is unchanged, since the peer seems to be partly at fault. After a refused slice, `after_slice` lets the rest of the stream run on,
though none of it can be applied, and then waits for the pull's usual repeat. Asking again at once has not been tried. With the usual queue
of 64 MiB no seed shows it.
