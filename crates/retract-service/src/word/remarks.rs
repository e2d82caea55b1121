//! The comments of a file: which of them the document has already, which have been reworded, and which are new.

use retract_api::limits;
use retract_prose::name_key;
use retract_text::{Document, RunId, Version};
use retract_word::{Author, Comment, Thread};
use rustc_hash::{FxHashMap, FxHashSet};

use super::outside::{MINUTE_MS, NOBODY, Outside, Scribe, check_count};
use crate::attributes::to_value;
use crate::comments::{self, Note};
use crate::failure::Result;
use crate::versions::SENT;

/// What a file's comments came to.
#[derive(Default)]
pub struct Remarks {
    pub added: Vec<RunId>,
    /// Each comment of ours that the file has in other words, and those words.
    pub altered: Vec<[String; 2]>,
}

impl Scribe<'_> {
    /// Adds the comments that the document lacks. The new words of one that it has become an answer to that, and are the
    /// sender's if it was ours.
    pub fn comments(&mut self, text: (&Version, u32), threads: &[Thread], from: Option<&str>) -> Result<Remarks> {
        check_count("comments", threads.iter().map(|thread| thread.comments.len()).sum(), limits::FILE_COMMENTS)?;
        let (mut known_threads, mut remarks) = (Known::threads(self.document), Remarks::default());
        let in_file = FxHashSet::from_iter(threads.iter().flat_map(|it| &it.comments).map(|it| Known::words(&it.text)));
        let mut missing = Missing::of(self.document, &known_threads, &in_file);
        let note = |Comment { author, text }: &Comment, was: Option<&Trace>| Note {
            text: text.clone(),
            shared: from.is_some(),
            from: from.map(str::to_owned),
            outside: Some(match from.filter(|_| was.is_some_and(|it| it.is_ours)) {
                Some(from) => Outside { name: from.to_owned(), time_ms: None, untracked: true },
                None => Outside::claimed(author),
            }),
            ..Note::default()
        };
        for Thread { range, resolved, comments } in threads {
            let known = known_threads.take(&comments[0]);
            let reworded = known.map_or_else(|| missing.take(&comments[0]), |_| None);
            let known = known.or(reworded.as_ref().map(|it| it.run));
            let thread = known.map_or_else(|| self.thread(text, range, note(&comments[0], None)), Ok)?;
            remarks.added.extend(known.is_none().then_some(thread));
            let replies = comments::attribute(thread, comments::REPLY);
            let answers = Known::of(self.document, self.document.writes_of(&replies));
            let mut missing_answers = missing.like(&answers, &in_file);
            let new = known_threads.new_replies(self.document, thread, &comments[1..]).into_iter();
            let new = new.map(|reply| (reply, missing_answers.take(reply)));
            for (reply, was) in reworded.map(|was| (&comments[0], Some(was))).into_iter().chain(new) {
                // An earlier file has brought these words under another name.
                if was.is_some() && answers.0.contains_key(&Known::words(&reply.text)) {
                    continue;
                }
                let note = note(reply, was.as_ref());
                remarks.altered.extend(was.filter(|it| it.is_ours).map(|was| [was.text, reply.text.clone()]));
                remarks.added.push(match comments::is_deleted(self.document, thread) {
                    true => self.thread(text, range, note)?,
                    false => self.record(&[(&replies, &to_value(&note))], None)?,
                });
            }
            if *resolved && known.is_none() {
                self.record(&[(&comments::attribute(thread, comments::RESOLVED), comments::YES)], None)?;
            }
        }
        Ok(remarks)
    }
}

/// Whether a file has a comment that the document lacks.
pub fn has_new_comments(document: &Document, threads: &[Thread]) -> bool {
    let mut known = Known::threads(document);
    threads.iter().any(|Thread { comments, .. }| {
        known.take(&comments[0]).is_none_or(|thread| !known.new_replies(document, thread, &comments[1..]).is_empty())
    })
}

/// By their words, the writes of one attribute that a file may hold, since they came in one or have been shared.
struct Known(FxHashMap<String, Vec<Trace>>);

#[derive(Clone)]
struct Trace {
    run: RunId,
    time_ms: u64,
    /// The name that it bears in a file. That of an agent's comment depends on who exports it.
    name: Option<String>,
    text: String,
    /// It came in no file.
    is_ours: bool,
}

impl Trace {
    fn bears(&self, author: &Author) -> bool {
        self.name.as_ref().is_none_or(|name| name_key(name.trim()).starts_with(&*name_key(&author.name)))
    }
}

impl Known {
    /// In the text's order, as a file has them, which tells those with the same words apart.
    fn threads(document: &Document) -> Self {
        Self::of(document, comments::threads(document))
    }

    fn of(document: &Document, writes: Vec<retract_text::AttributeWrite>) -> Self {
        let mut known = FxHashMap::<_, Vec<_>>::default();
        for retract_text::AttributeWrite { run, value } in writes {
            let Some(note) = Note::read(document, run, value) else { continue };
            let was_shared = || !document.writes_of(&comments::attribute(run, comments::SHARED)).is_empty();
            if note.shared || note.outside.is_some() || was_shared() {
                let person = document.signature(run).filter(|by| by.kind != retract_text::AuthorKind::Agent);
                let name = note.outside.as_ref().map(|it| &it.name).or(person.map(|by| &by.author)).cloned();
                let (time_ms, is_ours) = (note.created_ms(document, run), note.outside.is_none());
                known.entry(Self::words(&note.text)).or_default().push(Trace {
                    run,
                    time_ms,
                    name,
                    text: note.text,
                    is_ours,
                });
            }
        }
        Self(known)
    }

    /// Those of a thread. An editor that knows no replies saves each as a thread, so they now also stand for theirs.
    fn replies(&mut self, document: &Document, thread: RunId) -> Self {
        let replies = Self::of(document, document.writes_of(&comments::attribute(thread, comments::REPLY)));
        for (words, all) in &replies.0 {
            self.0.entry(words.clone()).or_default().extend(all.iter().map(|it| Trace { run: thread, ..it.clone() }));
        }
        replies
    }

    /// Those of a file's replies that a thread lacks. In a deleted one nothing shows, so there each becomes a thread.
    fn new_replies<'a>(&mut self, document: &Document, thread: RunId, replies: &'a [Comment]) -> Vec<&'a Comment> {
        let mut own = self.replies(document, thread);
        let known = if comments::is_deleted(document, thread) { self } else { &mut own };
        replies.iter().filter(|reply| known.take(reply).is_none()).collect()
    }

    fn words(text: &str) -> String {
        name_key(text)
            .chars()
            .filter(|&c| !c.is_whitespace() && !c.is_control() && c != char::REPLACEMENT_CHARACTER)
            .collect()
    }

    /// The one that a comment of a file is, which no other can then be.
    fn take(&mut self, Comment { author, text }: &Comment) -> Option<RunId> {
        let alike = self.0.get_mut(&Self::words(text))?;
        let is_it = |own: &Trace| {
            author.time_ms.is_none_or(|time| time.abs_diff(own.time_ms) < MINUTE_MS)
                && (author.name == NOBODY || own.bears(author))
        };
        Some(alike.remove(alike.iter().position(is_it)?).run)
    }
}

/// The comments whose words a file lacks, so that it may have them in others.
struct Missing {
    all: Vec<Trace>,
    /// Who has sent the document out. An agent's comment bears one of these names.
    senders: FxHashSet<String>,
}

impl Missing {
    fn of(document: &Document, known: &Known, in_file: &FxHashSet<String>) -> Self {
        let senders = document.writes_of(SENT).into_iter().filter_map(|write| document.signature(write.run));
        Self { all: Vec::new(), senders: senders.map(|by| name_key(&by.author).into_owned()).collect() }
            .like(known, in_file)
    }

    /// The same among other comments.
    fn like(&self, known: &Known, in_file: &FxHashSet<String>) -> Self {
        let lacking = known.0.iter().filter(|(words, _)| !in_file.contains(*words));
        let mut all = Vec::from_iter(lacking.flat_map(|(_, all)| all.iter().cloned()));
        all.sort_by_key(|it| (it.time_ms, it.run));
        Self { all, senders: self.senders.clone() }
    }

    /// The one that a comment of a file was. One of ours is known by its name with its time or half of its words, and any other by both of those.
    fn take(&mut self, Comment { author, text }: &Comment) -> Option<Trace> {
        let (name, words) = (name_key(&author.name), FxHashSet::from_iter(text.split_whitespace()));
        let likeness = |(index, own): (usize, &Trace)| {
            let is_named = own.name.as_ref().map_or(self.senders.contains(&*name), |_| own.bears(author));
            (is_named || author.name == NOBODY).then_some(())?;
            let shared = own.text.split_whitespace().filter(|word| words.contains(word)).count();
            let is_alike = 2 * shared >= words.len().max(own.text.split_whitespace().count());
            let is_then = author.time_ms.is_some_and(|time| time.abs_diff(own.time_ms) < MINUTE_MS);
            let is_it = match own.is_ours && is_named && !author.name.is_empty() {
                true => is_then || is_alike,
                false => is_alike && (is_then || author.time_ms.is_none()),
            };
            is_it.then_some((shared, is_then, std::cmp::Reverse(index)))
        };
        let (.., index) = self.all.iter().enumerate().filter_map(likeness).max()?;
        Some(self.all.remove(index.0))
    }
}
