//! One document's part of a sweep, on one of its replicas.

use std::collections::{BTreeMap, BTreeSet};

use retract_api::{Code, Read, SweepAction, SweepStep, SweptDoc, SweptState, Unsure};
use retract_sync::{DocId, Member, Node, RevertScope, Time, in_force, lifted_by};
use retract_text::{ChangeId, Document, Key, Preview, Report, RevertInfo, RunId, Unit};

use super::plan::{Plan, parse_scope};
use super::sighting::{Left, Scope, Site, has_seen};
use crate::extract::{Body, Caller, Name, Params, Reply, check_name, wait_ms};
use crate::failure::{Failure, Result};
use crate::handle::Handle;
use crate::{Api, reverts, rights, views};

/// What a step is to do, with an undo's key.
type Deed<'a> = (SweepAction, Option<&'a str>);

pub fn pending(doc: DocId, title: String) -> SweptDoc {
    let (runs, lifts, unsure, relies_on, kept, spots, error) = Default::default();
    let (doc, state) = (doc.to_string(), SweptState::Pending);
    SweptDoc {
        doc,
        title,
        state,
        revert: None,
        runs,
        lifts,
        unsure,
        relies_on,
        edits: 0,
        kept,
        spots,
        saved: false,
        after: None,
        error,
    }
}

pub fn failed(doc: SweptDoc, failure: Failure) -> SweptDoc {
    SweptDoc { state: SweptState::Failed, error: Some(*failure.0), ..doc }
}

pub async fn step(
    api: Api,
    caller: Caller,
    doc: DocId,
    name: Name,
    Params(read): Params<Read>,
    Body(request): Body<SweepStep>,
) -> Result<Reply<SweptDoc>> {
    let swept = take_step(&api, &caller, (doc, &read), &Plan::parse(&name.0)?, request).await?;
    Reply::written(swept.saved || swept.revert.is_none(), swept)
}

pub(super) async fn take_step(
    api: &Api,
    caller: &Caller,
    (doc, read): (DocId, &Read),
    plan: &Plan,
    request: SweepStep,
) -> Result<SweptDoc> {
    request.key.iter().try_for_each(|key| check_name("key", key))?;
    let mut handle = match &request.seen {
        Some(seen) => Handle::open_as_of(api, caller, doc, read, seen).await?,
        None => Handle::open(api.clone(), caller.clone(), doc, read).await?,
    };
    if !handle.with(|node, _| Ok(node.summary(doc).is_some_and(|it| it.filing.is_in(plan.matter)))).await?
        && request.action == SweepAction::Revert
    {
        return Err(Failure::new(Code::Forbidden, "this document is not in the sweep's matter"));
    }
    let scope = match &request.scope {
        Some(scope) => parse_scope(scope)?,
        None => plan.sightings(api).await?.iter().map(|sighting| sighting.of(doc)).collect(),
    };
    let saved = handle.gather_saved();
    let visit = Visit { handle: &handle, plan, scope, wait: wait_ms(request.wait_ms) };
    let swept = visit.make((request.action, request.key.as_deref())).await?;
    Ok(SweptDoc { after: saved.text(), ..swept })
}

struct Visit<'a> {
    handle: &'a Handle,
    plan: &'a Plan,
    scope: Scope,
    wait: u64,
}

/// The sweep's reverts in a document, by part, and the work that is left. There is one part, unless a replica made it
/// while it lacked some of the work, or more was taken on request.
type Progress = (Vec<Vec<ChangeId>>, Left);

impl Visit<'_> {
    /// A server that this replica could not ask may hold more of the author's work, and `error` then says so.
    async fn make(&self, (action, key): Deed<'_>) -> Result<SweptDoc> {
        let Self { handle, plan, .. } = self;
        // A dry run shows what its sender's sweep would take.
        if action != SweepAction::Look || !handle.caller.0.read_only {
            handle.require(retract_sync::Deed::TakeBack)?;
        }
        if action != SweepAction::Look {
            rights::require_taking_back(&handle.caller, &plan.author)?;
            if let Err(refusal) = plan.require_steering(&handle.caller) {
                return handle.read(|document| Ok(failed(pending(handle.doc, views::title(document)), refusal))).await;
            }
        }
        // One of the other replicas may have done this step already.
        let heard_all = self.catch_up(action).await?;
        let may_go_on = action == SweepAction::Undo && !self.call_off().await?;
        let mut swept = self.on_this_copy((action, key), heard_all).await?;
        let why = match action {
            SweepAction::Undo if may_go_on => {
                "a replica on which the sweep may still be at work is out of reach; undo it again"
            }
            SweepAction::Look | SweepAction::Revert if !heard_all => {
                "a replica that may hold more of this author's work is out of reach; resume the sweep"
            }
            _ => return Ok(swept),
        };
        swept.error.get_or_insert(*Failure::new(Code::Unavailable, why).0);
        Ok(swept)
    }

    /// Says whether every holder answered. Only taking work back needs every acceptance.
    async fn catch_up(&self, action: SweepAction) -> Result<bool> {
        let Self { handle, plan, wait, .. } = self;
        let since = handle.api.core.with(|node, _| node.moment());
        let mut work = plan.work();
        work.spares_accepted &= action == SweepAction::Revert;
        reverts::select(handle, RevertScope::Author(work), Default::default(), *wait).await?;
        Ok(handle.api.core.peek(|node| node.unheard(handle.doc, since).is_empty()))
    }

    /// Nothing is left once the sweep has been undone or called off here.
    fn progress(&self, node: &mut Node, now: Time) -> Result<Progress> {
        let (doc, keys) = (self.handle.doc, self.plan.keys());
        let is_restricted = node.summary(doc).is_some_and(|summary| summary.is_restricted());
        let holders = node.servers_holding(doc);
        let unharmed = holders.iter().copied().filter(|peer| node.has_lost_nothing(*peer)).collect();
        let silent = self.scope.iter().flat_map(|sighting| &sighting.silent).copied();
        let laptops = silent.filter(|peer| node.member(*peer).is_none_or(Member::is_laptop)).collect();
        let site = Site { holders, unharmed, laptops, is_restricted };
        node.read(now, doc, |document| {
            let is_over = match document.written_with(keys.of(0))? {
                Some(first) => last_toggle(document, first.run)?.1,
                None => document.written_with(keys.called_off())?.is_some(),
            };
            let done = keys.parts(document);
            let find = || Left::find(document, &self.plan.work(), &done.concat(), &self.scope, &site);
            let left = if is_over { Left::default() } else { find() };
            Ok((done, left))
        })?
    }

    /// The sweep may still be on its way to a document, so an undo leaves a note there that stops it. Says whether it is
    /// sure that this copy has every revert that the sweep will make.
    async fn call_off(&self) -> Result<bool> {
        let (handle, keys) = (self.handle, self.plan.keys());
        let note = handle.with(|node, now| {
            let (done, Left { take, unsure, is_behind }) = self.progress(node, now)?;
            let is_reviewer = rights::is_reviewer(&handle.caller);
            let is_needed =
                if done.is_empty() { !take.is_empty() || !unsure.is_empty() || is_behind } else { is_reviewer };
            if !is_needed {
                return Ok(node.read(now, handle.doc, |document| document.written_with(keys.called_off()))??);
            }
            // An offline laptop or a cut-off server can bring a revert at any time. An agent may not undo a person's.
            let (name, value) = keys.order_to_undo();
            let order = Vec::from_iter(is_reviewer.then_some((&name[..], &value[..])));
            let (signature, key) = (node.sign(now, &handle.caller.writer(), ""), Some(keys.called_off()));
            let note = node.write(now, handle.doc, |document| document.set_attributes(&order, &signature, key))?;
            // The undo of what is done builds on the note, and is waited for in its place.
            Ok(done.is_empty().then_some(note))
        });
        let Some(note) = note.await? else { return Ok(true) };
        handle.saved(note, self.wait).await?;
        // The note has gone out to every replica ahead of this question, so each answers with any revert that it made first.
        self.catch_up(SweepAction::Undo).await
    }

    /// Writes the next part, if there is work left to take.
    async fn take_back(&self) -> Result<Progress> {
        let Self { handle, plan, .. } = self;
        // An undo may have come meanwhile, and a part that another replica made may leave some of the work.
        loop {
            let write = |node: &mut Node, now| {
                let (done, left) = self.progress(node, now)?;
                let signature = node.sign(now, &handle.caller.writer(), &plan.reason);
                let (selection, key) = (plan.work().selection(left.take.clone()), Some(plan.keys().of(done.len())));
                let by = signature.clone();
                let make = move |document: &mut Document| document.revert(&selection, &by, key);
                let tried = (!left.take.is_empty()).then(|| reverts::write_in_a_hurry(node, now, handle.doc, &make));
                Ok((tried.transpose()?, (make, key, signature), (done, left)))
            };
            let (tried, (make, key, signature), (mut done, left)) = handle.with(write).await?;
            let Some(made) = tried else { return Ok((done, left)) };
            let Some(part) = made else {
                reverts::write_on_copy(handle, make, key).await?;
                handle.note_written();
                continue;
            };
            handle.note_written();
            if handle.read(|document| Ok(document.signature(part.run) == Some(&signature))).await? {
                done.push(vec![part]);
                return Ok((done, Left { take: Vec::new(), ..left }));
            }
        }
    }

    async fn on_this_copy(&self, (action, key): Deed<'_>, heard_all: bool) -> Result<SweptDoc> {
        let &Self { handle, plan, wait, .. } = self;
        rights::require_good_token(&handle.api, &handle.caller)?;
        let (done, Left { take, unsure, is_behind }) = match action {
            SweepAction::Revert => self.take_back().await?,
            _ => handle.with(|node, now| self.progress(node, now)).await?,
        };
        let mut whole: Option<SweptDoc> = None;
        for revert in done.into_iter().flatten() {
            let part = if action == SweepAction::Undo {
                undo(handle, revert.run, key, wait).await?
            } else {
                let saved = handle.saved(revert, wait).await?;
                swept(handle, revert.run, saved).await?
            };
            whole = Some(whole.into_iter().fold(part, |part, earlier| join(earlier, part)));
        }
        let is_left = |document: &mut Document| Ok(take.iter().any(|&name| !document.is_taken_back(name)));
        let swept = match (whole, action == SweepAction::Look && handle.read(is_left).await?) {
            (None, _) => match handle.read(|document| Ok(document.written_with(plan.keys().called_off())?)).await? {
                Some(note) => self.called_off(note).await?,
                None => unswept(handle, plan, take).await?,
            },
            (Some(whole), true) if whole.runs.is_empty() && whole.lifts.is_empty() => {
                unswept(handle, plan, take).await?
            }
            (Some(whole), true) => SweptDoc { state: SweptState::Pending, ..whole },
            (Some(whole), false) => {
                let check = |document: &mut Document| match action {
                    SweepAction::Undo => check_all_restored(document, plan, whole),
                    _ if is_undone(document, plan)? => check_all_restored(document, plan, whole),
                    _ => Ok(whole),
                };
                handle.read(check).await?
            }
        };
        // A copy that has yet to get what the sweep saw would ask about work that a fuller one knows to be selected.
        let unsure = if action == SweepAction::Undo || (is_behind && !heard_all) { &[] } else { &unsure[..] };
        let unsure =
            handle.read(|document| Ok(unsure.iter().filter_map(|&it| describe_unsure(document, it)).collect()));
        Ok(SweptDoc { unsure: unsure.await?, ..swept })
    }

    /// Lists what the sweep would have taken, or asked about.
    async fn called_off(&self, note: ChangeId) -> Result<SweptDoc> {
        let (handle, site) = (self.handle, Site::default());
        let spared = |document: &mut Document| {
            let Left { take, unsure, .. } = Left::find(document, &self.plan.work(), &[], &self.scope, &site);
            Ok(SweptDoc { relies_on: Vec::new(), ..describe_left(handle.doc, document, &[take, unsure].concat()) })
        };
        let saved = handle.saved(note, self.wait).await?;
        Ok(SweptDoc { state: SweptState::Restored, saved, ..handle.read(spared).await? })
    }
}

/// Reverts that were made at once on two replicas name many of the same runs.
fn join(mut whole: SweptDoc, part: SweptDoc) -> SweptDoc {
    let (runs, places): (BTreeSet<_>, BTreeSet<_>) =
        (whole.runs.iter().cloned().collect(), whole.kept.iter().map(|kept| kept.id.clone()).collect());
    let is_apart = part.runs.iter().all(|run| !runs.contains(run));
    whole.edits = if is_apart { whole.edits + part.edits } else { whole.edits.max(part.edits) };
    whole.runs.extend(part.runs.into_iter().filter(|run| !runs.contains(run)));
    let lifts: BTreeSet<_> = whole.lifts.iter().cloned().collect();
    whole.lifts.extend(part.lifts.into_iter().filter(|lift| !lifts.contains(lift)));
    whole.kept.extend(part.kept.into_iter().filter(|kept| !places.contains(&kept.id)));
    let marked: BTreeSet<_> = whole.spots.iter().flat_map(|spot| spot.ids.clone()).collect();
    whole.spots.extend(part.spots.into_iter().filter(|spot| !spot.ids.iter().all(|id| marked.contains(id))));
    whole.saved &= part.saved;
    if part.error.is_some() { SweptDoc { state: part.state, error: part.error, ..whole } } else { whole }
}

fn is_undone(document: &Document, plan: &Plan) -> Result<bool> {
    document.written_with(plan.keys().of(0))?.map_or(Ok(false), |first| Ok(last_toggle(document, first.run)?.1))
}

fn check_all_restored(document: &Document, plan: &Plan, whole: SweptDoc) -> Result<SweptDoc> {
    Ok(match plan.keys().parts(document).iter().flatten().try_for_each(|revert| check_restored(document, revert.run)) {
        Err(failure) if whole.error.is_none() => failed(whole, failure),
        _ => whole,
    })
}

async fn undo(handle: &Handle, revert: RunId, key: Option<&str>, wait: u64) -> Result<SweptDoc> {
    let key = key.map(|key| Key::new(handle.caller.author(), &format!("sweep undo {revert} {key}"), &[]));
    let look = |document: &mut Document| {
        let (latest, is_undone) = last_toggle(document, revert)?;
        let own = key.map_or(Vec::new(), |key| document.all_written_with(key));
        // A redo that has seen this very undo is someone's decision. Any other was there first, unknown to that copy.
        let is_overruled = own.iter().any(|&own| has_seen(document, latest, own) || document.is_taken_back(own.run));
        // A part that a cut-off peer made too must not lift what its retry had found taken back, and left.
        let only_cancels = latest.run == revert && document.copies_of(revert).last() != Some(&latest);
        Ok((latest, only_cancels, is_undone || is_overruled, key.filter(|_| own.is_empty())))
    };
    let (latest, only_cancels, is_done, key) = handle.read(look).await?;
    let change =
        if is_done { Ok(latest) } else { reverts::write_undo(handle, (latest.run, only_cancels), "", key, wait).await };
    let saved = match &change {
        Ok(change) => handle.saved(*change, wait).await?,
        Err(_) => false,
    };
    let swept = swept(handle, revert, saved).await?;
    Ok(match change {
        Ok(_) => swept,
        Err(failure) => failed(swept, failure),
    })
}

fn info(document: &Document, revert: RunId) -> Result<RevertInfo> {
    Ok(document.revert_info(revert).ok_or(retract_text::Error::UnknownRun(revert))?)
}

/// The end of the line of undos that starts at a revert, and whether that leaves the revert undone.
pub fn last_toggle(document: &Document, revert: RunId) -> Result<(ChangeId, bool)> {
    let mut undos: BTreeMap<RunId, Vec<RunId>> = BTreeMap::new();
    for undo in document.reverts().filter(|&undo| !document.is_taken_back(undo)) {
        document.undone_by_undo(undo).into_iter().for_each(|undone| undos.entry(undone).or_default().push(undo));
    }
    // Undos of one revert that were made at once are the same step, and any of them can have been undone in turn.
    let (mut step, mut is_undone) = (vec![revert], false);
    loop {
        let next: Vec<RunId> = step.iter().filter_map(|it| undos.remove(it)).flatten().collect();
        if next.is_empty() {
            return Ok((info(document, step[0])?.change, is_undone));
        }
        (step, is_undone) = (next, !is_undone);
    }
}

/// A revert or a restore that was made since is another reviewer's decision, which undoing the sweep does not overrule.
fn check_restored(document: &Document, revert: RunId) -> Result<()> {
    let own = info(document, revert)?;
    let in_force = in_force(document, if own.undoes.is_none() { &own.runs } else { &[] });
    // One that the sweep found standing is no new decision.
    let copies = document.copies_of(revert);
    let is_new = |other: &RevertInfo| !copies.iter().any(|&copy| has_seen(document, copy, other.change));
    let overrules = |other: &&RevertInfo| (other.whole || document.is_restore(other.revert)) && is_new(other);
    let Some(other) = in_force.iter().find(overrules) else { return Ok(()) };
    let (author, name) = (&other.signature.author, other.revert);
    Err(Failure::new(Code::Conflict, format!("{author} has taken this back again; to restore it, undo revert {name}")))
}

fn describe(doc: DocId, document: &Document, runs: &[RunId], lifts: &[RunId]) -> SweptDoc {
    SweptDoc {
        runs: runs.iter().map(RunId::to_string).collect(),
        lifts: lifts.iter().map(RunId::to_string).collect(),
        edits: runs.iter().filter_map(|&run| document.run(run)).map(|info| info.edits).sum(),
        ..pending(doc, views::title(document))
    }
}

/// For work that the sweep has yet to take.
fn describe_left(doc: DocId, document: &Document, work: &[RunId]) -> SweptDoc {
    let (gone, standing): (Vec<RunId>, Vec<RunId>) = work.iter().partition(|&&name| document.is_taken_back(name));
    let (lifts, runs): (Vec<RunId>, Vec<RunId>) = standing.iter().partition(|&&name| document.is_step(name));
    SweptDoc { relies_on: gone.iter().map(RunId::to_string).collect(), ..describe(doc, document, &runs, &lifts) }
}

fn describe_unsure(document: &Document, name: RunId) -> Option<Unsure> {
    let (begun, run) = (document.signature(name)?, document.run(name));
    let (label, edits) = (begun.label.clone(), run.as_ref().map_or(0, |run| run.edits));
    Some(Unsure { id: name.to_string(), is_revert: run.is_none(), label, started_ms: begun.time_ms, edits })
}

async fn unswept(handle: &Handle, plan: &Plan, work: Vec<RunId>) -> Result<SweptDoc> {
    let (doc, unit, subjects) = (handle.doc, handle.unit, work.clone());
    let selection = plan.work().selection(work.clone());
    let look = move |document: &mut Document| {
        let described = describe_left(doc, document, &work);
        if described.runs.is_empty() && described.lifts.is_empty() {
            return Ok(described);
        }
        let Preview { kept, spots, .. } = document.preview(&selection)?;
        Ok(with_marks(unit, described, Report { kept, spots, ..Report::default() }))
    };
    handle.review(&subjects, look).await
}

fn with_marks(unit: Unit, doc: SweptDoc, Report { kept, spots, .. }: Report) -> SweptDoc {
    let kept = kept.into_iter().map(|kept| views::kept(kept, unit)).collect();
    SweptDoc { kept, spots: views::spots(spots, &[], unit), ..doc }
}

/// The runs that a revert found taken back and now holds alone, or that its undo has restored.
fn left_to(document: &Document, own: &RevertInfo) -> Vec<RunId> {
    let is_back = |&&run: &&RunId| !document.is_step(run) && !document.is_taken_back(run);
    let restored = own.found.iter().filter(|_| document.is_taken_back(own.revert)).filter(is_back);
    own.holds.iter().chain(restored).copied().collect()
}

/// The restore of an earlier version cancels a revert, and takes back the same work in its place.
fn is_replaced(document: &Document, own: &RevertInfo) -> Result<bool> {
    let mut restores = document.holders_of(own.revert).into_iter().filter(|&step| document.is_restore(step));
    let holds_work = |restore: RunId| own.runs.iter().any(|&run| document.holders_of(run).contains(&restore));
    Ok(restores.any(holds_work) && !last_toggle(document, own.revert)?.1)
}

async fn swept(handle: &Handle, revert: RunId, saved: bool) -> Result<SweptDoc> {
    let (doc, unit) = (handle.doc, handle.unit);
    let look = move |document: &mut Document| {
        let own = info(document, revert)?;
        let left = BTreeSet::from_iter(left_to(document, &own));
        // Where the author had only made reverts, an earlier release's change was the undo of one.
        let (stands, mut runs, report) = match own.undoes {
            Some(_) => (own.undone_by.is_none(), Vec::new(), Report::default()),
            None if own.runs.is_empty() || document.is_retired(revert) => {
                (!last_toggle(document, revert)?.1, Vec::new(), document.report(revert)?)
            }
            None => (own.is_standing() || is_replaced(document, &own)?, own.runs, document.report(revert)?),
        };
        runs.extend(&left - &runs.iter().copied().collect());
        let swept = SweptDoc {
            state: if stands { SweptState::Reverted } else { SweptState::Restored },
            revert: Some(revert.to_string()),
            saved,
            ..describe(doc, document, &runs, &lifted_by(document, revert))
        };
        Ok(with_marks(unit, swept, report))
    };
    handle.review(&[revert], look).await
}
