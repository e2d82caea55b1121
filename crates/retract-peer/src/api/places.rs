//! The places that reverts left alone, which stay marked for everyone until someone settles them.

use std::collections::{BTreeSet, HashSet};

use retract_api::{Code, Place, Places, Receipt, Settle, Settlement};
use retract_sync::{EditRequest, Node};
use retract_text::{Document, Kept, KeptKind, Key, Passage, RunId, Splice, Unit, Version};

use super::docs::write_attributes;
use super::edits;
use super::extract::{Body, Name, Reply, check_name, wait_ms};
use super::failure::{Failure, Result};
use super::handle::Handle;
use super::reading::Outlined;
use super::views::{self, SETTLED};

/// Each standing revert's report is worked out afresh. Past this many reverts, that is done on a copy.
const FEW_REVERTS: usize = 4;

struct Unsettled {
    kept: Kept,
    revert: RunId,
    passage: Option<Passage>,
}

/// In document order. Reverts that name the same whole runs share a report, so only the first of them is asked.
fn unsettled(document: &Document, reverts: impl Iterator<Item = RunId>) -> Result<Vec<Unsettled>> {
    let standing = reverts.filter_map(|revert| document.revert_info(revert)).filter(views::is_standing);
    let mut whole = BTreeSet::new();
    let reverts: Vec<_> = standing.filter(|info| !info.whole || whole.insert(info.runs.clone())).collect();
    let (mut places, mut seen) = (Vec::new(), HashSet::new());
    for info in reverts {
        let mut report = document.report(info.revert)?;
        report.retain(|kept| {
            document.attribute(&format!("{SETTLED}{}", kept.id)).is_none() && seen.insert(kept.id.clone())
        });
        if report.is_empty() {
            continue;
        }
        let mut passages = Vec::new();
        for run in info.runs {
            passages.extend(document.redline(run)?);
        }
        places.extend(report.into_iter().map(|kept| {
            let holds =
                |passage: &&Passage| (passage.at.chars..=(passage.at + passage.len).chars).contains(&kept.at.chars);
            Unsettled { passage: passages.iter().find(holds).cloned(), revert: info.revert, kept }
        }));
    }
    places.sort_by_key(|place| place.kept.at);
    Ok(places)
}

async fn has_many_reverts(handle: &Handle) -> Result<bool> {
    handle.read(|document| Ok(document.reverts().nth(FEW_REVERTS).is_some())).await
}

pub async fn list(handle: Handle) -> Result<Reply<Places>> {
    let unit = handle.unit;
    let gather = move |document: &mut Document| {
        let view = |Unsettled { kept, revert, passage }| {
            (Place { kept: views::kept(document, kept, unit), revert: revert.to_string(), passage: None }, passage)
        };
        Ok(unsettled(document, document.reverts())?.into_iter().map(view).collect::<Vec<_>>())
    };
    let describe = move |Outlined { version, text, outline }, places: Vec<(Place, Option<Passage>)>| {
        let complete = |(place, passage): (Place, Option<Passage>)| Place {
            passage: passage.map(|passage| text.passage(passage, &outline, unit)),
            ..place
        };
        Reply::ok(Places { version, places: places.into_iter().map(complete).collect() })
    };
    if !has_many_reverts(&handle).await? {
        return Outlined::read(&handle, gather, describe).await;
    }
    handle.on_copy(move |copy| describe(Outlined::new(copy.version().to_string(), copy.text()), gather(copy)?)).await
}

/// The reverts among which to look for a place: few enough to do so on the event loop.
async fn likely_reverts(handle: &Handle, place: String) -> Result<Vec<RunId>> {
    if !has_many_reverts(handle).await? {
        return handle.read(|document| Ok(document.reverts().collect())).await;
    }
    let search = move |copy: &mut Document| {
        let places = unsettled(copy, copy.reverts())?;
        Ok(places.into_iter().filter(|each| each.kept.id == place).map(|each| each.revert).collect())
    };
    handle.on_copy(search).await
}

pub async fn settle(handle: Handle, Name(place): Name, Body(request): Body<Settle>) -> Result<Reply<Receipt>> {
    handle.caller.require_writer()?;
    check_name("place", &place)?;
    let key = handle.caller.key(request.key.as_deref(), &("settle", &place, request.action))?;
    let reverts = likely_reverts(&handle, place.clone()).await?;
    // In one step, so that two people who settle a place on this peer cannot both edit it.
    let edit_and_mark = |node: &mut Node, now| {
        let Plan { splice, places } =
            node.read(now, handle.doc, |document| plan(document, &reverts, &place, request.action, key))??;
        let edit = splice.map(|(at, delete, insert)| {
            let splices = [Splice { at: at as usize, delete: delete as usize, insert: &insert }];
            let edit = EditRequest { run: None, base: None, splices: &splices, unit: Unit::Scalar, key: None };
            edits::apply(node, now, handle.doc, &handle.caller.writer(), &edit, None)
        });
        let names: Vec<String> = places.iter().map(|place| format!("{SETTLED}{place}")).collect();
        let marks: Vec<_> = names.iter().map(|name| (name.as_str(), handle.caller.author())).collect();
        Ok((edit.transpose()?, write_attributes(node, now, &handle, &marks, key)?))
    };
    let (edit, mark) = handle.with(edit_and_mark).await?;
    let wait = wait_ms(request.wait_ms);
    let saved = tokio::try_join!(handle.saved(edit.unwrap_or(mark), wait), handle.saved(mark, wait))? == (true, true);
    Reply::written(saved, Receipt { version: Version::from(mark).to_string(), saved })
}

/// What a settlement comes to.
struct Plan {
    /// An offset, the length to delete there and the text to insert.
    splice: Option<(u32, u32, String)>,
    /// The marks to take off.
    places: Vec<String>,
}

fn plan(document: &Document, reverts: &[RunId], place: &str, action: Settlement, key: Option<Key>) -> Result<Plan> {
    let is_retry = key.map(|key| document.written_with(key)).transpose()?.flatten().is_some();
    let settled_by = document.attribute(&format!("{SETTLED}{place}"));
    if is_retry || (settled_by.is_some() && action == Settlement::Leave) {
        return Ok(Plan { splice: None, places: vec![place.to_owned()] });
    }
    if let Some(author) = settled_by {
        return Err(Failure::new(Code::Conflict, format!("{author} has already settled this place")));
    }
    let all = unsettled(document, reverts.iter().copied())?;
    let found = all.iter().find(|each| each.kept.id == place);
    let Unsettled { kept, passage, .. } =
        found.ok_or_else(|| Failure::new(Code::NotFound, "no such place is marked"))?;
    let shows = matches!(kept.kind, KeptKind::NotRemoved | KeptKind::Stranded);
    let alone = |splice| Ok(Plan { splice, places: vec![place.to_owned()] });
    match (action, passage) {
        (Settlement::Leave, _) => alone(None),
        (Settlement::Remove, _) if shows => {
            alone(Some((kept.at.chars, kept.text.chars().count() as u32, String::new())))
        }
        (Settlement::Restore, None) if kept.kind == KeptKind::NotRestored => {
            alone(Some((kept.at.chars, 0, kept.text.clone())))
        }
        (_, None) => Err(Failure::new(Code::Conflict, "this place can only be left as it is, or edited by hand")),
        // Writing over the whole passage decides its other places too.
        (_, Some(whole)) => {
            let insert = if action == Settlement::Restore { whole.original.clone() } else { String::new() };
            let places = all.iter().filter(|each| each.passage == *passage).map(|each| each.kept.id.clone()).collect();
            Ok(Plan { splice: Some((whole.at.chars, whole.len.chars, insert)), places })
        }
    }
}
