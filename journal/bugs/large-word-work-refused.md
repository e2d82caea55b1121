# Large Word work got 413 on peers with memory to spare

- **Found by** the reader of the tests that were changed since e710879b.
- **Showed:** a text of 4 million characters got 413 for its redline and its return, on any machine. e710879b served both, in 1.1 GiB, and a return of 7 million in 1.8 GiB. Stored documents with very many paragraphs met the same ceiling.
- **Cause:** the ceiling for one job was 1,280 MiB, which suits a peer of 2 GiB.
- **Fix:** it is half of what the machine, the control groups and the process's limits allow, from that up to 5 GiB. By the estimates, that covers a return of the longest text.
- **Tests:** `service_large_return_refused_despite_memory.py` and `the_tightest_group_above_the_process_counts`.
- **Cost:** a small peer can refuse what a large one serves. Peers that share a machine each count all of it.
- **Left:** the estimates are up to twice what a real contract takes, since they must hold for the worst text. So a peer of 2 GiB still refuses some work that would fit: `service_small_peer_refuses_a_return_that_fits.py`.
  So does any peer outside Linux. Only a comparison that takes less memory would end that, and none was tried.
