//! Edits that bring their own run, and dry runs. Both are made on a copy first, so a refusal leaves nothing behind.

use retract_sync::{EditRequest, Level, Node};
use retract_text::{ChangeId, Document, Key, Version, Written};

use crate::agreeing::Made;
use crate::edits::{Done, Outcome};
use crate::extras::{Annex, OwnRun};
use crate::failure::Result;
use crate::handle::Handle;
use crate::views::{self, Side};
use crate::{taken_back, write};

/// The attribute that a keyed request writes if it finds nothing to change. It names the version that it was placed in.
const IDLE: &str = "edit/idle";

/// Opens a run, edits and closes it. The three changes are written together, and with a key agreed together.
pub async fn write(handle: &Handle, edit: &EditRequest<'_>, annex: &Annex, run: &OwnRun, wait: u64) -> Result<Done> {
    let (doc, writer) = (handle.doc, handle.caller.writer());
    let guard = write::guard_on_copy(handle, edit).await?;
    let check = |node: &mut Node, now| write::check_alone(node, now, doc, &writer, (edit, guard));
    if let Some(first) = handle.with(check).await? {
        return Ok(Done::Written(Outcome::repeat(first)));
    } else if edit.steps.is_empty() {
        let version = handle.read(|document| Ok(edit.base.cloned().unwrap_or_else(|| document.version()))).await?;
        return match edit.key.filter(|_| handle.api.core.peek(Node::level) >= Level::THIRD) {
            Some(key) => store_key(handle, key, &version, wait).await.map(Done::Written),
            None => Ok(Done::Nothing { version, hunks: None }),
        };
    }
    let signature = handle.with(|node, now| Ok(node.sign(now, &writer, &run.label))).await?;
    let (task, make) = (run.task.clone(), write::for_copy(edit, annex));
    let plan = move |copy: &mut Document| {
        let opened = copy.open_run_for(task.as_deref(), &signature, None)?;
        let Written { id, change, .. } = make(copy, opened.id.run)??;
        // Another try with its key may have arrived meanwhile.
        let Some(change) = change else { return Ok((id, Vec::new())) };
        let closed = copy.close_run(id.run, signature.time_ms)?;
        Ok((id, Vec::from_iter(opened.change.into_iter().chain([change]).chain(closed.change))))
    };
    let ((own, changes), copy) = write::sized_for(handle, edit).study_on_spare(plan).await?;
    let is_planned = !changes.is_empty();
    let change = match edit.key {
        Some(key) if is_planned => handle.conclude(Made::Planned(key, changes), wait).await?,
        Some(_) => own,
        None => {
            let write = |node: &mut Node, now| {
                check(node, now)?;
                Ok(node.write_together(now, doc, changes)?)
            };
            handle.with(write).await.map(|()| own)?
        }
    };
    handle.api.core.with(|node, now| node.keep_spare(now, doc, *copy));
    Ok(Done::Written(Outcome { repeated: !is_planned || change != own, ..Outcome::repeat(change) }))
}

/// Uses up the key and opens no run, so that a retry cannot change words which have been written since.
async fn store_key(handle: &Handle, key: Key, version: &Version, wait: u64) -> Result<Outcome> {
    let plan = |node: &mut Node, now| {
        let signature = node.sign(now, &handle.caller.writer(), "");
        handle
            .make(node, now, Some(key), |it| it.set_attributes(&[(IDLE, &version.to_string())], &signature, Some(key)))
    };
    let made = handle.with(plan).await?;
    let own = if let Made::Planned(_, plan) = &made { plan.first().map(|it| it.id()) } else { None };
    let change = handle.conclude(made, wait).await?;
    Ok(Outcome { repeated: own != Some(change), ..Outcome::repeat(change) })
}

/// The version in which a key's request found nothing to change, if it did.
pub fn idle_at(document: &Document, change: ChangeId) -> Option<Version> {
    document.attribute_in(change.run).filter(|(name, _)| *name == IDLE)?.1.parse().ok()
}

/// What an edit would change in the present text. It is refused as the edit would be.
pub async fn try_out(handle: &Handle, edit: &EditRequest<'_>, annex: &Annex, unit: retract_text::Unit) -> Result<Done> {
    let (doc, writer, run) = (handle.doc, handle.caller.writer(), edit.run);
    let guard = write::guard_on_copy(handle, edit).await?;
    let sign = |node: &mut Node, now| {
        write::check_alone(node, now, doc, &writer, (edit, guard)).map(|_| node.sign(now, &writer, ""))
    };
    let (signature, make) = (handle.with(sign).await?, write::for_copy(edit, annex));
    let compare = move |copy: &mut Document| {
        let version = copy.version();
        let run = run.map_or_else(|| copy.open_run(&signature, None).map(|opened| opened.id.run), Ok)?;
        make(copy, run)?.map_err(|error| taken_back::explain(copy, error))?;
        let hunks = copy.hunks_since(&version)?;
        let text = views::Text::new(copy.text_at(&version)?);
        Ok(Done::Nothing { version, hunks: Some(views::hunks(hunks, unit, Side::Older, &|range| text.slice(range))) })
    };
    write::sized_for(handle, edit).study(compare).await
}
