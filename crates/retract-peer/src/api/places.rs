//! The places that reverts left alone, which stay marked for everyone until someone settles them.

use std::collections::{BTreeSet, HashSet};

use retract_api::{Code, Place, Places, Receipt, Settle, Settlement};
use retract_sync::{EditRequest, Node, Time};
use retract_text::{ChangeId, Document, Kept, KeptKind, Key, Passage, RunId, Splice, Unit};

use super::docs::write_attribute;
use super::edits;
use super::extract::{Body, Name, Reply, check_name, wait_ms};
use super::failure::{Failure, Result};
use super::handle::Handle;
use super::reading::Outlined;
use super::views::{self, SETTLED};

struct Unsettled {
    kept: Kept,
    revert: RunId,
    passage: Option<Passage>,
}

/// In document order. Reverts that name the same whole runs share a report, so only the first of them is asked.
fn unsettled(document: &mut Document) -> Result<Vec<Unsettled>> {
    let standing = document.reverts().filter_map(|revert| document.revert_info(revert)).filter(views::is_standing);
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

pub async fn list(handle: Handle) -> Result<Reply<Places>> {
    let unit = handle.unit;
    let gather = |document: &mut Document| {
        let view = |document: &Document, Unsettled { kept, revert, passage }| {
            (Place { kept: views::kept(document, kept, unit), revert: revert.to_string(), passage: None }, passage)
        };
        Ok(unsettled(document)?.into_iter().map(|place| view(document, place)).collect::<Vec<_>>())
    };
    Outlined::read(&handle, gather, move |Outlined { version, text, outline }, places| {
        let complete = |(place, passage): (Place, Option<Passage>)| Place {
            passage: passage.map(|passage| text.passage(passage, &outline, unit)),
            ..place
        };
        Reply::ok(Places { version, places: places.into_iter().map(complete).collect() })
    })
    .await
}

pub async fn settle(handle: Handle, Name(place): Name, Body(request): Body<Settle>) -> Result<Reply<Receipt>> {
    handle.caller.require_writer()?;
    check_name("place", &place)?;
    let key = handle.caller.key(request.key.as_deref(), &("settle", &place, request.action))?;
    // In one step, so that two people who settle a place on this peer cannot both edit it.
    let edit_and_mark = |node: &mut Node, now| {
        let edit = mend(node, now, &handle, &place, request.action, key)?;
        let mark = (format!("{SETTLED}{place}"), handle.caller.author());
        Ok((edit, write_attribute(node, now, &handle, (&mark.0, mark.1), key)?))
    };
    let (edit, mark) = handle.with(edit_and_mark).await?;
    let wait = wait_ms(request.wait_ms);
    let saved = tokio::try_join!(handle.saved(edit.unwrap_or(mark), wait), handle.saved(mark, wait))? == (true, true);
    Reply::written(saved, Receipt { version: retract_text::Version::from(mark).to_string(), saved })
}

/// Makes the edit that the settlement calls for, if any.
fn mend(
    node: &mut Node,
    now: Time,
    handle: &Handle,
    place: &str,
    action: Settlement,
    key: Option<Key>,
) -> Result<Option<ChangeId>> {
    let plan = node.read(now, handle.doc, |document| {
        if key.map(|key| document.written_with(key)).transpose()?.flatten().is_some() {
            return Ok(None);
        }
        if let Some(author) = document.attribute(&format!("{SETTLED}{place}")) {
            let taken = Failure::new(Code::Conflict, format!("{author} has already settled this place"));
            return if action == Settlement::Leave { Ok(None) } else { Err(taken) };
        }
        let found = unsettled(document)?.into_iter().find(|each| each.kept.id == place);
        plan(found.ok_or_else(|| Failure::new(Code::NotFound, "no such place is marked"))?, action)
    })??;
    let Some((at, delete, insert)) = plan else { return Ok(None) };
    let splices = [Splice { at: at as usize, delete: delete as usize, insert: &insert }];
    let edit = EditRequest { run: None, base: None, splices: &splices, unit: Unit::Scalar, key: None };
    edits::apply(node, now, handle.doc, &handle.caller.writer(), &edit).map(Some)
}

/// The offset, the length to delete and the text to insert.
fn plan(Unsettled { kept, passage, .. }: Unsettled, action: Settlement) -> Result<Option<(u32, u32, String)>> {
    let shows = matches!(kept.kind, KeptKind::NotRemoved | KeptKind::Stranded);
    match (action, passage) {
        (Settlement::Leave, _) => Ok(None),
        (Settlement::Remove, _) if shows => Ok(Some((kept.at.chars, kept.text.chars().count() as u32, String::new()))),
        (Settlement::Remove, Some(passage)) => Ok(Some((passage.at.chars, passage.len.chars, String::new()))),
        (Settlement::Restore, Some(passage)) => Ok(Some((passage.at.chars, passage.len.chars, passage.original))),
        (Settlement::Restore, None) if kept.kind == KeptKind::NotRestored => Ok(Some((kept.at.chars, 0, kept.text))),
        (_, None) => Err(Failure::new(Code::Conflict, "this place can only be left as it is, or edited by hand")),
    }
}
