//! A server's search index, on tantivy, in the folder `search` beside its log. It is never sent or backed up.
//!
//! A document's words are cut into [parts], and only new parts are indexed. Those are first kept in memory, where a search
//! reads them all, since the next keystrokes are likely to replace them.

mod files;
mod parts;
mod stored;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use retract_service::{IndexResult, Marks};
use retract_sync::DocId;
use rustc_hash::FxHashMap;

use self::stored::Stored;

pub struct Words {
    stored: Stored,
    memory: Mutex<Memory>,
}

/// The hashes of a document's parts, in order of size.
type Hashes = Arc<[u64]>;
type Updates = BTreeMap<DocId, Arc<Update>>;

#[derive(Default)]
struct Memory {
    /// As of the end of any storing that is under way.
    stored: FxHashMap<DocId, Hashes>,
    storing: Updates,
    unstored: Updates,
    unstored_bytes: usize,
}

/// How a document differs from what is stored.
#[derive(Clone, Default)]
struct Update {
    /// `None` if it is gone.
    marks: Option<Marks>,
    hashes: Hashes,
    new: Vec<(u64, Box<str>)>,
    gone: Vec<u64>,
}

impl Update {
    fn bytes(&self) -> usize {
        size_of::<Self>() + size_of_val(&*self.hashes) + self.new.iter().map(|(_, part)| part.len()).sum::<usize>()
    }
}

impl Memory {
    fn update(&mut self, doc: DocId, update: Update) {
        self.unstored_bytes += update.bytes();
        self.unstored_bytes -= self.unstored.insert(doc, update.into()).map_or(0, |old| old.bytes());
    }

    fn replace(&mut self, doc: DocId, marks: Option<Marks>, parts: &BTreeMap<u64, &str>) {
        let stored = self.stored.get(&doc).map_or(&[][..], |it| it);
        let new = parts.iter().filter(|(hash, _)| stored.binary_search(hash).is_err());
        let new = new.map(|(&hash, &part)| (hash, part.into())).collect();
        let gone = stored.iter().copied().filter(|hash| !parts.contains_key(hash)).collect();
        self.update(doc, Update { marks, hashes: parts.keys().copied().collect(), new, gone });
    }
}

impl Words {
    pub fn beside(log: &Path) -> Self {
        Self { stored: Stored::new(log.join("search")), memory: Mutex::default() }
    }

    fn memory(&self) -> MutexGuard<'_, Memory> {
        self.memory.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl retract_service::Index for Words {
    fn open(&self, anew: bool) -> IndexResult<Vec<(DocId, Marks)>> {
        let all = self.stored.open(anew)?;
        let stored = all.iter().map(|(doc, _, hashes)| (*doc, hashes.clone())).collect();
        *self.memory() = Memory { stored, ..Memory::default() };
        Ok(all.into_iter().map(|(doc, marks, _)| (doc, marks)).collect())
    }

    fn put(&self, doc: DocId, marks: Marks, words: Option<String>) {
        let parts = words.as_deref().map(|words| BTreeMap::from_iter(parts::parts(words)));
        let (mut memory, marks) = (self.memory(), Some(marks));
        if let Some(parts) = parts {
            return memory.replace(doc, marks, &parts);
        }
        let unchanged = || Update { hashes: memory.stored.get(&doc).cloned().unwrap_or_default(), ..Update::default() };
        let update = memory.unstored.get(&doc).map_or_else(unchanged, |it| Update::clone(it));
        memory.update(doc, Update { marks, ..update });
    }

    fn remove(&self, doc: DocId) {
        self.memory().replace(doc, None, &BTreeMap::new());
    }

    fn unstored_bytes(&self) -> usize {
        self.memory().unstored_bytes
    }

    fn store(&self) -> IndexResult<()> {
        let updates = {
            let memory = &mut *self.memory();
            (memory.storing, memory.unstored_bytes) = (std::mem::take(&mut memory.unstored), 0);
            for (&doc, update) in &memory.storing {
                match update.marks {
                    Some(_) => memory.stored.insert(doc, update.hashes.clone()),
                    None => memory.stored.remove(&doc),
                };
            }
            memory.storing.clone()
        };
        self.stored.write(&updates)?;
        self.memory().storing.clear();
        Ok(())
    }

    fn rest(&self) -> IndexResult<()> {
        self.stored.rest()
    }

    fn find(&self, readings: &[String]) -> IndexResult<Vec<DocId>> {
        // Memory comes first, since a part leaves that only once it is stored.
        let updates = {
            let memory = self.memory();
            Vec::from_iter(memory.storing.iter().chain(&memory.unstored).map(|(&doc, it)| (doc, it.clone())))
        };
        let (searcher, mut all) = (self.stored.searcher()?, BTreeSet::new());
        for reading in readings {
            let mut with_all: Option<BTreeSet<DocId>> = None;
            for row in parts::rows(reading) {
                let (mut found, spelt) = (stored::with_row(&searcher, &row)?, format!(" {} ", row.join(" ")));
                let has_it = |update: &Update| update.new.iter().any(|(_, part)| parts::has_row(part, &spelt));
                found.extend(updates.iter().filter(|(_, update)| has_it(update)).map(|(doc, _)| doc));
                found.retain(|doc| with_all.as_ref().is_none_or(|it| it.contains(doc)));
                if with_all.insert(found).is_empty() {
                    break;
                }
            }
            all.extend(with_all.into_iter().flatten());
        }
        Ok(all.into_iter().collect())
    }
}
