//! Work on a document that others are waiting to type in. What turns out long is given up, to be done on a copy.

use crate::{Document, Error, Patience, Written};

/// Copying this many bytes of a document takes as long as a step of a review.
const BYTES_PER_STEP: usize = 512;
/// Handing work to another thread costs about so many steps, however small the document.
const LEAST_STEPS: u64 = 60_000;

impl Document {
    /// Has a revert or an undo end with [`Error::Lengthy`] if it cannot be planned in a few milliseconds.
    pub fn in_a_hurry(&mut self, write: impl FnOnce(&mut Self) -> Result<Written, Error>) -> Result<Written, Error> {
        self.is_hurried = true;
        let written = write(self);
        self.is_hurried = false;
        written
    }

    /// Runs the part of a write that changes nothing yet. It supposes that some targets stood otherwise.
    pub(crate) fn planning<T>(
        &mut self,
        supposed: impl FnOnce(&mut Self) -> Vec<u32>,
        plan: impl FnOnce(&mut Self) -> Result<T, Error>,
    ) -> Result<T, Error> {
        if !std::mem::take(&mut self.is_hurried) {
            return plan(self);
        }
        let supposed = supposed(self);
        let plan = || self.affords_supposing(supposed.into_iter()).then(|| plan(self));
        Patience::BRIEF.review(plan).flatten().ok_or(Error::Lengthy)?
    }

    /// The steps after which a look has cost about what a copy does.
    pub fn steps_of_a_copy(&self) -> u64 {
        ((self.memory_bytes() / BYTES_PER_STEP) as u64).clamp(LEAST_STEPS, Patience::BRIEF_STEPS)
    }
}
