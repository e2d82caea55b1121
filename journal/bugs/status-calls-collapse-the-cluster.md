# A few `status` calls a second stop the whole cluster, for good (limits-1)

- **Found by** a tester of the limits, on 66 real servers, and then with 48 on one core.
- **Showed:** 27 s after the last call the loops still used 99% of their core. No `status` and no edit was answered, and nobody had got 429.
- **Cause:** each receipt retried every waiting question, and each of those walked all homes. Nothing bounded the questions, an asker
  repeated one every second, and a relay forgot one after 6 s, so on links that far behind it went round for ever.
- **Fix:** see [floods of questions](../floods-of-questions.md). Statuses share roll calls, and a receipt retries only the oldest. Each
  question has an owner, a deadline and a place in a bounded line, and the cluster has one budget for all.
- **Test:** `questions.rs` among the stories of `retract-sync`, and `floods.rs` in the simulator.
- **Cost:** a cluster answers at most about 1,200 lists a second. Level 3 has a new message, `Ask`.
