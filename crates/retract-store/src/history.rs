//! Checking stored bytes against the text engine. Only this module and backups know what the bytes mean.

use std::collections::BTreeMap;

use retract_text::{Change, Document, Head};

use crate::files::{self, Name};
use crate::{Disk, Error, Stored, moved, view};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Verified {
    pub documents: u64,
    pub operations: u64,
    /// In words for the operator. Empty if all is well.
    pub problems: Vec<String>,
    /// Damaged bytes that the peer has met, and that no document needs any more.
    pub mended: Vec<String>,
}

/// Why stored bytes do not give a whole document.
#[derive(Debug, PartialEq, thiserror::Error)]
pub enum Problem {
    #[error("a part of it is missing or fails its checksum")]
    Damaged,
    #[error("it has lost changes to damage, and they have not come back")]
    Lost,
    #[error(transparent)]
    Refused(retract_text::Error),
}

/// Whether a summary says that the copy has had more than this document, before some damage.
pub type LacksSome = fn(&[u8], &Document) -> bool;

/// Checks every checksum, then rehashes and replays every document's history. Changes nothing, and works on the
/// folder of a running peer: pass [`crate::Folder::read_only`].
pub fn verify(disk: &impl Disk) -> Result<Verified, Error> {
    verify_with_summaries(disk, |_, _| false)
}

/// The store cannot read a summary, so its caller says which documents have a loss that a snapshot has since covered.
pub fn verify_with_summaries(disk: &impl Disk, lacks_some: LacksSome) -> Result<Verified, Error> {
    let mut verified = Verified::default();
    let view::Unseen { damage, .. } = view::walk(disk, |doc, stored, summary| {
        let (document, mut problem) = stored.rebuild();
        problem = problem.or_else(|| document.verify().err().map(Problem::Refused));
        problem = problem.or_else(|| lacks_some(summary, &document).then_some(Problem::Lost));
        verified.documents += 1;
        verified.operations += document.operations();
        verified.problems.extend(problem.map(|problem| format!("document {}: {problem}", files::hex(&doc))));
        Ok(())
    })?;
    verified.problems.extend([damage.open, damage.unmet].concat());
    for name in files::list(disk)?.iter().filter(|name| matches!(name, Name::Moved { .. })) {
        verified.problems.extend(moved::read(disk, name).err().map(|cause| moved::problem(name, &cause)));
    }
    Ok(Verified { mended: damage.mended, ..verified })
}

/// A document, and the changes to it whose parents it lacks.
#[derive(Default)]
pub(crate) struct Salvage {
    pub document: Document,
    pub loose: Vec<Change>,
}

impl Salvage {
    pub fn operations(&self) -> u64 {
        operations_with(&self.document, &self.loose)
    }

    pub fn absorb(&mut self, other: Salvage) -> Result<(), retract_text::Error> {
        merge(&mut self.document, &other.document)?;
        let changes = std::mem::take(&mut self.loose).into_iter().chain(other.loose);
        // One that is refused with its parents at hand would be refused by every replica.
        self.loose = receive_in_any_order(&mut self.document, changes, drop);
        self.loose.sort_by_key(Change::id);
        self.loose.dedup_by_key(|change| change.id());
        Ok(())
    }
}

impl Stored {
    /// As much of the document as can be had, and why that is not all of it: a later format, or else the first reason.
    pub fn rebuild(&self) -> (Document, Option<Problem>) {
        let (salvage, problem) = self.salvage();
        (salvage.document, problem)
    }

    pub(crate) fn salvage(&self) -> (Salvage, Option<Problem>) {
        let mut problem = self.damaged.then_some(Problem::Damaged);
        let mut note = |error| {
            if problem.is_none() || error == retract_text::Error::NeedsUpgrade {
                problem = Some(Problem::Refused(error));
            }
        };
        let loaded = self.snapshot.as_deref().and_then(|bytes| Document::load(bytes).map_err(&mut note).ok());
        let mut document = loaded.unwrap_or_default();
        let changes: Vec<_> = self.changes.iter().filter_map(|it| Change::decode(it).map_err(&mut note).ok()).collect();
        let loose = receive_in_any_order(&mut document, changes, &mut note);
        if let Some(Err(missing)) = loose.first().map(|change| document.receive(change)) {
            note(missing);
        }
        (Salvage { document, loose }, problem)
    }
}

/// How many operations the document will have once it has the parents of these changes, besides theirs.
pub fn operations_with(document: &Document, loose: &[Change]) -> u64 {
    let distinct: BTreeMap<_, _> = loose.iter().map(|change| (change.id(), change.operations())).collect();
    document.operations() + distinct.values().sum::<u64>()
}

/// Applies each change once its parents are in, and gives back those whose parents never came. A log can need this:
/// a change that was fetched again after damage follows its children there.
pub fn receive_in_any_order(
    document: &mut Document,
    changes: impl IntoIterator<Item = Change>,
    mut refused: impl FnMut(retract_text::Error),
) -> Vec<Change> {
    let (mut waiting, mut ready) = (BTreeMap::<Head, Vec<Change>>::new(), Vec::new());
    document.in_bulk(|document| {
        for change in changes {
            ready.push(change);
            while let Some(change) = ready.pop() {
                match document.receive(&change) {
                    Ok(_) => ready.extend(waiting.remove(&change.id().head()).into_iter().flatten()),
                    Err(retract_text::Error::Missing(parent)) => waiting.entry(parent).or_default().push(change),
                    Err(error) => refused(error),
                }
            }
        }
    });
    waiting.into_values().flatten().collect()
}

/// Gives `document` every change that `other` holds.
fn merge(document: &mut Document, other: &Document) -> Result<(), retract_text::Error> {
    let mut backlog = other.backlog(&document.landmarks());
    while !backlog.is_empty() {
        for change in other.next_changes(&mut backlog, 1 << 20) {
            document.receive(&change)?;
        }
    }
    Ok(())
}
