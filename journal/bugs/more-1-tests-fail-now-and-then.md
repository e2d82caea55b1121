# more-1: tests fail now and then

**How it showed.** On a busy machine the end-to-end tests of `slow_links` failed in most runs, with "link down" about three seconds after
the start. Two runs at a load of 35 to 60 failed six and three tests, one of them `documents_in_use_do_not_wait_behind_a_backlog`.

**Causes.**

1. The tests' relay found out which process had dialled it by reading `/proc/net/tcp`, under one lock for all tests, and carried none of
   that connection's bytes meanwhile. One reading takes 20 ms on a quiet machine, and took up to 1.2 s under that load. A few in a row
   outlast the link's timeout of 2.5 s. The peers were right to close the link: no byte was arriving.
2. `free_address` chose ports from the process ID, and tried each by listening on it for a moment. Two test processes could choose the
   same port, and a trial listener can linger in a child that another thread is starting. A peer then ended with "Address already in use".
3. `test_a_cancelled_edit_is_not_made` took two things for granted. A peer's threads run on after SIGSTOP is sent, for up to 17 ms in 300 tries
   under that load, which is time enough for the edit. And the SDK can answer `list_tools` from its cache, so that did not show that the cancellation had arrived.

**Fixes.** The tests wait until a peer has stopped, and that one bypasses the cache. The relay asks the kernel for the one socket (`dialler.rs`). A process claims a block of ports for itself, and tries a port by
connecting. No limit, timing, workload or assertion of a test changed.

**Wrong guess.** That a starved peer lets its timer ring before it reads its sockets. With the new relay and the same peers, the failures were gone.
A first timing of the table, at 20 ms, seemed to clear the relay too, but it was taken while nothing else read the table.

**Tests.** The `slow_links` tests themselves, under load, and `a_connection_is_traced_to_its_process_and_no_other`.

**A wrong test.** `a_removed_user_stays_out_after_a_partition_heals` failed once at a load of 150. It ran four `share` commands on two peers that were cut apart,
but a command may leave a slow peer. Lee's reached the importer's peer, and was rightly told that the list had changed. The four changes now go through clients that
keep to one peer, with the same expectations. The command's `--add`, `--remove` and exit status are checked after them, where no other change races it.

**Ports of the editor's tests.** One run failed with "machine0 did not start" when a peer was restarted. Those tests let the system choose each port, so any
connection could take it while the peer was down. That is the likely cause: the peer's message was not kept. They now claim blocks of ports as the tests in Rust do.
