//! A file that has come back becomes runs on the version that it was made from.
//!
//! Its changes are one plan. The last carries a key, writes `version/received`, and has a [`Record`] as `received/file`.
//!
//! A file counts once whoever imports it, since the holders first agree on a *claim*: `received/key`, under a key of the file's
//! words and its base. That names the first caller's key, under which all plans for the file then compete.
//! A repeat writes only `received/same`, under its caller's key.

use std::sync::Arc;

use retract_api::{Code, Element, FileWarning, ImportRequest, Imported, NotApplied, WarningKind, limits};
use retract_prose::name_key;
use retract_text::{Change, ChangeId, Document, Key, RunId, Signature, Unit, Version};
use retract_word::{Bulk, Opened, Reply as Differences, Unapplied};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use super::agreed::{Agreed, are_rivals};
use super::bases::{Base, Reading};
use super::outside::{Hand, Scribe, Stretch};
use crate::agreeing::Made;
use crate::attributes::to_value;
use crate::comments::Note;
use crate::docs::{check_size, check_wide_rows};
use crate::extract::{Body, Reply, wait_ms};
use crate::failure::{Failure, Result};
use crate::handle::Handle;
use crate::versions::{Named, RECEIVED, SENT};
use crate::views::{self, Side, Text};

pub(super) const RECORD: &str = "received/file";
const CLAIM: &str = "received/key";
const SAME: &str = "received/same";
/// Further changes of format are only listed. A file that was restyled throughout would bury the other comments.
const MOST_FORMAT_COMMENTS: usize = 50;

/// What an import came to. Offsets are in characters.
#[derive(Serialize, Deserialize)]
pub(super) struct Record {
    pub hash: String,
    pub base: String,
    pub version: String,
    pub runs: Vec<RunId>,
    comments: u32,
    not_applied: Vec<NotApplied>,
    #[serde(default)]
    warnings: Vec<FileWarning>,
}

pub(super) struct Returned {
    pub opened: Opened,
    pub bulk: Bulk,
    pub hash: String,
    /// That of its text, which saving does not change.
    words_hash: String,
    pub from: String,
}

pub async fn import(handle: Handle, Body(request): Body<ImportRequest>) -> Result<Reply<Imported>> {
    let ImportRequest { docx, from, base, dry_run, key, wait_ms: wait } = request;
    super::check_party("from", &from)?;
    let (bytes, docx) = (docx.len(), Arc::new(docx));
    let read = move || {
        let file = super::decode(&docx)?;
        let (opened, hash) = (super::open(&file)?, blake3::hash(&file).to_string());
        let words_hash = blake3::hash(opened.accepted().text().as_bytes()).to_string();
        Ok::<_, Failure>(Arc::new(Returned { bulk: Bulk::of_opened(&opened), opened, hash, words_hash, from }))
    };
    let (returned, wait, unit) = (handle.compute_in_turn(bytes, read).await?, wait_ms(wait), handle.unit);
    // No wait would make room for more, so the comparison is left to refuse such a file.
    handle.hold(returned.bulk.to_keep().min(limits::BYTES_IN_FLIGHT / 2))?;
    let warnings = super::warnings(returned.opened.warnings.clone(), |_| None);
    let given_key = handle.caller.key(key.as_deref(), &("import", &returned.hash, &base, &returned.from))?;

    let _turn = handle.line_up(RECORD).await;
    let (change, repeated) = match if dry_run { None } else { handle.earlier_try(given_key, wait).await? } {
        Some(first) if !has_another_file(&handle, first, &returned.hash).await? => (first, true),
        _ => {
            let base = Box::pin(returned.base(&handle, base)).await?;
            if dry_run {
                let signature = sign(&handle).await?;
                let seen = handle.study_in_turn(move |copy| returned.preview(copy, &base, signature, unit)).await?;
                return Reply::ok(Imported { warnings: [&warnings[..], &seen.warnings].concat(), ..seen });
            }
            Box::pin(write_once(&handle, returned, base, given_key, wait)).await?
        }
    };
    let saved = handle.saved(change, wait).await?;
    let describe = |document: &mut Document| {
        let run = document.attribute_of(change.run, SAME).and_then(|run| run.parse().ok()).unwrap_or(change.run);
        let record = Record::of(document, run);
        let after = document.version_of(run).map(|version| version.to_string());
        Ok(Imported { after, ..record.ok_or(retract_text::Error::KeyReused)?.describe(document, unit)? })
    };
    let taken = handle.read(describe).await?;
    let warnings = [&warnings[..], &taken.warnings].concat();
    Reply::created(saved, Imported { repeated, warnings, saved, ..taken })
}

/// A key that has won the claim for some words can have gone to another file with those words.
async fn has_another_file(handle: &Handle, change: ChangeId, hash: &str) -> Result<bool> {
    let record = |document: &mut Document| Ok(Record::of(document, change.run));
    Ok(handle.read(record).await?.is_some_and(|it| it.hash != hash))
}

impl Record {
    fn of(document: &Document, run: RunId) -> Option<Self> {
        serde_json::from_str(document.attribute_of(run, RECORD)?).ok()
    }
}

async fn sign(handle: &Handle) -> Result<Signature> {
    handle.with(|node, now| Ok(node.sign(now, &handle.caller.writer(), ""))).await
}

/// A change that has or names the file's record, and whether that is an earlier import's.
async fn write_once(
    handle: &Handle,
    returned: Arc<Returned>,
    base: Base,
    given_key: Option<Key>,
    wait: u64,
) -> Result<(ChangeId, bool)> {
    let of_file = |author, hash| Key::new(author, &format!("\0{hash} {}", base.version), b"");
    let [of_words, of_bytes] = [&returned.words_hash, &returned.hash].map(|hash| of_file("", hash));
    let own_key = given_key.unwrap_or(of_file(handle.caller.author(), &returned.hash));
    // Each turn but the last has lost a claim or a key to another import.
    loop {
        let (mut claim, mut claimed) = (of_words, claimed_by(handle, of_words, wait).await?);
        let is_spent = match handle.earlier_try(claimed, wait).await {
            Err(failure) if failure.code() == Code::KeyReused => true,
            tried => tried?.is_some(),
        };
        if is_spent {
            (claim, claimed) = (of_bytes, claimed_by(handle, of_bytes, wait).await?);
        }
        let (same_bytes, signature) = (handle.earlier_try(claimed, wait).await?, sign(handle).await?);
        let is_used = handle.first_copy(Some(own_key)).await?.is_some();
        let key = claimed.unwrap_or(if is_used { of_file("\0", &returned.hash) } else { own_key });
        let (returned, base) = (returned.clone(), base.clone());
        let draft = move |copy: &mut Document| {
            let reading = returned.read(copy, &base)?;
            match reading.repeats {
                Some(run) => Ok(Err(run)),
                None => returned.write(copy, reading, signature, Some(key)).map(|(_, plan)| Ok(plan)),
            }
        };
        match (handle.study_in_turn(draft).await?, same_bytes.filter(|_| claim == of_bytes)) {
            (Ok(_), Some(first)) => return Ok((first, true)),
            (Ok(plan), None) => {
                write_claim(handle, claim, key, wait).await?;
                if claimed_by(handle, claim, wait).await? == Some(key) {
                    let own = plan.last().map(Change::id);
                    let change = handle.conclude(Made::Planned(key, plan), wait).await?;
                    if Some(change) == own {
                        return Ok((change, false));
                    }
                }
            }
            (Err(run), _) if given_key.is_some() => {
                let same = async { Ok((SAME.to_owned(), run.to_string())) };
                return Ok((handle.set_attribute((given_key, Some(wait)), same).await?.0, true));
            }
            (Err(run), _) => {
                let first = handle.read(|document| Ok(document.copies_of(run).pop())).await?;
                return Ok((first.ok_or(retract_text::Error::KeyReused)?, true));
            }
        }
    }
}

/// The key that a claim names, if it has been made.
async fn claimed_by(handle: &Handle, claim: Key, wait: u64) -> Result<Option<Key>> {
    let Some(change) = handle.earlier_try(Some(claim), wait).await.map_err(not_pending)? else { return Ok(None) };
    let named = |document: &mut Document| {
        let parts = document.attribute_of(change.run, CLAIM).and_then(|it| serde_json::from_str(it).ok());
        Ok(Some(Key::from_parts(parts.ok_or(retract_text::Error::KeyReused)?)))
    };
    handle.read(named).await
}

async fn write_claim(handle: &Handle, claim: Key, key: Key, wait: u64) -> Result<()> {
    let (value, signature) = (to_value(&key.to_parts()), sign(handle).await?);
    let write = |document: &mut Document| document.set_attributes(&[(CLAIM, &value)], &signature, Some(claim));
    let made = handle.with(|node, now| handle.make(node, now, Some(claim), write)).await?;
    handle.conclude(made, wait).await.map(drop).map_err(not_pending)
}

/// A claim that is written at the heal imports nothing.
fn not_pending(failure: Failure) -> Failure {
    failure.with(|error| error.pending = None)
}

/// All that a file brings travels between replicas in one message.
pub fn check_bulk(changes: &[Change]) -> Result<()> {
    if changes.iter().map(|change| change.bytes().len()).sum::<usize>() > limits::FILE_CHANGE_BYTES {
        let message =
            format!("a file may come to {} MiB with its text and its changes", limits::FILE_CHANGE_BYTES >> 20);
        return Err(Failure::new(Code::TooLarge, message));
    }
    Ok(())
}

impl Returned {
    fn preview(&self, copy: &mut Document, base: &Base, signature: Signature, unit: Unit) -> Result<Imported> {
        let reading = self.read(copy, base)?;
        let (base, repeated) = (&reading.base.clone(), reading.repeats.is_some());
        let (record, _) = self.write(copy, reading, signature, None)?;
        let (found, text) = (copy.differences(base, &record.version.parse()?)?, Text::new(copy.text_at(base)?));
        let (hunks, by): (Vec<_>, Vec<_>) = found.into_iter().map(|it| (it.hunk, it.by)).unzip();
        let mut hunks = views::hunks(hunks, unit, Side::Older, &|chars| text.slice(chars));
        for (hunk, by) in hunks.iter_mut().zip(by) {
            hunk.by = by.into_iter().map(|run| crate::reading::writer(copy, run)).collect();
        }
        Ok(Imported { version: base.to_string(), hunks: Some(hunks), repeated, ..record.describe(copy, unit)? })
    }

    /// Writes the import on a copy of the document.
    fn write(
        &self,
        copy: &mut Document,
        mut reading: Reading,
        signature: Signature,
        key: Option<Key>,
    ) -> Result<(Record, Vec<Change>)> {
        let size_before = copy.size().chars as usize;
        check_wide_rows(reading.found.changes.iter().map(|change| &change.insert[..]))?;
        let (is_ours, is_edited_since) = (self.our_authors(copy), copy.text() != reading.state.text());
        let silence_ours = |found: &mut Differences| {
            for change in found.changes.iter_mut().filter(|it| it.by.is_some_and(|by| is_ours[by as usize])) {
                (change.by, change.struck) = Default::default();
            }
        };
        silence_ours(&mut reading.found);
        let mut scribe = Scribe { document: copy, signature, changes: Vec::new() };
        let rejected = self.put_back(&mut scribe, &reading)?;
        let Reading { base, mut state, mut found, earlier, .. } = reading;
        if let Some(rejected) = &rejected {
            Reading { state, found, .. } = self.read_against(scribe.document, rejected.version.clone())?;
            silence_ours(&mut found);
        }
        let (start, untracked) = rejected.as_ref().map_or((&base, None), |it| (&it.version, Some(it.run)));
        let (runs, version) = scribe.runs(start, &self.stretches(state.text(), &found), untracked)?;
        check_size(size_before, scribe.document.size().chars as usize)?;
        let agreed = if is_edited_since && !runs.is_empty() { scribe.agree(&base, &runs)? } else { Vec::new() };
        for &run in &runs {
            let closed = scribe.document.close_run(run, scribe.signature.time_ms)?;
            scribe.keep(closed);
        }

        let result = Vec::from_iter(scribe.document.text_at(&version)?.chars());
        let text = (&version, result.len() as u32);
        let remarks = scribe.comments(text, &found.threads_in(&result, &self.opened), Some(&self.from))?;
        let (mut not_applied, mut formats) = (Vec::new(), 0);
        for (retract_word::NotApplied { kind, text: words, at }, place) in
            found.not_applied.iter().zip(found.places_in(&result))
        {
            formats += usize::from(*kind == Unapplied::Format);
            if (*kind != Unapplied::Format || formats <= MOST_FORMAT_COMMENTS)
                && not_applied.len() < limits::FILE_COMMENTS
                && !earlier.iter().any(|it| it.lists(element(*kind), words))
            {
                let said =
                    format!("Not applied from the file of {} ({}): “{words:.5000}”", self.from, element(*kind).noun());
                scribe.thread(text, &place, Note { text: said, not_applied: true, ..Note::default() })?;
            }
            let at = rejected.as_ref().map_or(*at, |it| it.sent_offset(*at));
            not_applied.push(NotApplied { kind: element(*kind), text: words.clone(), at });
        }
        let mut warnings = self.mark_crossings(&mut scribe, &runs, &version)?;
        warnings.extend(agreed.into_iter().take(limits::FILE_COMMENTS).map(|Agreed { words, run, is_joined }| {
            FileWarning {
                kind: WarningKind::UnsettledPlace,
                message: format!(
                    "Both you and {} added “{words:.200}”. It shows once, and stays until both runs are taken back.{}",
                    self.from,
                    if is_joined { " Each added more, so read how the two additions now run together." } else { "" }
                ),
                at: None,
                run: Some(run.to_string()),
            }
        }));
        warnings.extend(remarks.altered.iter().map(|[was, now]| FileWarning {
            kind: WarningKind::NotApplied,
            message: format!(
                "The file of {} has your comment “{was:.200}” as “{now:.200}”. Yours stays, with that as their answer.",
                self.from
            ),
            at: None,
            run: None,
        }));
        let record = Record {
            warnings,
            hash: self.hash.clone(),
            base: base.to_string(),
            version: version.to_string(),
            runs,
            comments: remarks.added.len() as u32,
            not_applied,
        };
        let named = Named { version: version.to_string(), to: None, from: Some(self.from.clone()) };
        // If `alone` has let two claims stand, this key is there twice, and so the words of both imports are marked.
        scribe.record(&[(CLAIM, "")], Some(Key::new(CLAIM, &format!("\0{} {base}", self.words_hash), b"")))?;
        scribe.record(&[(RECEIVED, &to_value(&named)), (RECORD, &to_value(&record))], key)?;
        check_bulk(&scribe.changes).map(|()| (record, scribe.changes))
    }

    /// Which of the file's authors have a name and a time that an export gave them. What differs under those was silent.
    fn our_authors(&self, document: &Document) -> Vec<bool> {
        let own = || document.runs().filter(|&(run, _)| super::Outside::of(document, run).is_none());
        let senders = document.writes_of(SENT).into_iter().filter_map(|write| document.signature(write.run));
        let names = FxHashSet::from_iter(own().map(|(_, by)| by).chain(senders).map(|by| name_key(&by.author)));
        // Word keeps only the minute.
        let times =
            own().map(|(run, _)| views::started_ms(document, run)).flat_map(|ms| [ms - ms % 1_000, ms - ms % 60_000]);
        let times = FxHashSet::from_iter(times);
        let is_ours = |it: &retract_word::Author| {
            names.contains(&name_key(&it.name)) && it.time_ms.is_some_and(|ms| times.contains(&ms))
        };
        self.opened.authors.iter().map(is_ours).collect()
    }

    /// Opens a comment wherever they deleted words that we have edited since the base, or added much of what we added.
    fn mark_crossings(&self, scribe: &mut Scribe, runs: &[RunId], theirs: &Version) -> Result<Vec<FileWarning>> {
        let (now, chars, mut warnings) = (scribe.document.version(), scribe.document.size().chars, Vec::new());
        let mut growth = 0u32;
        let ours = Vec::from_iter(scribe.document.rewrites_since(theirs)?.into_iter().filter_map(|hunk| {
            let (start, len) = (hunk.at.chars.wrapping_add(growth), hunk.inserted.chars().count() as u32);
            growth = growth.wrapping_add(len).wrapping_sub(hunk.removed.chars().count() as u32);
            (len > 0).then_some((start..start + len, hunk.inserted))
        }));
        let is_crossed = |it: &retract_text::Passage| {
            let (start, end, deletes) =
                (it.at.chars, it.at.chars + it.len.chars, !it.written.contains(it.original.trim()));
            let mut near = ours[ours.partition_point(|(own, _)| own.end + 1 < start)..]
                .iter()
                .take_while(|(own, _)| own.start <= end + 1);
            near.any(|(own, added)| {
                let words = added.trim_matches(|c: char| !c.is_alphanumeric());
                deletes && own.start < end && start < own.end
                    || it.written.contains(words) && !it.original.contains(words)
                    || are_rivals(added, it)
            })
        };
        for &run in runs.iter().filter(|_| !ours.is_empty()) {
            let mut passages = scribe.document.redline(run).unwrap_or_default();
            passages.retain(is_crossed);
            for passage in passages.into_iter().take(limits::FILE_COMMENTS - warnings.len()) {
                let (from, original, present) = (&self.from, passage.original.trim(), passage.present.trim());
                let message =
                    format!("Both you and {from} changed “{original:.200}”, which now reads “{present:.200}”.");
                let place = passage.at.chars..passage.at.chars + passage.len.chars;
                scribe.thread(
                    (&now, chars),
                    &place,
                    Note { text: message.clone(), not_applied: true, ..Note::default() },
                )?;
                warnings.push(FileWarning {
                    kind: WarningKind::UnsettledPlace,
                    message,
                    at: None,
                    run: Some(run.to_string()),
                });
            }
        }
        Ok(warnings)
    }

    fn stretches<'a>(&'a self, mut base: &'a str, found: &'a Differences) -> Vec<Stretch<'a>> {
        let mut take = |chars: u32| {
            let taken;
            (taken, base) = base.split_at(base.char_indices().nth(chars as usize).map_or(base.len(), |(at, _)| at));
            taken
        };
        let (mut stretches, mut done) = (Vec::new(), 0);
        for retract_word::Change { at, delete, insert, sources, by, struck } in &found.changes {
            let hand = by.map_or(Hand::Untracked(&self.from), |by| Hand::Tracked(&self.opened.authors[by as usize]));
            stretches.push(Stretch { text: take(at - done), inserted: None, deleted: None });
            let silently = Some((Hand::Untracked(&self.from), struck.1.clone()));
            stretches.push(Stretch { text: &struck.0, inserted: silently, deleted: Some(hand) });
            stretches.push(Stretch { text: take(*delete), inserted: None, deleted: Some(hand) });
            stretches.push(Stretch { text: insert, inserted: Some((hand, sources.clone())), deleted: None });
            done = at + delete;
        }
        stretches.push(Stretch { text: take(u32::MAX), inserted: None, deleted: None });
        stretches.retain(|stretch| !stretch.text.is_empty());
        stretches
    }
}

impl Record {
    pub fn lists(&self, kind: Element, text: &str) -> bool {
        self.not_applied.iter().take(limits::FILE_COMMENTS).any(|it| it.kind == kind && it.text == text)
    }

    fn describe(mut self, document: &mut Document, unit: Unit) -> Result<Imported> {
        if unit != Unit::Scalar && !self.not_applied.is_empty() {
            let text = Text::new(document.text_at(&self.base.parse()?)?);
            self.not_applied.iter_mut().for_each(|entry| entry.at = text.offset(entry.at as usize, unit));
        }
        let Self { base, version, runs, comments, not_applied, warnings, .. } = self;
        let runs = views::runs(document, runs)?;
        Ok(Imported {
            base,
            version,
            runs,
            comments,
            not_applied,
            repeated: false,
            warnings,
            hunks: None,
            after: None,
            saved: true,
        })
    }
}

pub(super) fn element(kind: Unapplied) -> Element {
    match kind {
        Unapplied::Row => Element::Row,
        Unapplied::Table => Element::Table,
        Unapplied::Cell => Element::Cell,
        Unapplied::Note => Element::Note,
        Unapplied::Header => Element::Header,
        Unapplied::Footer => Element::Footer,
        Unapplied::Object(kind) => super::element(kind),
        Unapplied::HiddenText => Element::HiddenText,
        Unapplied::Format => Element::Format,
    }
}
