//! Edits over HTTP, and the parts of editing that the live socket shares.

use std::sync::Arc;

use retract_api::{Code, Edit, EditReply, EditRequest, FileWarning, MoveEdit, UndoOwn, limits};
use retract_sync::{DocId, Node, Time, Writer};
use retract_text::{ChangeId, Document, Key, OwnUndo, RunId, Splice, Step, Unit, Version, Written};

use super::extract::{Body, Reply, parse_change, parse_run, parse_version, to_json, wait_ms};
use super::extras::{self, Annex, Extras};
use super::failure::{Failure, Result};
use super::handle::Handle;
use super::line::Permit;
use super::once::{Keyed, Once};
use super::resolve::Resolved;
use super::wording::{self, Wording};
use super::{one_call, restoring, taken_back, views, write};

/// What a write did, before it is known to be saved.
pub struct Outcome {
    pub change: ChangeId,
    pub repeated: bool,
    /// It is known to have made its text longer or shorter, which saves working out whether it changed it.
    pub resized: bool,
    /// It is a restore or its Ctrl-Z, so a try on another peer makes a change of its own.
    pub is_copied: bool,
    /// The end of a run that came with the change, and has to be saved too.
    pub end: Option<ChangeId>,
}

/// How a request for edits ended.
pub enum Done {
    Written(Outcome),
    /// A dry run, which has hunks, or a run of its own that would change nothing.
    Nothing {
        version: Version,
        hunks: Option<Vec<retract_api::Hunk>>,
    },
}

/// What its writer is told of how quotes and whole texts were placed.
#[derive(Default)]
pub struct Placement {
    pub restyled: bool,
    pub warnings: Vec<FileWarning>,
    pub matches: Option<u32>,
    pub skipped: Vec<retract_api::Skipped>,
}

impl From<Resolved> for Placement {
    fn from(resolved: Resolved) -> Self {
        let Resolved { is_restyled: restyled, warnings, matches, skipped, .. } = resolved;
        Self { restyled, warnings, matches, skipped }
    }
}

impl Outcome {
    pub fn repeat(change: ChangeId) -> Self {
        Self { change, repeated: true, resized: false, is_copied: false, end: None }
    }

    fn agreed((change, is_new): (ChangeId, bool)) -> Self {
        Self { repeated: !is_new, ..Self::repeat(change) }
    }
}

pub async fn edit(handle: Handle, Body(mut request): Body<EditRequest>) -> Result<Reply<EditReply>> {
    let extras = &Extras::take(&mut request)?;
    request.key.take_if(|_| extras.is_dry);
    let moves =
        request.edits.iter().filter(|edit| matches!(edit, Edit::Move(_) | Edit::Relocate(_) | Edit::AddClause(_)));
    check_count(request.edits.len(), moves.count())?;
    wording::check_quotes(&request.edits)?;
    let run = request.run.as_deref().map(parse_run).transpose()?;
    let base = request.base.as_deref().map(|base| parse_version("base", base)).transpose()?;
    let (renumber, call) =
        (request.renumber, &extras.in_key(if request.renumber { "edit and renumber" } else { "edit" }));
    // Quotes mean the same at any base, so a retry may bring a newer one.
    let only_quotes = only_quotes(&request.edits);
    let keyed_base = base.as_ref().filter(|_| !only_quotes);
    let key_for =
        |edits: &[Edit]| handle.caller.key(request.key.as_deref(), &(call, edits, keyed_base, run, request.unit));
    let key = key_for(&request.edits)?;
    let (unit, wait) = (views::unit(request.unit), wait_ms(request.wait_ms));
    if base.is_none() && !only_quotes {
        return Err(Failure::bad(
            "offsets, whole texts and restores need `base`, the version that they were made from",
        ));
    }
    if handle.unit == Unit::Utf16
        && unit != handle.unit
        && request.edits.iter().any(|edit| matches!(edit, Edit::Splice(_) | Edit::Move(_)))
    {
        return Err(Failure::bad("the `unit` of an edit's offsets belongs in its body"));
    }
    let asked = base.clone().filter(|_| only_quotes);
    let is_fixed = run.is_some() && base.is_some() && !extras.is_dry;
    if let Some(run) = run.filter(|_| request.label.is_some() || request.task.is_some()) {
        extras::check_run(&handle, run, &request, wait).await?;
    }
    // The first copy changes the very passage that a retry names, so only a key can tell it from a stale one.
    let content_key = |edits: &[Edit]| {
        is_fixed.then(|| Key::new("", &blake3::hash(&to_json(&(call, edits, &base, run, request.unit))).to_hex(), b""))
    };
    if let Some((named, base)) = restoring::version_named(&request.edits)?.zip(base.clone()) {
        if *extras != Extras::default() {
            let message =
                "a restore is a revert, and takes no `label`, `task`, `note` or `dry_run`; `changes` previews it";
            return Err(Failure::bad(message));
        }
        let key_for = |edits: &[Edit]| Ok(key_for(edits)?.or_else(|| content_key(edits)));
        let key_for = (key.is_some() || is_fixed).then_some(key_for);
        return Box::pin(restoring::restore(&handle, (named, base, run), key_for, wait)).await;
    }
    let turn = take_turn(&handle, key.is_some() && !is_fixed, (run, base.as_ref()), wait).await?;
    let edits = Arc::new(request.edits);
    let wording = |key| Wording { handle: &handle, edits: edits.clone(), extras, run, renumber, unit, key, wait };
    let write = async {
        let splices = edits.iter().map(|edit| match edit {
            Edit::Splice(each) => Some(splice(each)),
            Edit::Move(each) => Some(moved(each)),
            _ => None,
        });
        let Some(splices) = splices.collect::<Option<Vec<_>>>() else {
            return wording(key.or_else(|| content_key(&edits))).write(base.clone()).await;
        };
        let key = key.or_else(|| extras.has_notes().then(|| content_key(&edits))?);
        let edit = retract_sync::EditRequest { run, base: base.as_ref(), steps: &splices, unit, key };
        let annex = extras.annex(Vec::new(), |edit| edit);
        Ok((write(&handle, (&edit, &annex), (extras, unit), is_fixed, wait).await?, Placement::default()))
    };
    let once = handle.once(Keyed::Agreed(key), wait, Box::pin(write)).await?;
    drop(turn);
    let first = match once {
        Once::New(done) => return answer(&handle, done, extras, asked.as_ref(), wait).await,
        Once::Repeat(first) => first,
    };
    let is_idle = handle.read(|document| Ok(one_call::idle_at(document, first).is_some())).await?;
    let undone = !is_idle && wording::is_worded(&edits) && wording::is_undone(&handle, first, &edits, renumber).await?;
    let done = wording(key).repeat(first, base.as_ref()).await;
    let Reply(status, receipt) = answer(&handle, done, extras, asked.as_ref(), wait).await?;
    // A repeat may bring a base that this peer lacks.
    let holds = |it: &mut Document| Ok(asked.iter().any(|base| it.includes(base, &first.into()).unwrap_or(false)));
    Ok(Reply(status, EditReply { undone, in_base: handle.read(holds).await?, ..receipt }))
}

async fn answer(
    handle: &Handle,
    (done, Placement { restyled, warnings, matches, skipped }): (Done, Placement),
    extras: &Extras,
    asked: Option<&Version>,
    wait: u64,
) -> Result<Reply<EditReply>> {
    let Reply(status, receipt) = match done {
        Done::Written(outcome) if extras.own_run.is_some() => reply_for_own_run(handle, outcome, asked, wait).await?,
        Done::Written(outcome) => reply(handle, outcome, asked, wait).await?,
        Done::Nothing { version, hunks: Some(hunks) } => Reply::ok(EditReply {
            version: version.to_string(),
            changed: !hunks.is_empty(),
            hunks: Some(hunks),
            ..EditReply::default()
        })?,
        Done::Nothing { version, hunks: None } => {
            // The text reads as was asked for only because of these, so its writer relies on them.
            let mut saved = true;
            for head in handle.read(|document| Ok(document.head_ids(&version)?)).await? {
                saved = saved && handle.saved(head, wait).await?;
            }
            Reply::written(saved, EditReply { version: version.to_string(), saved, ..EditReply::default() })?
        }
    };
    Ok(Reply(status, EditReply { restyled, warnings, matches, skipped, ..receipt }))
}

async fn reply_for_own_run(
    handle: &Handle,
    outcome: Outcome,
    asked: Option<&Version>,
    wait: u64,
) -> Result<Reply<EditReply>> {
    let Outcome { change, repeated, .. } = outcome;
    handle.note_written();
    if let Some(version) = handle.read(|document| Ok(one_call::idle_at(document, change))).await? {
        let saved = handle.saved(change, wait).await?;
        return Reply::written(
            saved,
            EditReply { version: version.to_string(), saved, repeated, ..Default::default() },
        );
    }
    // It is closed already, so this only names its end.
    let end =
        handle.with(|node, now| Ok(node.close_run(now, handle.doc, &handle.caller.writer(), change.run)?)).await?;
    reply(handle, Outcome { end: Some(end), ..outcome }, asked, wait).await
}

/// An author's edits that the holders must agree on go one at a time, each once all that it names is here.
async fn take_turn(
    handle: &Handle,
    is_agreed: bool,
    needs: (Option<RunId>, Option<&Version>),
    wait: u64,
) -> Result<Option<Permit>> {
    if !is_agreed {
        return Ok(None);
    }
    handle.await_named(needs, wait).await?;
    Ok(Some(handle.line_up(handle.caller.author()).await))
}

/// A new clause, and a move by clause or quote, count as quotes.
pub fn only_quotes(edits: &[Edit]) -> bool {
    edits.iter().all(Edit::is_quoted)
}

pub fn check_count(edits: usize, moves: usize) -> Result<()> {
    if moves > limits::MOVES_PER_REQUEST {
        return Err(Failure::new(
            Code::TooLarge,
            format!("a request may hold {} moves and new clauses", limits::MOVES_PER_REQUEST),
        ));
    }
    match edits {
        0 => Err(Failure::bad("the request has no edits")),
        1..=limits::EDITS_PER_REQUEST => Ok(()),
        _ => Err(Failure::new(Code::TooLarge, format!("a request may hold {} edits", limits::EDITS_PER_REQUEST))),
    }
}

pub fn moved(&MoveEdit { moved }: &MoveEdit) -> Step<'static> {
    Step::Move { at: moved.at as usize, len: moved.len as usize, to: moved.to as usize }
}

pub fn splice(splice: &retract_api::Splice) -> Step<'_> {
    Step::Typed(Splice { at: splice.at as usize, delete: splice.delete as usize, insert: &splice.insert })
}

/// Ctrl-Z or redo, in a run of the writer's and of the writer's own changes.
pub fn apply_undo(
    node: &mut Node,
    now: Time,
    doc: DocId,
    writer: &Writer,
    undo: &OwnUndo,
    draft: Option<&Written>,
) -> Result<ChangeId> {
    for run in [undo.run, undo.first.run] {
        node.check_author(now, doc, writer, run)?;
    }
    let written = node.write_in_run(now, doc, writer, |document| match draft.filter(|it| it.id.run == undo.run) {
        Some(Written { change: Some(change), .. }) => write::take_drafted(document, change, undo.key),
        Some(Written { id, .. }) => Ok(Written { id: *id, change: None, patches: Default::default() }),
        None => document.undo_own(undo),
    });
    written.map_err(|error| taken_back::explain_on(node, now, doc, error))
}

/// `is_fixed` if every peer would make the same change of the request. `unit` is that of the reply.
pub async fn write(
    handle: &Handle,
    (edit, annex): (&retract_sync::EditRequest<'_>, &Annex),
    (extras, unit): (&Extras, Unit),
    is_fixed: bool,
    wait: u64,
) -> Result<Done> {
    let (doc, writer) = (handle.doc, handle.caller.writer());
    handle.await_named((edit.run, edit.base), wait).await?;
    if let Some(base) = edit.base {
        handle.bring_near(base).await?;
    }
    if extras.is_dry {
        return Box::pin(one_call::try_out(handle, edit, annex, unit)).await;
    } else if let Some(run) = &extras.own_run {
        return Box::pin(one_call::write(handle, edit, annex, run, wait)).await;
    }
    let attempt = || async {
        if let Some(key) = edit.key.filter(|_| !is_fixed) {
            return Box::pin(write::agree(handle, (edit, annex), key, wait)).await.map(Outcome::agreed);
        }
        let draft = match annex.is_empty() {
            true => write::draft(handle, edit).await?,
            false => Box::pin(write::draft_on_copy(handle, edit, annex)).await?,
        };
        let commit = |node: &mut Node, now| {
            observe(node, now, doc, |node| write::commit(node, now, doc, &writer, edit, draft.as_deref()))
        };
        handle.write((edit.run, edit.base), wait, commit).await
    };
    let outcome = match attempt().await {
        // The peer's run for this author ended while the edit was drafted. The next begins with the draft.
        Err(failure) if edit.run.is_none() && failure.code() == Code::RunClosed => Box::pin(attempt()).await,
        outcome => outcome,
    }?;
    let splices = || edit.steps.iter().filter_map(Step::splice);
    let added: usize = splices().map(|splice| retract_text::Size::of(splice.insert).get(edit.unit) as usize).sum();
    let resized = !outcome.repeated && added != splices().map(|splice| splice.delete).sum::<usize>();
    Ok(Done::Written(Outcome { resized, ..outcome }))
}

fn observe(
    node: &mut Node,
    now: Time,
    doc: DocId,
    make: impl FnOnce(&mut Node) -> Result<ChangeId>,
) -> Result<Outcome> {
    let before = node.read(now, doc, |document| document.operations())?;
    let change = make(node)?;
    Ok(Outcome {
        repeated: node.read(now, doc, |document| document.operations())? == before,
        ..Outcome::repeat(change)
    })
}

/// `asked` is the base of a request that may have been placed in a later text instead.
pub async fn reply(handle: &Handle, outcome: Outcome, asked: Option<&Version>, wait: u64) -> Result<Reply<EditReply>> {
    let Outcome { change, repeated, resized, is_copied, end } = outcome;
    handle.note_written();
    // Before the wait, while a checkout is still near.
    let changes_text = move |document: &mut Document| Ok(document.changes_text(&change)?);
    let changed = match resized {
        true => true,
        false if handle.turns_many(change).await? => Box::pin(handle.on_copy(changes_text)).await?,
        false => {
            handle.bring_near(&change.into()).await?;
            handle.read(changes_text).await?
        }
    };
    let (change, saved) = match is_copied {
        true => Box::pin(handle.saved_copy(change, wait)).await?,
        false => (change, handle.saved(end.unwrap_or(change), wait).await?),
    };
    let about = |document: &mut Document| {
        // A repeat may bring a base that this peer lacks.
        let left_base = asked.is_some_and(|base| document.builds_beyond(&change, base).unwrap_or(true));
        Ok((views::reverted_by(document, change.run), left_base || document.is_adjusted(&change)))
    };
    let (reverted_by, adjusted) = handle.read(about).await?;
    let (run, version) = (change.run.to_string(), Version::from(change).to_string());
    let change = change.to_string();
    let receipt =
        EditReply { change, run, version, saved, changed, repeated, adjusted, reverted_by, ..EditReply::default() };
    Reply::written(saved, receipt)
}

pub async fn undo_own(handle: Handle, Body(request): Body<UndoOwn>) -> Result<Reply<EditReply>> {
    let (first, last) = (parse_change("first", &request.first)?, parse_change("last", &request.last)?);
    let run = request.run.as_deref().map(parse_run).transpose()?;
    let base = request.base.as_deref().map(|base| parse_version("base", base)).transpose()?;
    let key = handle.caller.key(request.key.as_deref(), &("undo own", first, last, request.redo, run, &base))?;
    let wait = wait_ms(request.wait_ms);
    let write = Box::pin(write_undo(&handle, [first, last], request.redo, (run, base), key, wait));
    // That of a restore is a step, and its receipt names the leading copy.
    let repeat = |first| Outcome { is_copied: true, ..Outcome::repeat(first) };
    let outcome = handle.once(Keyed::Agreed(key), wait, write).await?.or_repeat(repeat);
    let is_repeated = outcome.repeated;
    let Reply(status, receipt) = reply(&handle, outcome, None, wait).await?;
    let left =
        |it: &mut Document| Ok((!it.is_restore(first.run)).then(|| it.left_by_undo(&first, &last)).transpose()?);
    let kept = handle.read(left).await?;
    // Without a key, a call about a restore that finds nothing to do names the last step.
    let is_idle = kept.is_none() && key.is_none() && is_repeated;
    Ok(Reply(status, EditReply { kept: kept.unwrap_or_default(), changed: receipt.changed && !is_idle, ..receipt }))
}

async fn write_undo(
    handle: &Handle,
    [first, last]: [ChangeId; 2],
    redo: bool,
    (run, base): (Option<RunId>, Option<Version>),
    key: Option<Key>,
    wait: u64,
) -> Result<Outcome> {
    let (doc, writer) = (handle.doc, handle.caller.writer());
    handle.await_version(&last.into(), wait).await?;
    if first == last && handle.read(|document| Ok(document.is_restore(first.run))).await? {
        return Ok(Outcome { is_copied: key.is_some(), ..restoring::toggle(handle, first, redo, key, wait).await? });
    }
    if let Some(base) = &base {
        handle.bring_near(base).await?;
    }
    if let Some(name) = key.filter(|_| run.is_none() || base.is_none()) {
        let _turn = take_turn(handle, true, (run, base.as_ref()), wait).await?;
        let mut runs = [first.run].into_iter().chain(run);
        handle.with(|node, now| Ok(runs.try_for_each(|run| node.check_author(now, doc, &writer, run))?)).await?;
        if let Some(run) = handle.await_old_run(run, wait).await? {
            return Err(retract_text::Error::RunClosed(run).into());
        }
        let make = move |copy: &mut Document, run| {
            Ok(copy.undo_own(&OwnUndo { run, base: base.as_ref(), first, last, redo, key }))
        };
        return handle.agree_in_run((run, name), wait, make).await.map(Outcome::agreed);
    }
    let undo = |node: &mut Node, now| {
        node.check_author(now, doc, &writer, first.run)?;
        let check = |document: &mut Document| document.check_undo(base.as_ref(), &first, &last);
        let run = run.map_or_else(|| node.automatic_run_for(now, doc, &writer, check), Ok)?;
        Ok(OwnUndo { run, base: base.as_ref(), first, last, redo, key })
    };
    let draft = write::draft_undo(handle, [first, last], redo, undo).await?;
    let make = |node: &mut Node, now| {
        let undo = undo(node, now)?;
        observe(node, now, doc, |node| apply_undo(node, now, doc, &writer, &undo, draft.as_ref()))
    };
    handle.write((run, base.as_ref()), wait, make).await
}
