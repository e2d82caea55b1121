//! Takes back one author's work across the cluster, with one revert in each document.
//!
//! No peer keeps a sweep's progress. Its name leads to a record of what it saw, and each document's revert carries a key made
//! from that name. So any peer can report on it, resume it or undo it, whatever became of the one that began it.

mod bounds;
mod document;
mod plan;
mod sighting;
mod surveys;

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::OptionFuture;
use http::{HeaderMap, Request, header};
use retract_api::{
    Code, Read, ReadSweep, ResumeSweep, Sweep, SweepAction, SweepRequest, SweepStep, SweptDoc, SweptState, UndoSweep,
    Unit, headers, limits,
};
use retract_sync::{Denial, DocId};
use retract_text::{ChangeId, Version};

pub(crate) use self::bounds::watch_records;
use self::document::{failed, pending};
pub use self::document::{last_toggle, step};
use self::plan::{Plan, pack_preview, pack_question, pack_scope, parse_preview, parse_question};
pub use self::sighting::missed_by;
use self::sighting::{Purpose, Scope, Sighting, may_select};
use self::surveys::{Surveyed, survey};
use crate::access_log::Visit;
use crate::extract::{Body, Caller, Name, Params, Reply, check_name, parse_period, to_json, wait_ms};
use crate::failure::{Failure, Result};
use crate::handle::saved;
use crate::{Api, pace, relay, rights, sharing};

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
    let SweepRequest { author, reason, key, dry_run, previewed, spare_accepted: spares_accepted, task, .. } = request;
    task.as_deref().map(crate::runs::check_task).transpose()?;
    let author = sharing::known_as(&api, &caller, author).await?;
    let matter = OptionFuture::from(request.matter.as_deref().map(|it| crate::firm::find_matter(&api, &caller, it)));
    let matter = matter.await.transpose()?;
    let call = if spares_accepted { "sparing sweep" } else { "sweep" };
    let call = task.as_ref().map_or(call.to_owned(), |task| format!("{call} of {task}"));
    let call = matter.map_or(call.clone(), |matter| format!("{call} in {matter}"));
    let content = (call, &author, since_ms, until_ms, &reason, &previewed);
    let stored_key = caller.key(key.as_deref(), &content)?;
    let plain_key =
        key.as_deref().filter(|_| previewed.is_none() && !spares_accepted && task.is_none() && matter.is_none());
    let first_releases_key = caller.key(plain_key, &("sweep", &author, since_ms, until_ms))?;
    let previewed = previewed.map(|preview| parse_preview(&author, &preview)).transpose()?;
    let nonce = key
        .as_ref()
        .map_or_else(|| api.core.random(), |key| DocId::for_key(caller.author(), &format!("sweep {key}")).0);
    let is_reviewers = rights::is_reviewer(&caller);
    let plan = Plan {
        nonce,
        author,
        since_ms,
        until_ms,
        reason,
        is_reviewers,
        spares_accepted,
        task,
        matter,
        early_name: None,
    };
    let action = if dry_run { SweepAction::Look } else { SweepAction::Revert };
    let mut sweeper = Sweeper::new(api, caller, headers, plan, action, request.unit)?;
    let found = sweeper.survey().await?;
    let Sweeper { api, caller, plan, .. } = &mut sweeper;
    if !found.shows_work {
        // Otherwise a name in the wrong case would give a complete sweep of nothing.
        sharing::check_names(api, caller, std::slice::from_ref(&plan.author)).await?;
    }
    let start = previewed.unwrap_or_else(|| found.sighting(Purpose::Start));
    if dry_run {
        let author = plan.author.clone();
        let (mut sweep, listed) = sweeper.run(found, std::slice::from_ref(&start), None).await;
        (sweep.sweep, sweep.preview) = (None, Some(pack_preview(&author, &start.narrowed_to(&listed))));
        return Reply::ok(sweep);
    }
    let (keys, wait) = ([stored_key, first_releases_key], wait_ms(request.wait_ms));
    let mut begun = plan.begin(api, caller, keys, wait).await?;
    if key.is_some() && begun.0.is_none() && found.may_lack(api, plan.record()) {
        let traced = sweeper.require_no_earlier_try(&found).await;
        // Another try may have begun it meanwhile.
        begun = sweeper.plan.begin(&sweeper.api, &sweeper.caller, keys, wait).await?;
        begun.0.as_ref().map_or(traced, |_| Ok(()))?;
    }
    match begun {
        (Some(sightings), _) => sweeper.go_on(found, sightings, None, request.wait_ms).await,
        (None, is_first_releases) => {
            let start = if is_first_releases { Sighting::blind() } else { start };
            let written = sweeper.plan.write(&sweeper.api, &sweeper.caller, &start)?;
            sweeper.run_and_save(found, &[start], Some(written), request.wait_ms).await
        }
    }
}

pub(super) async fn read(
    api: Api,
    caller: Caller,
    headers: HeaderMap,
    name: Name,
    Params(query): Params<ReadSweep>,
) -> Result<Reply<Sweep>> {
    let sweeper = Sweeper::new(api, caller, headers, Plan::parse(&name.0)?, SweepAction::Look, query.unit)?;
    let (sightings, found) = (sweeper.plan.sightings(&sweeper.api).await?, sweeper.survey().await?);
    Reply::ok(sweeper.run(found, &sightings, None).await.0)
}

pub(super) async fn resume(
    api: Api,
    caller: Caller,
    headers: HeaderMap,
    name: Name,
    Body(request): Body<ResumeSweep>,
) -> Result<Reply<Sweep>> {
    let sweeper = Sweeper::new(api, caller, headers, Plan::parse(&name.0)?, SweepAction::Revert, request.unit)?;
    let (sightings, found) = (sweeper.plan.sightings(&sweeper.api).await?, sweeper.survey().await?);
    let asked = request.previewed.map(|question| parse_question(&sweeper.plan, &question)).transpose()?;
    let answer = request
        .unsure
        .map(Purpose::Answer)
        .map(|purpose| Sighting { purpose, ..asked.unwrap_or_else(|| found.sighting(purpose)).of_only(|_| true) });
    sweeper.go_on(found, sightings, answer, request.wait_ms).await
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
    let sweeper =
        Sweeper { key, ..Sweeper::new(api, caller, headers, Plan::parse(&name.0)?, SweepAction::Undo, request.unit)? };
    // The sweep's reverts are found by their keys, so without its record it is still undone, or called off, wherever the
    // author has work. But only the record tells of documents whose work has reached no server.
    let (recorded, found) = (sweeper.plan.sightings(&sweeper.api).await.ok(), sweeper.survey().await?);
    let is_recorded = recorded.is_some();
    let (mut sweep, _) =
        sweeper.run(found, &recorded.unwrap_or_else(|| vec![Sighting::blind()]), request.wait_ms).await;
    sweep.complete &= is_recorded;
    let refusal = |doc: &SweptDoc| doc.error.clone().filter(|error| error.code == Code::Forbidden);
    match sweep.docs.iter().map(refusal).collect::<Option<Vec<_>>>().and_then(|mut all| all.pop()) {
        Some(everywhere) => Err(Failure(Box::new(everywhere))),
        None => Reply::written(sweep.complete, sweep),
    }
}

/// Where the sweep only holds what others have taken back, there is nothing to tell once that is saved.
fn is_news(doc: &SweptDoc) -> bool {
    let names_work = !doc.runs.is_empty() || !doc.lifts.is_empty() || !doc.unsure.is_empty();
    names_work || doc.error.is_some() || (doc.revert.is_some() && !doc.saved)
}

/// A document, what the sweep has seen there, and all that the copies which listed it held.
type Step = (DocId, Scope, Version);

/// How far a pass has got in one document.
#[derive(Clone)]
enum Progress {
    Told(Box<SweptDoc>),
    /// Nothing says yet that the caller may read it, and it is not done.
    Hidden,
    NothingToTell,
}

/// One pass over the documents, on the peer that took the request.
struct Sweeper {
    api: Api,
    caller: Caller,
    /// The caller's token goes with each step, so a sweep can do nothing that they could not.
    headers: HeaderMap,
    plan: Plan,
    action: SweepAction,
    unit: Unit,
    /// Of an undo.
    key: Option<String>,
    _held: pace::Held,
}

impl Sweeper {
    fn new(api: Api, caller: Caller, headers: HeaderMap, plan: Plan, action: SweepAction, unit: Unit) -> Result<Self> {
        if action != SweepAction::Look {
            rights::require_taking_back(&caller, &plan.author)?;
            plan.require_steering(&caller)?;
        }
        let mut held = api.pace.account(&caller).hold()?;
        held.grow(SWEEP_BYTES)?;
        Ok(Self { api, caller, headers, plan, action, unit, key: None, _held: held })
    }

    async fn survey(&self) -> Result<Surveyed> {
        survey(&self.api, &self.caller, &self.plan).await
    }

    /// A retry that cannot read the first try's record would begin anew, and take the work that was done since.
    async fn require_no_earlier_try(&self, found: &Surveyed) -> Result<()> {
        if !self.headers.contains_key(headers::RESENT) {
            let (api, caller, plan) = (self.api.clone(), self.caller.clone(), self.plan.clone());
            let look = Self::new(api, caller, self.headers.clone(), plan, SweepAction::Look, self.unit)?;
            let (_, docs) = look.run(found.clone(), &[Sighting::blind()], None).await;
            if docs.iter().all(|doc| doc.revert.is_none() && doc.state != SweptState::Restored) {
                return Ok(());
            }
        }
        let message = "this sweep may have begun already, and its record is out of reach; send it to another peer";
        Err(Failure::new(Code::Unavailable, message).with(|error| error.uncertain = Some(true)))
    }

    /// A later pass. It records an answer, or the first survey that everyone answered, since all work after that is later.
    async fn go_on(
        self,
        found: Surveyed,
        mut sightings: Vec<Sighting>,
        answer: Option<Sighting>,
        wait: Option<u64>,
    ) -> Result<Reply<Sweep>> {
        let (now, mut written) = (found.sighting(Purpose::Bound), None);
        if answer.is_some() || (now.is_whole() && !sightings.iter().any(Sighting::is_whole)) {
            for sighting in [now].into_iter().chain(answer) {
                written = Some(self.plan.add(&self.api, &self.caller, &sighting, wait_ms(wait)).await?);
                sightings.push(sighting);
            }
        }
        self.run_and_save(found, &sightings, written, wait).await
    }

    async fn run_and_save(
        self,
        found: Surveyed,
        sightings: &[Sighting],
        recorded: Option<ChangeId>,
        wait: Option<u64>,
    ) -> Result<Reply<Sweep>> {
        let is_saved = recorded.map(|change| saved(&self.api, self.plan.record(), change, wait_ms(wait)));
        let (sweep, _) = self.run(found, sightings, wait).await;
        OptionFuture::from(is_saved).await.transpose()?;
        Reply::written(sweep.complete, sweep)
    }

    /// Also gives all that the replicas said, for a preview.
    async fn run(self, found: Surveyed, sightings: &[Sighting], wait: Option<u64>) -> (Sweep, Vec<SweptDoc>) {
        let (now, plan, action) = (found.sighting(Purpose::Bound), self.plan.clone(), self.action);
        let Surveyed { docs: mut found, unreachable, .. } = found;
        if action == SweepAction::Undo {
            // A record can reach the servers before the work and the reverts of its documents do.
            for &doc in sightings.iter().flat_map(|it| it.found.open.keys()) {
                found.entry(doc).or_default();
            }
        }
        let mut found = Vec::from_iter(found.into_iter().filter(|(doc, _)| self.caller.covers(*doc)));
        found.sort_by(|(a, (_, first)), (b, (_, second))| (first, a).cmp(&(second, b)));
        let in_scope = |(doc, (seen, title)): (DocId, (Version, Option<String>))| {
            let scope = Some(Vec::from_iter(sightings.iter().map(|it| it.of(doc)))).filter(may_select)?;
            Some((
                (doc, scope, seen),
                title.map_or(Progress::Hidden, |title| Progress::Told(pending(doc, title).into())),
            ))
        };
        let (steps, progress): (Vec<_>, Vec<_>) = found.into_iter().filter_map(in_scope).unzip();
        let progress = Arc::new(Mutex::new(progress));
        // A task of its own goes on after the wait runs out or the client hangs up.
        let (core, account) = (self.api.core.clone(), self.api.pace.account(&self.caller));
        let visits = self.visit_all(steps, unreachable.is_empty(), progress.clone());
        let schedule = core.schedule().clone();
        let work = core.spawn(async move { schedule.run(account.party(), pin!(account.meter(0, visits))).await });
        let patience = if action == SweepAction::Look { limits::WAIT_MS } else { wait_ms(wait) };
        let has_ended = core.within(Duration::from_millis(patience), work).await.is_some();
        let mut complete = has_ended && unreachable.is_empty();
        let mut said = Vec::new();
        for entry in progress.lock().expect("no holder of the lock panics").iter() {
            match entry {
                Progress::Told(doc) => said.push(SweptDoc::clone(doc)),
                Progress::Hidden => complete = false,
                Progress::NothingToTell => {}
            }
        }
        let shown = said.iter().filter(|doc| doc.relies_on.is_empty() || is_news(doc));
        let mut docs = Vec::from_iter(shown.map(|doc| SweptDoc { relies_on: Vec::new(), ..doc.clone() }));
        complete &= docs.iter().all(|doc| match doc.state {
            SweptState::Reverted | SweptState::Restored => doc.saved && doc.error.is_none() && doc.unsure.is_empty(),
            SweptState::Pending | SweptState::Failed => false,
        });
        if !has_ended {
            // An answer without `previewed` would also settle what the other documents have yet to list.
            docs.iter_mut().for_each(|doc| doc.unsure.clear());
        }
        let asking = BTreeSet::from_iter(docs.iter().filter(|it| !it.unsure.is_empty()).map(|it| &it.doc));
        let preview =
            (!asking.is_empty()).then(|| pack_question(&plan, &now.of_only(|doc| asking.contains(&doc.to_string()))));
        (Sweep { sweep: Some(plan.name()), preview, complete, docs, unreachable }, said)
    }

    async fn visit_all(self, steps: Vec<Step>, heard_all: bool, progress: Arc<Mutex<Vec<Progress>>>) {
        let (sweeper, progress) = (&self, &progress);
        let visit = |(index, step): (usize, Step)| async move {
            let result = sweeper.visit(step).await;
            let entry = &mut progress.lock().expect("no holder of the lock panics")[index];
            *entry = match (result, &*entry) {
                (Ok(mut swept), _) => {
                    // The reply names silent servers once, and not for each of their documents.
                    swept.error.take_if(|_| !heard_all && swept.state != SweptState::Failed);
                    let matters = is_news(&swept) || !swept.relies_on.is_empty();
                    if matters { Progress::Told(swept.into()) } else { Progress::NothingToTell }
                }
                // The replica holds all that the copies which listed it did, so the caller is shut out now.
                (Err(failure), _) if failure.code() == Code::Forbidden && !sweeper.leaves_open(&failure) => {
                    Progress::NothingToTell
                }
                (Err(failure), Progress::Told(doc)) => Progress::Told(failed(SweptDoc::clone(doc), failure).into()),
                (Err(_), _) => Progress::Hidden,
            };
        };
        futures_util::stream::iter(steps.into_iter().enumerate()).for_each_concurrent(AT_ONCE, visit).await;
    }

    /// Whether a refusal leaves work undone in a document that the caller can open. A look lists only what they could take.
    fn leaves_open(&self, refusal: &Failure) -> bool {
        self.action != SweepAction::Look && refusal.0.message == Denial::Role.to_string()
    }

    async fn visit(&self, (doc, scope, seen): Step) -> Result<SweptDoc> {
        rights::require_good_token(&self.api, &self.caller)?;
        let read = Read { unit: self.unit, ..Read::default() };
        let query = serde_urlencoded::to_string(&read).expect("queries are flat");
        let request = Request::post(format!("/v1/docs/{doc}/sweeps/{}?{query}", self.plan.name()));
        let request = request.header(header::AUTHORIZATION, &self.headers[header::AUTHORIZATION]).body(());
        let (mut parts, ()) = request.expect("names are URL-safe").into_parts();
        self.headers
            .get(headers::ADDRESS)
            .inspect(|&address| _ = parts.headers.insert(headers::ADDRESS, address.clone()));
        let seen = (!seen.heads().is_empty()).then(|| seen.to_string());
        let step = SweepStep {
            action: self.action,
            scope: Some(pack_scope(&scope)),
            seen,
            key: self.key.clone(),
            wait_ms: None,
        };
        let Some(response) = relay::pass_on(&self.api, &parts, &to_json(&step).into()).await? else {
            let swept = document::take_step(&self.api, &self.caller, (doc, &read), &self.plan, step).await;
            let status = swept.as_ref().map_or_else(|failure| failure.code().status(), |_| 200);
            Visit { doc: Some(doc), ..Visit::new("sweepDoc", &parts.headers) }.log(
                &self.api.core,
                status,
                Some(&self.caller.0),
            );
            return swept;
        };
        relay::read_reply(response).await
    }
}
