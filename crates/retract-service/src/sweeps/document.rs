//! One document's part of a sweep, on one of its replicas.

use std::collections::{BTreeMap, BTreeSet};

use retract_api::{Code, Read, SweepAction, SweepStep, SweptDoc, SweptState};
use retract_sync::{AuthorWork, DocId, Ledger, Node, RevertScope, in_force, lifted_by};
use retract_text::{ChangeId, Document, Key, Preview, Report, RevertInfo, RunId, RunInfo, Selection, Unit};

use super::clocks::Order;
use super::plan::{Bound, Cut, Plan};
use crate::docs::write_attributes;
use crate::extract::{Body, Caller, Name, Params, Reply, check_name, wait_ms};
use crate::failure::{Failure, Result};
use crate::handle::Handle;
use crate::{Api, reverts, rights, views};

/// Of the runs that are in doubt.
const MOST_NAMED: usize = 20;

/// What a step is to do, with an undo's key.
type Deed<'a> = (SweepAction, Option<&'a str>);

pub fn pending(doc: DocId, title: String) -> SweptDoc {
    let (runs, lifts, relies_on, kept, spots, error) = Default::default();
    let (doc, state) = (doc.to_string(), SweptState::Pending);
    SweptDoc { doc, title, state, revert: None, runs, lifts, relies_on, edits: 0, kept, spots, saved: false, error }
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
    let handle = match &request.seen {
        Some(seen) => Handle::open_as_of(api, caller, doc, read, seen).await?,
        None => Handle::open(api.clone(), caller.clone(), doc, read).await?,
    };
    let bound = match (request.cut, request.only, request.until_ms) {
        (Some(cut), ..) => Bound::Cut(Cut::parse(&cut)?),
        (None, Some(ids), Some(until_ms)) => Bound::UntilAnd(until_ms, ids),
        (None, Some(only), None) => Bound::Only(only),
        (None, None, Some(until_ms)) => Bound::Until(until_ms),
        (None, None, None) => {
            let scope = plan.scope(&handle.api).await?;
            let clocks = scope.clocks(&handle.api.core.peek(Node::clock_ledger));
            scope.bound(handle.doc, &clocks).unwrap_or(Bound::Only(Vec::new()))
        }
    };
    visit(&handle, plan, &bound, (request.action, request.key.as_deref()), wait_ms(request.wait_ms)).await
}

/// A server that this replica could not ask may hold more of the author's work, and `error` then says so.
async fn visit(handle: &Handle, plan: &Plan, bound: &Bound, (action, key): Deed<'_>, wait: u64) -> Result<SweptDoc> {
    if action != SweepAction::Look {
        rights::require_taking_back(&handle.caller, &plan.author)?;
        if let Err(refusal) = plan.require_steering(&handle.caller) {
            return handle.read(|document| Ok(failed(pending(handle.doc, views::title(document)), refusal))).await;
        }
    }
    let (mut work, since) = (plan.work(bound)?, handle.api.core.with(|node, _| node.moment()));
    // Selecting catches up with the other replicas, one of which may have done this step already.
    reverts::select(handle, RevertScope::Author(work.clone()), Default::default(), wait).await?;
    let heard_all = handle.api.core.peek(|node| node.unheard(handle.doc, since).is_empty());
    if let (Bound::UntilAnd(time_ms, _), Some(only)) = (bound, &mut work.only) {
        let (early, all) = (plan.work(&Bound::Until(*time_ms))?, plan.work(&Bound::Until(u64::MAX))?);
        let unlisted = |document: &mut Document| {
            // The list leaves out what others have taken back, and the sweep relies on their reverts.
            let mut gone = all.runs(document);
            gone.retain(|&run| document.is_taken_back(run));
            Ok([early.runs(document), early.lifts(document), gone].concat())
        };
        only.extend(handle.read(unlisted).await?);
    }
    let (widest, ledger) = (work.clone(), handle.api.core.peek(Node::clock_ledger));
    if let Bound::Cut(cut) = bound {
        let select = |document: &mut Document| {
            let earlier = cut.select(document, &plan.author, &ledger, Order::Earlier);
            let dates = earlier.iter().filter_map(|run| Some(document.signature(*run)?.time_ms));
            Ok((dates.max().unwrap_or(0).min(widest.until_ms), Some(earlier)))
        };
        (work.until_ms, work.only) = handle.read(select).await?;
    }
    let may_go_on = action == SweepAction::Undo && !call_off(handle, plan, &work, wait).await?;
    let mut swept = visit_this_copy(handle, plan, work.clone(), (action, key), wait).await?;
    if let Bound::Cut(cut) = bound
        && action != SweepAction::Undo
        && let Some(doubt) = handle.read(|document| doubt(document, plan, (cut, &ledger), &widest)).await?
    {
        return Ok(failed(swept, doubt));
    }
    if may_go_on {
        let why = "a replica on which the sweep may still be at work is out of reach; undo it again";
        swept.error.get_or_insert(*Failure::new(Code::Unavailable, why).0);
    }
    let why = match action {
        SweepAction::Look | SweepAction::Revert if !heard_all => {
            "a replica that may hold more of this author's work is out of reach"
        }
        SweepAction::Revert if !others_are_saved(handle, plan, &work, wait).await? => {
            "another revert of this author's work is on one machine only"
        }
        _ => return Ok(swept),
    };
    swept.error.get_or_insert(*Failure::new(Code::Unavailable, format!("{why}; resume the sweep")).0);
    Ok(swept)
}

/// The sweep may still be on its way to a document, so an undo leaves a note there that stops it. Says whether it is
/// sure that this copy has every revert that the sweep will make.
async fn call_off(handle: &Handle, plan: &Plan, work: &AuthorWork, wait: u64) -> Result<bool> {
    let note = handle.with(|node, now| {
        let read = |it: &mut Document| {
            Ok::<_, Failure>((
                progress(it, plan, work, Some(handle.caller.author()))?,
                it.written_with(plan.keys().called_off())?,
            ))
        };
        Ok(match node.read(now, handle.doc, read)?? {
            ((done, Some(_)), _) if done.is_empty() => {
                // An offline laptop can bring a revert at any time. An agent may not undo a person's.
                let (name, value) = plan.keys().order_to_undo();
                let order = Vec::from_iter(rights::is_reviewer(&handle.caller).then_some((&name[..], &value[..])));
                Some(write_attributes(node, now, handle, &order, Some(plan.keys().called_off()))?)
            }
            (_, note) => note,
        })
    });
    let Some(note) = note.await? else { return Ok(true) };
    handle.saved(note, wait).await?;
    // The note has gone out to every replica ahead of this question, so each answers with any revert that it made first.
    let since = handle.api.core.with(|node, _| node.moment());
    reverts::select(handle, RevertScope::Author(work.clone()), Default::default(), wait).await?;
    Ok(handle.api.core.peek(|node| node.unheard(handle.doc, since).is_empty()))
}

/// Names the work that the sweep leaves because it may be later, and that keeps it from being complete.
fn doubt(
    document: &Document,
    plan: &Plan,
    (cut, ledger): (&Cut, &Ledger),
    work: &AuthorWork,
) -> Result<Option<Failure>> {
    let doubted = AuthorWork { only: Some(cut.select(document, &plan.author, ledger, Order::InDoubt)), ..work.clone() };
    Ok(progress(document, plan, &doubted, None)?.1.map(|left| {
        let all = [runs_in_effect(document, &left), left.lifts(document)].concat();
        let mut names: Vec<String> = all.iter().take(MOST_NAMED).map(RunId::to_string).collect();
        names.extend((all.len() > MOST_NAMED).then(|| format!("{} more", all.len() - MOST_NAMED)));
        let why = "no clock can tell whether this work began before the sweep, so it stays";
        Failure::new(
            Code::Conflict,
            format!("{why}: {}; revert what is earlier, or start another sweep", names.join(", ")),
        )
    }))
}

/// A sweep leaves out what others have taken back already, so it is complete only once their reverts are saved too.
async fn others_are_saved(handle: &Handle, plan: &Plan, work: &AuthorWork, wait: u64) -> Result<bool> {
    let relied_on = |document: &mut Document| {
        let own: BTreeSet<RunId> = plan.keys().parts(document).iter().flatten().map(|change| change.run).collect();
        let reverts = BTreeSet::from_iter(work.all(document).into_iter().flat_map(|run| document.reverts_of(run)));
        Ok(reverts.difference(&own).filter_map(|it| Some(document.revert_info(*it)?.change)).collect::<Vec<_>>())
    };
    let waits = handle.read(relied_on).await?.into_iter().map(|change| handle.saved(change, wait));
    Ok(futures_util::future::try_join_all(waits).await?.into_iter().all(|saved| saved))
}

async fn visit_this_copy(
    handle: &Handle,
    plan: &Plan,
    work: AuthorWork,
    (action, key): Deed<'_>,
    wait: u64,
) -> Result<SweptDoc> {
    rights::require_good_token(&handle.api, &handle.caller)?;
    if action == SweepAction::Revert {
        write_if_slow(handle, plan, &work).await?;
    }
    let joiner = (action == SweepAction::Revert).then(|| handle.caller.author());
    let written = handle.with(|node, now| {
        let (mut done, left) = node.read(now, handle.doc, |document| progress(document, plan, &work, joiner))??;
        match left {
            Some(left) if action == SweepAction::Revert => {
                let (signature, key) =
                    (node.sign(now, &handle.caller.writer(), &plan.reason), plan.keys().of(done.len()));
                let selection = Selection::Author(node.read(now, handle.doc, |document| left.all(document))?);
                done.push(vec![node.revert(
                    now,
                    handle.doc,
                    &selection,
                    &Default::default(),
                    (&signature, Some(key)),
                )?]);
                Ok((done, None))
            }
            left => Ok((done, left)),
        }
    });
    let (done, left) = written.await?;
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
    match (whole, left.filter(|_| action == SweepAction::Look)) {
        (None, _) => match handle.read(|document| Ok(document.written_with(plan.keys().called_off())?)).await? {
            Some(note) => {
                let runs =
                    |it: &mut Document| Ok(describe(handle.doc, it, &runs_in_effect(it, &work), &work.lifts(it)));
                let saved = handle.saved(note, wait).await?;
                Ok(SweptDoc { state: SweptState::Restored, saved, ..handle.read(runs).await? })
            }
            None => unswept(handle, work).await,
        },
        (Some(whole), Some(left)) if whole.runs.is_empty() && whole.lifts.is_empty() => unswept(handle, left).await,
        (Some(whole), Some(_)) => Ok(SweptDoc { state: SweptState::Pending, ..whole }),
        (Some(whole), None) => {
            let check = |document: &mut Document| match action {
                SweepAction::Undo => check_all_restored(document, plan, whole),
                SweepAction::Look if is_undone(document, plan)? => check_all_restored(document, plan, whole),
                _ => Ok(whole),
            };
            handle.read(check).await
        }
    }
}

/// Makes the next part on a copy, if planning it would hold up the event loop.
async fn write_if_slow(handle: &Handle, plan: &Plan, work: &AuthorWork) -> Result<()> {
    let next = |document: &mut Document| {
        let (done, left) = progress(document, plan, work, Some(handle.caller.author()))?;
        Ok(left.map(|left| (Selection::Author(left.all(document)), plan.keys().of(done.len()))))
    };
    if let Some((selection, key)) = handle.read(next).await?
        && reverts::write_if_slow(handle, &selection, &Default::default(), &plan.reason, Some(key)).await?.is_some()
    {
        handle.note_written();
    }
    Ok(())
}

/// The sweep's reverts in a document, by part, and the work that is left.
///
/// There is one, unless a replica made it while it lacked some of the work. That is then the next part. Others' reverts
/// that are yet to be joined count as work only for a `joiner`.
fn progress(
    document: &Document,
    plan: &Plan,
    work: &AuthorWork,
    joiner: Option<&str>,
) -> Result<(Vec<Vec<ChangeId>>, Option<AuthorWork>)> {
    let to_join = || joiner.map_or(Vec::new(), |_| taken_back(document, work));
    let Some(first) = document.written_with(plan.keys().of(0))? else {
        let is_none = document.written_with(plan.keys().called_off())?.is_some()
            || (runs_in_effect(document, work).is_empty() && work.lifts(document).is_empty() && to_join().is_empty());
        return Ok((Vec::new(), (!is_none).then(|| work.clone())));
    };
    let done = plan.keys().parts(document);
    let mut missed = missed_by(document, &done.concat(), work);
    missed.extend(unseen_by(document, &done.concat(), to_join()));
    let goes_on = !missed.is_empty() && !last_toggle(document, first.run)?.1;
    Ok((done, goes_on.then(|| AuthorWork { only: Some(missed), ..work.clone() })))
}

fn has_seen(document: &Document, one: ChangeId, other: ChangeId) -> bool {
    document.includes(&one.into(), &other.into()) == Ok(true)
}

/// Of some runs, those that none of these reverts had seen, and that had seen none of them.
fn unseen_by(document: &Document, parts: &[ChangeId], mut runs: Vec<RunId>) -> Vec<RunId> {
    let is_apart = |one, other| !has_seen(document, one, other) && !has_seen(document, other, one);
    let has_raced = |first: ChangeId| parts.iter().all(|&part| is_apart(part, first));
    let first = |run| document.run(run).map_or_else(|| Some(document.revert_info(run)?.change), |it| it.first);
    runs.retain(|&run| first(run).is_some_and(has_raced));
    runs
}

/// Of the runs that are in effect and the reverts that could be lifted, those that these reverts have not dealt with.
pub fn missed_by(document: &Document, parts: &[ChangeId], work: &AuthorWork) -> BTreeSet<RunId> {
    let (mut runs, mut lifts) = (runs_in_effect(document, work), work.lifts(document));
    // Whatever its date says.
    let is_later = |change: ChangeId| parts.iter().any(|&part| has_seen(document, change, part));
    let named: BTreeSet<RunId> =
        parts.iter().filter_map(|it| document.revert_info(it.run)).flat_map(|it| it.runs).collect();
    let is_missed = |info: RunInfo| {
        let undos = info.reverts.iter().filter_map(|&step| document.revert_info(step)).filter(|it| !it.takes_back);
        let undos: Vec<ChangeId> = undos.map(|it| it.change).collect();
        let has_raced = |undo: &ChangeId| !parts.iter().any(|&part| has_seen(document, part, *undo));
        // A later undo is someone's decision, which stands.
        info.first.is_some_and(|first| !is_later(first))
            && !undos.iter().any(|&undo| is_later(undo))
            && (!named.contains(&info.run) || undos.iter().any(has_raced))
    };
    runs.retain(|&run| document.run(run).is_some_and(is_missed));
    let lifted: BTreeSet<RunId> = parts.iter().flat_map(|part| lifted_by(document, part.run)).collect();
    lifts.retain(|&step| !lifted.contains(&step) && document.revert_info(step).is_some_and(|it| !is_later(it.change)));
    runs.into_iter().chain(lifts).collect()
}

/// The runs and steps that others have taken back already.
fn taken_back(document: &Document, work: &AuthorWork) -> Vec<RunId> {
    work.all(document).into_iter().filter(|&it| document.is_taken_back(it)).collect()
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
        let is_overruled = own.iter().any(|&own| document.includes(&latest.into(), &own.into()) == Ok(true));
        Ok((latest, is_undone || is_overruled, key.filter(|_| own.is_empty())))
    };
    let (latest, is_done, key) = handle.read(look).await?;
    let change = if is_done { Ok(latest) } else { reverts::write_undo(handle, latest.run, "", key, wait).await };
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
fn last_toggle(document: &Document, revert: RunId) -> Result<(ChangeId, bool)> {
    let mut undos: BTreeMap<RunId, Vec<RunId>> = BTreeMap::new();
    for undo in document.reverts() {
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

/// A revert that was made since is another reviewer's decision, which undoing the sweep does not overrule.
fn check_restored(document: &Document, revert: RunId) -> Result<()> {
    let own = info(document, revert)?;
    let in_force = in_force(document, if own.undoes.is_none() { &own.runs } else { &[] });
    // One that the sweep found standing is no new decision.
    let is_new = |other: &RevertInfo| document.includes(&own.change.into(), &other.change.into()) != Ok(true);
    let Some(other) = in_force.iter().find(|other| other.whole && is_new(other)) else { return Ok(()) };
    let (author, name) = (&other.signature.author, other.revert);
    Err(Failure::new(Code::Conflict, format!("{author} has taken this back again; to restore it, undo revert {name}")))
}

fn runs_in_effect(document: &Document, work: &AuthorWork) -> Vec<RunId> {
    let mut runs = work.runs(document);
    let has_work = |run| document.run(run).is_some_and(|it| it.edits > 0 || it.closed_ms.is_none());
    runs.retain(|&run| !document.is_taken_back(run) && has_work(run));
    runs
}

fn describe(doc: DocId, document: &Document, runs: &[RunId], lifts: &[RunId]) -> SweptDoc {
    SweptDoc {
        runs: runs.iter().map(RunId::to_string).collect(),
        lifts: lifts.iter().map(RunId::to_string).collect(),
        edits: runs.iter().filter_map(|&run| document.run(run)).map(|info| info.edits).sum(),
        ..pending(doc, views::title(document))
    }
}

async fn unswept(handle: &Handle, work: AuthorWork) -> Result<SweptDoc> {
    let (doc, unit, runs) = (handle.doc, handle.unit, handle.read(|it| Ok(runs_in_effect(it, &work))).await?);
    let look = move |document: &mut Document| {
        let mut described = describe(doc, document, &runs_in_effect(document, &work), &work.lifts(document));
        described.relies_on = taken_back(document, &work).iter().map(RunId::to_string).collect();
        if described.runs.is_empty() {
            return Ok(described);
        }
        let Preview { kept, spots, .. } = document.preview(&Selection::Author(work.all(document)))?;
        Ok(with_marks(unit, described, Report { kept, spots, ..Report::default() }))
    };
    handle.review(&runs, look).await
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

async fn swept(handle: &Handle, revert: RunId, saved: bool) -> Result<SweptDoc> {
    let (doc, unit) = (handle.doc, handle.unit);
    let look = move |document: &mut Document| {
        let own = info(document, revert)?;
        let left = BTreeSet::from_iter(left_to(document, &own));
        // Where the author had only made reverts, an earlier release's change was the undo of one.
        let (stands, mut runs, report) = match own.undoes {
            Some(_) => (own.undone_by.is_none(), Vec::new(), Report::default()),
            None if own.runs.is_empty() => (!last_toggle(document, revert)?.1, Vec::new(), document.report(revert)?),
            None => (own.is_standing(), own.runs, document.report(revert)?),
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
