# A server that is cut off stops taking edits after 500,000 keys (limits-6)

- **Found by** a tester of the limits.
- **Showed:** 327 of 400 sockets ended with 503, and so did reads of other documents.
- **Cause:** each unsaved key was a waiting request, renewed every minute, and the peer has one limit for all.
- **Fix:** once a document's edits have been unsaved for 2 s, a socket's further ones fold into one entry, which is asked about when those before it are saved.
- **Test:** `a_server_that_is_cut_off_keeps_no_waiting_request_for_each_key` in the simulator.
- **Cost:** after such a stall, the last keys are confirmed one round trip later.
