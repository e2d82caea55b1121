# Each take-back of one author took twice as long as the last

The fuzzer of the API timed out in a sweep, and I first put that down to a busy machine. Its record of requests showed take-backs of one author
at 0.2, 0.4, 0.8, 1.9, 3.4 and 6 seconds, on every replica's event loop.

A take-back names its author's earlier reverts, and each of those names the ones before it. `runs_with_scraps` followed every path. It now
visits each once. A timeout that comes back in the same call is not the machine's.

**Test.** `an_author_can_be_taken_back_again_and_again_with_their_own_reverts`, whose forty rounds would not end before.
