//! What a party has had and has written, and so what may go to it unasked.

use retract_prose::name_key;
use retract_text::{Document, RunId, Version};
use rustc_hash::{FxHashMap, FxHashSet};

use super::imports::Record;
use super::outside::{MINUTE_MS, NOBODY, Outside};
use crate::comments::{self, Note};
use crate::failure::Result;
use crate::versions::{self, RECEIVED, SENT};
use crate::views;

/// Who sent the files that the outside runs came in.
pub struct Senders {
    first: Option<String>,
    is_from_import: bool,
    of_returns: FxHashMap<RunId, Option<String>>,
}

impl Senders {
    pub fn of(document: &Document) -> Self {
        let mut of_returns = FxHashMap::default();
        for (run, record) in Record::all(document) {
            let sender = Record::sender(document, run);
            of_returns.extend(record.runs.into_iter().chain([run]).map(|run| (run, sender.clone())));
        }
        let first = document.writes_of(RECEIVED).into_iter().find(|write| !of_returns.contains_key(&write.run));
        let (is_from_import, first) = (first.is_some(), first.or_else(|| super::sender::naming(document)));
        Self { first: first.as_ref().and_then(versions::party_of), is_from_import, of_returns }
    }

    /// The first file's sender, unless that was named later.
    pub fn of_import(&self) -> Option<&str> {
        self.first.as_deref().filter(|_| self.is_from_import)
    }

    pub fn sent_first_file(&self, party: &str) -> bool {
        self.first.as_ref().is_some_and(|first| versions::is_same_party(first, party))
    }

    /// Whether an outside run came from this party.
    pub fn is_from(&self, run: RunId, party: &str) -> bool {
        let sender = self.of_returns.get(&run).unwrap_or(&self.first);
        sender.as_ref().is_some_and(|sender| versions::is_same_party(sender, party))
    }

    /// Whether an outside run came from another party than this.
    pub fn is_anothers(&self, run: RunId, party: &str) -> bool {
        self.of_returns.get(&run).unwrap_or(&self.first).as_ref().is_some_and(|it| !versions::is_same_party(it, party))
    }
}

/// Whether a party, or else anyone, has sent or been sent the text of a version.
pub fn has_had(document: &mut Document, party: Option<&str>, version: &Version) -> Result<bool> {
    let is_theirs =
        |own: Option<String>| own.is_some_and(|own| party.is_none_or(|it| versions::is_same_party(it, &own)));
    let mut theirs = Vec::new();
    for name in [SENT, RECEIVED] {
        let writes = document.writes_of(name).into_iter().filter(|write| is_theirs(versions::party_of(write)));
        theirs.extend(writes.filter_map(|write| versions::named_by(document, write.run, name)));
    }
    let named_later = super::sender::naming(document).filter(|write| is_theirs(versions::party_of(write)));
    theirs.extend(named_later.as_ref().and_then(versions::version_in));
    theirs.extend(document.original().filter(|_| is_theirs(Senders::of(document).first)));
    if theirs.contains(version) {
        return Ok(true);
    }
    let text = document.text_at(version)?;
    for other in theirs {
        if document.text_at(&other)? == text {
            return Ok(true);
        }
    }
    Ok(false)
}

/// The one party that has had a version, and so the only one for which a redline against that can be meant.
pub fn sole_holder(document: &mut Document, version: &Version) -> Result<Option<String>> {
    let writes = [SENT, RECEIVED].into_iter().flat_map(|name| document.writes_of(name));
    let named =
        Vec::from_iter(writes.filter_map(|write| versions::party_of(&write)).chain(Senders::of(document).first));
    let (mut parties, mut holders) = (Vec::<String>::new(), Vec::new());
    for party in named {
        if !parties.iter().any(|known| versions::is_same_party(known, &party)) {
            holders.extend(has_had(document, Some(&party), version)?.then(|| party.clone()));
            parties.push(party);
        }
    }
    Ok(holders.pop().filter(|_| holders.is_empty()))
}

/// For each of a file's authors, whether no run here has their name, or as an outside one their minute too.
pub fn newcomers(document: &Document, authors: &[retract_word::Author]) -> Vec<bool> {
    let mut minutes = FxHashMap::<_, Vec<u64>>::default();
    for (run, outside) in document.runs().filter_map(|(run, _)| Some((run, Outside::of(document, run)?))) {
        minutes
            .entry(name_key(&outside.name).into_owned())
            .or_default()
            .push(views::started_ms(document, run) / MINUTE_MS);
    }
    let senders = document.writes_of(SENT).into_iter().filter_map(|write| document.signature(write.run));
    let ours = document.runs().map(|(_, by)| by).chain(senders).map(|by| name_key(&by.author));
    let ours = FxHashSet::from_iter(ours.chain([NOBODY.into()]));
    let is_new = |retract_word::Author { name, time_ms }: &retract_word::Author| {
        let is_later = |known: &Vec<u64>| time_ms.is_some_and(|ms| !known.contains(&(ms / MINUTE_MS)));
        !ours.contains(&name_key(name)) && minutes.get(&*name_key(name)).is_none_or(is_later)
    };
    authors.iter().map(is_new).collect()
}

/// Whether a thread came in a party's file, and nobody has decided since if it is shared.
pub fn is_a_partys(document: &Document, thread: &str) -> bool {
    let Ok(run) = thread.parse() else { return false };
    let note = document.attribute_of(run, comments::THREADS).and_then(|it| Note::read(document, run, it));
    note.is_some_and(|note| note.from.is_some())
        && document.writes_of(&comments::attribute(run, comments::SHARED)).is_empty()
}
