//! The path of a write: look up its key, wait for what it names, bring its base near, check it, and commit it.
//!
//! Nothing is written before the last step, which nothing interrupts. So a refusal leaves no trace, and neither does a
//! client that hangs up. The receipt is read from the change afterwards, which makes a retry's the same as the first.

use retract_api::{Code, limits};
use retract_sync::{DocId, EditRequest, Need, Node, Time, Writer};
use retract_text::{ChangeId, Document, Edit, Key, RunId, Step, Unit, Version};

use super::docs::check_size;
use super::failure::Result;
use super::handle::Handle;
use super::taken_back;

impl Handle {
    /// The change that has used this key. Ask before anything that the first copy could have made fail.
    pub async fn first_copy(&self, key: Option<Key>) -> Result<Option<ChangeId>> {
        let Some(key) = key else { return Ok(None) };
        self.read(|document| Ok(document.written_with(key)?)).await
    }

    /// Checks and commits one change. If it names a run or a version that has not arrived, waits for that and tries again.
    pub async fn write<T>(
        &self,
        needs: (Option<RunId>, Option<&Version>),
        wait_ms: u64,
        mut make: impl FnMut(&mut Node, Time) -> Result<T>,
    ) -> Result<T> {
        self.caller.require_writer()?;
        match self.with(&mut make).await {
            Err(failure) if matches!(failure.code(), Code::MissingChanges | Code::NotFound) => {}
            result => return result,
        }
        self.await_named(needs, wait_ms).await?;
        let Some(run) = needs.0 else { return self.with(make).await };
        if self.read(|document| Ok(document.has_other_rules(run))).await? {
            return Box::pin(self.find_in_old_run(run, wait_ms, make)).await;
        }
        self.with(make).await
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
    /// again in a new run, so that has to wait until no replica can hold a first copy.
    async fn find_in_old_run<T>(
        &self,
        run: RunId,
        wait_ms: u64,
        mut make: impl FnMut(&mut Node, Time) -> Result<T>,
    ) -> Result<T> {
        self.request(Need::CaughtUp { doc: self.doc }, wait_ms).await?;
        let find = |node: &mut Node, now| match make(node, now) {
            Err(failure)
                if failure.code() == Code::MissingChanges
                    && node.replicas(self.doc).iter().all(|replica| replica.in_touch) =>
            {
                Err(retract_text::Error::RunClosed(run).into())
            }
            result => result,
        };
        self.with(find).await
    }
}

/// The last steps for an edit.
pub fn commit(node: &mut Node, now: Time, doc: DocId, writer: &Writer, edit: &EditRequest) -> Result<ChangeId> {
    if let Some(first) =
        node.read(now, doc, |document| edit.key.map_or(Ok(None), |key| document.written_with(key)))??
    {
        return Ok(first);
    }
    if let Some(run) = edit.run {
        node.check_author(now, doc, writer, run)?;
    }
    if let Some(first) = node.read(now, doc, |document| check_limits(document, writer, edit))?? {
        return Ok(first);
    }
    if edit.run.is_none() {
        taken_back::check(node, now, doc, writer, edit.base, Some((edit.steps, edit.unit)))?;
    }
    node.edit(now, doc, writer, edit).map_err(|error| taken_back::explain_on(node, now, doc, error))
}

/// An edit that the limits would refuse may be a retry, and then adds nothing. This gives its first copy.
fn check_limits(document: &mut Document, writer: &Writer, edit: &EditRequest) -> Result<Option<ChangeId>> {
    let checked = check_growth(document, edit).and_then(|()| Ok(document.check_quota(&writer.author, edit.steps)?));
    let (Err(refusal), EditRequest { run, base, steps, unit, key }) = (checked, *edit) else { return Ok(None) };
    match run {
        Some(run) => document.first_copy_of(&Edit { run, base, steps, unit, key })?.map(Some).ok_or(refusal),
        None => Err(refusal),
    }
}

/// Counts no deletion that may free nothing, because others have made it since the base.
fn check_growth(document: &mut Document, edit: &EditRequest) -> Result<()> {
    let (splices, size) = (|| edit.steps.iter().filter_map(Step::splice), document.size());
    let chars = size.chars as usize;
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
