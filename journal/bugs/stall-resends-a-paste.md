# A short stall made a live paste cross a thin line twice

**How it showed.** `a_live_paste_crosses_a_thin_line_once_and_so_does_a_long_welcome` failed once in CI at a load of 150, with 602,023 bytes for a paste of 300,000.

**Cause.** The Rust client left a peer after 200 ms of silence, however much it would have to send again. The text was right, since the copy had no effect.

**Fix.** Unsaved text adds to the limit, at the rate that requests over HTTP already get.

**Test.** `a_short_stall_of_the_peer_does_not_make_a_live_paste_cross_a_thin_line_again` pauses the peer for a second. Without the fix, 434,411 bytes crossed.

**Cost.** With 150 KB or more unsaved, a silent peer is left after 5 s and not 0.2 s.
