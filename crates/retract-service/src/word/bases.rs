//! Which version a returned file is compared with, and whether it has come back before.

use std::ops::Range;

use retract_api::{Code, NamedVersion};
use retract_text::{Document, RunId, Version};
use retract_word::{BoundValue, Dialect, NotApplied, ObjectKind, Reply as Differences, State, Unapplied};

use super::exports::{DIALECT, kept_highlights};
use super::imports::{RECORD, Record, Returned, element};
use super::outside::with_open_changes;
use super::remarks::has_new_comments;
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
    /// The returns that made that version, if the request named one before it.
    pub earlier: Vec<Record>,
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

/// The stretches of a text in which another differs.
fn changed(text: &str, other: &str) -> Vec<Range<usize>> {
    let mut growth = 0usize;
    let stretch = |splice: retract_prose::Splice| {
        let start = splice.at.wrapping_sub(growth);
        growth = growth.wrapping_add(splice.insert.chars().count()).wrapping_sub(splice.delete);
        start..start + splice.delete
    };
    retract_prose::diff(text, other).into_iter().map(stretch).collect()
}

/// Whether one of some stretches touches one of others. Both are in order.
fn meets(some: &[Range<usize>], others: &[Range<usize>]) -> bool {
    others
        .iter()
        .any(|it| some.get(some.partition_point(|own| own.end < it.start)).is_some_and(|own| own.start <= it.end))
}

fn merged(document: &Document, one: &Version, other: &Version) -> Result<Version> {
    let (all, mut heads) = (Version::from_iter(one.heads().iter().chain(other.heads()).copied()), Vec::new());
    for &head in all.heads() {
        let others = Version::from_iter(all.heads().iter().copied().filter(|&it| it != head));
        heads.extend((!document.includes(&others, &vec![head].into())?).then_some(head));
    }
    Ok(heads.into())
}

/// A file that has come back before, and that the named version lacks.
struct Earlier {
    run: RunId,
    record: Record,
    is_theirs: bool,
    /// It answers that version, or builds on one that does. Otherwise it answers one that was sent before.
    is_direct: bool,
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

    pub(super) fn read_against(&self, copy: &mut Document, base: Version) -> Result<Reading> {
        let stored = Stored::of(copy);
        let map = Stored::reread(copy)?.map(|first| first.map).unwrap_or_default();
        reserve_tracing(copy, &base)?;
        let mut state = with_open_changes(copy, &stored, &map, &base, &self.opened.authors)?;
        state.newcomers = super::parties::newcomers(copy, &self.opened.authors);
        let sending = self.opened.stamp.as_ref().and_then(|stamp| stamp.parse().ok());
        state.keeps_highlights = sending.is_some_and(|it| kept_highlights(copy, it));
        if let Some(sending) = sending
            && let Some(dialect) = match copy.attribute_of(sending, DIALECT) {
                None => Some(Dialect::Former),
                Some("2") if state.dialect == Dialect::Markdown => Some(Dialect::Second),
                Some(_) => None,
            }
            && let Some(sent) = versions::named_by(copy, sending, SENT).filter(|_| copy.attachment().is_none())
        {
            let [_, now] = copy.traced_pair([&sent, &base], &[], &[])?;
            state.unsent = now.traces.into_iter().filter_map(|it| it.by.map(|_| it.bytes)).collect();
            state.dialect = dialect;
        }
        reserve(match copy.attachment() {
            Some(_) => self.bulk.to_compare(&map, &state),
            None => self.bulk.to_compare_text(&state),
        })?;
        let mut found = match copy.attachment() {
            Some(_) => retract_word::compare(&map, &state, &self.opened),
            None => retract_word::compare_text(&state, &self.opened)?,
        };
        found.not_applied.extend(self.opened.bound_values.iter().map(|BoundValue { in_text, in_word }| NotApplied {
            kind: Unapplied::Object(ObjectKind::Other),
            text: in_word.clone(),
            at: state.text().find(in_text).map_or(0, |byte| state.text()[..byte].chars().count() as u32),
        }));
        found.not_applied.sort_by_key(|entry| entry.at);
        Ok(Reading { base, state, found, earlier: Vec::new(), repeats: None })
    }

    /// Oldest first.
    fn earlier(&self, copy: &mut Document, Base { version, given }: &Base) -> Result<Vec<Earlier>> {
        let (mut found, mut versions, mut all) = (Vec::new(), vec![version.to_string()], version.clone());
        for (run, record) in Vec::from_iter(Record::all(copy)) {
            let is_theirs = Record::sender(copy, run).is_some_and(|from| versions::is_same_party(&from, &self.from));
            let (base, own): (Version, Version) = (record.base.parse()?, record.version.parse()?);
            let is_known = copy.includes(&all, &base) == Ok(true);
            let follows = versions.contains(&record.base) || is_known && copy.includes(&base, version)?;
            // A file that is here already was not made from what has been sent since.
            let is_direct = follows || record.hash == self.hash && given.as_deref() == Some("sent");
            let is_lacking = is_theirs && !record.runs.is_empty() && copy.includes(version, &own) == Ok(false);
            if is_direct || is_lacking && (is_known || copy.text_at(&base)? == copy.text_at(version)?) {
                versions.extend(follows.then(|| record.version.clone()));
                all = merged(copy, &all, &own)?;
                found.push(Earlier { run, record, is_theirs, is_direct });
            }
        }
        Ok(found)
    }

    /// A file that changes places which earlier ones of its sender have changed is compared with all those together. On the
    /// same base it would put their words there twice.
    pub fn read(&self, copy: &mut Document, base: &Base) -> Result<Reading> {
        let (since, version) = (self.earlier(copy, base)?, &base.version);
        if let Some(same) = since.iter().find(|it| it.is_direct && it.record.hash == self.hash) {
            return Ok(Reading { repeats: Some(same.run), ..self.read_against(copy, same.record.base.parse()?)? });
        }
        let named = self.read_against(copy, version.clone())?;
        let places = Vec::from_iter(named.found.changes.iter().map(|it| it.at as usize..(it.at + it.delete) as usize));
        let has_runs = since.iter().any(|it| it.is_direct && !it.record.runs.is_empty());
        let (mut later, mut met) = (version.clone(), Vec::new());
        for Earlier { run, record, is_theirs, is_direct } in since.into_iter().rev().take(MOST_COMPARED) {
            let reading = self.read_against(copy, merged(copy, version, &record.version.parse()?)?)?;
            let is_listed = |it: &NotApplied| record.lists(element(it.kind), &it.text);
            let (is_same, text) = (reading.found.changes.is_empty(), reading.state.text());
            if (is_direct && is_theirs && is_same && reading.found.not_applied.iter().all(is_listed))
                && !has_new_comments(copy, &self.opened.threads)
            {
                // It is no repeat if it goes back to words that a later file has changed.
                let since = copy.text_at(&merged(copy, &later, &reading.base)?)?;
                if !meets(&changed(text, named.state.text()), &changed(text, &since)) {
                    return Ok(Reading { repeats: Some(run), ..reading });
                }
            }
            if (is_theirs || is_same) && meets(&places, &changed(named.state.text(), text)) {
                later = merged(copy, &later, &reading.base)?;
                met.push(record);
            }
        }
        if base.given.is_none() && has_runs {
            let why =
                "another file has already come back for the version that was sent, and this one may build on that";
            return Err(unknown_base(copy, why));
        }
        Ok(if met.is_empty() { named } else { Reading { earlier: met, ..self.read_against(copy, later)? } })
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
