//! The edit `{restore}`, which is a revert of all that came between a version and the request's base.

use std::collections::BTreeSet;
use std::time::Duration;

use retract_api::{Code, Edit, EditReply};
use retract_sync::Node;
use retract_text::{ChangeId, Document, Key, Restore, RunId, UnderWay, Version};

use super::edits::{Outcome, reply};
use super::extract::{Reply, parse_run};
use super::failure::{Failure, Result};
use super::handle::Handle;
use super::once::Keyed;
use super::{reading, reverts, rights, sweeps, taken_back, versions};

/// Someone who has typed nothing for so long is not in the middle of a word.
const PAUSE: Duration = Duration::from_millis(1_000);

/// The restore that a request is, if it is one.
pub fn version_named(edits: &[Edit]) -> Result<Option<&retract_api::Restore>> {
    match (edits, edits.iter().position(|edit| matches!(edit, Edit::Restore(_)))) {
        ([Edit::Restore(only)], _) => Ok(Some(only)),
        (_, None) => Ok(None),
        (_, Some(index)) => Err(not_alone().with(|error| error.edit = Some(index as u32))),
    }
}

pub fn not_alone() -> Failure {
    Failure::bad("a restore goes alone in its request; send further edits with its reply's `version` as their `base`")
}

/// `key_for` gives the request's key from its edit, if it has one.
pub async fn restore(
    handle: &Handle,
    (asked, base, run): (&retract_api::Restore, Version, Option<RunId>),
    key_for: Option<impl FnOnce(&[Edit]) -> Result<Option<Key>>>,
    wait: u64,
) -> Result<Reply<EditReply>> {
    handle.await_named((run, Some(&base)), wait).await?;
    let version = versions::resolve_at(handle, &asked.restore, &base, wait).await;
    let version = version.map_err(|failure| failure.with(|error| error.edit = Some(0)))?;
    // A key stands for the version's text, whatever that is called. Stored keys of release e710879b do so too.
    let key = match key_for {
        Some(key_for) => {
            let (restore, leave) = (handle.text_at(&version).await?, asked.leave.clone());
            key_for(&[Edit::Restore(retract_api::Restore { restore, leave })])?
        }
        None => None,
    };
    let whole = Restore { version, base, run, leave: Vec::new() };
    let [leave, decided] =
        handle.read(|it| leaving(it, &whole, asked.leave.as_deref(), handle.caller.author())).await?;
    let (restore, unasked) = (Restore { leave, ..whole.clone() }, Restore { leave: decided, ..whole });
    let write = write(handle, [&restore, &unasked], key);
    let outcome = handle.once(Keyed::Copied(key), wait, write).await?.or_repeat(Outcome::repeat);
    let Reply(status, receipt) = reply(handle, Outcome { is_copied: key.is_some(), ..outcome }, None, wait).await?;
    let revert = parse_run(&receipt.run)?;
    let run = run.unwrap_or(revert).to_string();
    let revert = handle.read(|document| Ok(document.is_step(revert).then(|| revert.to_string()))).await?;
    let left = handle.read(|it| Ok(restore.leave.iter().map(|&run| reading::writer(it, run)).collect())).await?;
    Ok(Reply(status, EditReply { run, revert, left, ..receipt }))
}

/// Others' work that a restore by `author` would cut short.
pub fn under_way(document: &Document, restore: &Restore, author: &str) -> Result<Vec<UnderWay>> {
    let mut all = document.under_way(restore)?;
    all.retain(|it| document.signature(it.run).is_some_and(|by| !retract_prose::is_same_name(&by.author, author)));
    Ok(all)
}

/// The runs to leave, and all those about which that is a decision.
fn leaving(document: &Document, whole: &Restore, asked: Option<&[String]>, author: &str) -> Result<[Vec<RunId>; 2]> {
    let under_way = under_way(document, whole, author)?.into_iter();
    let Some(asked) = asked else {
        let typing = Vec::from_iter(under_way.filter(|it| it.is_typing).map(|it| it.run));
        return Ok([typing.clone(), typing]);
    };
    let asked = asked.iter().map(|run| parse_run(run)).collect::<Result<BTreeSet<_>>>()?;
    let mut leave = document.work_under(whole)?;
    leave.retain(|&run| asked.contains(&run) && !document.is_step(run));
    if leave.len() < asked.len() {
        let message = "`leave` takes only runs that have edits between the version and `base`";
        return Err(Failure::bad(message).with(|error| error.edit = Some(0)));
    }
    Ok([leave.clone(), under_way.map(|it| it.run).chain(leave).collect()])
}

/// `unasked` is the restore without the runs that have been decided on.
async fn write(handle: &Handle, [restore, unasked]: [&Restore; 2], key: Option<Key>) -> Result<Outcome> {
    await_pause(handle, unasked).await?;
    let (doc, writer) = (handle.doc, handle.caller.writer());
    let write = |node: &mut Node, now| {
        if let Some(first) = node.read(now, doc, |it| key.map_or(Ok(None), |key| it.written_with(key)))?? {
            return Ok(Outcome::repeat(first));
        }
        restore.run.map(|run| node.check_author(now, doc, &writer, run)).transpose()?;
        let label = node.read(now, doc, |document| permitted(handle, document, [restore, unasked]))??;
        let signature = node.sign(now, &writer, &label);
        let change = node.write_revert(now, doc, |document| document.restore(restore, &signature, key))?;
        Ok(Outcome { repeated: false, ..Outcome::repeat(change) })
    };
    handle.with(write).await
}

/// The base may lie between two keys of a colleague's, which only the next one shows.
async fn await_pause(handle: &Handle, restore: &Restore) -> Result<()> {
    let may_be_typing = |document: &mut Document| {
        let is_others = |&run: &RunId| document.signature(run).is_some_and(|it| !handle.caller.is(&it.author));
        Ok(document.work_under(restore)?.into_iter().filter(is_others).any(|run| document.check_open(run).is_ok()))
    };
    if handle.read(may_be_typing).await? {
        handle.api.core.within(PAUSE, std::future::pending::<()>()).await;
    }
    Ok(())
}

/// Gives the revert's reason, which is its run's label.
fn permitted(handle: &Handle, document: &Document, [restore, unasked]: [&Restore; 2]) -> Result<String> {
    restore
        .run
        .map(|run| document.check_open(run).map_err(|error| taken_back::explain(document, error)))
        .transpose()?;
    if !rights::is_reviewer(&handle.caller) {
        rights::require_reverting(&handle.caller, document, &document.work_under(restore)?)?;
    }
    if let Some(author) = document.writer_cut_short_by(unasked)? {
        let message = format!(
            "nothing was restored, because {author} has gone on writing from words that this would take back; \
             compare the versions again once they have finished"
        );
        let version = document.version().to_string();
        return Err(
            Failure::new(Code::Conflict, message).with(|error| (error.edit, error.version) = (Some(0), Some(version)))
        );
    }
    let label = restore.run.and_then(|run| document.signature(run)).map(|begun| begun.label.clone());
    Ok(label.filter(|label| !label.is_empty()).unwrap_or_else(|| "Restore a version".to_owned()))
}

/// Ctrl-Z or redo of one's own restore. A redo only cancels its author's undos, so it lifts nobody's revert, even in a race.
pub async fn toggle(handle: &Handle, restore: ChangeId, redo: bool, key: Option<Key>, wait: u64) -> Result<Outcome> {
    let look = |document: &mut Document| {
        if document.signature(restore.run).is_none_or(|it| !handle.caller.is(&it.author)) {
            return Err(Failure::new(Code::Forbidden, "only one's own restore can be undone this way"));
        }
        let holders = document.holders_of(restore.run).into_iter().filter_map(|step| document.revert_info(step));
        let own = holders.filter(|it| it.undoes.is_some() && handle.caller.is(&it.signature.author));
        Ok((sweeps::last_toggle(document, restore.run)?.0, Vec::from_iter(own.map(|undo| undo.revert))))
    };
    let (latest, undos) = handle.read(look).await?;
    let write = write_toggle(handle, restore.run, (latest, &undos), redo, key, wait);
    Ok(handle.once(Keyed::Copied(key), wait, write).await?.or_repeat(Outcome::repeat))
}

/// `undos` are the caller's that hold the restore back, and `latest` is the last step about it.
async fn write_toggle(
    handle: &Handle,
    restore: RunId,
    (latest, undos): (ChangeId, &[RunId]),
    redo: bool,
    key: Option<Key>,
    wait: u64,
) -> Result<Outcome> {
    if undos.is_empty() == redo {
        // The key alone is stored, or a retry would reverse what has been decided since.
        let store = |node: &mut Node, now| {
            let signature = node.sign(now, &handle.caller.writer(), "");
            Ok(node.write_revert(now, handle.doc, |document| document.set_attributes(&[], &signature, key))?)
        };
        return Ok(Outcome::repeat(if key.is_some() { handle.with(store).await? } else { latest }));
    }
    let (&last, others) = undos.split_last().unwrap_or((&restore, &[]));
    for &undo in others {
        reverts::write_undo(handle, (undo, true), "", None, wait).await?;
    }
    let change = reverts::write_undo(handle, (last, true), "", key, wait).await?;
    Ok(Outcome { repeated: false, ..Outcome::repeat(change) })
}
