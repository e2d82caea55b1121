//! Takes back one author's work across the cluster, with one revert in each document.
//!
//! No peer keeps a sweep's progress. Its name spells out what it selects, and each document's revert carries a key
//! made from that name. So any peer can report on it, resume it or undo it, whatever became of the one that began it.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use futures_util::StreamExt;
use futures_util::future::OptionFuture;
use http::{HeaderMap, Request, header};
use http_body_util::BodyExt;
use retract_api::{
    Code, ErrorReply, Read, Sweep, SweepAction, SweepRequest, SweepStep, SweptDoc, SweptState, Wait, limits,
};
use retract_sync::{DocId, Filter, MIN_REPLICAS, Need, NewDocument, Target, attribute};
use retract_text::{ChangeId, Document, Key, RunId, Selection};
use serde::{Deserialize, Serialize};

use super::docs::{ALL_DOCUMENTS, find};
use super::extract::{Body, Caller, Name, Reply, check_name, parse_period, to_json, wait_ms};
use super::failure::{Failure, Result};
use super::handle::{Handle, saved, written};
use super::{Api, relay, reverts, views};

/// Documents in hand at once. More finishes sooner, and bunches the work that typists on the replicas wait behind.
const AT_ONCE: usize = 48;

/// What a sweep counts against its caller's memory while it runs, which allows some thirty at once.
const SWEEP_BYTES: usize = 8 << 20;

/// Starts a sweep's name, and carries the format's version.
const PREFIX: &str = "s1";

#[derive(Clone, Serialize, Deserialize)]
struct Plan {
    /// The same for a retry with the same key.
    nonce: [u8; 16],
    author: String,
    since_ms: u64,
    until_ms: u64,
    /// Runs begun after the sweep are left alone, also when it is resumed.
    began_ms: u64,
    reason: String,
}

impl Plan {
    fn name(&self) -> String {
        format!("{PREFIX}{}", URL_SAFE_NO_PAD.encode(postcard::to_stdvec(self).expect("a plan is plain data")))
    }

    fn parse(name: &str) -> Result<Self> {
        let bytes = name.strip_prefix(PREFIX).and_then(|rest| URL_SAFE_NO_PAD.decode(rest).ok());
        let plan: Option<Self> = bytes.and_then(|bytes| postcard::from_bytes(&bytes).ok());
        let plan = plan.ok_or_else(|| Failure::new(Code::NotFound, "no such sweep"))?;
        check_name("author", &plan.author)?;
        check_name("reason", &plan.reason).map(|()| plan)
    }

    /// Under no author's name, so that any reviewer's resumption finds the work already done.
    fn key(&self, step: &str) -> Key {
        let name = format!("sweep {step} {}", URL_SAFE_NO_PAD.encode(self.nonce));
        Key::new("", &name, &to_json(&(&self.author, self.since_ms, self.until_ms)))
    }

    /// Hashed again, since a caller's own key for a new document could be the one that the nonce was made from.
    fn record(&self) -> DocId {
        DocId::for_key("", &URL_SAFE_NO_PAD.encode(self.nonce))
    }

    fn target(&self) -> Target {
        Target::Author {
            author: self.author.clone(),
            since_ms: self.since_ms,
            until_ms: self.until_ms.min(self.began_ms),
        }
    }
}

pub(super) async fn start(
    api: Api,
    caller: Caller,
    headers: HeaderMap,
    Body(request): Body<SweepRequest>,
) -> Result<Reply<Sweep>> {
    check_name("author", &request.author)?;
    check_name("reason", &request.reason)?;
    let (since_ms, until_ms) = parse_period(request.since.as_ref(), request.until.as_ref())?;
    let SweepRequest { author, reason, key, dry_run, .. } = request;
    let nonce = key
        .as_ref()
        .map_or_else(|| api.core.random(), |key| DocId::for_key(caller.author(), &format!("sweep {key}")).0);
    let mut plan = Plan { nonce, author, since_ms, until_ms, began_ms: api.core.now().unix_ms, reason };
    if dry_run {
        let Reply(status, sweep) = Sweeper { api, caller, headers, plan, action: SweepAction::Look }.run(None).await?;
        return Ok(Reply(status, Sweep { sweep: None, ..sweep }));
    }
    caller.require_writer()?;
    let (wait, mut record_saved) = (wait_ms(request.wait_ms), None);
    if let Some(key) = caller.key(key.as_deref(), &("sweep", &plan.author, since_ms, until_ms))? {
        let change;
        (change, plan.began_ms) = record(&api, &caller, plan.record(), key, wait).await?;
        record_saved = Some(saved(&api, plan.record(), change, wait));
    }
    let reply = Sweeper { api, caller, headers, plan, action: SweepAction::Revert }.run(request.wait_ms).await?;
    OptionFuture::from(record_saved).await.transpose()?;
    Ok(reply)
}

/// Stores a key with the time of its first use, so that a retry spares the runs begun since, also in documents where
/// the first found nothing. The record is an empty document that nobody can open, and so is kept like any other.
async fn record(api: &Api, caller: &Caller, doc: DocId, key: Key, wait: u64) -> Result<(ChangeId, u64)> {
    // Servers take a document from a laptop only if its owner is listed.
    let (replicas, access) = (MIN_REPLICAS as u8, vec![attribute::RECORD.to_owned(), caller.author().to_owned()]);
    let content = NewDocument { title: String::new(), text: String::new(), replicas, access };
    let create = Need::Create { doc, content, writer: caller.writer(), key: Some(key) };
    let change = written(api.core.request(create, wait).await?);
    let made = api.core.with(|node, now| node.read(now, doc, |document| document.run(change.run)))?;
    Ok((change, made.and_then(|import| import.closed_ms).expect("creating a document closes its import")))
}

pub(super) async fn read(api: Api, caller: Caller, headers: HeaderMap, name: Name) -> Result<Reply<Sweep>> {
    Sweeper { api, caller, headers, plan: Plan::parse(&name.0)?, action: SweepAction::Look }.run(None).await
}

pub(super) async fn resume(
    api: Api,
    caller: Caller,
    headers: HeaderMap,
    name: Name,
    Body(request): Body<Wait>,
) -> Result<Reply<Sweep>> {
    Sweeper { api, caller, headers, plan: Plan::parse(&name.0)?, action: SweepAction::Revert }
        .run(request.wait_ms)
        .await
}

pub(super) async fn undo(
    api: Api,
    caller: Caller,
    headers: HeaderMap,
    name: Name,
    Body(request): Body<Wait>,
) -> Result<Reply<Sweep>> {
    Sweeper { api, caller, headers, plan: Plan::parse(&name.0)?, action: SweepAction::Undo }.run(request.wait_ms).await
}

/// One pass over the documents, on the peer that took the request.
struct Sweeper {
    api: Api,
    caller: Caller,
    /// The caller's token goes with each step, so a sweep can do nothing that they could not.
    headers: HeaderMap,
    plan: Plan,
    action: SweepAction,
}

impl Sweeper {
    async fn run(self, wait: Option<u64>) -> Result<Reply<Sweep>> {
        if self.action != SweepAction::Look {
            self.caller.require_writer()?;
        }
        let account = self.api.pace.account(&self.caller);
        let mut held = account.hold()?;
        held.grow(SWEEP_BYTES)?;
        let author = Some((self.plan.author.clone(), self.plan.since_ms));
        let filter = Filter { author, limit: ALL_DOCUMENTS, ..Filter::default() };
        let (mut found, unreachable) = find(&self.api, &self.caller, filter).await?;
        found.sort_by(|(a, first), (b, second)| (&first.title, a).cmp(&(&second.title, b)));
        let ids: Vec<DocId> = found.iter().map(|(doc, _)| *doc).collect();
        let pending = found.into_iter().map(|(doc, summary)| Some(pending(doc, summary.title)));
        let progress = Arc::new(Mutex::new(pending.collect::<Vec<_>>()));
        let (name, action) = (self.plan.name(), self.action);
        // A task of its own goes on after the wait runs out or the client hangs up.
        let core = self.api.core.clone();
        let visits = self.visit_all(ids, progress.clone());
        let work = core.spawn(async move {
            account.meter(0, visits).await;
            drop(held);
        });
        let patience = if action == SweepAction::Look { limits::WAIT_MS } else { wait_ms(wait) };
        let finished = core.within(Duration::from_millis(patience), work).await.is_some();
        let docs: Vec<SweptDoc> =
            progress.lock().expect("no holder of the lock panics").iter().flatten().cloned().collect();
        let is_done = |doc: &SweptDoc| match doc.state {
            SweptState::Pending => action == SweepAction::Undo,
            SweptState::Reverted | SweptState::Restored => doc.saved,
            SweptState::Failed => false,
        };
        let complete = finished && unreachable.is_empty() && docs.iter().all(is_done);
        Reply::written(
            complete || action == SweepAction::Look,
            Sweep { sweep: Some(name), complete, docs, unreachable },
        )
    }

    async fn visit_all(self, ids: Vec<DocId>, progress: Arc<Mutex<Vec<Option<SweptDoc>>>>) {
        let (sweeper, progress) = (&self, &progress);
        let visit = |(index, doc): (usize, DocId)| async move {
            let result = sweeper.visit(doc).await;
            let entry = &mut progress.lock().expect("no holder of the lock panics")[index];
            *entry = match result {
                Ok(swept) => Some(swept).filter(|swept| !swept.runs.is_empty()),
                // It was found through an old copy, from before it was restricted.
                Err(failure) if failure.code() == Code::Forbidden => None,
                Err(failure) => {
                    entry.take().map(|doc| SweptDoc { state: SweptState::Failed, error: Some(*failure.0), ..doc })
                }
            };
        };
        futures_util::stream::iter(ids.into_iter().enumerate()).for_each_concurrent(AT_ONCE, visit).await;
    }

    async fn visit(&self, doc: DocId) -> Result<SweptDoc> {
        let request = Request::post(format!("/v1/docs/{doc}/sweeps/{}", self.plan.name()));
        let request = request.header(header::AUTHORIZATION, &self.headers[header::AUTHORIZATION]).body(());
        let (parts, ()) = request.expect("names are URL-safe").into_parts();
        let body = to_json(&SweepStep { action: self.action, wait_ms: None }).into();
        let Some(response) = relay::pass_on(&self.api, &parts, &body).await? else {
            let handle = Handle::open(self.api.clone(), self.caller.clone(), doc, &Read::default()).await?;
            return sweep_document(&handle, &self.plan, self.action, wait_ms(None)).await;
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

fn pending(doc: DocId, title: String) -> SweptDoc {
    let (runs, kept) = (Vec::new(), Vec::new());
    let (doc, state) = (doc.to_string(), SweptState::Pending);
    SweptDoc { doc, title, state, revert: None, runs, edits: 0, kept, saved: false, error: None }
}

/// One document's part of a sweep, on one of its replicas.
pub async fn step(handle: Handle, name: Name, Body(request): Body<SweepStep>) -> Result<Reply<SweptDoc>> {
    let swept = sweep_document(&handle, &Plan::parse(&name.0)?, request.action, wait_ms(request.wait_ms)).await?;
    Reply::written(swept.saved || swept.revert.is_none(), swept)
}

async fn sweep_document(handle: &Handle, plan: &Plan, action: SweepAction, wait: u64) -> Result<SweptDoc> {
    if action != SweepAction::Look {
        handle.caller.require_writer()?;
    }
    // Selecting catches up with the other replicas, one of which may have done this step already.
    let selected = match reverts::select(handle, plan.target(), wait).await? {
        Some(Selection::Runs(runs)) => runs,
        _ => Vec::new(),
    };
    let (earlier, runs) = handle
        .read(|document| {
            let in_effect = |run: &RunId| {
                document.run(*run).is_some_and(|info| !info.reverted && (info.edits > 0 || info.closed_ms.is_none()))
            };
            Ok((document.written_with(plan.key("revert"))?, selected.into_iter().filter(in_effect).collect::<Vec<_>>()))
        })
        .await?;
    let revert = match earlier {
        Some(revert) => revert,
        None if action != SweepAction::Revert || runs.is_empty() => {
            return handle.read(|document| unswept(handle, document, runs)).await;
        }
        None => {
            let (writer, reason, key) = (handle.caller.writer(), plan.reason.clone(), Some(plan.key("revert")));
            written(
                handle
                    .request(Need::Revert { doc: handle.doc, target: plan.target(), writer, reason, key }, wait)
                    .await?,
            )
        }
    };
    let latest = match action {
        SweepAction::Undo => reverts::write_undo(handle, revert.run, "", Some(plan.key("undo")), wait).await?,
        SweepAction::Look | SweepAction::Revert => revert,
    };
    let saved = handle.saved(latest, wait).await?;
    handle.read(|document| swept(handle, document, revert, saved)).await
}

fn describe(handle: &Handle, document: &Document, runs: &[RunId]) -> SweptDoc {
    SweptDoc {
        runs: runs.iter().map(RunId::to_string).collect(),
        edits: runs.iter().filter_map(|&run| document.run(run)).map(|info| info.edits).sum(),
        ..pending(handle.doc, views::title(document))
    }
}

fn unswept(handle: &Handle, document: &mut Document, runs: Vec<RunId>) -> Result<SweptDoc> {
    let described = describe(handle, document, &runs);
    let kept = if runs.is_empty() { Vec::new() } else { document.preview(&Selection::Runs(runs))?.kept };
    Ok(SweptDoc { kept: kept.into_iter().map(|kept| views::kept(document, kept, handle.unit)).collect(), ..described })
}

fn swept(handle: &Handle, document: &Document, revert: ChangeId, saved: bool) -> Result<SweptDoc> {
    let info = document.revert_info(revert.run).ok_or(retract_text::Error::UnknownRun(revert.run))?;
    Ok(SweptDoc {
        state: if info.reverted { SweptState::Reverted } else { SweptState::Restored },
        revert: Some(revert.run.to_string()),
        kept: views::report(document, revert.run, handle.unit)?,
        saved,
        ..describe(handle, document, &info.runs)
    })
}
