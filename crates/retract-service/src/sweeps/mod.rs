//! Takes back one author's work across the cluster, with one revert in each document.
//!
//! No peer keeps a sweep's progress. Its name says what it selects, and each document's revert carries a key made from
//! that name. So any peer can report on it, resume it or undo it, whatever became of the one that began it.

mod clocks;
mod document;
mod plan;

use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::OptionFuture;
use http::{HeaderMap, Request, header};
use http_body_util::BodyExt;
use retract_api::{
    Code, ErrorReply, Read, Sweep, SweepAction, SweepRequest, SweepStep, SweptDoc, SweptState, UndoSweep, Wait, limits,
};
use retract_sync::{DocId, Filter, Listing, Node};
use retract_text::Version;

use self::document::{failed, pending};
pub use self::document::{missed_by, step};
use self::plan::{Bound, Plan, Scope};
use crate::docs::{Found, find_all};
use crate::extract::{Body, Caller, Name, Reply, check_name, parse_period, to_json, wait_ms};
use crate::failure::{Failure, Result};
use crate::handle::saved;
use crate::pace::Held;
use crate::{Api, relay, rights, sharing};

/// Documents in hand at once. More finishes sooner, and bunches the work that typists on the replicas wait behind.
const AT_ONCE: usize = 48;

/// What a sweep counts against its caller's memory while it runs, which allows some thirty at once.
const SWEEP_BYTES: usize = 8 << 20;

pub(super) async fn start(
    api: Api,
    caller: Caller,
    headers: HeaderMap,
    Body(request): Body<SweepRequest>,
) -> Result<Reply<Sweep>> {
    sharing::check_author(&request.author)?;
    check_name("reason", &request.reason)?;
    let (since_ms, until_ms) = parse_period(request.since.as_ref(), request.until.as_ref())?;
    let SweepRequest { author, reason, key, dry_run, previewed, .. } = request;
    let content = ("sweep", &author, since_ms, until_ms, &reason, &previewed);
    let stored_key = caller.key(key.as_deref(), &content)?;
    let plain_key = key.as_deref().filter(|_| previewed.is_none());
    let first_releases_key = caller.key(plain_key, &("sweep", &author, since_ms, until_ms))?;
    let previewed = previewed.map(|preview| Scope::previewed(&author, &preview)).transpose()?;
    let nonce = key
        .as_ref()
        .map_or_else(|| api.core.random(), |key| DocId::for_key(caller.author(), &format!("sweep {key}")).0);
    let plan = Plan {
        nonce,
        author,
        since_ms,
        until_ms,
        began_ms: 0,
        reason,
        start: None,
        is_reviewers: rights::is_reviewer(&caller),
    };
    let action = if dry_run { SweepAction::Look } else { SweepAction::Revert };
    let mut sweeper = Sweeper { is_dry_run: dry_run, ..Sweeper::new(api, caller, headers, plan, action)? };
    let found = find(&sweeper.api, &sweeper.caller, &sweeper.plan).await?;
    let Sweeper { api, caller, plan, .. } = &sweeper;
    if found.docs.iter().all(|(_, listing)| listing.author_ms == 0) {
        // Otherwise a name in the wrong case would give a complete sweep of nothing.
        sharing::check_names(api, caller, std::slice::from_ref(&plan.author)).await?;
    }
    if dry_run {
        let Reply(status, sweep) = sweeper.run(found, previewed.unwrap_or(Scope::until(u64::MAX)), None).await?;
        return Ok(Reply(status, Sweep { sweep: None, ..sweep }));
    }
    let scope = previewed.unwrap_or_else(|| Scope::so_far(&found));
    let (Sweeper { api, caller, plan, .. }, wait) = (&mut sweeper, wait_ms(request.wait_ms));
    let (settled, record) = plan.settle(api, caller, scope.clone(), [stored_key, first_releases_key], wait).await?;
    let scope = if settled.starts_as(&scope) { settled.with_all_of(&found) } else { settled };
    let record_saved = record.map(|change| saved(api, plan.record(), change, wait));
    let reply = sweeper.run(found, scope, request.wait_ms).await?;
    OptionFuture::from(record_saved).await.transpose()?;
    Ok(reply)
}

pub(super) async fn read(api: Api, caller: Caller, headers: HeaderMap, name: Name) -> Result<Reply<Sweep>> {
    Sweeper::new(api, caller, headers, Plan::parse(&name.0)?, SweepAction::Look)?.run_again(None).await
}

pub(super) async fn resume(
    api: Api,
    caller: Caller,
    headers: HeaderMap,
    name: Name,
    Body(request): Body<Wait>,
) -> Result<Reply<Sweep>> {
    Sweeper::new(api, caller, headers, Plan::parse(&name.0)?, SweepAction::Revert)?.run_again(request.wait_ms).await
}

pub(super) async fn undo(
    api: Api,
    caller: Caller,
    headers: HeaderMap,
    name: Name,
    Body(request): Body<UndoSweep>,
) -> Result<Reply<Sweep>> {
    request.key.iter().try_for_each(|key| check_name("key", key))?;
    // A step that a silent replica got is sent to another as well.
    let key = Some(request.key.unwrap_or_else(|| relay::new_key(&api)));
    let sweeper = Sweeper { key, ..Sweeper::new(api, caller, headers, Plan::parse(&name.0)?, SweepAction::Undo)? };
    let reply = sweeper.run_again(request.wait_ms).await?;
    let refusal = |doc: &SweptDoc| doc.error.clone().filter(|error| error.code == Code::Forbidden);
    match reply.1.docs.iter().map(refusal).collect::<Option<Vec<_>>>().and_then(|mut all| all.pop()) {
        Some(everywhere) => Err(Failure(Box::new(everywhere))),
        None => Ok(reply),
    }
}

async fn find(api: &Api, caller: &Caller, plan: &Plan) -> Result<Found> {
    find_all(api, caller, Filter { author: Some((plan.author.clone(), plan.since_ms)), ..Filter::default() }).await
}

/// Where the sweep has only joined others' reverts, there is nothing to tell once that is saved.
fn is_news(doc: &SweptDoc) -> bool {
    !doc.runs.is_empty() || !doc.lifts.is_empty() || doc.error.is_some() || (doc.revert.is_some() && !doc.saved)
}

/// A document, what the sweep selects there, and all that the copies which listed it held.
type Step = (DocId, Bound, Version);

/// One pass over the documents, on the peer that took the request.
struct Sweeper {
    api: Api,
    caller: Caller,
    /// The caller's token goes with each step, so a sweep can do nothing that they could not.
    headers: HeaderMap,
    plan: Plan,
    action: SweepAction,
    is_dry_run: bool,
    /// Of an undo.
    key: Option<String>,
    _held: Held,
}

impl Sweeper {
    fn new(api: Api, caller: Caller, headers: HeaderMap, plan: Plan, action: SweepAction) -> Result<Self> {
        if action != SweepAction::Look {
            rights::require_taking_back(&caller, &plan.author)?;
            plan.require_steering(&caller)?;
        }
        let mut held = api.pace.account(&caller).hold()?;
        held.grow(SWEEP_BYTES)?;
        Ok(Self { api, caller, headers, plan, action, is_dry_run: false, key: None, _held: held })
    }

    async fn run_again(self, wait: Option<u64>) -> Result<Reply<Sweep>> {
        let scope = match self.plan.scope(&self.api).await {
            // An undo finds the sweep's reverts by their key, so it must not depend on a record that may be lost.
            // The record may also be on its way, so the sweep is called off wherever the author has work.
            Err(_) if self.action == SweepAction::Undo => Scope::until(u64::MAX),
            scope => scope?,
        };
        let found = find(&self.api, &self.caller, &self.plan).await?;
        self.run(found, scope, wait).await
    }

    async fn run(self, found: Found, scope: Scope, wait: Option<u64>) -> Result<Reply<Sweep>> {
        let clocks = scope.clocks(&self.api.core.peek(Node::clock_ledger));
        let Found { docs: mut found, unreachable, .. } = found;
        found.sort_by(|(a, first), (b, second)| (&first.title, a).cmp(&(&second.title, b)));
        let in_scope = |(doc, listing): (DocId, Listing)| {
            Some(((doc, scope.bound(doc, &clocks)?, listing.seen), Some(pending(doc, listing.title))))
        };
        let (steps, progress): (Vec<_>, Vec<_>) = found.into_iter().filter_map(in_scope).unzip();
        let progress = Arc::new(Mutex::new(progress));
        let (name, action) = (self.plan.name(), self.action);
        let previewed_author = self.is_dry_run.then(|| self.plan.author.clone());
        // A task of its own goes on after the wait runs out or the client hangs up.
        let (core, account) = (self.api.core.clone(), self.api.pace.account(&self.caller));
        let visits = self.visit_all(steps, unreachable.is_empty(), progress.clone());
        let work = core.spawn(async move { account.meter(0, visits).await });
        let patience = if action == SweepAction::Look { limits::WAIT_MS } else { wait_ms(wait) };
        let finished = core.within(Duration::from_millis(patience), work).await.is_some();
        let mut docs: Vec<SweptDoc> =
            progress.lock().expect("no holder of the lock panics").iter().flatten().cloned().collect();
        let preview = previewed_author.map(|author| Scope::preview(&author, &docs));
        docs.retain_mut(|doc| std::mem::take(&mut doc.relies_on).is_empty() || is_news(doc));
        let is_done = |doc: &SweptDoc| match doc.state {
            SweptState::Reverted | SweptState::Restored => doc.saved && doc.error.is_none(),
            SweptState::Pending | SweptState::Failed => false,
        };
        let complete = finished && unreachable.is_empty() && docs.iter().all(is_done);
        Reply::written(
            complete || action == SweepAction::Look,
            Sweep { sweep: Some(name), preview, complete, docs, unreachable },
        )
    }

    async fn visit_all(self, steps: Vec<Step>, heard_all: bool, progress: Arc<Mutex<Vec<Option<SweptDoc>>>>) {
        let (sweeper, progress) = (&self, &progress);
        let visit = |(index, step): (usize, Step)| async move {
            let result = sweeper.visit(step).await;
            let entry = &mut progress.lock().expect("no holder of the lock panics")[index];
            *entry = match result {
                Ok(mut swept) => {
                    // The reply names silent servers once, and not for each of their documents.
                    swept.error.take_if(|_| !heard_all && swept.state != SweptState::Failed);
                    Some(swept).filter(|it| is_news(it) || !it.relies_on.is_empty())
                }
                // The replica holds all that the copies which listed it did, so those are from before it was restricted.
                Err(failure) if failure.code() == Code::Forbidden => None,
                Err(failure) => entry.take().map(|doc| failed(doc, failure)),
            };
        };
        futures_util::stream::iter(steps.into_iter().enumerate()).for_each_concurrent(AT_ONCE, visit).await;
    }

    async fn visit(&self, (doc, bound, seen): Step) -> Result<SweptDoc> {
        rights::require_good_token(&self.api, &self.caller)?;
        let request = Request::post(format!("/v1/docs/{doc}/sweeps/{}", self.plan.name()));
        let request = request.header(header::AUTHORIZATION, &self.headers[header::AUTHORIZATION]).body(());
        let (parts, ()) = request.expect("names are URL-safe").into_parts();
        let (until_ms, only, cut) = match bound {
            Bound::Until(time_ms) => (Some(time_ms), None, None),
            Bound::Only(ids) => (None, Some(ids), None),
            Bound::UntilAnd(time_ms, ids) => (Some(time_ms), Some(ids), None),
            Bound::Cut(cut) => (None, None, Some(cut.pack())),
        };
        let (action, seen, key) = (self.action, Some(seen.to_string()), self.key.clone());
        let step = SweepStep { action, until_ms, only, cut, seen, key, wait_ms: None };
        let Some(response) = relay::pass_on(&self.api, &parts, &to_json(&step).into()).await? else {
            return document::take_step(&self.api, &self.caller, (doc, &Read::default()), &self.plan, step).await;
        };
        let succeeded = response.status().is_success();
        let broken = || Failure::new(Code::Unavailable, "the replica's answer broke off");
        let bytes = response.into_body().collect().await.map_err(|_| broken())?.to_bytes();
        if succeeded {
            return serde_json::from_slice(&bytes).map_err(|_| broken());
        }
        Err(serde_json::from_slice(&bytes)
            .map_or_else(|_| broken(), |reply: ErrorReply| Failure(Box::new(reply.error))))
    }
}
