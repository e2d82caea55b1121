//! The end of an agent's run: the agent closes it, and a reviewer on any replica takes it back.

use std::sync::Arc;
use std::time::Duration;

use retract_api::{Health, RevertReply, RevertRequest, RunClosed, State, Write};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::Bench;
use super::results::{Count, Wait};
use super::visit::Visit;
use crate::clock::{now_us, sleep_ms, sleep_until};
use crate::cluster::{Failure, Http};

/// `retract-client`'s pulse on a nearby peer that it has called before.
const PULSE: Duration = Duration::from_millis(100);

pub(super) async fn take_back(visit: Arc<Visit>, agent: Arc<str>, mut replica: usize, run: String, due_us: u64) {
    let Visit { bench, id, replicas, .. } = &*visit;
    let reviewer = &bench.http;
    let agent = reviewer.with_token(agent.to_string());
    let path = format!("docs/{id}/runs/{run}/close");
    while now_us() < visit.deadline_us {
        match post::<RunClosed>(bench, &agent, &replicas[replica], &path, &Write::default()).await {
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
        match post::<RevertReply>(bench, reviewer, &replicas[replica], &format!("docs/{id}/reverts"), &request).await {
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

/// As in `retract-client`, a call may take its time while its peer answers a health call at every pulse.
async fn post<T: DeserializeOwned>(
    bench: &Bench,
    http: &Http,
    peer: &str,
    path: &str,
    body: &impl Serialize,
) -> Result<T, Failure> {
    if let Some(rash_us) = bench.rash_after_us() {
        return http.with_timeout(Duration::from_micros(rash_us)).post(peer, path, body).await;
    }
    let silence = async {
        loop {
            tokio::time::sleep(PULSE).await;
            if let Err(failure) = http.with_timeout(PULSE).get::<Health>(peer, "health").await {
                return failure;
            }
        }
    };
    tokio::select! {
        biased;
        reply = http.post(peer, path, body) => reply,
        failure = silence => Err(failure),
    }
}
