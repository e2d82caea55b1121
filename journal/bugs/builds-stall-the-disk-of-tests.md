# Builds stalled the disk under the tests' peers

- **Found by** a run of CI on an otherwise idle machine.
- **How it showed.** Four tests of the API failed in one run. Two sweeps named a peer as unreachable, and a socket was closed. The fourth had [a cause of its own](sweep-ends-before-its-test-revokes.md), although we first blamed the disk for it too.
- **Cause, inferred.** Six builds shared the peers' disk, and tasks had waited for it a quarter of that minute. A peer takes a commit of 4 s for a failed disk.
  Earlier, with the disk saturated, 161 of these tests had failed, some with the same message, and the same programs passed with their folders in memory.
  A minute after this run the four passed 25 times of 25 at a load of 150, while the slowest fsync and the slowest wake-up each took 0.12 s.
- **Fix.** The tests in Rust keep their folders in memory where there is room, and `./test` lets its build reach the disk before any peer starts. No limit or assertion changed.
- **Cost.** Those tests no longer meet a real disk's delays. The scripts, the browser tests and the clients' tests still do.
