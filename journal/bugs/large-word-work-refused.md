# Large Word work got 413 on peers with memory to spare

- **Found by** the reader of the tests that were changed since e710879b.
- **Showed:** a text of 4 million characters got 413 for its redline and its return, on any machine. e710879b served both, in 1.1 GiB, and a return of 7 million in 1.8 GiB. Stored documents with very many paragraphs met the same ceiling.
- **Cause:** the ceiling for one job was 1,280 MiB, which suits a peer of 2 GiB.
- **Fix:** it is half of what the machine, the control groups and the process's limits allow, from that up to 5 GiB. By the estimates, that covers a return of the longest text.
- **Tests:** `service_large_return_refused_despite_memory.py` and `the_tightest_group_above_the_process_counts`.
- **Cost:** a small peer can refuse what a large one serves. Peers that share a machine each count all of it.

## On a peer of 2 GiB

- **Cause:** a comparison took up to 385 bytes for each character, and its estimate had to cover the worst text.
- **Fix:** looks, languages and tracked changes are kept by stretches, edits are merged without a sorted copy of each character, and large vectors go once they are used. The estimate counts words apart from characters, since Chinese costs twice what English does.

| Bytes for each character of prose | Before | Now |
| --- | --: | --: |
| A file with no change | 252 | 143 |
| A file in which every word has changed | 385 | 228 |
| The estimate | 445 | 290 |

- **Tests:** `service_small_peer_refuses_a_return_that_fits.py`, and `retract-word/tests/memory.rs`, which now also changes every second, fifth and fifteenth letter. At about the largest sizes that are taken, a peer capped at 2 GiB peaked at 0.9 to 1.3 GiB.
- **Cost:** one more pass over both texts, and a binary search for each character's look.
- **Tried in vain:** one lower rate for all characters. Chinese with every second character changed still takes 414 bytes.
- **Left:** a return of 4.3 to 7 million characters, and a long redline, still get 413 with 2 GiB or outside Linux: `service_small_peer_refuses_the_longest_returns.py`. An unchanged file would fit, but the estimate comes before anything says how much has changed.
  Reserving in stages, inside the comparison, would take more of them. That was not tried, and neither was a smaller redline.
