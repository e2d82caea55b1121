# service-10: a waiting revert outlived its author's access

Also service-11, service-19 and service-21.

| Bug | Cause | Fix | Script |
| --- | --- | --- | --- |
| service-10: a revert was made after a revocation or removal | The node wrote it at the end of its wait | The node only waits, and the handle writes, which checks access. A revocation also withdraws the token's waiting requests, creates among them. | `service_waiting_revert_outlives_access.py` |
| service-11: a plain agent lifted a person's revert | The check of an undo left out its companions | It covers all that the undo writes | `service_agent_lifts_persons_revert.py` |
| service-19: abandoned reads stalled the peer | They went on waiting, in a list that each step searched | Dropping a request withdraws it, and waiters are a set | `service_abandoned_waits_stall_peer.py`, `a_withdrawn_request_waits_no_longer` |
| service-21: `share?stale=true` got 503 | The handle's waits dropped `stale` | They all pass it on | `service_share_ignores_stale.py` |

**Changed tests.** `Need::Revert` is gone, so the stories in `reverting.rs` and `provenance.rs` wait with `Need::Select` and then call `Node::revert`. They expect the same texts.
The invariant that no request waits twice went with the list.

**Cost.** A revert takes one more turn of the event loop.

**Second try.** A waiting revert of a run, of a clause, and a dry run were each refused after a revocation, a removal and the token's expiry. The changed stories expect
the same texts and errors as before, and a set cannot hold a waiter twice.
