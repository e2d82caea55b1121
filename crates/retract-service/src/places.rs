//! The places that reverts left alone, which stay marked for everyone until someone settles them.

use retract_api::{Code, Place, Places, Settle, Settled, Settlement};
use retract_sync::Node;
use retract_text::{Action, ChangeId, Document, Hunk, Key, Patience, Refusal, Report, Size, Unit, Version};
use rustc_hash::FxHashMap;

use super::extract::{Body, Name, Reply, check_name, parse_version, wait_ms};
use super::failure::{Failure, Result};
use super::handle::Handle;
use super::once::Keyed;
use super::reading::Outlined;
use super::{rights, views};

pub async fn list(handle: Handle) -> Result<Reply<Places>> {
    let unit = handle.unit;
    if let Some((all, version, text)) = glance(&handle).await? {
        return handle
            .compute(text.work(), move || Reply::ok(describe(Outlined::new(version, text.page()?), all, unit)))
            .await?;
    }
    let on_copy = move |copy: &mut Document| Reply::ok(describe(Outlined::of(copy)?, copy.places(), unit));
    handle.study(on_copy).await
}

/// The places with their version and text, if short turns of the event loop are enough to find them.
async fn glance(handle: &Handle) -> Result<Option<(Report, String, crate::word::Source)>> {
    // A pass over a big document takes too long for one turn, and so would copying it.
    let Some(mut search) = handle.glance(Document::has_heavy_places, |it| Ok(it.begin_search())).await? else {
        return Ok(None);
    };
    loop {
        match handle.glance(|_| false, |document| Ok(document.search_on(&mut search))).await? {
            Some(true) => handle.api.core.host().yield_now().await,
            Some(false) => break,
            None => return Ok(None),
        }
    }
    let look = |it: &mut Document| Ok((it.places_after(search)?, it.version().to_string(), handle.source(it)?));
    handle.glance(|_| false, look).await
}

fn describe(Outlined { version, text, outline }: Outlined, report: Report, unit: Unit) -> Places {
    let mut homes = FxHashMap::default();
    for spot in &report.spots {
        let passage = spot.passage.clone().map(|passage| {
            let clauses = views::clauses_at(&outline, passage.at.chars as usize);
            text.passage(passage, clauses, unit)
        });
        homes.extend(spot.ids.iter().map(|id| (id.as_str(), (spot.revert, passage.clone()))));
    }
    let place = |kept: retract_text::Kept| {
        let (revert, passage) = homes.remove(kept.id.as_str()).unwrap_or_default();
        Place { kept: views::kept(kept, unit), revert: revert.map_or_else(String::new, |it| it.to_string()), passage }
    };
    let places = report.kept.into_iter().map(place).collect();
    let check = report.check.into_iter().map(|check| views::check(check, unit)).collect();
    Places { version, places, check, spots: views::spots(report.spots, &outline, unit) }
}

pub async fn settle(handle: Handle, Name(place): Name, Body(request): Body<Settle>) -> Result<Reply<Settled>> {
    check_name("place", &place)?;
    match request.action {
        Settlement::Leave => {}
        Settlement::Keep => rights::require_overruling(&handle.caller)?,
        Settlement::Restore | Settlement::Remove => rights::require_deleting_corrections(&handle.caller)?,
    }
    let key = handle.caller.key(request.key.as_deref(), &("settle", &place, request.action, request.whole_spot))?;
    let previewed = request.previewed.as_deref().map(|version| parse_version("previewed", version)).transpose()?;
    if let Some(previewed) = &previewed {
        handle.await_version(previewed, wait_ms(request.wait_ms)).await?;
    }
    let wait = wait_ms(request.wait_ms);
    // The first release stored its keys without `whole_spot`.
    let stored = handle.caller.key(request.key.as_deref(), &("settle", &place, request.action))?;
    let key = if !request.whole_spot && matches!(handle.first_copy(stored).await, Ok(Some(_))) { stored } else { key };
    let write = write(&handle, place, (views::action(request.action), request.whole_spot), previewed, key);
    let change = handle.once(Keyed::Copied(key), wait, write).await?.change();
    let (change, saved) = handle.saved_copy(change, wait).await?;
    let (version, revert) = (Version::from(change).to_string(), change.run.to_string());
    let lost = move |document: &mut Document| match document.revert_info(change.run) {
        Some(_) => Ok((
            views::outvoted(document, document.report(change.run)?.outvoted),
            views::overruled_by(document, change.run),
        )),
        // A settlement of the first release is no vote.
        None => Ok((Vec::new(), None)),
    };
    let (outvoted, overruled_by) = handle.review(&[change.run], lost).await?;
    Reply::written(saved, Settled { version, saved, revert, outvoted, overruled_by })
}

/// Where finding the place would hold up typing, the change is made on a copy. It is then as if made on another peer.
async fn write(
    handle: &Handle,
    place: String,
    how: (Action, bool),
    previewed: Option<Version>,
    key: Option<Key>,
) -> Result<ChangeId> {
    let is_far = |document: &Document| previewed.as_ref().is_some_and(|version| document.is_far_back(version));
    let is_heavy = handle.read(|document| Ok(document.has_heavy_places() || is_far(document))).await?;
    let plan = move |document: &mut Document| {
        match &previewed {
            Some(previewed) => require_unchanged(document, &place, how.0, previewed)?,
            None => require_harmless(document, &place, how.0)?,
        }
        document.plan(&place, how.0, how.1).map_err(refusal)
    };
    let sign = |node: &mut Node, now| node.sign(now, &handle.caller.writer(), "");
    let write = |node: &mut Node, now| {
        let brief = |document: &mut Document| Patience::BRIEF.review(|| plan(document));
        let Some(plan) = node.read(now, handle.doc, brief)?.transpose()? else { return Ok(None) };
        let signature = sign(node, now);
        Ok(Some(node.write_revert(now, handle.doc, |document| document.settle(plan, &signature, key))?))
    };
    if !is_heavy && let Some(made) = handle.with(write).await? {
        return Ok(made);
    }
    let signature = handle.with(|node, now| Ok(sign(node, now))).await?;
    let drafted = handle.on_copy(move |copy| plan(copy).and_then(|plan| Ok(copy.settle(plan, &signature, key)?)));
    handle.adopt(drafted.await?, key).await
}

/// Refuses if anything was written or deleted in what the action would decide, or at its edge.
fn require_unchanged(document: &mut Document, place: &str, action: Action, previewed: &Version) -> Result<()> {
    let hunks = document.hunks_since(previewed)?;
    let Some(spot) = (!hunks.is_empty()).then(|| document.spot(place)).flatten() else { return Ok(()) };
    let passage = spot.passage.as_ref().filter(|_| action != Action::Leave).map(|passage| (passage.at, passage.len));
    let mut growth = Size::default();
    for Hunk { at, removed, inserted } in hunks {
        let (start, end) = (at + growth, at + growth + Size::of(&inserted));
        growth = growth + Size::of(&inserted) - Size::of(&removed);
        let touches = |(at, len): (Size, Size)| at.chars <= end.chars && start.chars <= (at + len).chars;
        if passage.into_iter().chain([(spot.at, spot.len)]).any(touches) {
            let message = "nothing was settled, because this place has been edited since you read it; read it again";
            return Err(Failure::new(Code::Conflict, message));
        }
    }
    Ok(())
}

/// Refuses an action that deletes others' words. A long passage's outcome is not listed, so it is taken to.
fn require_harmless(document: &mut Document, place: &str, action: Action) -> Result<()> {
    let deletes = matches!(action, Action::Remove | Action::Restore);
    let Some(spot) = deletes.then(|| document.spot(place)).flatten() else { return Ok(()) };
    match spot.outcomes.iter().find(|outcome| outcome.action == action) {
        Some(outcome) => rights::require_no_unseen_words(outcome.removes.iter().map(|(author, _)| author)),
        None => rights::require_no_unseen_words(&spot.by),
    }
}

fn refusal(refusal: Refusal) -> Failure {
    Failure::new(if refusal == Refusal::NoSuchPlace { Code::NotFound } else { Code::Conflict }, refusal.to_string())
}
