# An MCP batch from a foreign page got 200

- **Found by** the tester of the clients' fixes.
- **Showed:** a batch with another site's `Origin` ran nothing, but got 200 and an error for each message. A single message got 403.
- **Cause:** the library judges headers with each message, and the batch's status was fixed before the first.
- **Fix:** a ping with the batch's headers goes first, and its refusal is the batch's. That covers a wrong `Accept`, type or protocol version too.
- **Test:** `test_a_page_of_another_origin_is_refused`
- **Cost:** one ping inside the process for each batch.
