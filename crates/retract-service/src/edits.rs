//! Edits over HTTP, and the parts of editing that the live socket shares.

use std::sync::Arc;

use retract_api::{Code, Edit, EditReply, EditRequest, UndoOwn, limits};
use retract_sync::{DocId, Node, Time, Writer};
use retract_text::{Change, ChangeId, Document, Key, OwnUndo, Received, Splice, Step, Version, Written};

use super::docs::check_size;
use super::extract::{Body, Reply, parse_change, parse_run, parse_version, to_json, wait_ms};
use super::failure::{Failure, Result};
use super::handle::Handle;
use super::views;
use super::wording::Wording;

/// What a write did, before it is known to be saved.
pub struct Outcome {
    pub change: ChangeId,
    pub changed: bool,
    pub repeated: bool,
}

pub async fn edit(handle: Handle, Body(request): Body<EditRequest>) -> Result<Reply<EditReply>> {
    handle.caller.require_writer()?;
    check_count(request.edits.len())?;
    let run = request.run.as_deref().map(parse_run).transpose()?;
    let base = request.base.as_deref().map(|base| parse_version("base", base)).transpose()?;
    let content = ("edit", &request.edits, &base, run, request.unit);
    // Quotes mean the same at any base, so a retry may bring a newer one.
    let only_quotes = only_quotes(&request.edits);
    let keyed_base = base.as_ref().filter(|_| !only_quotes);
    let key = handle.caller.key(request.key.as_deref(), &("edit", &request.edits, keyed_base, run, request.unit))?;
    let (unit, wait) = (views::unit(request.unit), wait_ms(request.wait_ms));
    if base.is_none() && !only_quotes {
        return Err(Failure::bad("offsets and whole texts need `base`, the version that they were made from"));
    }
    let splices =
        request.edits.iter().map(|edit| if let Edit::Splice(each) = edit { Some(splice(each)) } else { None });
    let outcome = match splices.collect::<Option<Vec<_>>>() {
        Some(splices) => {
            let edit = retract_sync::EditRequest { run, base: base.as_ref(), steps: &splices, unit, key };
            write(&handle, &edit, wait).await?
        }
        None => {
            // The first copy changes the very passage that a retry quotes, so only a key can tell it from a stale one.
            let content_key = || Key::new("", &blake3::hash(&to_json(&content)).to_hex(), b"");
            let key = key.or_else(|| (run.is_some() && base.is_some()).then(content_key));
            Wording { handle: &handle, edits: Arc::new(request.edits), run, unit, key, wait }.write(base).await?
        }
    };
    reply(&handle, outcome, wait).await
}

pub fn only_quotes(edits: &[Edit]) -> bool {
    edits.iter().all(|edit| matches!(edit, Edit::Quote(_)))
}

pub fn check_count(edits: usize) -> Result<()> {
    match edits {
        0 => Err(Failure::bad("the request has no edits")),
        1..=limits::EDITS_PER_REQUEST => Ok(()),
        _ => Err(Failure::new(Code::TooLarge, format!("a request may hold {} edits", limits::EDITS_PER_REQUEST))),
    }
}

pub fn splice(splice: &retract_api::Splice) -> Step<'_> {
    Step::Typed(Splice { at: splice.at as usize, delete: splice.delete as usize, insert: &splice.insert })
}

/// Applies splices within the limit on a document's size. `drafted` is their change, if [`draft`] has made it.
pub fn apply(
    node: &mut Node,
    now: Time,
    doc: DocId,
    writer: &Writer,
    edit: &retract_sync::EditRequest,
    drafted: Option<&Change>,
) -> Result<ChangeId> {
    // A character takes a byte at least, so the exact count is needed only near the limit.
    let most_added: usize = edit.steps.iter().filter_map(Step::splice).map(|splice| splice.insert.len()).sum();
    let chars = node.read(now, doc, |document| document.size().chars as usize)?;
    if chars + most_added > limits::DOCUMENT_CHARS {
        let added: usize = edit.steps.iter().filter_map(Step::splice).map(|splice| splice.insert.chars().count()).sum();
        check_size(
            chars,
            (chars + added)
                .saturating_sub(edit.steps.iter().filter_map(Step::splice).map(|splice| splice.delete).sum()),
        )?;
    }
    let written = match drafted {
        None => node.edit(now, doc, writer, edit),
        Some(change) => node.write(now, doc, |document| adopt(document, change, edit.key)),
    };
    written.map_err(|error| explain(node, now, doc, error))
}

/// Makes the change for an edit at a very old base, on a copy and off the event loop. Since a change is a function of
/// its request and base, it is the one that the document itself would make. `None` if the edit is to be refused, or is
/// a retry: the document then says which.
pub async fn draft(handle: &Handle, edit: &retract_sync::EditRequest<'_>, wait: u64) -> Result<Option<Change>> {
    let (doc, writer) = (handle.doc, handle.caller.writer());
    let run = match edit.run {
        Some(run) => handle.await_run(run, wait).await.map(|()| run)?,
        None => handle.with(|node, now| Ok(node.automatic_run(now, doc, &writer)?)).await?,
    };
    let owned: Vec<_> = edit
        .steps
        .iter()
        .map(|step| (step.inserting(""), step.splice().map_or("", |splice| splice.insert).to_owned()))
        .collect();
    let (base, unit, key) = (edit.base.cloned(), edit.unit, edit.key);
    let make = move |copy: &mut Document| {
        if copy.signature(run).is_none_or(|signature| signature.author != writer.author) {
            return Ok(None);
        }
        let splices: Vec<_> = owned.iter().map(|(step, insert)| step.inserting(insert)).collect();
        let edit = retract_text::Edit { run, base: base.as_ref(), steps: &splices, unit, key };
        Ok(copy.edit(&edit).ok().and_then(|written| written.change))
    };
    handle.on_copy(make).await
}

/// Takes in a drafted change, unless a copy of its request got here meanwhile.
fn adopt(document: &mut Document, change: &Change, key: Option<Key>) -> Result<Written, retract_text::Error> {
    let repeat = |id| Written { id, change: None, patches: Default::default() };
    if let Some(first) = key.map(|key| document.written_with(key)).transpose()?.flatten() {
        return Ok(repeat(first));
    }
    Ok(match document.receive(change)? {
        Received::Applied(patches) => Written { id: change.id(), change: Some(change.clone()), patches },
        Received::Duplicate => repeat(change.id()),
    })
}

/// Ctrl-Z or redo, in a run of the writer's and of the writer's own changes.
pub fn apply_undo(node: &mut Node, now: Time, doc: DocId, writer: &Writer, undo: &OwnUndo) -> Result<ChangeId> {
    for run in [undo.run, undo.first.run] {
        let is_foreign = |document: &mut Document| document.signature(run).is_some_and(|by| by.author != writer.author);
        if node.read(now, doc, is_foreign)? {
            return Err(retract_sync::Error::NotYourRun(run).into());
        }
    }
    node.write(now, doc, |document| document.undo_own(undo)).map_err(|error| explain(node, now, doc, error))
}

/// Tells the writer of a run that was taken back who did that, and why.
pub fn explain(node: &mut Node, now: Time, doc: DocId, error: retract_sync::Error) -> Failure {
    let retract_sync::Error::Text(retract_text::Error::RunReverted(run)) = error else { return error.into() };
    let by = node.read(now, doc, |document| views::reverted_by(document, run).pop()).ok().flatten();
    Failure::from(error).with(|error| {
        if let Some(by) = by {
            let reason = if by.reason.is_empty() { String::new() } else { format!(": {}", by.reason) };
            error.message = format!("{} took back run {run}{reason}", by.author);
            error.reverted_by = Some(Box::new(by));
        }
    })
}

pub async fn write(handle: &Handle, edit: &retract_sync::EditRequest<'_>, wait: u64) -> Result<Outcome> {
    let (doc, writer) = (handle.doc, handle.caller.writer());
    let drafted = match edit.base {
        Some(base) if handle.is_far_to_edit(edit.run, base).await? => draft(handle, edit, wait).await?,
        _ => None,
    };
    let make =
        |node: &mut Node, now| observe(node, now, doc, |node| apply(node, now, doc, &writer, edit, drafted.as_ref()));
    handle.write((edit.run, edit.base), wait, make).await
}

fn observe(
    node: &mut Node,
    now: Time,
    doc: DocId,
    make: impl FnOnce(&mut Node) -> Result<ChangeId>,
) -> Result<Outcome> {
    let before = node.read(now, doc, |document| document.version())?;
    let change = make(node)?;
    node.read(now, doc, |document| {
        let repeated = document.includes(&before, &change.into())?;
        let changed = repeated || document.hunks_since(&before)?.iter().any(|hunk| hunk.removed != hunk.inserted);
        Ok(Outcome { change, changed, repeated })
    })?
}

async fn reply(handle: &Handle, outcome: Outcome, wait: u64) -> Result<Reply<EditReply>> {
    let Outcome { change, changed, repeated } = outcome;
    let reverted_by = handle.read(|document| Ok(views::reverted_by(document, change.run))).await?;
    let saved = handle.saved(change, wait).await?;
    let (run, version) = (change.run.to_string(), Version::from(change).to_string());
    Reply::written(saved, EditReply { change: change.to_string(), run, version, saved, changed, repeated, reverted_by })
}

pub async fn undo_own(handle: Handle, Body(request): Body<UndoOwn>) -> Result<Reply<EditReply>> {
    handle.caller.require_writer()?;
    let (first, last) = (parse_change("first", &request.first)?, parse_change("last", &request.last)?);
    let run = request.run.as_deref().map(parse_run).transpose()?;
    let base = request.base.as_deref().map(|base| parse_version("base", base)).transpose()?;
    let key = handle.caller.key(request.key.as_deref(), &("undo own", first, last, request.redo, run, &base))?;
    let (doc, writer, wait) = (handle.doc, handle.caller.writer(), wait_ms(request.wait_ms));
    handle.await_version(&last.into(), wait).await?;
    let make = |node: &mut Node, now| {
        let run = run.map_or_else(|| node.automatic_run(now, doc, &writer), Ok)?;
        let undo = OwnUndo { run, base: base.as_ref(), first, last, redo: request.redo, key };
        observe(node, now, doc, |node| apply_undo(node, now, doc, &writer, &undo))
    };
    let outcome = handle.write((run, base.as_ref()), wait, make).await?;
    reply(&handle, outcome, wait).await
}
