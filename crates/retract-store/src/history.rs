//! Checking stored bytes against the text engine. Only this module and backups know what the bytes mean.

use retract_text::{Change, Document};

use crate::{Disk, Error, Stored, files, view};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Verified {
    pub documents: u64,
    pub operations: u64,
    /// In words for the operator. Empty if all is well.
    pub problems: Vec<String>,
}

/// Why stored bytes do not give a whole document.
#[derive(Debug, PartialEq, thiserror::Error)]
pub enum Problem {
    #[error("a part of it is missing or fails its checksum")]
    Damaged,
    #[error(transparent)]
    Refused(retract_text::Error),
}

/// Checks every checksum, then rehashes and replays every document's history. Changes nothing, and works on the
/// folder of a running peer: pass [`crate::Folder::read_only`].
pub fn verify(disk: &impl Disk) -> Result<Verified, Error> {
    let mut verified = Verified::default();
    let damage = view::for_each_document(disk, |doc, stored| {
        let (document, mut problem) = stored.rebuild();
        problem = problem.or_else(|| document.verify().err().map(Problem::Refused));
        verified.documents += 1;
        verified.operations += document.operations();
        verified.problems.extend(problem.map(|problem| format!("document {}: {problem}", files::hex(&doc))));
        Ok(())
    })?;
    verified.problems.extend(damage);
    Ok(verified)
}

impl Stored {
    /// As much of the document as can be had, and why that is not all of it: a later format, or else the first reason.
    pub fn rebuild(&self) -> (Document, Option<Problem>) {
        let mut problem = self.damaged.then_some(Problem::Damaged);
        let mut note = |error| {
            if problem.is_none() || error == retract_text::Error::NeedsUpgrade {
                problem = Some(Problem::Refused(error));
            }
        };
        let loaded = self.snapshot.as_deref().and_then(|bytes| Document::load(bytes).map_err(&mut note).ok());
        let mut document = loaded.unwrap_or_default();
        for bytes in &self.changes {
            if let Err(error) = Change::decode(bytes).and_then(|change| document.receive(&change)) {
                note(error);
            }
        }
        (document, problem)
    }
}

/// Gives `document` every change that `other` holds.
pub(crate) fn merge(document: &mut Document, other: &Document) -> Result<(), retract_text::Error> {
    let mut backlog = other.backlog(&document.landmarks());
    while !backlog.is_empty() {
        for change in other.next_changes(&mut backlog, 1 << 20) {
            document.receive(&change)?;
        }
    }
    Ok(())
}
