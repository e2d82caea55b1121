# operate-15: idle connections silence a peer

**How it showed.** With 16,384 idle connections and no token, a read had no answer.

**Cause.** A full peer stopped accepting, and each connection may idle for 120 s.

**Fix.** When the peer is full, or out of descriptors, the connection that has been longest without a request makes way. One with a request open never does.

**Tests.** `the_longest_idle_goes_first_and_one_with_a_request_open_stays`, `operate_idle_connections_block_peer.py`.

**Second try.** A connection counted as idle from when its reply was made, so a long download was the first to be closed. It now counts from when it last took bytes: `a_client_that_is_taking_its_reply_outlasts_one_that_came_later`.
