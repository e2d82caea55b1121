//! Which version a returned file is compared with, and whether it has come back before.

use retract_api::{Code, NamedVersion};
use retract_text::{Document, RunId, Version};
use retract_word::{Dialect, Reply as Differences, State};

use super::exports::DIALECT;
use super::imports::{RECORD, Record, Returned, element};
use super::outside::{has_new_comments, with_open_changes};
use super::source::{Stored, reserve_tracing};
use crate::failure::{Failure, Result};
use crate::handle::Handle;
use crate::schedule::room::reserve;
use crate::versions::{self, SENT};
use crate::views;

/// The stamp may name a record that another replica has only just written.
const STAMP_WAIT_MS: u64 = 1_000;
/// With how many of the latest returns a file is compared.
const MOST_COMPARED: usize = 8;

/// The version that a request or a file names.
#[derive(Clone)]
pub struct Base {
    pub version: Version,
    /// As the request spells it.
    given: Option<String>,
}

/// What a file has changed in a version.
pub struct Reading {
    pub base: Version,
    pub state: State,
    pub found: Differences,
    /// The return that made that version, if the request named one before it.
    pub earlier: Option<Record>,
    /// The record of the same file.
    pub repeats: Option<RunId>,
}

fn unknown_base(document: &Document, why: &str) -> Failure {
    let mut candidates = Vec::from_iter(
        versions::all(document).into_iter().map(|(_, it)| it).filter(|it| it.to.is_some() || it.from.is_some()),
    );
    candidates.extend(document.original().and_then(|version| {
        let run = version.heads()[0].run;
        let (author, created_ms) = (document.signature(run)?.author.clone(), views::started_ms(document, run));
        let (name, version) = ("original".to_owned(), version.to_string());
        Some(NamedVersion { name, version, author, created_ms, to: None, from: None })
    }));
    Failure::new(Code::UnknownBase, format!("{why}; name its `base`")).with(|error| error.candidates = candidates)
}

/// Whether some of their changes meet those that lead from the same base to another text.
fn meets(reading: &Reading, other: &str) -> bool {
    let (changes, mut growth) = (&reading.found.changes, 0usize);
    retract_prose::diff(reading.state.text(), other).into_iter().any(|splice| {
        let start = splice.at.wrapping_sub(growth);
        growth = growth.wrapping_add(splice.insert.chars().count()).wrapping_sub(splice.delete);
        let next = changes.get(changes.partition_point(|it| ((it.at + it.delete) as usize) < start));
        next.is_some_and(|it| it.at as usize <= start + splice.delete)
    })
}

impl Returned {
    /// It never guesses. `sent` is what the stamp says that they were sent, or else the last that they were.
    pub async fn base(&self, handle: &Handle, given: Option<String>) -> Result<Base> {
        let version = match (given.as_deref(), self.stamped(handle).await?) {
            (None | Some("sent"), Some(stamped)) => stamped,
            (Some(given), _) => versions::resolve_for(handle, "base", given, Some(&self.from)).await?,
            (None, None) => {
                let why = "the file does not say which version it was made from";
                return handle.read(|document| Err(unknown_base(document, why))).await;
            }
        };
        Ok(Base { version, given })
    }

    async fn stamped(&self, handle: &Handle) -> Result<Option<Version>> {
        let Some(stamp) = self.opened.stamp.clone() else { return Ok(None) };
        if let Ok(run) = stamp.parse::<RunId>() {
            handle.await_run(run, STAMP_WAIT_MS).await.ok();
            if let Some(sent) = handle.read(|document| Ok(versions::named_by(document, run, SENT))).await? {
                return Ok(Some(sent));
            }
        }
        // This document's own first file may have been an export of another, and then their copies bear that stamp.
        let first_stamp = |copy: &mut Document| Ok(Stored::reread(copy)?.and_then(|first| first.stamp));
        if handle.study_in_turn(first_stamp).await? == Some(stamp) {
            return Ok(None);
        }
        let message = "the file was sent from another document, so import it there. If a peer that is out of touch sent it \
                       from this one, try again once that is back";
        Err(Failure::new(Code::UnknownBase, message))
    }

    fn read_against(&self, copy: &mut Document, base: Version) -> Result<Reading> {
        let stored = Stored::of(copy);
        let map = Stored::reread(copy)?.map(|first| first.map).unwrap_or_default();
        reserve_tracing(copy, &base)?;
        let mut state = with_open_changes(copy, &stored, &map, &base, &self.opened.authors)?;
        state.newcomers = super::parties::newcomers(copy, &self.opened.authors);
        if let Some(sending) = self.opened.stamp.as_ref().and_then(|stamp| stamp.parse().ok())
            && let [Some(_), None] = [SENT, DIALECT].map(|name| copy.attribute_of(sending, name))
        {
            state.dialect = Dialect::Former;
        }
        reserve(match copy.attachment() {
            Some(_) => self.bulk.to_compare(&map, &state),
            None => self.bulk.to_compare_text(&state),
        })?;
        let found = match copy.attachment() {
            Some(_) => retract_word::compare(&map, &state, &self.opened),
            None => retract_word::compare_text(&state, &self.opened)?,
        };
        Ok(Reading { base, state, found, earlier: None, repeats: None })
    }

    /// A file that changes a place which an earlier one of its sender has changed is compared with that one. Both on the
    /// same base would put their words there twice.
    pub fn read(&self, copy: &mut Document, Base { version, given }: &Base) -> Result<Reading> {
        let mut versions = vec![version.to_string()];
        let is_since = |(_, record): &(RunId, Record)| {
            let follows = versions.contains(&record.base);
            versions.extend(follows.then(|| record.version.clone()));
            // A file that is here already was not made from what has been sent since.
            follows || record.hash == self.hash && given.as_deref() == Some("sent")
        };
        let since = Vec::from_iter(Record::all(copy).filter(is_since));
        if let Some((run, same)) = since.iter().find(|(_, record)| record.hash == self.hash) {
            return Ok(Reading { repeats: Some(*run), ..self.read_against(copy, same.base.parse()?)? });
        }
        let (named, has_runs) =
            (self.read_against(copy, version.clone())?, since.iter().any(|it| !it.1.runs.is_empty()));
        let mut later = None;
        for (run, record) in since.into_iter().rev().take(MOST_COMPARED) {
            let is_theirs = Record::sender(copy, run).is_some_and(|from| versions::is_same_party(&from, &self.from));
            let reading = self.read_against(copy, record.version.parse()?)?;
            let is_listed = |it: &retract_word::NotApplied| record.lists(element(it.kind), &it.text);
            let is_same = reading.found.changes.is_empty();
            if (is_theirs && is_same && reading.found.not_applied.iter().all(is_listed))
                && !has_new_comments(copy, &self.opened.threads)
            {
                return Ok(Reading { repeats: Some(run), ..reading });
            }
            if later.is_none() && (is_theirs || is_same) && meets(&named, reading.state.text()) {
                later = Some(Reading { earlier: Some(record), ..reading });
            }
        }
        if given.is_none() && has_runs {
            let why =
                "another file has already come back for the version that was sent, and this one may build on that";
            return Err(unknown_base(copy, why));
        }
        Ok(later.unwrap_or(named))
    }
}

impl Record {
    /// Each after those that it builds on.
    pub fn all(document: &Document) -> impl Iterator<Item = (RunId, Self)> {
        document.writes_of(RECORD).into_iter().filter_map(|it| Some((it.run, serde_json::from_str(it.value).ok()?)))
    }

    /// Who sent the file that a run has named `received`.
    pub fn sender(document: &Document, run: RunId) -> Option<String> {
        versions::party_of(&retract_text::AttributeWrite {
            run,
            value: document.attribute_of(run, versions::RECEIVED)?,
        })
    }
}
