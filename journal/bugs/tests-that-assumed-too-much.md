# Tests that assumed too much

**Found by** an engineer who looped the tests on a machine with five to ten times as many busy threads as cores.

| Test | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| `lawyers_correct_streaming_agents…` | No undo was counted, in 2 of 5 runs, although all 27 reviews were right | Within 10 s of a lost connection the load counted an undo as a revert, and busy peers hand their clients on | Such undos have a row of their own |
| `text_that_would_be_stored_in_too_many_pieces_is_refused`, and any test that compares versions | A new document's version moved by itself, in 1 of 240 new clusters | Every peer said ready, but the first had yet to hear that of the last. It left that one out of the list of holders, which then entered by itself. | A test's cluster has started once each peer has had an answer from every other |
| `cluster_wrong_clock_decides_a_retried_take_back.py` | Later work was taken for earlier, once | The work began a few ms after the take-back, and a server with a wrong clock knows the cluster's time only to within a round trip | Two seconds pass between them. The clock is still ten minutes slow. |

**Seen, and left.**
- A killed peer is slow to go on a full machine. Its last thread frees its memory, and that is one of the index's, at nice 19. Beside two busy loops on its core it took 0.3 to 2.4 s, against 0.03 to 0.9 s with all at one priority.
  That is the likely cause of five restarts that all took 20 s.
- While each fsync takes most of a second, the sweeps of 600 and 1,500 documents miss their 60 s.
- `replica_refill_kills_healthy_peer.py` takes 65 to 90 of its 90 s on such a machine. Each source spends about 40 CPU-seconds on 1.6 GB, much of it on loading documents, and few copies are whole in the first 45 s. That is untraced.

**By reading.** Two tests asked the system for a port and let it go before using it, one of them for over three seconds. They now keep it bound.
