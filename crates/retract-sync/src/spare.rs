//! The copy on which an edit is planned, kept for the next.
//!
//! An edit that has to be agreed cannot be tried on the document itself, and copying a long history holds up everyone's typing.
//! Once the plan is written, its copy is the document less a few changes, and the next edit needs only those.

use retract_text::{Change, Document};

use crate::replica::{Context, Replica};
use crate::{DocId, Error, Node, Time};

/// Longer than an agent usually thinks between two edits.
const KEPT_MS: u64 = 60_000;
/// Fetching a change for the copy costs about as much as copying so many operations.
const COPIED_PER_CHANGE: u64 = 50;
const FEW_OPERATIONS: u64 = 100;

/// A copy of a document, but for some changes that are better applied off the event loop.
pub struct Spare {
    copy: Document,
    lacking: Vec<Change>,
}

impl Spare {
    pub fn into_copy(mut self) -> Result<Document, retract_text::Error> {
        self.lacking.iter().try_for_each(|change| self.copy.receive(change).map(drop))?;
        Ok(self.copy)
    }
}

impl Node {
    pub fn take_spare(&mut self, now: Time, doc: DocId) -> Result<Spare, Error> {
        let kept = self.loaded_mut(doc).and_then(|loaded| loaded.spare.take());
        let caught_up = self.read(now, doc, |document| {
            // Its plan may have lost to another.
            let (copy, _) = *kept.filter(|kept| document.holds(&kept.0.version()))?;
            let is_near =
                document.operations() - copy.operations() <= FEW_OPERATIONS.max(copy.operations() / COPIED_PER_CHANGE);
            let mut backlog = is_near.then(|| document.backlog(copy.version().heads()))?;
            Some(Spare { lacking: document.next_changes(&mut backlog, usize::MAX), copy })
        })?;
        self.counters.spares_reused += u64::from(caught_up.is_some());
        caught_up.map_or_else(|| self.read(now, doc, |it| Spare { copy: it.clone(), lacking: Vec::new() }), Ok)
    }

    /// A small document is as soon copied again.
    pub fn keep_spare(&mut self, now: Time, doc: DocId, copy: Document) {
        let is_large = copy.memory_bytes() >= self.tuning.copy_bytes;
        if let Some(loaded) = self.loaded_mut(doc).filter(|_| is_large) {
            loaded.spare = Some(Box::new((copy, now.steady_ms + KEPT_MS)));
        }
    }
}

impl Replica {
    pub fn review_spare(&mut self, cx: &mut Context) {
        let Some(loaded) = self.loaded_mut() else { return };
        let memory_bytes = &mut cx.agenda.residency.memory_bytes;
        loaded.spare.take_if(|kept| kept.1 <= cx.now.steady_ms || *memory_bytes > cx.tuning.memory_budget_bytes);
        *memory_bytes += loaded.spare.as_ref().map_or(0, |kept| kept.0.memory_bytes());
    }
}
