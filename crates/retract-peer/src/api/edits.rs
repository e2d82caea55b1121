//! Edits over HTTP, and the parts of editing that the live socket shares.

use std::sync::Arc;

use retract_api::{Code, Edit, EditReply, EditRequest, Excerpt, UndoOwn, limits};
use retract_sync::{DocId, Need, Node, Time, Writer};
use retract_text::{ChangeId, Document, Key, OwnUndo, RunId, Splice, Unit, Version};

use super::docs::check_size;
use super::extract::{Body, Reply, parse_change, parse_run, parse_version, to_json, wait_ms};
use super::failure::{Failure, Result};
use super::handle::Handle;
use super::reading::{Outlined, find_clause};
use super::resolve::{Resolved, resolve};
use super::views;

/// What a write did, before it is known to be saved.
struct Outcome {
    change: ChangeId,
    changed: bool,
    repeated: bool,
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
            let edit = retract_sync::EditRequest { run, base: base.as_ref(), splices: &splices, unit, key };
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

fn only_quotes(edits: &[Edit]) -> bool {
    edits.iter().all(|edit| matches!(edit, Edit::Quote(_)))
}

pub fn check_count(edits: usize) -> Result<()> {
    match edits {
        0 => Err(Failure::bad("the request has no edits")),
        1..=limits::EDITS_PER_REQUEST => Ok(()),
        _ => Err(Failure::new(Code::TooLarge, format!("a request may hold {} edits", limits::EDITS_PER_REQUEST))),
    }
}

pub fn splice(splice: &retract_api::Splice) -> Splice<'_> {
    Splice { at: splice.at as usize, delete: splice.delete as usize, insert: &splice.insert }
}

/// Applies splices within the limit on a document's size.
pub fn apply(
    node: &mut Node,
    now: Time,
    doc: DocId,
    writer: &Writer,
    edit: &retract_sync::EditRequest,
) -> Result<ChangeId> {
    // A character takes a byte at least, so the exact count is needed only near the limit.
    let most_added: usize = edit.splices.iter().map(|splice| splice.insert.len()).sum();
    let chars = node.read(now, doc, |document| document.size().chars as usize)?;
    if chars + most_added > limits::DOCUMENT_CHARS {
        let added: usize = edit.splices.iter().map(|splice| splice.insert.chars().count()).sum();
        check_size(chars, (chars + added).saturating_sub(edit.splices.iter().map(|splice| splice.delete).sum()))?;
    }
    node.edit(now, doc, writer, edit).map_err(|error| explain(node, now, doc, error))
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
fn explain(node: &mut Node, now: Time, doc: DocId, error: retract_sync::Error) -> Failure {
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

async fn write(handle: &Handle, edit: &retract_sync::EditRequest<'_>, wait: u64) -> Result<Outcome> {
    let writer = handle.caller.writer();
    let make =
        |node: &mut Node, now| observe(node, now, handle.doc, |node| apply(node, now, handle.doc, &writer, edit));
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

/// A request with quotes or whole texts in it.
struct Wording<'a> {
    handle: &'a Handle,
    edits: Arc<Vec<Edit>>,
    run: Option<RunId>,
    unit: Unit,
    key: Option<Key>,
    wait: u64,
}

impl Wording<'_> {
    async fn write(&self, base: Option<Version>) -> Result<Outcome> {
        if let Some(base) = &base {
            self.handle.await_version(base, self.wait).await?;
        }
        if let Some(run) = self.run {
            self.handle.await_run(run, self.wait).await?;
        }
        if let Some(earlier) = self.earlier_copy().await? {
            return Ok(earlier);
        }
        self.check_run().await?;
        let placed = match base {
            Some(base) => self.place_at_base(base).await,
            None => self.place(None).await,
        };
        // The first copy may have arrived meanwhile, and made the quote fail.
        let (base, resolved) = match placed {
            Ok(placed) => placed,
            Err(failure) => return self.earlier_copy().await?.ok_or(failure),
        };
        let borrow = |each| {
            let &retract_prose::Splice { at, delete, ref insert } = each;
            Splice { at, delete, insert }
        };
        let splices: Vec<_> = resolved.splices.iter().map(borrow).collect();
        let (run, key) = (self.run, self.key);
        let edit = retract_sync::EditRequest { run, base: Some(&base), splices: &splices, unit: Unit::Scalar, key };
        write(self.handle, &edit, self.wait).await
    }

    async fn earlier_copy(&self) -> Result<Option<Outcome>> {
        let Some(key) = self.key else { return Ok(None) };
        let change = self.handle.read(|document| Ok(document.written_with(key)?)).await?;
        let changed = !self.edits.iter().all(|edit| matches!(edit, Edit::Quote(quote) if quote.find == quote.replace));
        Ok(change.map(|change| Outcome { change, changed, repeated: true }))
    }

    /// A revert removes the words that the writer is likely to quote next. It must hear of the revert, not of those.
    async fn check_run(&self) -> Result<()> {
        let (Some(run), doc) = (self.run, self.handle.doc) else { return Ok(()) };
        let check = |node: &mut Node, now| {
            node.read(now, doc, |document| document.check_open(run))?
                .map_err(|error| explain(node, now, doc, error.into()))
        };
        self.handle.with(check).await
    }

    /// Resolves the edits in the text at `base`, or in the present one.
    async fn place(&self, base: Option<Version>) -> Result<(Version, Resolved)> {
        let text_and_version = |document: &mut Document| match base {
            Some(base) => Ok((document.text_at(&base)?, base)),
            None => Ok((document.text(), document.version())),
        };
        let (text, base) = self.handle.read(text_and_version).await?;
        let work = text.len().saturating_mul(self.edits.len());
        if self.edits.len() > limits::QUOTES_PER_REQUEST || work > limits::QUOTE_WORK {
            return Err(Failure::new(Code::TooLarge, "too many quotes at once for this document; send them in parts"));
        }
        let new_bytes = |edit: &Edit| match edit {
            Edit::Splice(splice) => splice.insert.len(),
            Edit::Quote(quote) => quote.replace.len(),
            Edit::Rewrite(rewrite) => rewrite.text.len(),
        };
        let (edits, unit) = (self.edits.clone(), self.unit);
        let work = work + edits.iter().map(new_bytes).sum::<usize>();
        match self.handle.compute(work, move || resolve(text, &edits, unit)).await {
            Ok(resolved) => Ok((base, resolved)),
            Err(failure) => Err(failure.with(|error| error.version = Some(base.to_string()))),
        }
    }

    /// Places the edits at `base` if nobody has touched their passages since. Failing that, quotes get a second
    /// chance in the present text, which also makes an error show passages as they are now.
    async fn place_at_base(&self, base: Version) -> Result<(Version, Resolved)> {
        let only_quotes = only_quotes(&self.edits);
        let (base, resolved) = match self.place(Some(base)).await {
            Err(failure)
                if only_quotes && matches!(failure.code(), Code::NoMatch | Code::Ambiguous | Code::NotFound) =>
            {
                return self.place_in_present().await;
            }
            placed => placed?,
        };
        if !resolved.relies_on_passages() {
            return Ok((base, resolved));
        }
        match resolved.first_stale(&self.handle.read(|document| Ok(document.hunks_since(&base)?)).await?) {
            None => Ok((base, resolved)),
            Some(_) if only_quotes => self.place_in_present().await,
            Some(edit) => Err(self.stale(edit).await?),
        }
    }

    /// The change then depends on what this peer holds, so a copy of the request that another peer took would not
    /// be the same change. It goes ahead only if every replica has been asked, which lets the key find such a copy.
    async fn place_in_present(&self) -> Result<(Version, Resolved)> {
        let (version, resolved) = self.place(None).await?;
        if self.run.is_none() {
            return Ok((version, resolved));
        }
        let doc = self.handle.doc;
        self.handle.request(Need::CaughtUp { doc }, self.wait).await?;
        if self.handle.with(|node, _| Ok(node.replicas(doc).iter().all(|replica| replica.in_touch))).await? {
            return Ok((version, resolved));
        }
        let message = "the quote is in the present text, but not as it was at `base`; send it with this `version`";
        Err(Failure::new(Code::NoMatch, message).with(|error| error.version = Some(version.to_string())))
    }

    /// The refusal of an edit whose passage has changed, with its clause as it is now.
    async fn stale(&self, edit: usize) -> Result<Failure> {
        let clause = match &self.edits[edit] {
            Edit::Rewrite(rewrite) => rewrite.clause.clone(),
            Edit::Quote(_) | Edit::Splice(_) => None,
        };
        let unit = self.unit;
        let describe = move |Outlined { version, text, outline }, ()| {
            let found = clause.and_then(|name| find_clause(&text.string, &outline, &name, unit).ok());
            let passage = found.map(|clause| Excerpt {
                at: text.offset(clause.span.chars.start, unit),
                text: text.string[clause.span.bytes.clone()].to_owned(),
                before: String::new(),
                after: String::new(),
                clause: Some(views::clause_name(clause)),
            });
            let message = "someone has changed this passage since `base`; read it again and use this `version`";
            Ok(Failure::new(Code::NoMatch, message).with(|error| {
                (error.edit, error.version) = (Some(edit as u32), Some(version));
                error.passages.extend(passage);
            }))
        };
        Outlined::read(self.handle, |_| Ok(()), describe).await
    }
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
