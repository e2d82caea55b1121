//! A document as a Word file, clean or as a redline.
//!
//! Sending one is a write of `version/sent`, whose run is the file's stamp. The same change has the redline's base as
//! `sent/since`, so that a retry gives the same file.

use base64::Engine as _;
use base64::prelude::BASE64_STANDARD;
use retract_api::{Code, ExportRequest, Exported, ExportedComments, FileWarning, WarningKind};
use retract_sync::Level;
use retract_text::{AuthorKind, Document, Review, RunId, Unit, Version};
use retract_word::{Author, Bulk, Comment, Export, Layout, Thread};
use rustc_hash::FxHashMap;

use super::Outside;
use super::outside::NOBODY;
use super::parties::{Senders, has_had, is_a_partys, sole_holder};
use super::source::{Stored, reserve_tracing};
use crate::attributes::to_value;
use crate::extract::{Body, Reply};
use crate::failure::{Failure, Result};
use crate::handle::Handle;
use crate::message::{IntoResponse, Response};
use crate::schedule::room::reserve;
use crate::versions::{self, Named, SENT};
use crate::views::{self, Text};
use crate::{comments, rights};

pub(super) const SINCE: &str = "sent/since";
/// How Markdown was read for a file, and from 3 on that its filled placeholders have no highlight. Release e710879b wrote none, and 492499d6 wrote 2.
pub(super) const DIALECT: &str = "sent/dialect";
/// Of one kind. More would not be read.
const MOST_WARNINGS: usize = 100;

#[derive(Clone)]
struct Job {
    at: Version,
    since: Option<Version>,
    comments: ExportedComments,
    /// The name that agents' changes and comments bear.
    sender: String,
    to: Option<String>,
    stamp: Option<RunId>,
    is_dry: bool,
    /// It is refused if it would tell the party what that has never had, or give it numbers that may not be meant.
    is_wary: bool,
    /// The reply may reach a server of release 492499d6.
    has_old_server: bool,
    unit: Unit,
    warnings: Vec<FileWarning>,
    saved: bool,
}

pub async fn export(handle: Handle, Body(request): Body<ExportRequest>) -> Result<Response> {
    let ExportRequest { at, since, to, comments, confirm, dry_run, key, wait_ms } = request;
    if let Some(to) = &to {
        super::check_party("to", to)?;
        handle.require(retract_sync::Deed::Edit)?;
        rights::require_person(&handle.caller, "send a document")?;
    }
    let key = handle.caller.key(key.as_deref(), &("export", &at, &since, &to, comments))?;
    let writer = handle.caller.writer();
    let replicas = handle.with(|node, now| Ok(views::replicas(node, now, handle.doc))).await?;
    let away = Vec::from_iter(replicas.into_iter().filter(|it| !it.in_touch).map(|it| it.peer)).join(", ");
    let out_of_touch = format!("This peer is out of touch with {away}, so it may lack edits that were saved there.");
    let is_old_server = |it: &retract_sync::Member| !it.is_laptop() && it.release.level < Level::SECOND;
    let mut job = Job {
        at: Version::default(),
        since: None,
        comments,
        sender: if writer.kind == AuthorKind::Agent { NOBODY.to_owned() } else { writer.author },
        to: to.clone(),
        stamp: None,
        is_dry: dry_run,
        is_wary: false,
        has_old_server: handle.with(|node, _| Ok(node.members().any(is_old_server))).await?,
        unit: handle.unit,
        warnings: Vec::from_iter((!away.is_empty()).then(|| warning(WarningKind::OutOfTouch, out_of_touch))),
        saved: true,
    };
    if handle.with(|node, _| Ok(node.lacks_stored_changes(handle.doc))).await? {
        let message = "Some of this document's saved edits were lost to a damaged disk, so the file may lack them.";
        job.warnings.push(warning(WarningKind::OutOfTouch, message));
    }
    let resolve = async {
        let at = handle.version_at(at.as_deref()).await?;
        let Some(since) = &since else { return Ok((at, None)) };
        Ok::<_, crate::Failure>((at, Some(versions::resolve_for(&handle, "since", since, to.as_deref()).await?)))
    };
    if to.is_none() || dry_run {
        (job.at, job.since) = resolve.await?;
    } else {
        let is_mixed = handle.with(|node, _| Ok(node.level() < Level::SECOND)).await?;
        let prepare = async {
            let (at, since) = resolve.await?;
            // Only a file that can go out is recorded as sent.
            let trial = Job { at: at.clone(), since: since.clone(), is_wary: !confirm, ..job.clone() };
            handle.study_in_turn(move |copy| trial.run(copy).map(drop)).await?;
            Ok((
                Named { version: at.to_string(), to: to.clone(), from: None },
                since.map(|it| it.to_string()).unwrap_or_default(),
            ))
        };
        let write = |document: &mut Document, (named, since): (Named, String), signature: &_| {
            // Release 492499d6 would take a lost highlight for a change of theirs.
            let dialect = if is_mixed && document.attachment().is_some() { "2" } else { "3" };
            document.set_attributes(&[(SENT, &to_value(&named)), (SINCE, &since), (DIALECT, dialect)], signature, key)
        };
        let (change, saved) = handle.record((key, wait_ms), prepare, write).await?;
        let recorded = |document: &mut Document| {
            let at = versions::named_by(document, change.run, SENT).ok_or(retract_text::Error::KeyReused)?;
            Ok((at, document.attribute_of(change.run, SINCE).and_then(|since| since.parse().ok())))
        };
        (job.at, job.since) = handle.read(recorded).await?;
        (job.stamp, job.saved) = (Some(change.run), saved);
    }
    handle.study_in_turn(move |copy| job.run(copy).map(|it| Reply::written(it.saved, it).into_response())).await
}

/// The present version of a Word document without comments, in base64.
pub async fn clean_file(handle: &Handle) -> Result<Option<String>> {
    let job = Job {
        at: handle.version_at(None).await?,
        since: None,
        comments: ExportedComments::None,
        sender: NOBODY.to_owned(),
        to: None,
        stamp: None,
        is_dry: false,
        is_wary: false,
        has_old_server: false,
        unit: handle.unit,
        warnings: Vec::new(),
        saved: true,
    };
    handle.study_in_turn(move |copy| Ok(job.run(copy)?.docx)).await
}

/// Whether a file of this document went out with the highlights of its filled placeholders.
pub(super) fn kept_highlights(document: &Document, sending: RunId) -> bool {
    document.attribute_of(sending, SENT).is_some()
        && matches!(document.attribute_of(sending, DIALECT), None | Some("2"))
}

fn warning(kind: WarningKind, message: impl Into<String>) -> FileWarning {
    FileWarning { kind, message: message.into(), at: None, run: None }
}

impl Job {
    fn run(mut self, document: &mut Document) -> Result<Exported> {
        // A retry must give the file that went out under this stamp.
        if let Some(sent) = self.stamp.and_then(|stamp| document.version_of(stamp)) {
            document.forget_attributes_after(&sent)?;
        }
        let all_threads = comments::threads_at(document, &self.at)?;
        self.warn_of_review(document);
        let (senders, to) = (Senders::of(document), self.to.clone());
        let is_unsent =
            self.since.as_ref().map_or(Ok(false), |since| has_had(document, to.as_deref(), since).map(|had| !had))?;
        if is_unsent {
            let party = to.as_deref().unwrap_or("anyone");
            let message =
                format!("The redline shows the words of a version that was never sent to or received from {party}.");
            self.warnings.push(warning(WarningKind::UnsentBase, message));
        }
        let is_answered = |thread: &retract_api::Thread| thread.replies.iter().any(|reply| reply.shared);
        let is_meant = |it: &&retract_api::Thread| it.shared || is_answered(it) || is_a_partys(document, &it.comment);
        let shared = all_threads.iter().filter(|_| self.comments == ExportedComments::Shared).filter(is_meant);
        let mut threads = Vec::new();
        for mut thread in shared.cloned() {
            let is_anothers = |comment: &str| {
                self.to.as_ref().is_some_and(|to| comments::is_anothers(document, &thread.comment, comment, to))
            };
            thread.replies.retain(|reply| !is_anothers(&reply.comment));
            // An agent cannot share what it imports, but a person does by answering it.
            let is_shared = thread.shared || is_answered(&thread) && is_a_partys(document, &thread.comment);
            let reasons = [
                (!is_shared, "no person has shared it. The answers stay with it"),
                (thread.detached, "its words are not in this version"),
                (is_anothers(&thread.comment), "it came from another party"),
            ];
            if let Some((_, why)) = reasons.into_iter().find(|(holds, _)| *holds) {
                let message = format!("The comment “{:.80}” is left out, since {why}.", thread.text);
                let run = Some(thread.comment);
                self.warnings.push(FileWarning { run, ..warning(WarningKind::CommentLeftOut, message) });
            } else {
                threads.push(self.thread(&thread));
            }
        }

        let (stored, mut authors, mut indices) = (Stored::of(document), Vec::new(), FxHashMap::default());
        self.since.iter().chain([&self.at]).try_for_each(|version| reserve_tracing(document, version))?;
        let (now, base) = match &self.since {
            Some(since) => {
                let party = if to.is_some() { to.clone() } else { sole_holder(document, since)? };
                let is_theirs = |&run: &RunId| party.as_ref().is_some_and(|party| senders.is_from(run, party));
                let told = Vec::from_iter(stored.runs().into_iter().filter(is_theirs));
                document.traced_pair([since, &self.at], &stored.runs(), &told).map(|[base, now]| (now, Some(base)))?
            }
            None => (document.traced(Some(&self.at), &stored.runs())?, None),
        };
        authors.push(Author { name: self.sender.clone(), time_ms: None });
        let mut index = |run: RunId| {
            Some(*indices.entry(run).or_insert_with(|| {
                authors.push(self.author(document, &senders, run));
                authors.len() as u32 - 1
            }))
        };
        let map = Stored::reread(document)?.map(|first| first.map).unwrap_or_default();
        let (mut state, mut base) =
            (stored.state(&map, &now, &mut index), base.map(|base| stored.state(&map, &base, &mut index)));
        let keeps = self.stamp.is_some_and(|stamp| kept_highlights(document, stamp));
        base.iter_mut().chain([&mut state]).for_each(|it| it.keeps_highlights = keeps);
        let stamp = self.stamp.map(|stamp| stamp.to_string());
        let is_for_stranger =
            document.attachment().is_some() && to.as_ref().is_some_and(|to| !senders.sent_first_file(to));
        let export = Export {
            now: &state,
            base: base.as_ref(),
            authors: &authors,
            threads: &threads,
            stamp: stamp.as_deref(),
            is_for_stranger,
        };
        reserve(match (document.attachment(), self.is_dry) {
            (Some(_), true) => Bulk::of_version(&map, &state).to_read(),
            (None, true) => Bulk::of_lines(state.text().lines().count()).to_read(),
            (Some(_), false) => Bulk::to_export(&map, &export),
            (None, false) => Bulk::to_export_text(&export),
        })?;
        let (file, of_file) = match (document.attachment(), self.is_dry) {
            (Some(_), true) => (None, Layout::new(&map, &state).warnings()),
            (None, true) => (None, retract_word::text_warnings(&state)),
            (Some([file, _]), false) => {
                retract_word::export(file, &map, &export).map(|it| (Some(it.file), it.warnings))?
            }
            (None, false) => {
                let retract_word::Exported { file, warnings } = retract_word::export_text(&export)?;
                (Some(file), [warnings, retract_word::text_warnings(&state)].concat())
            }
        };

        if let Some(to) = to.filter(|_| self.is_wary) {
            use retract_word::WarningKind::{BrokenCount, HiddenText, UnreadContent};
            let mut doubts =
                Vec::from_iter(of_file.iter().filter(|it| matches!(it.kind, HiddenText | UnreadContent | BrokenCount)));
            // What the first file had is no secret from its sender, and its numbers are meant.
            let may_be_old = |it: &retract_word::Warning| it.kind == BrokenCount || senders.sent_first_file(&to);
            if let Some([file, _]) = document.attachment().filter(|_| doubts.iter().any(|it| may_be_old(it))) {
                let first = retract_word::open(file)?.warnings;
                doubts.retain(|it| !may_be_old(it) || first.iter().all(|own| own.message != it.message));
            }
            let mut secrets = Vec::from_iter(doubts.into_iter().map(|it| it.message.clone()));
            let deletes = |base: &retract_word::State| {
                retract_prose::diff(base.text(), state.text()).iter().any(|it| it.delete > 0)
            };
            if is_unsent && base.as_ref().is_some_and(deletes) {
                secrets.insert(0, format!("The redline shows deleted words of a version that {to} never had."));
            }
            if document.attachment().is_none() {
                secrets.extend(retract_word::doubtful_lists(&state).into_iter().map(|it| it.message));
                let misread = self.has_old_server.then(|| retract_word::line_misread_earlier(&state)).flatten();
                secrets.extend(misread.map(|line| {
                    format!("A server that is not upgraded reads a line as {line}, so import the reply on one that is.")
                }));
            }
            if !secrets.is_empty() {
                let message =
                    format!("nothing was sent. {:.1000} To send it all the same, `confirm` that", secrets.join(" "));
                return Err(Failure::new(Code::Conflict, message));
            }
        }

        let text = Text::new(now.text);
        let offset = |chars: u32| Some(text.offset(chars as usize, self.unit));
        let unapplied =
            all_threads.into_iter().filter(|thread| !thread.resolved && comments::is_not_applied(document, thread));
        let unapplied = unapplied
            .map(|thread| FileWarning { at: offset(thread.at), ..warning(WarningKind::NotApplied, thread.text) });
        Ok(Exported {
            docx: file.map(|file| BASE64_STANDARD.encode(file)),
            version: self.at.to_string(),
            since: self.since.map(|since| since.to_string()),
            warnings: self
                .warnings
                .into_iter()
                .chain(unapplied.take(MOST_WARNINGS))
                .chain(super::warnings(of_file, offset))
                .collect(),
            stripped: is_for_stranger,
            after: self.stamp.and_then(|stamp| document.version_of(stamp)).map(|version| version.to_string()),
            saved: self.saved,
        })
    }

    /// No party learns the names of another.
    fn author(&self, document: &Document, senders: &Senders, run: RunId) -> Author {
        let own = document.signature(run).filter(|by| by.kind != AuthorKind::Agent).map(|by| by.author.clone());
        let name = match Outside::of(document, run) {
            Some(_) if self.to.as_ref().is_some_and(|to| senders.is_anothers(run, to)) => None,
            outside => outside.map(|outside| outside.name).or(own),
        };
        let name = name.unwrap_or(self.sender.clone());
        Author { name, time_ms: Some(views::started_ms(document, run)) }
    }

    fn thread(&self, thread: &retract_api::Thread) -> Thread {
        let comment = |retract_api::Comment { author, kind, outside, text, created_ms, .. }| {
            let own = if kind == retract_api::AuthorKind::Agent { self.sender.clone() } else { author };
            Comment { author: Author { name: outside.unwrap_or(own), time_ms: Some(created_ms) }, text }
        };
        let shared = [thread.first()].into_iter().chain(thread.replies.iter().filter(|reply| reply.shared).cloned());
        Thread {
            range: thread.at..thread.at + thread.len,
            resolved: thread.resolved,
            comments: shared.map(comment).collect(),
        }
    }

    fn warn_of_review(&mut self, document: &Document) {
        let import = document.original().map(|import| import.heads()[0].run);
        let unreviewed = document.runs().filter(|&(run, _)| Some(run) != import).filter_map(|(run, by)| {
            let name = Outside::of(document, run)
                .map(|it| it.name)
                .or((by.kind == AuthorKind::Agent).then(|| by.author.clone()))?;
            let first = document.run(run).filter(|_| document.review_of(run) == Review::Open)?.first?;
            let own = warning(
                WarningKind::UnreviewedRun,
                format!("Nobody has accepted or taken back these changes by {name}."),
            );
            (document.includes(&self.at, &first.into()) == Ok(true))
                .then(|| FileWarning { run: Some(run.to_string()), ..own })
        });
        self.warnings.extend(Vec::from_iter(unreviewed.take(MOST_WARNINGS)));
        self.warnings.extend(document.places().spots.into_iter().take(MOST_WARNINGS).map(|spot| {
            let message =
                format!("A revert or a merge has left a place that nobody has settled: “{:.80}”.", spot.text.trim());
            FileWarning { at: Some(spot.at.get(self.unit)), ..warning(WarningKind::UnsettledPlace, message) }
        }));
    }
}
