//! The end of an agent's run: the agent closes it, and a reviewer on any replica takes it back.

use std::sync::Arc;
use std::time::Duration;

use retract_api::{RevertReply, RevertRequest, RunClosed, State, Write};

use super::results::{Count, Wait};
use super::visit::Visit;
use crate::clock::{now_us, sleep_ms, sleep_until};

/// How long `retract-client` takes to give up a silent peer.
const PATIENCE: Duration = Duration::from_millis(1_500);

pub(super) async fn take_back(visit: Arc<Visit>, agent: Arc<str>, mut replica: usize, run: String, due_us: u64) {
    let Visit { bench, id, replicas, .. } = &*visit;
    let reviewer = bench.http.with_timeout(bench.rash_after_us().map_or(PATIENCE, Duration::from_micros));
    let agent = reviewer.with_token(agent.to_string());
    let path = format!("docs/{id}/runs/{run}/close");
    while now_us() < visit.deadline_us {
        match agent.post::<RunClosed>(&replicas[replica], &path, &Write::default()).await {
            Ok(_) => break,
            Err(failure) => visit.lose(replica, false, &failure.into()),
        }
        replica = (replica + 1) % replicas.len();
        sleep_ms(20).await;
    }

    sleep_until(due_us).await;
    let request = RevertRequest { run: Some(run.clone()), key: Some(run.clone()), ..RevertRequest::default() };
    replica = visit.waits().any_connected();
    while now_us() < visit.deadline_us {
        match reviewer.post::<RevertReply>(&replicas[replica], &format!("docs/{id}/reverts"), &request).await {
            Ok(reply) if reply.saved => {
                let at_us = now_us();
                visit.waits().revert_heard(&run, None, at_us);
                let mut results = bench.results();
                results.record(Wait::RevertSaved, due_us, Some(at_us));
                if reply.state != State::Reverted {
                    results.count(Count::TextWrong);
                    results.note(Count::TextWrong, format!("{id}: the revert of {run} says {:?}", reply.state));
                }
                return;
            }
            Ok(_) => {}
            Err(failure) => visit.lose(replica, false, &failure.into()),
        }
        replica = (replica + 1) % replicas.len();
        sleep_ms(20).await;
    }
}
