//! The end of an agent's run: the agent closes it, and a reviewer on any replica takes it back.

use std::sync::Arc;

use retract_api::{RevertReply, RevertRequest, State, UndoRevert, Write};
use retract_client::{Doc, Result};
use tokio::time::timeout_at;

use super::corpus::{clauses, first_difference};
use super::results::{Count, Wait};
use super::role::Desk;
use super::visit::Visit;
use crate::clock::{instant, now_us, sleep_ms, sleep_until};

pub(super) struct Review {
    visit: Arc<Visit>,
    run: String,
    /// The reviewer's client, and the replica that it began with.
    doc: Doc,
    replica: usize,
    /// When the revert is due.
    due_us: u64,
}

impl Review {
    pub fn new(visit: Arc<Visit>, run: String, due_us: u64) -> Self {
        let replica = visit.waits().any_connected();
        Self { doc: visit.doc(&visit.bench.reviewer, replica), visit, run, replica, due_us }
    }

    /// A run in a shared clause comes with its desk, and with the time between the reviewer's clicks. Says whether
    /// the review came to its end.
    pub async fn make(mut self, agent: Doc, shared: Option<(Arc<Desk>, u64)>) -> bool {
        let close = Write::default();
        let closed = self.ask(|| agent.close_run(&self.run, &close), |_| true);
        // A reviewer has the document open before they click.
        tokio::join!(closed, self.ask(|| self.doc.brief(), |_| true));
        match shared {
            None => self.revert(None).await.is_some(),
            Some((desk, click_us)) => self.review_in_full(&desk, click_us).await.is_some(),
        }
    }

    /// Makes a call until its answer will do or the time is up. The client retries and moves within each.
    async fn ask<T, F: Future<Output = Result<T>>>(&self, call: impl Fn() -> F, will_do: fn(&T) -> bool) -> Option<T> {
        loop {
            match timeout_at(instant(self.visit.deadline_us), Box::pin(call())).await.ok()? {
                Ok(reply) if will_do(&reply) => return Some(reply),
                Ok(_) => self.visit.note(Count::ClientErrors, self.replica, &"a review was not saved"),
                Err(error) => self.visit.note(Count::ClientErrors, self.replica, &error),
            }
            sleep_ms(20).await;
        }
    }

    async fn revert(&self, previewed: Option<String>) -> Option<RevertReply> {
        sleep_until(self.due_us).await;
        self.visit.waits().revert_asked(&self.run, self.replica);
        let run = Some(self.run.clone());
        let request = RevertRequest { key: run.clone(), run, previewed, ..RevertRequest::default() };
        let skip_report = !self.visit.bench.options.one_call;
        let saving = || self.doc.revert(RevertRequest { skip_report, ..request.clone() });
        let mut reply = self.flip(saving, State::Reverted).await?;
        self.visit.bench.results().record(Wait::RevertSaved, self.due_us, Some(now_us()));
        if skip_report {
            let reported = self.ask(|| self.doc.revert(request.clone()), |reply| reply.saved).await;
            reply = reported.or_else(|| self.fail_report())?;
        }
        self.visit.waits().revert_reported(&self.run, self.due_us, now_us());
        let mut results = self.visit.bench.results();
        results.count_by(Count::ReportEntries, (reply.kept.len() + reply.check.len()) as u64);
        Some(reply)
    }

    fn fail_report(&self) -> Option<RevertReply> {
        self.visit.bench.results().record(Wait::RevertReported, self.due_us, None);
        None
    }

    async fn flip<F: Future<Output = Result<RevertReply>>>(
        &self,
        call: impl Fn() -> F,
        state: State,
    ) -> Option<RevertReply> {
        let reply = self.ask(call, |reply| reply.saved).await?;
        self.visit.waits().revert_heard(&self.run, None, now_us());
        if reply.state != state {
            self.wrong(format!("it says {:?}", reply.state));
        }
        Some(reply)
    }

    fn wrong(&self, why: String) {
        self.visit.note(Count::TextWrong, self.replica, &format!("in the review of {}: {why}", self.run));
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
            let request = RevertRequest { run: Some(self.run.clone()), dry_run: true, ..RevertRequest::default() };
            self.ask(|| self.doc.revert(request.clone()), |_| true).await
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
            reply = self.flip(|| self.doc.undo(&undone, request.clone()), state).await?;
            text = self.read(desk, &reply).await?;
            self.judge(if text == expected { Ok(()) } else { Err([expected, text.clone()]) });
        }
        desk.work().end_review(&text);
        Some(())
    }

    fn judge(&self, verdict: std::result::Result<(), [String; 2]>) {
        match verdict {
            Ok(()) => self.visit.bench.results().count(Count::ReviewRight),
            Err([expected, found]) => self.wrong(first_difference(&expected, &found)),
        }
    }

    /// The clause, on a replica that holds a review and all the corrections.
    async fn read(&self, desk: &Desk, review: &RevertReply) -> Option<String> {
        let corrected = desk.work().corrected.clone().flatten();
        if let Some(corrected) = corrected.map(|it| self.doc.after(&it)) {
            self.ask(|| corrected.brief(), |_| true).await?;
        }
        let reviewed = self.doc.after(&review.version);
        let text = self.ask(|| reviewed.read(), |_| true).await?.text;
        Some(text[clauses(&text).get(desk.clause)?.clone()].to_owned())
    }
}
