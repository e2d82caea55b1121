//! Reverts, their previews and undos, and the reports on them.

use std::collections::BTreeSet;

use retract_api::{
    Choice, Effect, Kept, Page, Report, ReportQuery, RevertList, RevertReply, RevertRequest, State, Tally, UndoRevert,
};
use retract_sync::{
    AuthorWork, Deed, DocId, Need, Node, Outcome, PeerId, RevertScope, Time, companions, lifted_by, undo_request,
};
use retract_text::{
    AnchorRange, ChangeId, Choices, Document, Hunk, Key, Preview, RunId, Selection, Signature, Size, Unit, Version,
    Written,
};

use super::clause_passages::InClause;
use super::cluster::peer_names;
use super::extract::{
    Body, Name, Params, Reply, check_name, parse_change, parse_period, parse_run, parse_version, wait_ms,
};
use super::failure::{Failure, Result};
use super::handle::Handle;
use super::once::{Keyed, Once};
use super::reading::Outlined;
use super::views::{self, Side, Text};
use super::word::Source;
use super::{clause_passages, rights, runs, sweeps};

const PREVIEW_WAIT_MS: u64 = 300;

pub async fn revert(mut handle: Handle, Body(request): Body<RevertRequest>) -> Result<Reply<RevertReply>> {
    check_name("reason", &request.reason)?;
    let (unit, wait) = (views::unit(request.unit), wait_ms(request.wait_ms));
    let previewed = request.previewed.as_deref().map(|version| parse_version("previewed", version)).transpose()?;
    let deletes = request.choices.values().chain([&request.contested]).any(|choice| *choice == Choice::Original);
    if !request.dry_run {
        handle.require(Deed::TakeBack)?;
        deletes.then(|| rights::require_deleting_corrections(&handle.caller)).transpose()?;
    }
    if deletes {
        handle.job.bytes = handle.read(|document| Ok(document.bytes_for_original())).await?;
    }
    let named = request.choices.iter().map(|(id, choice)| (id.clone(), views::choice(*choice))).collect();
    let seen = previewed.clone().filter(|_| request.contested != Choice::Exact || !request.choices.is_empty());
    let choices = Choices { contested: views::choice(request.contested), named, seen, clause: None };
    // Any other selection names its edits, and is refused if they are out of reach.
    let by_author = request.author.is_some();
    let unreachable = || {
        let replicas =
            if by_author { handle.api.core.with(|node, now| views::replicas(node, now, handle.doc)) } else { vec![] };
        replicas.into_iter().filter(|replica| !replica.in_touch).map(|replica| replica.peer).collect()
    };
    if request.dry_run {
        handle.read(crate::word::learn_edges).await?;
        let reply = match (target(&handle, &request).await?.0, request.clause) {
            (RevertScope::Passages { run, .. }, Some(clause)) => {
                preview_clause(&handle, (run, clause), (choices, &request.reason), unit).await?
            }
            (target, _) => preview(&handle, target, (choices, &request.reason), unit, wait).await?,
        };
        return Reply::ok(RevertReply { unreachable: unreachable(), ..reply });
    }
    let content = RevertRequest {
        key: None,
        wait_ms: None,
        previewed: None,
        unit: Default::default(),
        skip_report: false,
        ..request.clone()
    };
    let key = handle.caller.key(request.key.as_deref(), &("revert", content))?;
    let write = write(&handle, &request, (choices.clone(), previewed.as_ref()), key);
    let (first, change) = match handle.once(Keyed::Copied(key), wait, write).await? {
        Once::Repeat(first) => (Some(first), Some(first)),
        Once::New(change) => (None, change),
    };
    let mut unreachable: Vec<String> = unreachable();
    if let Some(first) = first.filter(|_| by_author)
        && let RevertScope::Author(work) = target(&handle, &request).await?.0
    {
        let missed = origins_missed_by(&handle, first, &work).await?;
        unreachable.extend(Vec::from_iter(missed.into_iter().filter(|name| !unreachable.contains(name))));
    }
    let Reply(status, reply) = match change {
        None => Reply::ok(nothing_selected(&handle).await?),
        Some(change) => {
            receipt(&handle, change, (!request.skip_report).then_some((previewed, Some(choices))), unit, wait).await
        }
    }?;
    let revert = reply.revert.as_deref().filter(|_| by_author).map(parse_run).transpose()?;
    let lifts = handle.read(|document| Ok(revert.map_or_else(Vec::new, |revert| lifted_by(document, revert)))).await?;
    Ok(Reply(status, RevertReply { unreachable, lifts: lifts.iter().map(RunId::to_string).collect(), ..reply }))
}

/// The peers that have turned out to hold work which a revert of its author lacked. They may be in reach by now.
async fn origins_missed_by(handle: &Handle, revert: ChangeId, work: &AuthorWork) -> Result<Vec<String>> {
    let origins = |document: &mut Document| {
        let origin = |run: RunId| document.signature(run)?.origin.parse::<PeerId>().ok();
        let copies = document.copies_of(revert.run);
        let mut missed: BTreeSet<_> =
            sweeps::missed_by(document, &copies, work).into_iter().filter_map(origin).collect();
        missed.retain(|peer| copies.iter().all(|copy| origin(copy.run) != Some(*peer)));
        Ok(Vec::from_iter(missed))
    };
    Ok(peer_names(&handle.api, &handle.read(origins).await?))
}

/// Waits for what the request names, and then writes with the caller's rights as they are by then. `None` if there was
/// nothing to take back, and no key to store.
async fn write(
    handle: &Handle,
    request: &RevertRequest,
    (choices, previewed): (Choices, Option<&Version>),
    key: Option<Key>,
) -> Result<Option<ChangeId>> {
    let since = handle.api.core.with(|node, _| node.moment());
    let (target, clause) = target(handle, request).await?;
    let choices = Choices { clause, ..choices };
    let selection = select(handle, target, choices.clone(), wait_ms(request.wait_ms)).await?;
    let choices = match &selection {
        Some(selection) => permitted(handle, selection, choices).await?,
        None => choices,
    };
    if let Some(key) = key.filter(|_| request.author.is_some()) {
        handle.guard_selection(key, since).await?;
    }
    let mut is_streaming = false;
    if let (Some(selection @ Selection::Passages { run, .. }), Some(previewed)) = (&selection, previewed) {
        // The preview may have been made on a peer that was a moment ahead.
        handle.await_version(previewed, PREVIEW_WAIT_MS).await.ok();
        // Only the agent's peer knows where a stream ends.
        if handle.read(|document| Ok(document.with_rest_of_stream(selection, previewed)?)).await?.is_some() {
            select(handle, RevertScope::Run(*run), Choices::default(), wait_ms(request.wait_ms)).await?;
            is_streaming = handle.read(|document| Ok(document.check_open(*run).is_ok())).await?;
        }
    }
    let revert = write_selected(handle, (selection, &request.reason), (choices, previewed), key).await?;
    if let Some(revert) = revert.filter(|_| is_streaming) {
        // The agent may have gone on at a peer that is out of reach. The revert stands without this note too.
        handle.api.core.with(|node, now| {
            let signature = node.sign(now, &handle.caller.writer(), "");
            node.write(now, handle.doc, |document| document.note_stream(revert.run, &signature)).ok()
        });
    }
    Ok(revert)
}

async fn write_selected(
    handle: &Handle,
    (selection, reason): (Option<Selection>, &str),
    (choices, previewed): (Choices, Option<&Version>),
    key: Option<Key>,
) -> Result<Option<ChangeId>> {
    // An agent may stream on until the very write, so this is asked again there.
    let to_its_end = |document: &mut Document| match (&selection, previewed) {
        (Some(named), Some(previewed)) => {
            document.with_rest_of_stream(named, previewed).map(|it| it.or(selection.clone()))
        }
        _ => Ok(selection.clone()),
    };
    let prepare = |node: &mut Node, now| {
        let (selection, choices) = (node.read(now, handle.doc, to_its_end)??, choices.clone());
        Ok((selection.is_some() || key.is_some()).then_some(move |document: &mut Document, by: &Signature| {
            match &selection {
                Some(selection) => document.revert_with(selection, &choices, by, key),
                // The key alone is stored, or a retry would take back the runs begun since.
                None => document.set_attributes(&[], by, key),
            }
        }))
    };
    write_step(handle, (reason, key), prepare).await
}

/// Refuses what the caller may not take back, or has not seen. Choices that delete nobody's words now get the present
/// version as the one that was seen, so that they delete none that arrive before the revert is written.
async fn permitted(handle: &Handle, selection: &Selection, choices: Choices) -> Result<Choices> {
    let runs = runs_of(selection);
    if !rights::is_reviewer(&handle.caller) {
        handle.read(|document| rights::require_reverting(&handle.caller, document, &runs)).await?;
    }
    let is_original = |choice: &retract_text::Choice| *choice == retract_text::Choice::Original;
    if choices.seen.is_some() || !choices.named.iter().map(|it| &it.1).chain([&choices.contested]).any(is_original) {
        return Ok(choices);
    }
    let reviewer = handle.with(|node, now| Ok(node.sign(now, &handle.caller.writer(), ""))).await?;
    let selection = selection.clone();
    let look = move |document: &mut Document| {
        for passage in document.preview_by(&reviewer, &selection, &choices)?.contested {
            let named = choices.named.iter().find(|(id, _)| *id == passage.id).map(|(_, choice)| choice);
            let removed = passage.readings.iter().filter(|_| is_original(named.unwrap_or(&choices.contested)));
            rights::require_no_unseen_words(removed.flat_map(|it| &it.removes).map(|(author, _)| author))?;
        }
        Ok(Choices { seen: Some(document.version()), ..choices.clone() })
    };
    handle.review(&runs, look).await
}

fn runs_of(selection: &Selection) -> Vec<RunId> {
    match selection {
        Selection::Runs(runs) | Selection::Author(runs) | Selection::Unaccepted(runs) => runs.clone(),
        Selection::Span { first: ChangeId { run, .. }, .. } | Selection::Passages { run, .. } => vec![*run],
    }
}

/// Writes a revert or an undo as `prepare` says, if at all. That is done in the same moment, unless planning it would hold up
/// typing. Then it is made on a copy.
async fn write_step<M>(
    handle: &Handle,
    (reason, key): (&str, Option<Key>),
    prepare: impl FnOnce(&mut Node, Time) -> Result<Option<M>>,
) -> Result<Option<ChangeId>>
where
    M: Fn(&mut Document, &Signature) -> Result<Written, retract_text::Error> + Send + 'static,
{
    let write = |node: &mut Node, now| {
        let Some(make) = prepare(node, now)? else { return Ok(None) };
        let signature = node.sign(now, &handle.caller.writer(), reason);
        Ok(Some((write_in_a_hurry(node, now, handle.doc, |it| make(it, &signature))?, make, signature)))
    };
    match handle.with(write).await? {
        Some((None, make, signature)) => write_on_copy(handle, move |it| make(it, &signature), key).await.map(Some),
        made => Ok(made.and_then(|(change, ..)| change)),
    }
}

/// `None` if nothing was written, since planning it takes long.
pub fn write_in_a_hurry(
    node: &mut Node,
    now: Time,
    doc: DocId,
    make: impl FnOnce(&mut Document) -> Result<Written, retract_text::Error>,
) -> Result<Option<ChangeId>> {
    node.read(now, doc, crate::word::learn_edges)??;
    match node.write_revert(now, doc, |document| document.in_a_hurry(make)) {
        Err(retract_sync::Error::Text(retract_text::Error::Lengthy)) => Ok(None),
        written => Ok(Some(written?)),
    }
}

pub async fn write_on_copy(
    handle: &Handle,
    make: impl FnOnce(&mut Document) -> Result<Written, retract_text::Error> + Send + 'static,
    key: Option<Key>,
) -> Result<ChangeId> {
    handle.adopt(handle.on_copy(move |copy| Ok(make(copy)?)).await?, key).await
}

/// The request's one selection, and the stretch of its clause.
async fn target(handle: &Handle, request: &RevertRequest) -> Result<(RevertScope, Option<AnchorRange>)> {
    let RevertRequest { run, through, include_unseen, passages, clause, first, last, author, since, until, .. } =
        request;
    let narrowings = [through.is_some(), *include_unseen, passages.is_some(), clause.is_some()];
    let narrowings = narrowings.into_iter().filter(|&given| given).count();
    let timed = since.is_some() || until.is_some() || request.spare_accepted || request.task.is_some();
    let scope = match (run, first, last, author) {
        (Some(run), None, None, None) if narrowings <= 1 && !timed => {
            let run = parse_run(run)?;
            Ok(match (through, passages, clause) {
                (Some(through), ..) => RevertScope::Through(run, parse_change("through", through)?),
                (_, Some(ids), _) => RevertScope::Passages { run, ids: ids.clone() },
                (.., Some(clause)) => {
                    let wait = wait_ms(request.wait_ms);
                    handle.request(Need::Passages { doc: handle.doc, run }, wait).await?;
                    // A dry run selects in the moment that it shows.
                    if request.dry_run {
                        return Ok((RevertScope::Passages { run, ids: Vec::new() }, None));
                    }
                    let previewed =
                        request.previewed.as_deref().map(|it| parse_version("previewed", it)).transpose()?;
                    if let Some(version) = &previewed {
                        handle.await_version(version, wait).await?;
                    }
                    let (ids, stretch) = clause_passages::select(handle, run, clause.clone(), previewed).await?;
                    return Ok((RevertScope::Passages { run, ids }, stretch));
                }
                _ if *include_unseen => RevertScope::IncludeUnseen(run),
                _ => RevertScope::Run(run),
            })
        }
        (None, Some(first), Some(last), None) if narrowings == 0 && !timed => {
            Ok(RevertScope::Span { first: parse_change("first", first)?, last: parse_change("last", last)? })
        }
        (None, None, None, Some(author)) if narrowings == 0 => {
            let (since_ms, until_ms) = parse_period(since.as_ref(), until.as_ref())?;
            let spelling = handle.read(|document| Ok(crate::sharing::check_writer(document, author))).await?;
            if !request.dry_run {
                rights::require_taking_back(&handle.caller, author)?;
            }
            spelling?;
            Ok(RevertScope::Author(AuthorWork {
                author: author.clone(),
                since_ms,
                until_ms,
                spares_accepted: request.spare_accepted,
                task: request.task.clone(),
            }))
        }
        _ => Err(Failure::bad(
            "give one selection: {run}, {run, through}, {run, include_unseen}, {run, passages}, {run, clause}, \
             {first, last} or {author, since?, until?, task?, spare_accepted?}",
        )),
    };
    Ok((scope?, None))
}

/// What a revert would name, once this peer holds all that it needs. `None` if the author has no such run.
pub async fn select(handle: &Handle, target: RevertScope, choices: Choices, wait: u64) -> Result<Option<Selection>> {
    match handle.try_request(Need::Select { doc: handle.doc, target, choices }, wait).await? {
        Err(retract_sync::Error::NothingSelected) => Ok(None),
        outcome => match outcome? {
            Outcome::Selected(selection) => Ok(Some(selection)),
            other => unreachable!("a selection ended in {other:?}"),
        },
    }
}

async fn preview(
    handle: &Handle,
    target: RevertScope,
    (choices, reason): (Choices, &str),
    unit: Unit,
    wait: u64,
) -> Result<RevertReply> {
    let Some(selection) = select(handle, target, choices.clone(), wait).await? else {
        return Ok(RevertReply { hunks: Some(Vec::new()), ..nothing_selected(handle).await? });
    };
    let named = |document: &mut Document| {
        Ok(match &selection {
            Selection::Runs(runs) => (runs.clone(), Vec::new()),
            Selection::Author(work) | Selection::Unaccepted(work) => {
                let turned = work.iter().filter(|&&it| !document.is_taken_back(it));
                turned.partition(|&&it| !document.is_step(it))
            }
            Selection::Span { first: ChangeId { run, .. }, .. } | Selection::Passages { run, .. } => {
                (vec![*run], Vec::new())
            }
        })
    };
    let (runs, lifts): (Vec<RunId>, Vec<RunId>) = handle.read(named).await?;
    let subjects = [&runs[..], &lifts].concat();
    let names: Vec<String> = runs.iter().map(RunId::to_string).collect();
    let reviewer = handle.with(|node, now| Ok(node.sign(now, &handle.caller.writer(), reason))).await?;
    let preview = move |document: &mut Document| {
        let preview = document.preview_by(&reviewer, &selection, &choices)?;
        // Only what a reviewer has to decide needs the names of clauses, and so the whole text.
        let accepted = document.accepted_among(&selection)?;
        let is_plain = preview.spots.is_empty() && preview.contested.is_empty() && accepted.is_empty();
        let text = if is_plain { Source::Text(String::new()) } else { Source::of(document, None)? };
        let (reply, complete) = dry_run_reply(document, preview, accepted, unit);
        Ok((
            RevertReply { runs: names.clone(), lifts: lifts.iter().map(RunId::to_string).collect(), ..reply },
            complete,
            text,
        ))
    };
    let (reply, complete, text) = handle.review(&subjects, preview).await?;
    handle.compute(text.work(), move || Ok(complete(reply, &Outlined::new(String::new(), text.page()?)))).await?
}

/// Selects and previews at one version, so that a revert with that `previewed` takes just what this shows.
async fn preview_clause(
    handle: &Handle,
    (run, clause): (RunId, String),
    (choices, reason): (Choices, &str),
    unit: Unit,
) -> Result<RevertReply> {
    let reviewer = handle.with(|node, now| Ok(node.sign(now, &handle.caller.writer(), reason))).await?;
    let preview = move |copy: &mut Document| {
        let present = Outlined::of(copy)?;
        let passages = copy.passages(run)?;
        let found = InClause::find_in(copy, run, (&present, passages), &clause, unit)?;
        let selection = Selection::Passages { run, ids: found.ids() };
        let preview = copy.preview_by(&reviewer, &selection, &choices)?;
        let ((reply, complete), [selected, related]) =
            (dry_run_reply(copy, preview, copy.accepted_among(&selection)?, unit), found.listed(&present, unit));
        Ok(complete(RevertReply { runs: vec![run.to_string()], selected, related, ..reply }, &present))
    };
    handle.study(preview).await
}

/// The reply, and what adds its parts that name clauses.
fn dry_run_reply(
    document: &Document,
    Preview { hunks, kept, check, spots, contested }: Preview,
    accepted: Vec<Vec<retract_text::Passage>>,
    unit: Unit,
) -> (RevertReply, impl FnOnce(RevertReply, &Outlined) -> RevertReply + use<>) {
    let reply = RevertReply {
        saved: false,
        kept: kept.into_iter().map(|kept| views::kept(kept, unit)).collect(),
        check: check.into_iter().map(|check| views::check(check, unit)).collect(),
        changed: !hunks.is_empty(),
        hunks: Some(views::hunks(hunks, unit, Side::Older, &|range| document.slice(range))),
        ..no_revert(document)
    };
    let complete = move |reply, Outlined { text, outline, .. }: &Outlined| RevertReply {
        spots: views::spots(spots, outline, unit),
        contested: text.passages(contested, outline, unit),
        accepted: accepted.into_iter().flat_map(|of_run| text.passages(of_run, outline, unit)).collect(),
        ..reply
    };
    (reply, complete)
}

async fn nothing_selected(handle: &Handle) -> Result<RevertReply> {
    handle.read(|document| Ok(no_revert(document))).await
}

fn no_revert(document: &Document) -> RevertReply {
    RevertReply {
        revert: None,
        state: State::Reverted,
        version: document.version().to_string(),
        saved: true,
        kept: Vec::new(),
        check: Vec::new(),
        spots: Vec::new(),
        outvoted: Vec::new(),
        contested: Vec::new(),
        accepted: Vec::new(),
        selected: Vec::new(),
        related: Vec::new(),
        runs: Vec::new(),
        lifts: Vec::new(),
        unreachable: Vec::new(),
        changed: false,
        hunks: None,
        moved: false,
        redundant: false,
        tally: None,
        undone_by: None,
    }
}

/// The report is made after the wait, so that the change is on its way meanwhile and the reply shows a lost race.
/// `reported` has what that compares with, if one is wanted.
async fn receipt(
    handle: &Handle,
    change: ChangeId,
    reported: Option<(Option<Version>, Option<Choices>)>,
    unit: Unit,
    wait: u64,
) -> Result<Reply<RevertReply>> {
    let (change, saved) = handle.saved_copy(change, wait).await?;
    let surely_changed = handle.api.core.peek(|node| node.surely_changed_text(handle.doc, change));
    let (has_report, (previewed, choices)) = (reported.is_some(), reported.unwrap_or_default());
    let receipt = move |document: &mut Document| {
        if document.revert_info(change.run).is_none() {
            // Nothing was selected, and the change holds only the key.
            return Ok(RevertReply { saved, ..no_revert(document) });
        }
        let Report { revert, kept, check, spots, mut outvoted, .. } =
            report_on(document, change.run, has_report, unit)?;
        if let Some(choices) = choices.as_ref().filter(|_| outvoted.is_empty()) {
            outvoted = views::outvoted(document, document.overtaken(change.run, choices)?);
        }
        let retract_api::Revert { revert, state, runs, redundant, undone_by, .. } = revert;
        let others = companions(document, change.run);
        let is_clear =
            |version| Ok::<_, Failure>(document.holds(version) && document.is_undisturbed(change.run, version)?);
        let is_as_previewed = previewed.as_ref().map_or(Ok(true), is_clear)?;
        let needs_effect = !surely_changed || !is_as_previewed;
        let effect = if needs_effect { document.effect_with(change.run, &others)? } else { Vec::new() };
        let changed = surely_changed || !effect.is_empty();
        let moved = match previewed.as_ref().filter(|_| !is_as_previewed) {
            Some(previewed) => {
                !document.holds(previewed)
                    || moved(&effect, &kept, document.hunks_since(previewed)?, unit)
                    || document.differs_at(change.run, &others, previewed)?
            }
            None => false,
        };
        let tally = previewed.as_ref().and_then(|_| tally(document, change.run));
        Ok(RevertReply {
            revert: Some(revert),
            state,
            saved,
            kept,
            check,
            spots,
            outvoted,
            runs,
            changed,
            moved,
            redundant,
            tally,
            undone_by,
            ..no_revert(document)
        })
    };
    let is_at_hand = surely_changed && !has_report;
    Reply::written(
        saved,
        if is_at_hand { handle.read(receipt).await? } else { handle.review(&[change.run], receipt).await? },
    )
}

/// Whether the revert did something other than its preview showed. If nobody touched its passages, each of its hunks
/// is among the differences from the previewed text, in order, and none of the other differences is at a kept place.
fn moved(effect: &[Hunk], kept: &[Kept], since_preview: Vec<Hunk>, unit: Unit) -> bool {
    let mut own = effect.iter().peekable();
    let mut growth = Size::default();
    for Hunk { at, removed, inserted } in since_preview {
        let (start, end) = (at + growth, at + growth + Size::of(&inserted));
        growth = growth + Size::of(&inserted) - Size::of(&removed);
        let is_own = own.next_if(|hunk| hunk.removed == removed && hunk.inserted == inserted).is_some();
        let next_place = kept.get(kept.partition_point(|place| place.at + place.len < start.get(unit)));
        if !is_own && next_place.is_some_and(|place| place.at <= end.get(unit)) {
            return true;
        }
    }
    own.next().is_some()
}

pub async fn undo(handle: Handle, name: Name, Body(request): Body<UndoRevert>) -> Result<Reply<RevertReply>> {
    check_name("reason", &request.reason)?;
    let (revert, wait) = (name.run()?, wait_ms(request.wait_ms));
    let key = handle.caller.key(request.key.as_deref(), &("undo", revert, &request.reason))?;
    let change = write_undo(&handle, (revert, false), &request.reason, key, wait).await?;
    receipt(&handle, change, (!request.skip_report).then_some((None, None)), views::unit(request.unit), wait).await
}

/// If it `only_cancels`, it lifts no equal revert.
pub async fn write_undo(
    handle: &Handle,
    (revert, only_cancels): (RunId, bool),
    reason: &str,
    key: Option<Key>,
    wait: u64,
) -> Result<ChangeId> {
    handle.require(Deed::TakeBack)?;
    handle.await_run(revert, wait).await?;
    let check = |document: &mut Document| {
        let is_retry = key.is_some_and(|key| document.written_with(key) != Ok(None));
        if is_retry { Ok(()) } else { rights::require_undoing(&handle.caller, document, revert) }
    };
    let make = move |document: &mut Document, signature: &Signature| match only_cancels {
        true => document.cancel(revert, signature, key),
        false => undo_request(document, revert, signature, key),
    };
    let prepare = |node: &mut Node, now| node.read(now, handle.doc, check)?.map(|()| Some(make));
    let write = async { Ok(write_step(handle, (reason, key), prepare).await?.expect("there is something to write")) };
    Ok(handle.once(Keyed::Copied(key), wait, write).await?.change())
}

pub async fn report(handle: Handle, name: Name, Params(query): Params<ReportQuery>) -> Result<Reply<Report>> {
    let (id, unit) = (name.run()?, handle.unit);
    handle.await_run(id, wait_ms(None)).await?;
    let report = move |document: &mut Document| {
        Ok(Report { tally: query.tally.then(|| tally(document, id)).flatten(), ..report_on(document, id, true, unit)? })
    };
    Reply::ok(handle.review(&[id], report).await?)
}

/// A run too large for a redline has none, and its revert still gets its receipt.
fn tally(document: &mut Document, revert: RunId) -> Option<Tally> {
    let retract_text::Tally { taken_back, kept } = document.tally(revert).ok()??;
    Some(Tally { taken_back, kept })
}

fn report_on(document: &Document, revert: RunId, is_whole: bool, unit: Unit) -> Result<Report> {
    let report = is_whole.then(|| document.report(revert)).transpose()?;
    let retract_text::Report { kept, check, spots, outvoted } = report.unwrap_or_default();
    Ok(Report {
        revert: views::revert(document, revert)?,
        version: document.version().to_string(),
        kept: kept.into_iter().map(|kept| views::kept(kept, unit)).collect(),
        check: check.into_iter().map(|check| views::check(check, unit)).collect(),
        spots: views::spots(spots, &[], unit),
        outvoted: views::outvoted(document, outvoted),
        overruled_by: views::overruled_by(document, revert),
        tally: None,
    })
}

pub async fn list(handle: Handle, Params(query): Params<Page>) -> Result<Reply<RevertList>> {
    let list = handle.read(|document| {
        let is_listed = |step| !retract_sync::is_blank(document, step) && document.listed_as(step) == step;
        let all = Vec::from_iter(document.reverts().filter(|&step| query.prefix.is_some() || is_listed(step)));
        let (reverts, next) = runs::page(document, all.into_iter().rev(), &query)?;
        let reverts = reverts.into_iter().map(|revert| views::revert(document, revert)).collect::<Result<_>>()?;
        Ok(RevertList { reverts, next })
    });
    Reply::ok(list.await?)
}

pub async fn effect(handle: Handle, name: Name) -> Result<Reply<Effect>> {
    let (revert, unit) = (name.run()?, handle.unit);
    handle.await_run(revert, wait_ms(None)).await?;
    let info = handle.read(|document| Ok(document.revert_info(revert))).await?;
    let change = info.ok_or(retract_text::Error::UnknownRun(revert))?.change;
    let version = change.into();
    let effect = move |document: &mut Document| Ok(document.effect_with(revert, &companions(document, revert))?);
    let hunks = if handle.turns_many(change).await? {
        handle.on_copy(effect).await?
    } else {
        handle.look_back(&version, effect).await?
    };
    let afterwards = handle.text_at(&version).await?;
    let hunks = handle.compute(afterwards.len(), move || {
        let text = Text::new(afterwards);
        views::hunks(hunks, unit, Side::Newer, &|range| text.slice(range))
    });
    Reply::ok(Effect { hunks: hunks.await? })
}
