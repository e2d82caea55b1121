//! Opening, closing and reading runs.

use retract_api::{Accept, OpenRun, Page, Redline, Run, RunAccepted, RunClosed, RunList, RunOpened, Write};
use retract_sync::{DocId, Node, Time, Writer};
use retract_text::{ChangeId, Document, Key, RunId, Version};

use super::extract::{Body, Name, Params, Reply, check_name, page_size, parse_version, wait_ms};
use super::failure::{Failure, Result};
use super::handle::Handle;
use super::reading::Outlined;
use super::{rights, views};

/// The change that opened the run. Without a label, it is a run of typing, which the node closes after a pause.
pub fn begin(
    node: &mut Node,
    now: Time,
    doc: DocId,
    writer: &Writer,
    label: Option<&str>,
    key: Option<Key>,
) -> Result<ChangeId> {
    Ok(match label {
        Some(label) => {
            check_name("label", label)?;
            node.open_run(now, doc, writer, label, key)?
        }
        None => {
            let signature = node.sign_automatic(now, writer);
            node.write(now, doc, |document| document.open_run(&signature, key))?
        }
    })
}

pub fn check_task(task: &str) -> Result<&str> {
    check_name("task", task)?;
    if task.trim().is_empty() { Err(Failure::bad("`task` is empty")) } else { Ok(task) }
}

pub async fn open(handle: Handle, Body(request): Body<OpenRun>) -> Result<Reply<RunOpened>> {
    check_name("label", &request.label)?;
    let task = request.task.as_deref().map(check_task).transpose()?;
    if task.is_some() && request.automatic {
        return Err(Failure::bad("an `automatic` run has no `task`"));
    }
    let call = task.map_or("open".to_owned(), |task| format!("open for {task}"));
    let key = handle.caller.key(request.key.as_deref(), &(call, &request.label))?;
    let (label, writer) = ((!request.automatic).then_some(request.label.as_str()), handle.caller.writer());
    let open = |node: &mut Node, now| match task {
        Some(task) => {
            let signature = node.sign(now, &writer, &request.label);
            Ok(node.write(now, handle.doc, |document| document.open_run_for(Some(task), &signature, key))?)
        }
        None => begin(node, now, handle.doc, &writer, label, key),
    };
    let opening = handle.with(open).await?;
    let saved = handle.saved(opening, wait_ms(request.wait_ms)).await?;
    let version = handle.read(|document| Ok(document.version().to_string())).await?;
    Reply::created(saved, RunOpened { run: opening.run.to_string(), version, saved })
}

/// Closing twice is harmless, so the key is not needed.
pub async fn close(handle: Handle, name: Name, Body(request): Body<Write>) -> Result<Reply<RunClosed>> {
    let (run, writer, wait) = (name.run()?, handle.caller.writer(), wait_ms(request.wait_ms));
    let close = |node: &mut Node, now| Ok(node.close_run(now, handle.doc, &writer, run)?);
    let saved = handle.saved(handle.write((Some(run), None), wait, close).await?, wait).await?;
    let Run { run, first, last, reverted_by, .. } = handle.read(|document| views::run(document, run)).await?;
    Reply::written(saved, RunClosed { run, first, last, saved, reverted_by })
}

pub async fn accept(handle: Handle, name: Name, Body(request): Body<Accept>) -> Result<Reply<RunAccepted>> {
    rights::require_person(&handle.caller, "accept edits")?;
    let Accept { previewed, passages, accepted, key, wait_ms: wait } = request;
    let (run, previewed, accepted) = (name.run()?, parse_version("previewed", &previewed)?, accepted.unwrap_or(true));
    let key = handle.caller.key(key.as_deref(), &("accept", run, &previewed, &passages, accepted))?;
    let prepare = async {
        handle.await_named((Some(run), Some(&previewed)), wait_ms(wait)).await?;
        handle.bring_near(&previewed).await?;
        let read = Vec::from_iter(passages.as_ref().map(|_| run));
        handle
            .review(&read, move |document| {
                Ok(document.edits_to_accept(run, &previewed, passages.as_deref(), accepted)?)
            })
            .await
    };
    let write = |document: &mut Document, edits: String, by: &_| document.accept((run, &edits), accepted, by, key);
    let (change, saved) = handle.record((key, wait), prepare, write).await?;
    let review = handle.read(|document| Ok(views::review(document, run))).await?;
    Reply::written(saved, RunAccepted { review, version: Version::from(change).to_string(), saved })
}

/// One page of names, newest first, and the cursor of the next. The cursor is a time and a name, which every replica
/// orders alike even if it does not hold that entry yet.
pub fn page(
    document: &Document,
    newest_first: impl Iterator<Item = RunId>,
    page: &Page,
) -> Result<(Vec<RunId>, Option<String>)> {
    let limit = page_size(page.limit)?;
    page.author.as_deref().map(crate::sharing::check_author).transpose()?;
    let parse = |cursor: &str| -> Option<(u64, RunId)> {
        let (time, run) = cursor.split_once('-')?;
        Some((time.parse().ok()?, run.parse().ok()?))
    };
    let bad_cursor = || Failure::bad("`cursor` must be the `next` of an earlier page");
    let cursor = page.cursor.as_deref().map(|cursor| parse(cursor).ok_or_else(bad_cursor)).transpose()?;
    // The least and the greatest name with the prefix. Nothing starts with one that is not the start of a name.
    let prefix = page.prefix.as_deref().unwrap_or_default();
    let names: Option<(RunId, RunId)> =
        format!("{prefix:0<16}").parse().ok().zip(format!("{prefix:f<16}").parse().ok());
    let mut entries: Vec<(u64, RunId)> = newest_first
        .filter(|run| names.is_some_and(|(least, greatest)| (least..=greatest).contains(run)))
        .filter_map(|run| Some((document.signature(run)?, run)))
        .filter(|(signature, _)| {
            page.author.as_ref().is_none_or(|it| retract_prose::is_same_name(it, &signature.author))
        })
        .filter(|(signature, run)| {
            page.kind.is_none_or(|kind| kind == crate::word::kind_of(document, *run, signature).0)
        })
        .filter(|(_, run)| {
            page.task.is_none() || page.task.as_deref() == document.attribute_of(*run, retract_text::TASK)
        })
        .map(|(signature, run)| (signature.time_ms, run))
        .skip_while(|entry| cursor.is_some_and(|cursor| *entry >= cursor))
        .take(limit + 1)
        .collect();
    let more = entries.len() > limit;
    entries.truncate(limit);
    let next = entries.last().filter(|_| more).map(|(time, run)| format!("{time}-{run}"));
    Ok((entries.into_iter().map(|(_, run)| run).collect(), next))
}

pub async fn list(handle: Handle, Params(query): Params<Page>) -> Result<Reply<RunList>> {
    let list = handle.with(|node, now| {
        let waiting =
            query.waiting.then(|| node.waiting(now, handle.doc)).map(|it| it.into_iter().flat_map(|it| &it.runs));
        let waiting = waiting.map(|runs| Vec::from_iter(runs.map(|it| it.run)));
        let is_wanted = |run: &RunId| waiting.as_ref().is_none_or(|all| all.binary_search(run).is_ok());
        node.read(now, handle.doc, |document| {
            let (runs, next) = page(document, document.runs().rev().map(|(run, _)| run).filter(is_wanted), &query)?;
            Ok(RunList { runs: views::runs(document, runs)?, next })
        })?
    });
    Reply::ok(list.await?)
}

pub async fn read(handle: Handle, name: Name) -> Result<Reply<Run>> {
    let run = name.run()?;
    handle.await_run(run, wait_ms(None)).await?;
    Reply::ok(handle.read(|document| views::run(document, run)).await?)
}

pub async fn passages(handle: Handle, name: Name) -> Result<Reply<Redline>> {
    let (run, unit) = (name.run()?, handle.unit);
    handle.await_run(run, wait_ms(None)).await?;
    let redline = move |document: &mut Document| {
        let (about, passages) = (views::run(document, run)?, document.redline_with_restores(run)?);
        Ok((about, document.notes_of(run, &passages), passages))
    };
    Outlined::review(&handle, run, redline, move |Outlined { version, text, outline }, (run, notes, passages)| {
        let mut passages = text.passages(passages, &outline, unit);
        passages.iter_mut().zip(notes).for_each(|(passage, notes)| passage.notes = notes);
        Reply::ok(Redline { version, run, passages })
    })
    .await
}
