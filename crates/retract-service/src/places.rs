//! The places that reverts left alone, which stay marked for everyone until someone settles them.

use std::collections::{BTreeSet, HashSet};

use futures_util::future::try_join;
use retract_api::{Code, Place, Places, Settle, Settled, Settlement};
use retract_sync::{EditRequest, Node, Time};
use retract_text::{ChangeId, Document, Kept, KeptKind, Key, Passage, RevertInfo, RunId, Splice, Unit, Version};

use super::docs::{check_size, write_attributes};
use super::extract::{Body, Name, Reply, check_name, wait_ms};
use super::failure::{Failure, Result};
use super::handle::Handle;
use super::reading::Outlined;
use super::views::{self, SETTLED};
use super::write;

/// Each standing revert's report is worked out afresh. Past this many reverts, that is done on a copy.
const FEW_REVERTS: usize = 4;
/// The same for all reverts and undos, of which each takes a look to tell whether it stands.
const FEW_IN_ALL: usize = 256;

struct Unsettled {
    kept: Kept,
    revert: RunId,
    /// With the run whose passage it is.
    passage: Option<(RunId, Passage)>,
}

/// The reverts that stand. Those that name the same whole runs share a report, so only the first of them is given.
fn standing(document: &Document, reverts: impl Iterator<Item = RunId>) -> impl Iterator<Item = RevertInfo> {
    let standing = reverts.filter_map(|revert| document.revert_info(revert)).filter(views::is_standing);
    let mut whole = BTreeSet::new();
    standing.filter(move |info| !info.whole || whole.insert(info.runs.clone()))
}

/// In document order.
fn unsettled(document: &Document, reverts: impl Iterator<Item = RunId>) -> Result<Vec<Unsettled>> {
    let (mut places, mut seen) = (Vec::new(), HashSet::new());
    for info in standing(document, reverts) {
        let mut report = document.report(info.revert)?;
        report.retain(|kept| {
            document.attribute(&format!("{SETTLED}{}", kept.id)).is_none() && seen.insert(kept.id.clone())
        });
        if report.is_empty() {
            continue;
        }
        let mut passages = Vec::new();
        for run in info.runs {
            passages.extend(document.passages(run)?.into_iter().map(|passage| (run, passage)));
        }
        places.extend(report.into_iter().map(|kept| {
            let holds = |(_, passage): &&(RunId, Passage)| {
                (passage.at.chars..=(passage.at + passage.len).chars).contains(&kept.at.chars)
            };
            Unsettled { passage: passages.iter().find(holds).cloned(), revert: info.revert, kept }
        }));
    }
    places.sort_by_key(|place| place.kept.at);
    Ok(places)
}

async fn has_many_reverts(handle: &Handle) -> Result<bool> {
    let many = |document: &mut Document| {
        let many_to_look_at = document.reverts().nth(FEW_IN_ALL).is_some();
        Ok(many_to_look_at || standing(document, document.reverts()).nth(FEW_REVERTS).is_some())
    };
    handle.read(many).await
}

pub async fn list(handle: Handle) -> Result<Reply<Places>> {
    let unit = handle.unit;
    let gather = move |document: &mut Document| {
        let view = |Unsettled { kept, revert, passage }| {
            let passage = Option::map(passage, |(_, passage)| passage);
            (Place { kept: views::kept(document, kept, unit), revert: revert.to_string(), passage: None }, passage)
        };
        Ok(unsettled(document, document.reverts())?.into_iter().map(view).collect::<Vec<_>>())
    };
    let describe = move |Outlined { version, text, outline }, places: Vec<(Place, Option<Passage>)>| {
        let complete = |(place, passage): (Place, Option<Passage>)| Place {
            passage: passage.map(|passage| text.passage(passage, &outline, unit)),
            ..place
        };
        Reply::ok(Places {
            version,
            places: places.into_iter().map(complete).collect(),
            check: Vec::new(),
            spots: Vec::new(),
        })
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

pub async fn settle(handle: Handle, Name(place): Name, Body(request): Body<Settle>) -> Result<Reply<Settled>> {
    handle.caller.require_writer()?;
    check_name("place", &place)?;
    let key = handle.caller.key(request.key.as_deref(), &("settle", &place, request.action))?;
    let reverts = likely_reverts(&handle, place.clone()).await?;
    // In one step, so that two people who settle a place on this peer cannot both edit it.
    let edit_and_mark = |node: &mut Node, now| {
        let Plan { rewrite, mut places, marked } =
            node.read(now, handle.doc, |document| plan(document, &reverts, &place, request.action, key))??;
        let edit = rewrite.apply(node, now, &handle)?;
        if edit.is_some() {
            // Reports follow later edits, this one too. What it adds to them has just been decided.
            let after = node.read(now, handle.doc, |document| unsettled(document, reverts.iter().copied()))??;
            places.extend(after.into_iter().map(|each| each.kept.id).filter(|id| !marked.contains(id)));
        }
        let names: Vec<String> = places.iter().map(|place| format!("{SETTLED}{place}")).collect();
        let marks: Vec<_> = names.iter().map(|name| (name.as_str(), handle.caller.author())).collect();
        Ok((edit, write_attributes(node, now, &handle, &marks, key)?))
    };
    let (edit, mark) = handle.with(edit_and_mark).await?;
    let wait = wait_ms(request.wait_ms);
    let saved = try_join(handle.saved(edit.unwrap_or(mark), wait), handle.saved(mark, wait)).await? == (true, true);
    Reply::written(saved, Settled { version: Version::from(mark).to_string(), saved, revert: mark.run.to_string() })
}

/// What a settlement does to the text.
enum Rewrite {
    Splices(Vec<retract_prose::Splice>),
    /// Brings back the original characters of a run's passage, which cannot happen twice.
    PutBack(RunId, Passage),
}

impl Rewrite {
    /// The last change that it made, if any.
    fn apply(self, node: &mut Node, now: Time, handle: &Handle) -> Result<Option<ChangeId>> {
        let (doc, writer) = (handle.doc, handle.caller.writer());
        match self {
            Self::Splices(splices) if splices.is_empty() => Ok(None),
            Self::Splices(splices) => {
                let splices: Vec<_> = splices
                    .iter()
                    .map(|each| {
                        retract_text::Step::Compared(Splice { at: each.at, delete: each.delete, insert: &each.insert })
                    })
                    .collect();
                let request = EditRequest { run: None, base: None, steps: &splices, unit: Unit::Scalar, key: None };
                write::commit(node, now, doc, &writer, &request, None).map(Some)
            }
            Self::PutBack(of, passage) => {
                let chars = node.read(now, doc, |document| document.size().chars as usize)?;
                check_size(chars, chars - passage.len.chars as usize + passage.original.chars().count())?;
                // A run of its own, so that the caller's next keystrokes are not read as going on from it.
                let run = node.open_run(now, doc, &writer, "Put the original back", None)?.run;
                node.write(now, doc, |document| document.put_back(run, of, &passage.id))?;
                Ok(Some(node.close_run(now, doc, &writer, run)?))
            }
        }
    }
}

/// What a settlement comes to.
struct Plan {
    rewrite: Rewrite,
    /// The marks to take off.
    places: Vec<String>,
    /// All the marks that stand before the rewrite.
    marked: HashSet<String>,
}

fn plan(document: &Document, reverts: &[RunId], place: &str, action: Settlement, key: Option<Key>) -> Result<Plan> {
    let is_retry = key.map(|key| document.written_with(key)).transpose()?.flatten().is_some();
    let settled_by = document.attribute(&format!("{SETTLED}{place}"));
    if is_retry || (settled_by.is_some() && action == Settlement::Leave) {
        return Ok(Plan {
            rewrite: Rewrite::Splices(Vec::new()),
            places: vec![place.to_owned()],
            marked: HashSet::new(),
        });
    }
    if let Some(author) = settled_by {
        return Err(Failure::new(Code::Conflict, format!("{author} has already settled this place")));
    }
    let all = unsettled(document, reverts.iter().copied())?;
    let found = all.iter().find(|each| each.kept.id == place);
    let Unsettled { kept, passage, .. } =
        found.ok_or_else(|| Failure::new(Code::NotFound, "no such place is marked"))?;
    let shows = matches!(kept.kind, KeptKind::NotRemoved | KeptKind::Stranded);
    let marked = all.iter().map(|each| each.kept.id.clone()).collect();
    let mut places = vec![place.to_owned()];
    let rewrite = match (action, passage) {
        (Settlement::Leave, _) => Rewrite::Splices(Vec::new()),
        (Settlement::Remove, _) if shows => {
            let (at, delete) = (kept.at.chars as usize, kept.text.chars().count());
            Rewrite::Splices(vec![retract_prose::Splice { at, delete, insert: String::new() }])
        }
        (Settlement::Keep, _) | (_, None) => {
            return Err(Failure::new(Code::Conflict, "this place can only be left as it is, or edited by hand"));
        }
        // Deciding the whole passage decides its other places too.
        (_, Some((run, whole))) => {
            places = all.iter().filter(|each| each.passage == *passage).map(|each| each.kept.id.clone()).collect();
            if action == Settlement::Restore {
                Rewrite::PutBack(*run, whole.clone())
            } else {
                Rewrite::Splices(without_new_words(whole))
            }
        }
    };
    Ok(Plan { rewrite, places, marked })
}

/// Deletes the words of a passage that its original lacks. Words that the revert brought back are left alone.
fn without_new_words(passage: &Passage) -> Vec<retract_prose::Splice> {
    let mut splices = retract_prose::diff(&passage.present, &passage.original);
    let mut left_out = 0;
    for splice in &mut splices {
        splice.at = passage.at.chars as usize + splice.at - left_out;
        left_out += std::mem::take(&mut splice.insert).chars().count();
    }
    splices.retain(|splice| splice.delete > 0);
    splices
}
