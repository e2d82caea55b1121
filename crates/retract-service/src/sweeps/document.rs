//! One document's part of a sweep, on one of its replicas.

use std::collections::BTreeMap;

use retract_api::{Code, SweepAction, SweepStep, SweptDoc, SweptState};
use retract_sync::{AuthorWork, DocId, Target, lifted_by, reverts_in_force};
use retract_text::{ChangeId, Document, RevertInfo, RunId};

use super::plan::{Bound, Plan};
use crate::extract::{Body, Name, Reply, wait_ms};
use crate::failure::{Failure, Result};
use crate::handle::Handle;
use crate::{reverts, rights, views};

pub fn pending(doc: DocId, title: String) -> SweptDoc {
    let (runs, lifts, kept) = Default::default();
    let (doc, state) = (doc.to_string(), SweptState::Pending);
    SweptDoc { doc, title, state, revert: None, runs, lifts, edits: 0, kept, saved: false, error: None }
}

pub fn failed(doc: SweptDoc, failure: Failure) -> SweptDoc {
    SweptDoc { state: SweptState::Failed, error: Some(*failure.0), ..doc }
}

pub async fn step(handle: Handle, name: Name, Body(request): Body<SweepStep>) -> Result<Reply<SweptDoc>> {
    let plan = Plan::parse(&name.0)?;
    let bound = match (request.only, request.until_ms) {
        (Some(only), _) => Bound::Only(only),
        (None, Some(until_ms)) => Bound::Until(until_ms),
        (None, None) => plan.scope(&handle.api).await?.bound(handle.doc).unwrap_or(Bound::Only(Vec::new())),
    };
    let swept = visit(&handle, &plan, &bound, request.action, wait_ms(request.wait_ms)).await?;
    Reply::written(swept.saved || swept.revert.is_none(), swept)
}

pub async fn visit(handle: &Handle, plan: &Plan, bound: &Bound, action: SweepAction, wait: u64) -> Result<SweptDoc> {
    if action != SweepAction::Look {
        rights::require_taking_back(&handle.caller, &plan.author)?;
    }
    let work = plan.work(bound)?;
    // Selecting catches up with the other replicas, one of which may have done this step already.
    reverts::select(handle, Target::Author(work.clone()), wait).await?;
    rights::require_good_token(&handle.api, &handle.caller)?;
    let written = handle.with(|node, now| {
        let (earlier, is_idle) = node.read(now, handle.doc, |document| {
            (
                document.written_with(plan.key()),
                runs_in_effect(document, &work).is_empty() && work.lifts(document).is_empty(),
            )
        })?;
        match earlier? {
            None if action == SweepAction::Revert && !is_idle => {
                let signature = node.sign(now, &handle.caller.writer(), &plan.reason);
                Ok(Some(node.take_back(now, handle.doc, (&work, &Default::default()), &signature, Some(plan.key()))?))
            }
            earlier => Ok(earlier),
        }
    });
    let Some(revert) = written.await? else { return handle.read(|document| unswept(handle, document, &work)).await };
    if action == SweepAction::Undo {
        return undo(handle, revert.run, wait).await;
    }
    let saved = handle.saved(revert, wait).await?;
    handle.read(|document| swept(handle, document, revert.run, saved)).await
}

async fn undo(handle: &Handle, revert: RunId, wait: u64) -> Result<SweptDoc> {
    let (latest, is_undone) = handle.read(|document| last_toggle(document, revert)).await?;
    let change = if is_undone { Ok(latest) } else { reverts::write_undo(handle, latest.run, "", None, wait).await };
    let saved = match &change {
        Ok(change) => handle.saved(*change, wait).await?,
        Err(_) => false,
    };
    let describe = |document: &mut Document| {
        let swept = swept(handle, document, revert, saved)?;
        Ok(match change.and_then(|_| check_restored(document, revert)) {
            Ok(()) => swept,
            Err(failure) => failed(swept, failure),
        })
    };
    handle.read(describe).await
}

fn info(document: &Document, revert: RunId) -> Result<RevertInfo> {
    Ok(document.revert_info(revert).ok_or(retract_text::Error::UnknownRun(revert))?)
}

/// The end of the line of undos that starts at a revert, and whether that leaves the revert undone.
fn last_toggle(document: &Document, revert: RunId) -> Result<(ChangeId, bool)> {
    let first = info(document, revert)?;
    let mut undos: BTreeMap<RunId, Vec<ChangeId>> = BTreeMap::new();
    let related = first.runs.first().into_iter().flat_map(|&run| document.reverts_of(run));
    for undo in related.filter_map(|other| document.revert_info(other)) {
        undo.undoes.into_iter().for_each(|undone| undos.entry(undone).or_default().push(undo.change));
    }
    // Undos of one revert that were made at once are the same step, and any of them can have been undone in turn.
    let (mut step, mut is_undone) = (vec![first.change], false);
    loop {
        let next: Vec<ChangeId> = step.iter().filter_map(|change| undos.remove(&change.run)).flatten().collect();
        if next.is_empty() {
            return Ok((step[0], is_undone));
        }
        (step, is_undone) = (next, !is_undone);
    }
}

/// A revert that was made since is another reviewer's decision, which undoing the sweep does not overrule.
fn check_restored(document: &Document, revert: RunId) -> Result<()> {
    let own = info(document, revert)?;
    let runs = own.runs.iter().filter(|_| own.undoes.is_none());
    let Some(other) = runs.flat_map(|&run| reverts_in_force(document, run)).find(|other| other.whole) else {
        return Ok(());
    };
    let (author, name) = (other.signature.author, other.revert);
    Err(Failure::new(Code::Conflict, format!("{author} has taken this back again; to restore it, undo revert {name}")))
}

fn runs_in_effect(document: &Document, work: &AuthorWork) -> Vec<RunId> {
    let mut runs = work.runs(document);
    runs.retain(|&run| document.run(run).is_some_and(|it| !it.reverted && (it.edits > 0 || it.closed_ms.is_none())));
    runs
}

fn describe(handle: &Handle, document: &Document, runs: &[RunId], lifts: &[RunId]) -> SweptDoc {
    SweptDoc {
        runs: runs.iter().map(RunId::to_string).collect(),
        lifts: lifts.iter().map(RunId::to_string).collect(),
        edits: runs.iter().filter_map(|&run| document.run(run)).map(|info| info.edits).sum(),
        ..pending(handle.doc, views::title(document))
    }
}

fn unswept(handle: &Handle, document: &mut Document, work: &AuthorWork) -> Result<SweptDoc> {
    let described = describe(handle, document, &runs_in_effect(document, work), &work.lifts(document));
    let kept = if described.runs.is_empty() { Vec::new() } else { work.preview(document, &Default::default())?.kept };
    Ok(SweptDoc { kept: kept.into_iter().map(|kept| views::kept(kept, handle.unit)).collect(), ..described })
}

fn swept(handle: &Handle, document: &Document, revert: RunId, saved: bool) -> Result<SweptDoc> {
    let own = info(document, revert)?;
    // Where the author had only made reverts, the sweep's change is the lifting of one.
    let (stands, runs, kept) = match own.undoes {
        Some(_) => (own.undone_by.is_none(), Vec::new(), Vec::new()),
        None => (
            own.reverted,
            own.runs,
            document.report(revert)?.kept.into_iter().map(|kept| views::kept(kept, handle.unit)).collect(),
        ),
    };
    Ok(SweptDoc {
        state: if stands { SweptState::Reverted } else { SweptState::Restored },
        revert: Some(revert.to_string()),
        kept,
        saved,
        ..describe(handle, document, &runs, &lifted_by(document, revert))
    })
}
