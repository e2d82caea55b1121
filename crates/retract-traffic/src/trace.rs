//! Recordings of real typing, in the JSON format of the `editing-traces` collection.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::fs::File;
use std::io::BufReader;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use flate2::read::GzDecoder;
use retract_text::{AuthorKind, Change, ChangeId, Document, Edit, RunId, Splice, Unit, Version};
use serde::Deserialize;

use crate::signature;

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Trace {
    #[serde(default)]
    pub start_content: String,
    pub end_content: String,
    pub txns: Vec<Transaction>,
}

#[derive(Deserialize)]
pub struct Transaction {
    #[serde(default)]
    pub agent: u64,
    /// Earlier transactions. Absent in a recording of one writer, where each follows the last.
    pub parents: Option<Vec<usize>>,
    /// An offset, how much is deleted there, and what is inserted.
    pub patches: Vec<(usize, usize, String)>,
}

impl Trace {
    /// Reads a `.json.gz` file.
    pub fn read(path: &Path) -> Result<Self> {
        let read =
            || Ok::<_, anyhow::Error>(serde_json::from_reader(BufReader::new(GzDecoder::new(File::open(path)?)))?);
        read().with_context(|| format!("cannot read the recording {}", path.display()))
    }

    /// Replays it with a change for each edit. Checks the final text on the writer's replica, on one that received the
    /// changes and on one loaded from a snapshot. Returns the number of edits.
    pub fn replay(&self) -> Result<usize> {
        let mut document = Document::new();
        let created = document.create(&signature("import", AuthorKind::Person, 0), &self.start_content, &[], None)?;
        let mut changes: Vec<Change> = created.change.into_iter().collect();
        let mut runs: BTreeMap<u64, RunId> = BTreeMap::new();
        let mut versions: Vec<Version> = Vec::new();
        for transaction in &self.txns {
            if let Entry::Vacant(run) = runs.entry(transaction.agent) {
                let writer = signature(&format!("writer {}", transaction.agent), AuthorKind::Person, 1);
                let opened = document.open_run(&writer, None)?;
                run.insert(opened.id.run);
                changes.extend(opened.change);
            }
            let mut base = transaction.base(&versions, created.id)?;
            for (at, delete, insert) in &transaction.patches {
                let (run, splices) = (runs[&transaction.agent], [Splice { at: *at, delete: *delete, insert }]);
                let written = document.edit(&Edit {
                    run,
                    base: Some(&base),
                    steps: &splices.map(retract_text::Step::Typed),
                    unit: Unit::Scalar,
                    key: None,
                })?;
                base = written.id.into();
                changes.extend(written.change);
            }
            versions.push(base);
        }
        let mut other = Document::new();
        for change in &changes {
            other.receive(&Change::decode(change.bytes())?)?;
        }
        let loaded = Document::load(&document.save())?;
        for (replica, name) in [(&document, "writer's"), (&other, "receiving"), (&loaded, "loaded")] {
            ensure!(replica.text() == self.end_content, "the {name} replica does not end with the recorded text");
        }
        loaded.verify()?;
        Ok(self.txns.iter().map(|transaction| transaction.patches.len()).sum())
    }
}

impl Transaction {
    fn base(&self, versions: &[Version], start: ChangeId) -> Result<Version> {
        let Some(parents) = &self.parents else {
            return Ok(versions.last().cloned().unwrap_or(start.into()));
        };
        ensure!(parents.iter().all(|&parent| parent < versions.len()), "a transaction names a later one as its parent");
        let heads = parents.iter().flat_map(|&parent| versions[parent].heads()).copied();
        Ok(if parents.is_empty() { start.into() } else { heads.collect() })
    }
}
