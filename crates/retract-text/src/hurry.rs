//! Work on a document that others are waiting to type in. What turns out long is given up, to be done on a copy.

use crate::{Document, Error, Patience, Splice, Step, Written};

/// Copying this many bytes of a document takes as long as a step of a review.
const BYTES_PER_STEP: usize = 512;
/// Handing work to another thread costs about so many steps, however small the document.
const LEAST_STEPS: u64 = 60_000;

/// The rules read at least so many characters on each side of a splice.
const AROUND: usize = 100;
/// Planning a request that has so many fragments near its splices takes several times as long as a copy.
const MANY_FRAGMENTS: usize = 2_000;
/// So many words cost what one longer splice among the same fragments does.
const WORDS_PER_SPLICE: usize = 8;
/// What a word writes at most, in bytes, and what it may replace.
const LONGEST_WORD: usize = 16;
const LONGEST_REPLACED: usize = 64;

impl Step<'_> {
    /// Whether it is a key, or a token that an agent streams. Whoever falls behind sends many of those at once.
    pub fn is_word(&self) -> bool {
        matches!(self, Step::Typed(Splice { insert, delete, .. })
            if insert.len() <= LONGEST_WORD && *delete <= if insert.is_empty() { LONGEST_WORD } else { LONGEST_REPLACED })
    }
}

impl Document {
    /// Whether the rules have much to read for these steps, as in text that has been edited many times. That is judged at the
    /// same offsets of the present text, in a bounded time.
    pub fn is_slow_to_plan(&self, steps: &[Step]) -> bool {
        let (view, mut left) = (self.view(), MANY_FRAGMENTS * WORDS_PER_SPLICE);
        steps.iter().filter_map(|step| Some((step.splice()?, step.is_word()))).any(|(splice, is_word)| {
            let ends =
                [splice.at.saturating_sub(AROUND), splice.at.saturating_add(splice.delete).saturating_add(AROUND)];
            let [start, end] = ends.map(|at| at.min(view.size().chars as usize) as u32);
            let weight = if is_word { 1 } else { WORDS_PER_SPLICE };
            let cost = weight * view.fragments_in(start..end).take(left / weight + 1).count();
            left.checked_sub(cost).map(|rest| left = rest).is_none()
        })
    }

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
