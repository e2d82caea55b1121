//! The path of a write: look up its key, wait for what it names, bring its base near, check it, and commit it.
//!
//! Nothing is written before the last step, which nothing interrupts. So a refusal leaves no trace, and neither does a
//! client that hangs up, unless its plan is [being agreed](super::agreeing). The receipt is read from the change afterwards, which makes a retry's the same as the first.

use retract_api::{Code, limits};
use retract_sync::{DocId, EditRequest, Need, Node, Time, Writer};
use retract_text::{
    Change, ChangeId, Document, Edit, Error, Key, OwnUndo, RunId, Signature, Step, Unit, Version, Written,
};

use super::docs::{check_size, check_wide_rows};
use super::extract::wait_ms;
use super::extras::Annex;
use super::failure::{Failure, Result};
use super::handle::Handle;
use super::heavy::{self, FEW_MOVES, is_heavy, is_word};
use super::{taken_back, word};

/// An edit's change, worked out on a copy of the document. Since a change is a function of its request and base, it is
/// the one that the document itself would make.
pub struct Draft {
    /// That of an automatic run which has yet to begin.
    opening: Option<Signature>,
    /// `None` leaves the planning to the document. All that is known is that a Word document allows the edit.
    change: Option<Change>,
}

/// Whether a Word document has yet to be asked about an edit.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Guard {
    Due,
    Passed,
}

impl Guard {
    fn without_change(self) -> Option<Box<Draft>> {
        (self == Self::Passed).then(|| Box::new(Draft { opening: None, change: None }))
    }
}

impl Handle {
    /// Checks and commits one change. If it names a run or a version that has not arrived, waits for that and tries again.
    pub async fn write<T>(
        &self,
        needs: (Option<RunId>, Option<&Version>),
        wait_ms: u64,
        mut make: impl FnMut(&mut Node, Time) -> Result<T>,
    ) -> Result<T> {
        let is_lacking = |failure: &Failure| matches!(failure.code(), Code::MissingChanges | Code::NotFound);
        match self.with(&mut make).await {
            Err(failure) if is_lacking(&failure) => {}
            result => return result,
        }
        self.await_named(needs, wait_ms).await?;
        let old_run = Box::pin(self.await_old_run(needs.0, wait_ms)).await?;
        match (self.with(make).await, old_run) {
            (Err(failure), Some(run)) if failure.code() == Code::MissingChanges => Err(Error::RunClosed(run).into()),
            (result, _) => result,
        }
    }

    pub async fn await_named(&self, (run, version): (Option<RunId>, Option<&Version>), wait_ms: u64) -> Result<()> {
        if let Some(version) = version {
            self.await_version(version, wait_ms).await?;
        }
        match run {
            Some(run) => self.await_run(run, wait_ms).await,
            None => Ok(()),
        }
    }

    /// A run that another release began takes no new edit. But a writer who is told that it is closed sends the edit
    /// again in a new run, so that has to wait until this peer holds any first copy. Gives the run if it is such a one.
    pub async fn await_old_run(&self, run: Option<RunId>, wait_ms: u64) -> Result<Option<RunId>> {
        let Some(run) = self.read(|document| Ok(run.filter(|&run| document.has_other_rules(run)))).await? else {
            return Ok(None);
        };
        match self.request(Need::WholeRun { doc: self.doc, run }, wait_ms).await {
            // Not `missing_changes`, which lets an editor conclude that no peer has the edit.
            Err(Failure(error)) if error.code == Code::MissingChanges => {
                let message = format!(
                    "run {run} was begun before an upgrade, and this edit may be in it already: {}; send it again unchanged",
                    error.message
                );
                Err(Failure::new(Code::Unavailable, message))
            }
            heard => heard.map(|_| Some(run)),
        }
    }
}

/// Drafts an edit off the event loop if that is much work. Otherwise the document drafts it as it commits, and so it
/// does for a retry or a refusal, which take no planning.
pub async fn draft(handle: &Handle, edit: &EditRequest<'_>) -> Result<Option<Box<Draft>>> {
    if !is_word(edit) && handle.read(|document| Ok(is_heavy(document, edit))).await? {
        return Box::pin(draft_on_copy(handle, edit, &Annex::default())).await;
    }
    Ok(guard_on_copy(handle, edit).await?.without_change())
}

/// Whether [`draft`] would have nothing to do.
pub fn needs_no_draft(document: &mut Document, edit: &EditRequest) -> bool {
    (is_word(edit) || !is_heavy(document, edit)) && !word::is_slow_to_check(document, edit)
}

/// Asks a large Word document off the event loop. Its answer follows from the request and its base, so it still holds later.
pub async fn guard_on_copy(handle: &Handle, edit: &EditRequest<'_>) -> Result<Guard> {
    if edit.base.is_none() || !handle.read(|document| Ok(word::is_slow_to_check(document, edit))).await? {
        return Ok(Guard::Due);
    }
    Box::pin(async {
        handle.await_named((edit.run, edit.base), wait_ms(None)).await?;
        if handle.first_copy(edit.key).await?.is_none() {
            let writer = handle.caller.writer();
            let run = handle.with(|node, now| Ok(destined(node, now, handle.doc, &writer, edit))).await?;
            let owned = OwnedEdit::of(edit);
            let ask = move |copy: &mut Document| {
                let edit = &EditRequest { base: owned.base.as_ref(), steps: &owned.steps(), ..owned.rest };
                word::check_steps(copy, edit, Some(run)).or_else(|no| unless_retry(copy, edit, no).map(drop))
            };
            handle.study_in_turn(ask).await?;
        }
        Ok(Guard::Passed)
    })
    .await
}

fn destined(node: &mut Node, now: Time, doc: DocId, writer: &Writer, edit: &EditRequest) -> word::Destined {
    edit.run.or_else(|| node.automatic_run(now, doc, writer)).ok_or_else(|| node.sign_automatic(now, writer))
}

/// A request that can go to another thread.
#[derive(Clone)]
struct OwnedEdit {
    steps: Vec<(Step<'static>, String)>,
    base: Option<Version>,
    rest: EditRequest<'static>,
}

impl OwnedEdit {
    fn of(&EditRequest { run, base, steps, unit, key }: &EditRequest) -> Self {
        let text = |step: &Step| step.splice().map_or("", |splice| splice.insert).to_owned();
        let steps = steps.iter().map(|step| (step.inserting(""), text(step))).collect();
        Self { steps, base: base.cloned(), rest: EditRequest { run, base: None, steps: &[], unit, key } }
    }

    fn steps(&self) -> Vec<Step<'_>> {
        self.steps.iter().map(|(step, insert)| step.inserting(insert)).collect()
    }
}

pub async fn draft_on_copy(handle: &Handle, edit: &EditRequest<'_>, annex: &Annex) -> Result<Option<Box<Draft>>> {
    handle.await_named((edit.run, edit.base), wait_ms(None)).await?;
    let (doc, writer) = (handle.doc, handle.caller.writer());
    let guard = guard_on_copy(handle, edit).await?;
    let choose_run = |node: &mut Node, now| {
        let is_new = check(node, now, doc, &writer, (edit, guard))?.is_none();
        Ok(is_new.then(|| destined(node, now, doc, &writer, edit)))
    };
    let Some(run) = handle.with(choose_run).await? else { return Ok(guard.without_change()) };
    let (handle, is_automatic, edit) = (sized_for(handle, edit), edit.run.is_none(), for_copy(edit, annex));
    let make = move |copy: &mut Document| {
        let (run, opening) = match run {
            Ok(run) => (run, None),
            Err(opening) => (copy.open_run(&opening, None)?.id.run, Some(opening)),
        };
        let change = match edit(copy, run)? {
            // The loop must not be left to plan it in a new run.
            Err(ended @ Error::RunClosed(_)) if is_automatic => return Err(ended.into()),
            written => written.ok().and_then(|written| written.change),
        };
        Ok(if change.is_some() { Some(Box::new(Draft { opening, change })) } else { guard.without_change() })
    };
    handle.study(make).await
}

/// The handle for planning an edit on a copy.
pub fn sized_for(handle: &Handle, edit: &EditRequest) -> Handle {
    let mut handle = handle.clone();
    handle.job.is_long = heavy::is_long(edit, handle.is_seated);
    handle
}

/// Makes an edit on a copy of the document. The inner error is the document's, and the outer one a limit.
pub fn for_copy(
    edit: &EditRequest,
    annex: &Annex,
) -> impl FnOnce(&mut Document, RunId) -> Result<Result<Written, Error>> + Send + use<> {
    let (owned, EditRequest { unit, key, .. }, annex) = (OwnedEdit::of(edit), *edit, annex.clone());
    move |copy, run| {
        let (steps, base) = (owned.steps(), &owned.base);
        let (edit, markers) = (Edit { run, base: base.as_ref(), steps: &steps, unit, key }, copy.markers());
        super::word::learn_edges(copy)?;
        try_moves(copy, &edit)?;
        let written = copy.noting(&annex.notes, |copy| copy.edit_modelled(&edit, &annex.modelled));
        check_markers(markers, copy).map(|()| written)
    }
}

/// For a keyed edit that another peer would make differently. Gives its change, and whether that is new.
pub async fn agree(
    handle: &Handle,
    (edit, annex): (&EditRequest<'_>, &Annex),
    key: Key,
    wait: u64,
) -> Result<(ChangeId, bool)> {
    let writer = handle.caller.writer();
    let old_run = handle.await_old_run(edit.run, wait).await?;
    let guard = guard_on_copy(handle, edit).await?;
    match (handle.with(|node, now| check(node, now, handle.doc, &writer, (edit, guard))).await?, old_run) {
        (Some(first), _) => Ok((first, false)),
        (None, Some(run)) => Err(Error::RunClosed(run).into()),
        (None, None) => handle.agree_in_run((edit.run, key), wait, for_copy(edit, annex)).await,
    }
}

/// Drafts a Ctrl-Z or a redo off the event loop, in the same way. `undo` may open its run.
pub async fn draft_undo<'a>(
    handle: &Handle,
    [first, last]: [ChangeId; 2],
    redo: bool,
    undo: impl FnOnce(&mut Node, Time) -> Result<OwnUndo<'a>>,
) -> Result<Option<Written>> {
    if !handle.is_slow(|document| document.try_undoing_own(&first, &last, redo)).await? {
        return Ok(None);
    }
    let Ok(OwnUndo { run, base, key, .. }) = handle.with(undo).await else { return Ok(None) };
    handle.await_named((Some(run), base), wait_ms(None)).await?;
    let base = base.cloned();
    handle
        .on_copy(move |copy| Ok(copy.undo_own(&OwnUndo { run, base: base.as_ref(), first, last, redo, key }).ok()))
        .await
}

/// Every replica applies a change on its event loop, at this cost.
fn check_markers(before: usize, after: &Document) -> Result<()> {
    if (after.markers() - before) * after.markers() > limits::MOVE_WORK {
        return Err(Failure::new(Code::TooLarge, "this moves too many passages at once; send it in parts"));
    }
    Ok(())
}

/// Planning cannot be interrupted, and each move can double the markers. So several are first tried one by one.
fn try_moves(document: &Document, edit: &Edit) -> Result<()> {
    let parts = || edit.steps.split_inclusive(|step| step.splice().is_none());
    if parts().count() <= FEW_MOVES {
        return Ok(());
    }
    let (mut trial, mut base) = (document.clone(), edit.base.cloned());
    for steps in parts() {
        // The real edit will say what is wrong with it.
        let Ok(written) = trial.edit(&Edit { base: base.as_ref(), steps, key: None, ..*edit }) else { break };
        check_markers(document.markers(), &trial)?;
        base = Some(written.id.into());
    }
    Ok(())
}

/// All that can refuse an edit before it is planned. Gives its first copy if it is a retry.
fn check(
    node: &mut Node,
    now: Time,
    doc: DocId,
    writer: &Writer,
    (edit, guard): (&EditRequest, Guard),
) -> Result<Option<ChangeId>> {
    let first = check_alone(node, now, doc, writer, (edit, guard))?;
    if first.is_none() && edit.run.is_none() {
        taken_back::check(node, now, doc, writer, edit.base, Some((edit.steps, edit.unit)))?;
    }
    Ok(first)
}

/// The same for an edit that is no part of a stream.
pub fn check_alone(
    node: &mut Node,
    now: Time,
    doc: DocId,
    writer: &Writer,
    (edit, guard): (&EditRequest, Guard),
) -> Result<Option<ChangeId>> {
    if let Some(first) =
        node.read(now, doc, |document| edit.key.map_or(Ok(None), |key| document.written_with(key)))??
    {
        return Ok(Some(first));
    }
    if let Some(run) = edit.run {
        node.check_author(now, doc, writer, run)?;
    }
    let has_object = || edit.steps.iter().filter_map(Step::splice).any(|it| it.insert.contains(retract_word::OBJECT));
    let run = has_object().then(|| destined(node, now, doc, writer, edit));
    node.read(now, doc, |document| check_limits(document, writer, (edit, guard), run))?
}

/// The last steps for an edit.
pub fn commit(
    node: &mut Node,
    now: Time,
    doc: DocId,
    writer: &Writer,
    edit: &EditRequest,
    draft: Option<&Draft>,
) -> Result<ChangeId> {
    let guard = if draft.is_some() && edit.base.is_some() { Guard::Passed } else { Guard::Due };
    if let Some(first) = check(node, now, doc, writer, (edit, guard))? {
        return Ok(first);
    }
    let written = match draft {
        Some(Draft { opening, change: Some(change) }) => adopt(node, now, doc, writer, (opening.as_ref(), change)),
        _ => node.edit(now, doc, writer, edit),
    };
    written.map_err(|error| taken_back::explain_on(node, now, doc, error))
}

/// Meanwhile a copy of the request may have got here, or the draft's run may have ended.
fn adopt(
    node: &mut Node,
    now: Time,
    doc: DocId,
    writer: &Writer,
    (opening, change): (Option<&Signature>, &Change),
) -> Result<ChangeId, retract_sync::Error> {
    if let Some(opening) = opening {
        node.begin_automatic_run(now, doc, opening)?;
    }
    node.write_in_run(now, doc, writer, |document| take_drafted(document, change, None))
}

pub fn take_drafted(document: &mut Document, change: &Change, key: Option<Key>) -> Result<Written, Error> {
    let is_retry = key.map(|key| document.written_with(key)).transpose()?.flatten().is_some();
    if !is_retry && !document.holds(&change.id().into()) {
        document.check_open(change.id().run)?;
    }
    document.take_over(change.clone(), key)
}

/// An edit that the limits would refuse may be a retry, and then adds nothing. This gives its first copy.
fn check_limits(
    document: &mut Document,
    writer: &Writer,
    (edit, guard): (&EditRequest, Guard),
    run: Option<word::Destined>,
) -> Result<Option<ChangeId>> {
    super::word::learn_edges(document)?;
    let checked = check_growth(document, edit).and_then(|()| Ok(document.check_quota(&writer.author, edit.steps)?));
    let checked =
        checked.and_then(|()| if guard == Guard::Due { word::check_steps(document, edit, run) } else { Ok(()) });
    checked.map_or_else(|refusal| unless_retry(document, edit, refusal), |()| Ok(None))
}

fn unless_retry(document: &mut Document, edit: &EditRequest, refusal: Failure) -> Result<Option<ChangeId>> {
    let EditRequest { run, base, steps, unit, key } = *edit;
    match run {
        Some(run) => document.first_copy_of(&Edit { run, base, steps, unit, key })?.map(Some).ok_or(refusal),
        None => Err(refusal),
    }
}

/// Counts no deletion that may free nothing, because others have made it since the base.
fn check_growth(document: &mut Document, edit: &EditRequest) -> Result<()> {
    let (splices, size) = (|| edit.steps.iter().filter_map(Step::splice), document.size());
    let chars = size.chars as usize;
    check_wide_rows(splices().map(|splice| splice.insert))?;
    // A character takes a byte at least, so the exact count is needed only near the limit.
    if chars + splices().map(|splice| splice.insert.len()).sum::<usize>() <= limits::DOCUMENT_CHARS {
        return Ok(());
    }
    let added: usize = splices().map(|splice| splice.insert.chars().count()).sum();
    let deleted = splices().fold(0, |sum: usize, splice| sum.saturating_add(splice.delete));
    let gone = match edit.base {
        Some(base) if document.is_far_back(base) => deleted,
        Some(base) => document
            .rewrites_since(base)?
            .iter()
            .map(|hunk| retract_text::Size::of(&hunk.removed).get(edit.unit) as usize)
            .sum(),
        None => 0,
    };
    let second_units = if edit.unit == Unit::Utf16 { (size.utf16 - size.chars) as usize } else { 0 };
    let units = deleted.saturating_sub(gone);
    check_size(chars, (chars + added).saturating_sub(units - second_units.min(units / 2)))
}
