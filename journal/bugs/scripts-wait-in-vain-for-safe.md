# Under load, the scripts' clusters never said Safe

**Found by** the promise checker.

**How it showed.** `promise_ctrl_z.py`, `promise_concurrent_shares.py` and `promise_limits_and_quotes.py` ended with "the cluster never said Safe"
when many scripts ran at once. After a restart no peer had a link to any other, for a minute and more.

**Cause.** The scripts' relay, not the peers. It found out who had dialled it by reading `/proc/net/tcp`, and carried no byte meanwhile. The clients'
closed connections fill that table with tens of thousands of rows. Once a reading outlasted the 8 s that a peer gives a handshake, the peer dialled
again, which started another reading beside the first, and so on. Timed inside twelve `promise_concurrent_shares.py` at once, the slowest reading of each
took 40 to 140 s, and nine in ten found that the caller had gone. All twelve stuck, with the program of 223dd08 as with that of 826179d.
The Rust tests' relay had the same fault ([more-1](more-1-tests-fail-now-and-then.md)), and its fix had not been carried over.

**Fix.** `dialling_end` in `tests/bugs/_known.py` asks the kernel for the one socket. With the unchanged program of 826179d and 73,000 rows in the table,
all twelve passed within 50 s, and the slowest lookup took 0.07 s. No limit, timing, workload, seed or assertion changed.

**Test.** `harness_relay_reads_no_table.py`. The old lookup read 30 MB in it, and the new one reads nothing.

**Wrong guess.** That a fix between 223dd08 and 4508683 had caused it. One comparison pointed that way, but it had not held the size
of the table equal, and both programs stick alike.
