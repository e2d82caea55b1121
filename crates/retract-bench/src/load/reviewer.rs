//! The end of an agent's run: the agent closes it, and a reviewer on any replica takes it back.

use std::sync::Arc;
use std::time::Duration;

use retract_api::{Doc, Health, RevertReply, RevertRequest, RunClosed, State, UndoRevert, Write};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::Bench;
use super::corpus::{clauses, first_difference};
use super::results::{Count, Wait};
use super::role::Desk;
use super::visit::Visit;
use crate::clock::{now_us, sleep_ms, sleep_until};
use crate::cluster::{Failure, Http};

/// `retract-client`'s pulse on a nearby peer that it has called before.
const PULSE: Duration = Duration::from_millis(100);

pub(super) struct Review {
    pub visit: Arc<Visit>,
    pub run: String,
    /// The one that is asked next.
    pub replica: usize,
    /// When the revert is due.
    pub due_us: u64,
}

impl Review {
    /// A run in a shared clause comes with its desk, and with the time between the reviewer's clicks. Says whether
    /// the review came to its end.
    pub async fn make(mut self, agent: Arc<str>, shared: Option<(Arc<Desk>, u64)>) -> bool {
        let agent = self.visit.bench.http.with_token(agent.to_string());
        let close = format!("runs/{}/close", self.run);
        self.ask(&agent, &close, &Write::default(), |_: &RunClosed| true).await;
        match shared {
            None => self.revert(None).await.is_some(),
            Some((desk, click_us)) => self.review_in_full(&desk, click_us).await.is_some(),
        }
    }

    /// Asks one replica after another, until one gives an answer that will do or the time is up.
    async fn ask<T: DeserializeOwned>(
        &mut self,
        http: &Http,
        path: &str,
        body: &impl Serialize,
        will_do: fn(&T) -> bool,
    ) -> Option<T> {
        let Visit { bench, id, replicas, deadline_us, .. } = &*self.visit;
        while now_us() < *deadline_us {
            match post(bench, http, &replicas[self.replica], &format!("docs/{id}/{path}"), body).await {
                Ok(reply) if will_do(&reply) => return Some(reply),
                Ok(_) => {}
                Err(failure) => self.visit.lose(self.replica, None, &failure.into()),
            }
            self.replica = (self.replica + 1) % replicas.len();
            sleep_ms(20).await;
        }
        None
    }

    async fn revert(&mut self, previewed: Option<String>) -> Option<RevertReply> {
        sleep_until(self.due_us).await;
        if previewed.is_none() {
            self.replica = self.visit.waits().any_connected();
        }
        let run = Some(self.run.clone());
        let request = RevertRequest { key: run.clone(), run, previewed, ..RevertRequest::default() };
        let reply = self.flip("reverts", &request, State::Reverted).await?;
        let mut results = self.visit.bench.results();
        results.record(Wait::RevertSaved, self.due_us, Some(now_us()));
        results.count_by(Count::ReportEntries, (reply.kept.len() + reply.check.len()) as u64);
        Some(reply)
    }

    async fn flip(&mut self, path: &str, request: &impl Serialize, state: State) -> Option<RevertReply> {
        let reviewer = self.visit.bench.http.clone();
        let reply = self.ask(&reviewer, path, request, |reply: &RevertReply| reply.saved).await?;
        self.visit.waits().revert_heard(&self.run, None, now_us());
        if reply.state != state {
            self.wrong(format!("it says {:?}", reply.state));
        }
        Some(reply)
    }

    fn wrong(&self, why: String) {
        let mut results = self.visit.bench.results();
        results.count(Count::TextWrong);
        results.note(Count::TextWrong, format!("{}, in the review of {}: {why}", self.visit.id, self.run));
    }

    /// Waits for something, and says whether it came in time.
    async fn until(&self, is_so: impl Fn() -> bool) -> Option<()> {
        while !is_so() {
            (now_us() < self.visit.deadline_us).then_some(())?;
            sleep_ms(2).await;
        }
        Some(())
    }

    /// A preview and a revert, and now and then an undo and the undo of that. The clause is read after each.
    async fn review_in_full(&mut self, desk: &Desk, click_us: u64) -> Option<()> {
        let (visit, preview_us) = (self.visit.clone(), self.due_us - click_us);
        sleep_until(preview_us).await;
        let preview = async {
            self.until(|| desk.work().corrected.is_some()).await?;
            self.replica = visit.waits().any_connected();
            let request = RevertRequest { run: Some(self.run.clone()), dry_run: true, ..RevertRequest::default() };
            self.ask(&visit.bench.http, "reverts", &request, |_: &RevertReply| true).await
        };
        let preview = preview.await;
        visit.bench.results().record(Wait::Preview, preview_us, preview.as_ref().map(|_| now_us()));

        let mut reply = self.revert(Some(preview?.version)).await?;
        let reverted = self.read(desk, &reply).await?;
        let (verdict, written) = {
            let work = desk.work();
            (work.plan.as_ref().expect("its review is not over").check_reverted(&reverted), work.text())
        };
        self.judge(verdict);
        let mut text = reverted.clone();
        let undos = [(State::Restored, written), (State::Reverted, reverted)];
        for (state, expected) in
            undos.into_iter().take(2 * usize::from(fastrand::f64() < visit.bench.options.undo_share))
        {
            self.due_us += click_us;
            sleep_until(self.due_us).await;
            // Notices do not say which of a run's reviews they are about, so one is followed at a time.
            self.until(|| !visit.waits().awaits_revert(&self.run)).await?;
            visit.waits().revert_due(&self.run, Wait::Undo, self.due_us);
            let undone = reply.revert?;
            let request = UndoRevert { key: Some(format!("undo-{undone}")), ..UndoRevert::default() };
            reply = self.flip(&format!("reverts/{undone}/undo"), &request, state).await?;
            text = self.read(desk, &reply).await?;
            self.judge(if text == expected { Ok(()) } else { Err([expected, text.clone()]) });
        }
        desk.work().end_review(&text);
        Some(())
    }

    fn judge(&self, verdict: Result<(), [String; 2]>) {
        match verdict {
            Ok(()) => self.visit.bench.results().count(Count::ReviewRight),
            Err([expected, found]) => self.wrong(first_difference(&expected, &found)),
        }
    }

    /// The clause, on a replica that holds a review and all the corrections.
    async fn read(&mut self, desk: &Desk, review: &RevertReply) -> Option<String> {
        let Visit { bench, id, replicas, deadline_us, .. } = &*self.visit;
        let corrected = desk.work().corrected.clone().flatten();
        while now_us() < *deadline_us {
            let url = &replicas[self.replica];
            let read = async {
                if let Some(corrected) = &corrected {
                    bench.http.get::<Doc>(url, &format!("docs/{id}?brief=true&after={corrected}")).await?;
                }
                bench.http.get::<Doc>(url, &format!("docs/{id}?after={}", review.version)).await
            };
            match read.await {
                Ok(Doc { text, .. }) => return Some(text[clauses(&text).get(desk.clause)?.clone()].to_owned()),
                Err(failure) => self.visit.lose(self.replica, None, &failure.into()),
            }
            self.replica = (self.replica + 1) % replicas.len();
            sleep_ms(20).await;
        }
        None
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
