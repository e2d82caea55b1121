//! Those who wrote in a file. Anyone can type a name into one, so their runs and comments are the importer's, and only
//! claim that name.
//!
//! | Attribute of a run's opening | Value |
//! | --- | --- |
//! | `outside` | An [`Outside`] |
//! | `sources` | What its characters are to the document's file: [`Sources`] |

use retract_api::{AuthorKind, Code, limits};
use retract_prose::name_key;
use retract_sync::attribute::OUTSIDE;
use retract_text::{Change, Document, Key, Kinship, Marked, Review, RunId, Signature, Unit, Version, Written};
use retract_word::{Author, Map, Source, State};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::source::Stored;
use crate::attributes::to_value;
use crate::comments::{self, Note};
use crate::failure::{Failure, Result};
use crate::views;

pub const SOURCES: &str = "sources";

/// Stands for an agent that exports, and is what Word makes of every name when it is asked to remove them.
pub const NOBODY: &str = "Author";

/// Word keeps a comment's time to the minute.
pub const MINUTE_MS: u64 = 60_000;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Outside {
    pub name: String,
    pub time_ms: Option<u64>,
    /// The file named nobody, and `name` is who sent it.
    pub untracked: bool,
}

impl Outside {
    pub fn of(document: &Document, run: RunId) -> Option<Self> {
        serde_json::from_str(document.attribute_of(run, OUTSIDE)?).ok()
    }

    pub(super) fn claimed(Author { name, time_ms }: &Author) -> Self {
        Self { name: name.clone(), time_ms: *time_ms, untracked: false }
    }

    pub(super) fn untracked(sender: &str) -> Self {
        Self { name: sender.to_owned(), time_ms: None, untracked: true }
    }
}

/// The kind of author that the API shows for a run, and its outside name.
pub fn kind_of(document: &Document, run: RunId, signature: &Signature) -> (AuthorKind, Option<String>) {
    Outside::of(document, run)
        .map_or((views::author_kind(signature.kind), None), |it| (AuthorKind::Outside, Some(it.name)))
}

/// A version, in which what one of `authors` has inserted in an unreviewed run bears the first of them with that name.
pub fn with_open_changes(
    document: &mut Document,
    stored: &Stored,
    map: &Map,
    version: &Version,
    authors: &[Author],
) -> Result<State> {
    let (runs, firsts) = (
        stored.runs(),
        FxHashMap::from_iter(
            authors.iter().enumerate().rev().map(|(index, it)| (name_key(&it.name).into_owned(), index as u32)),
        ),
    );
    let mut traced = document.traced(Some(version), &runs)?;
    for trace in &mut traced.traces {
        trace.by = trace.source.and_then(|(kinship, run, _)| matches!(kinship, Kinship::Own).then_some(run));
    }
    let open = runs.into_iter().filter(|&run| document.review_of(run) == Review::Open).filter_map(|run| {
        Some((run, *firsts.get(&*name_key(&Outside::of(document, run).filter(|it| !it.untracked)?.name))?))
    });
    let open = FxHashMap::from_iter(open);
    Ok(stored.state(map, &traced, |run| open.get(&run).copied()))
}

/// Each source, with how many characters the run has written by the end of those that have it.
#[derive(Default, Serialize, Deserialize)]
pub struct Sources(Vec<(u32, Source)>);

impl Sources {
    pub fn read(stored: &str) -> Self {
        serde_json::from_str(stored).unwrap_or_default()
    }

    /// That of a character, and of how many from it on.
    pub fn at(&self, n: u32) -> (Source, u32) {
        let (earlier, later) = self.0.split_at(self.0.partition_point(|(end, _)| *end <= n));
        let (start, last) = earlier.last().copied().unwrap_or((0, Source::Like(0)));
        let own = later.first().filter(|(end, _)| (start..*end).contains(&n));
        own.map_or((Source::Like(last.atom()), u32::MAX), |(end, source)| (source.after(n - start), end - n))
    }
}

/// An author of a file's changes, or its sender for those that name none.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Hand<'a> {
    Tracked(&'a Author),
    Untracked(&'a str),
}

/// A stretch of a text with what was done to it.
pub struct Stretch<'a> {
    pub text: &'a str,
    pub inserted: Option<(Hand<'a>, Vec<(u32, Source)>)>,
    pub deleted: Option<Hand<'a>>,
}

/// Writes all that one file brings into a copy of the document.
pub struct Scribe<'a> {
    pub document: &'a mut Document,
    /// The importer's.
    pub signature: Signature,
    pub changes: Vec<Change>,
}

impl Scribe<'_> {
    fn sign(&mut self, label: String) -> Signature {
        self.signature.nonce = self.signature.nonce.wrapping_add(1);
        Signature { label, ..self.signature.clone() }
    }

    pub fn keep(&mut self, written: Written) -> RunId {
        self.changes.extend(written.change);
        written.id.run
    }

    pub fn record(&mut self, attributes: &[(&str, &str)], key: Option<Key>) -> Result<RunId> {
        let signature = self.sign(String::new());
        let written = self.document.set_attributes(attributes, &signature, key)?;
        Ok(self.keep(written))
    }

    pub fn open(&mut self, outside: &Outside, sources: &Sources) -> Result<RunId> {
        let signature = self.sign(if outside.untracked { "Untracked changes" } else { "Tracked changes" }.to_owned());
        let attributes = [(OUTSIDE, &to_value(outside)[..]), (SOURCES, &to_value(sources))];
        let opened = self.document.open_run_with(&signature, &attributes)?;
        Ok(self.keep(opened))
    }

    /// Writes a run for each name on `base`, and gives those and the version with them. The `untracked` one may have begun.
    pub fn runs(
        &mut self,
        base: &Version,
        stretches: &[Stretch],
        untracked: Option<RunId>,
    ) -> Result<(Vec<RunId>, Version)> {
        let (mut hands, mut by_name) = (Vec::<(Outside, Sources)>::new(), FxHashMap::default());
        let mut index = |hand: Hand, sources: &[(u32, Source)]| {
            let own = match hand {
                Hand::Tracked(author) => Outside::claimed(author),
                Hand::Untracked(from) => Outside::untracked(from),
            };
            let (index, time_ms) =
                (*by_name.entry((name_key(&own.name).into_owned(), own.untracked)).or_insert(hands.len()), own.time_ms);
            hands.extend((index == hands.len()).then(|| (own, Sources::default())));
            let (first, Sources(all)) = &mut hands[index];
            first.time_ms = first.time_ms.into_iter().chain(time_ms).min();
            sources.iter().for_each(|&(len, source)| all.push((all.last().map_or(0, |last| last.0) + len, source)));
            index
        };
        let indices = Vec::from_iter(stretches.iter().map(|Stretch { inserted, deleted, .. }| {
            [inserted.as_ref().map(|(hand, sources)| index(*hand, sources)), deleted.map(|hand| index(hand, &[]))]
        }));
        check_count("authors of tracked changes", hands.len(), limits::FILE_AUTHORS)?;
        let edits =
            |it: &Stretch| it.inserted.as_ref().map_or(usize::from(it.deleted.is_some()), |_| it.text.lines().count());
        check_count("changes", stretches.iter().map(edits).sum(), limits::EDITS_PER_REQUEST)?;
        let mut runs = Vec::new();
        for (outside, sources) in hands {
            runs.push(untracked.filter(|_| outside.untracked).map_or_else(|| self.open(&outside, &sources), Ok)?);
        }
        let marked = stretches.iter().zip(indices).map(|(stretch, indices)| {
            let [inserted, deleted] = indices.map(|index| index.map(|index| runs[index]));
            Marked { text: stretch.text, inserted, deleted }
        });
        let (changes, version) = self.document.write_marked(base, &Vec::from_iter(marked))?;
        self.changes.extend(changes);
        runs.splice(..0, untracked.filter(|run| !runs.contains(run)));
        Ok((runs, version))
    }

    /// Opens a thread on some characters of the text at a version, which has `chars` of them.
    pub fn thread(
        &mut self,
        (version, chars): (&Version, u32),
        range: &std::ops::Range<u32>,
        note: Note,
    ) -> Result<RunId> {
        let start = range.start.min(chars.saturating_sub(1));
        let range = start as usize..range.end.max(start + 1).min(chars) as usize;
        let anchors = self.document.anchor_range_at(version, range, Unit::Scalar)?;
        let anchors = Some([anchors.start, anchors.end].map(|anchor| anchor.to_string()));
        self.record(&[(comments::THREADS, &to_value(&Note { anchors, ..note }))], None)
    }
}

pub(super) fn check_count(things: &str, count: usize, most: usize) -> Result<()> {
    if count > most { Err(Failure::new(Code::TooLarge, format!("a file may have {most} {things}"))) } else { Ok(()) }
}
