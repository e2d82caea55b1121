//! Comments. Each is one write of an attribute, and is named by that write's run.
//!
//! | Attribute | Each write is |
//! | --- | --- |
//! | `comment` | A thread, as a [`Note`] |
//! | `comment/THREAD/reply` | A reply, as a [`Note`] |
//! | `comment/THREAD/resolved`, `comment/COMMENT/shared` | `1`, or empty for no. Of those that stand, a no counts. |
//! | `comment/COMMENT/deleted` | Empty. It hides the comment for good, unless its writer's access had ended. |
//! | `comment/COMMENT/words` | The words of one that came in the first file, with the symbols that its [`Note`] lacks |
//!
//! Rights are checked again as these are read, since a laptop writes its own changes.

mod places;
mod sizes;

use retract_api::{
    AddComment, AddReply, Code, Comment, CommentList, Commented, PlainPage, Receipt, ResolveThread, ShareComment,
    Thread, Write, limits,
};
use retract_text::{AnchorRange, AttributeWrite, AuthorKind, Document, Key, RunId, Unit, Version};
use serde::{Deserialize, Serialize};

use self::places::{Cursor, Placed, placed};
use super::attributes::to_value;
use super::extract::{Body, Name, Params, Reply, page_size, parse_version, wait_ms};
use super::failure::{Failure, Result};
use super::handle::Handle;
use super::message::{IntoResponse, Response};
use super::schedule::room;
use super::word::Outside;
use super::{resolve, rights, views};

pub const THREADS: &str = "comment";
pub const REPLY: &str = "reply";
pub const RESOLVED: &str = "resolved";
pub const SHARED: &str = "shared";
pub const WORDS: &str = "words";
const DELETED: &str = "deleted";
pub const YES: &str = "1";
/// A page ends early once its words take this many bytes.
const PAGE_BYTES: usize = 8 << 20;
/// What is made of a comment takes so many times its stored bytes.
const COPIES: usize = 4;
/// A thread keeps so many characters of the words that it was made on.
const QUOTED_CHARS: usize = 200;

#[derive(Default, Serialize, Deserialize)]
pub struct Note {
    pub text: String,
    /// Until a later write says otherwise.
    pub shared: bool,
    /// A thread's start and end.
    pub anchors: Option<[String; 2]>,
    /// What stood between them, to show once that has gone.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub quote: Option<String>,
    /// It came in a file.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub outside: Option<Outside>,
    /// Who sent that file.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub from: Option<String>,
    /// It marks a change in a returned file that could not be applied.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub not_applied: bool,
}

impl Note {
    /// The one that a run has written as `value`.
    pub fn read(document: &Document, run: RunId, value: &str) -> Option<Self> {
        let (note, by) = (serde_json::from_str::<Self>(value).ok()?, document.signature(run)?);
        let came_with_file =
            |it: &retract_text::Signature| it.time_ms == views::WITH_IMPORT_MS && it.author == by.author;
        let writes = if came_with_file(by) { document.writes_of(&attribute(run, WORDS)) } else { Vec::new() };
        let words = writes.iter().rfind(|it| document.signature(it.run).is_some_and(came_with_file));
        let note = Self { text: words.map_or(note.text, |it| it.value.to_owned()), ..note };
        let named_later = came_with_file(by).then(|| crate::word::sender::naming(document)).flatten();
        Some(match named_later.as_ref().and_then(crate::versions::party_of) {
            Some(from) if note.from.is_none() => Self { from: Some(from), shared: true, ..note },
            _ => note,
        })
    }

    /// `run` is the one that wrote it.
    pub fn created_ms(&self, document: &Document, run: RunId) -> u64 {
        self.outside.as_ref().and_then(|it| it.time_ms).unwrap_or_else(|| views::started_ms(document, run))
    }

    fn anchors(value: &str) -> Option<AnchorRange> {
        let [start, end] = serde_json::from_str::<Self>(value).ok()?.anchors?.map(|anchor| anchor.parse().ok());
        Some(AnchorRange { start: start?, end: end? })
    }
}

/// The threads that a document has now, where they are in its text at a version. Offsets are in characters, and quotes empty.
pub fn threads_at(document: &mut Document, version: &Version) -> Result<Vec<Thread>> {
    room::reserve(COPIES * sizes::of_threads(document).sum::<usize>())?;
    let unquoted = |placed| Some(Thread { quote: String::new(), ..thread(document, placed, Unit::Scalar)? });
    let with_anchors = |placed| unquoted(placed).zip(places::anchored(&placed.1));
    let (threads, anchors): (Vec<_>, Vec<_>) = placed(document).iter().filter_map(with_anchors).unzip();
    let then = |(thread, range): (Thread, std::ops::Range<u32>)| Thread {
        at: range.start,
        len: range.len() as u32,
        detached: range.is_empty(),
        ..thread
    };
    Ok(threads.into_iter().zip(document.ranges_at(version, &anchors)?).map(then).collect())
}

pub fn is_not_applied(document: &Document, thread: &Thread) -> bool {
    let stored = thread.comment.parse().ok().and_then(|run| document.attribute_of(run, THREADS));
    stored.and_then(|stored| serde_json::from_str::<Note>(stored).ok()).is_some_and(|note| note.not_applied)
}

/// Whether a comment of a thread is shared only because it came in the file of another party.
pub fn is_anothers(document: &Document, thread: &str, comment: &str, party: &str) -> bool {
    let (Ok(thread), Ok(run)) = (thread.parse(), comment.parse()) else { return false };
    let stored = document.attribute_of(run, THREADS).or_else(|| document.attribute_of(run, &attribute(thread, REPLY)));
    let from = stored.and_then(|stored| Note::read(document, run, stored)?.from);
    from.is_some_and(|from| !crate::versions::is_same_party(&from, party)) && sharings(document, run).is_empty()
}

/// Under any of the comment's names, if its request was made on several peers.
fn writes_about<'a>(document: &'a Document, comment: RunId, part: &str) -> Vec<AttributeWrite<'a>> {
    document.writes_of_any(document.names_of(comment).into_iter().map(|name| attribute(name, part)))
}

/// Of a request's copies, the latest shows.
fn is_shown(document: &Document, write: &AttributeWrite) -> bool {
    document.names_of(write.run).last() == Some(&write.run)
}

pub fn attribute(comment: RunId, part: &str) -> String {
    format!("{THREADS}/{comment}/{part}")
}

fn is_persons(document: &Document, write: RunId) -> bool {
    document.signature(write).is_some_and(|by| by.kind != AuthorKind::Agent)
}

/// Whoever shares after their access has ended shares nothing.
fn sharings(document: &Document, comment: RunId) -> Vec<AttributeWrite<'_>> {
    let mut writes = writes_about(document, comment, SHARED);
    writes.retain(|write| write.value != YES || !document.has_lapsed(write.run));
    writes
}

/// `None` if it is deleted. Whoever deletes after their access has ended deletes nothing.
fn comment(document: &Document, AttributeWrite { run, value }: AttributeWrite) -> Option<Comment> {
    let (by, note) = (document.signature(run)?, Note::read(document, run, value)?);
    let (created_ms, Note { text, shared, outside, .. }) = (note.created_ms(document, run), note);
    let deletions = writes_about(document, run, DELETED).into_iter().filter(|it| !document.has_lapsed(it.run));
    let mut deleters = deletions.filter_map(|it| document.signature(it.run));
    if deleters
        .any(|deleter| retract_prose::is_same_name(&deleter.author, &by.author) || deleter.kind == AuthorKind::Admin)
    {
        return None;
    }
    let shared = match &document.standing(sharings(document, run))[..] {
        [] => shared && is_persons(document, run) && !document.has_lapsed(run),
        standing => standing.iter().all(|write| write.value == YES && is_persons(document, write.run)),
    };
    let kind = outside.as_ref().map_or(views::author_kind(by.kind), |_| retract_api::AuthorKind::Outside);
    let (author, outside) = (by.author.clone(), outside.map(|outside| outside.name));
    Some(Comment { comment: run.to_string(), author, kind, outside, text, created_ms, shared })
}

/// Every thread, deleted or not, in the text's order.
pub fn threads(document: &Document) -> Vec<AttributeWrite<'_>> {
    placed(document).into_iter().map(|(_, write)| write).collect()
}

pub fn is_deleted(document: &Document, run: RunId) -> bool {
    document.attribute_of(run, THREADS).is_some_and(|value| comment(document, AttributeWrite { run, value }).is_none())
}

fn thread(document: &Document, (range, write): &Placed, unit: Unit) -> Option<Thread> {
    let Comment { comment: name, author, kind, outside, text, created_ms, shared } = comment(document, *write)?;
    let written = writes_about(document, write.run, REPLY).into_iter().filter(|it| is_shown(document, it));
    let (written, unlisted) = sizes::shortened(document, written.collect());
    let (runs, replies): (Vec<RunId>, _) =
        written.into_iter().filter_map(|it| Some((it.run, comment(document, it)?))).unzip();
    let verdicts = document.standing(writes_about(document, write.run, RESOLVED));
    let resolved = verdicts.iter().all(|verdict| verdict.value == YES)
        && verdicts.iter().any(|verdict| runs.iter().all(|&reply| document.has_seen(verdict.run, reply)));
    let (start, at, len) = (range.start.chars as usize, range.start.get(unit), (range.end - range.start).get(unit));
    let quote = document.slice(start..(range.end.chars as usize).min(start + limits::COMMENT_CHARS));
    let detached = len == 0;
    Some(Thread {
        comment: name,
        author,
        kind,
        outside,
        text,
        created_ms,
        shared,
        resolved,
        detached,
        at,
        len,
        quote,
        first_quote: detached.then(|| Note::read(document, write.run, write.value)?.quote).flatten(),
        replies,
        unlisted,
    })
}

pub async fn list(handle: Handle, Params(page): Params<PlainPage>) -> Result<Response> {
    let (limit, unit) = (page_size(page.limit)?, handle.unit);
    let cursor = Cursor::read(&handle, page.cursor.as_deref()).await?;
    let list = move |document: &mut Document| {
        room::reserve(COPIES * (PAGE_BYTES + sizes::of_threads(document).max().unwrap_or(0)))?;
        let rest = cursor.as_ref().map(|cursor| cursor.rest(document)).transpose()?;
        let all = rest.map_or_else(|| placed(document), |rest| places::listed(document, &rest));
        let mut threads = all.iter().filter_map(|placed| thread(document, placed, unit));
        let (mut comments, mut bytes) = (Vec::<Thread>::new(), 0);
        while let Some(one) = (comments.len() < limit && bytes < PAGE_BYTES).then(|| threads.next()).flatten() {
            bytes += one.text.len() + one.quote.len() + one.replies.iter().map(|it| it.text.len()).sum::<usize>();
            comments.push(one);
        }
        let first = cursor.map_or_else(|| document.version(), |cursor| cursor.version);
        let next = threads.next().and(comments.last()).map(|last| format!("{}-{first}", last.comment));
        Ok(Reply::ok(CommentList { version: document.version().to_string(), comments, next }).into_response())
    };
    let is_small = handle.read(|document| Ok(sizes::are_few(document))).await?;
    if is_small { handle.read(list).await } else { handle.study_in_turn(list).await }
}

fn check_note(handle: &Handle, text: &str, shared: bool) -> Result<()> {
    if text.trim().is_empty() {
        return Err(Failure::bad("the comment's `text` is empty"));
    } else if text.chars().nth(limits::COMMENT_CHARS).is_some() {
        return Err(Failure::bad(format!("a comment's `text` may have {} characters", limits::COMMENT_CHARS)));
    }
    if shared { rights::require_person(&handle.caller, "share a comment") } else { Ok(()) }
}

async fn write_note(
    handle: &Handle,
    (key, wait): (Option<Key>, Option<u64>),
    prepare: impl Future<Output = Result<(String, String)>>,
) -> Result<Reply<Commented>> {
    let repeated = handle.first_copy(key).await?.is_some();
    let (change, saved) = handle.set_attribute((key, wait), prepare).await?;
    let (comment, version) = (change.run.to_string(), Version::from(change).to_string());
    Reply::created(saved, Commented { comment, version, saved, repeated })
}

pub async fn add(handle: Handle, Body(request): Body<AddComment>) -> Result<Reply<Commented>> {
    check_note(&handle, &request.text, request.shared)?;
    // A quote means the same at any base, so a retry may bring a newer one.
    let base = request.base.clone().filter(|_| request.find.is_none());
    let content = ("comment", AddComment { key: None, wait_ms: None, base, ..request.clone() });
    let key = handle.caller.key(request.key.as_deref(), &content)?;
    let prepare = async {
        let (AnchorRange { start, end }, quote) = anchors(&handle, &request).await?;
        let anchors = Some([start, end].map(|anchor| anchor.to_string()));
        let (text, shared, quote) = (request.text.clone(), request.shared, Some(quote));
        Ok((THREADS.to_owned(), to_value(&Note { text, shared, anchors, quote, ..Note::default() })))
    };
    write_note(&handle, (key, request.wait_ms), prepare).await
}

async fn anchors(handle: &Handle, request: &AddComment) -> Result<(AnchorRange, String)> {
    let base = match &request.base {
        Some(base) => parse_version("base", base)?,
        None => handle.read(|document| Ok(document.version())).await?,
    };
    handle.await_version(&base, wait_ms(request.wait_ms)).await?;
    let unit = views::unit(request.unit);
    let (stretch, unit) = match request.clone() {
        AddComment { find: Some(find), clause, at: None, len: None, .. } => {
            let source = handle.source_at(&base).await?;
            let bytes = source.work() + find.len();
            let found =
                handle.compute(bytes, move || resolve::find_quote(&source.page()?, &find, clause.as_deref(), unit));
            (found.await??.chars, Unit::Scalar)
        }
        _ if handle.unit == Unit::Utf16 && unit != handle.unit => {
            return Err(Failure::bad("the `unit` of a comment's offsets belongs in its body"));
        }
        AddComment { find: None, clause: None, at: Some(at), len: Some(len @ 1..), base: Some(_), .. } => {
            (at as usize..at as usize + len as usize, unit)
        }
        _ => return Err(Failure::bad("say which words the comment is on: {find, clause?}, or {at, len, base}")),
    };
    let at = base.clone();
    let look = move |document: &mut Document| {
        let range = document.anchor_range_at(&at, stretch, unit)?;
        Ok((range, document.words_at(&at, &range, QUOTED_CHARS)?))
    };
    handle.look_back(&base, look).await
}

/// The thread that a comment begins or is a reply in, and the comment. Neither is deleted.
async fn find(handle: &Handle, name: RunId, wait: Option<u64>) -> Result<(RunId, Comment)> {
    let missing = || Failure::new(Code::NotFound, format!("this document has no comment {name}"));
    let awaited = handle.await_run(name, wait_ms(wait)).await;
    awaited.map_err(|failure| if failure.code() == Code::NotFound { missing() } else { failure })?;
    let look = |document: &Document| {
        let stored =
            |run| document.attribute_in(run).map(|(attribute, value)| (attribute, AttributeWrite { run, value }));
        let (attribute, write) = stored(name)?;
        let thread = match attribute.split('/').collect::<Vec<_>>()[..] {
            [THREADS] => name,
            [THREADS, thread, REPLY] => thread.parse().ok()?,
            _ => return None,
        };
        comment(document, stored(thread)?.1).and(Some((thread, comment(document, write)?)))
    };
    handle.read(|document| look(document).ok_or_else(missing)).await
}

pub async fn reply(handle: Handle, name: Name, Body(request): Body<AddReply>) -> Result<Reply<Commented>> {
    let (to, AddReply { text, shared, key, wait_ms }) = (name.run()?, request);
    check_note(&handle, &text, shared)?;
    let key = handle.caller.key(key.as_deref(), &(REPLY, to, &text, shared))?;
    let prepare = async {
        let (thread, _) = find(&handle, to, wait_ms).await?;
        handle.read(|document| sizes::check_room(document, thread, handle.caller.author())).await?;
        Ok((attribute(thread, REPLY), to_value(&Note { text, shared, ..Note::default() })))
    };
    write_note(&handle, (key, wait_ms), prepare).await
}

/// Writes yes or no about the comment or the thread that `subject` chooses.
async fn mark(
    handle: &Handle,
    (name, part, is_yes): (Name, &str, bool),
    Write { key, wait_ms }: Write,
    subject: impl FnOnce(RunId, RunId, Comment) -> Result<RunId>,
) -> Result<Reply<Receipt>> {
    let name = name.run()?;
    let key = handle.caller.key(key.as_deref(), &(part, name, is_yes))?;
    let prepare = async {
        let (thread, comment) = find(handle, name, wait_ms).await?;
        Ok((attribute(subject(name, thread, comment)?, part), if is_yes { YES } else { "" }.to_owned()))
    };
    let (change, saved) = handle.set_attribute((key, wait_ms), prepare).await?;
    Reply::written(saved, Receipt { version: Version::from(change).to_string(), saved })
}

pub async fn resolve(handle: Handle, name: Name, Body(request): Body<ResolveThread>) -> Result<Reply<Receipt>> {
    let ResolveThread { resolved, key, wait_ms } = request;
    mark(&handle, (name, RESOLVED, resolved), Write { key, wait_ms }, |_, thread, _| Ok(thread)).await
}

pub async fn share(handle: Handle, name: Name, Body(request): Body<ShareComment>) -> Result<Reply<Receipt>> {
    let ShareComment { shared, key, wait_ms } = request;
    rights::require_person(&handle.caller, "decide whether a comment is shared")?;
    mark(&handle, (name, SHARED, shared), Write { key, wait_ms }, |name, _, _| Ok(name)).await
}

pub async fn delete(handle: Handle, name: Name, Body(request): Body<Write>) -> Result<Reply<Receipt>> {
    let own = |name, _, Comment { author, .. }| match handle.caller.is_admin() || handle.caller.is(&author) {
        true => Ok(name),
        false => Err(Failure::new(Code::Forbidden, format!("only {author} or an admin may delete this comment"))),
    };
    mark(&handle, (name, DELETED, false), request, own).await
}

#[cfg(test)]
mod tests;
