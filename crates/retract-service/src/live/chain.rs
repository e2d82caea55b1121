//! Notices a client that builds each edit on its last one alone, and gives it a [`Branch`] once that pays.
//!
//! Such a client takes in nobody else's changes, so without one each of its edits would cost more than the last.

use retract_text::{Branch, Edit, RunId, Version, Written};

use crate::failure::Result;
use crate::handle::Handle;
use crate::pace::Held;

/// Measuring how far behind a client is costs about as much as its edit, so only one edit in so many is measured.
const SAMPLE: u64 = 8;
/// So few operations behind, an edit is cheap anyway.
const MIN_LAG: u64 = 100;
/// About how many operations are copied in the time that an edit takes to step over one and back.
const COPIED_PER_STEP: u64 = 20;

#[derive(Default)]
pub struct Chain {
    edits: u64,
    /// About how many operations they have stepped over.
    steps: u64,
    /// With the author's memory that it takes.
    branch: Option<(Branch, Held)>,
}

impl Chain {
    /// Drafts the chain's next edit, if it has a branch. `is_far` says that the edit would otherwise need a copy too.
    pub async fn draft(&mut self, handle: &Handle, edit: &Edit<'_>, is_far: bool) -> Result<Option<Written>> {
        let base = edit.base.expect("a live edit has a base");
        if self.branch.is_none() && (is_far || self.has_paid(handle, edit.run, base).await?) {
            self.branch = Box::pin(branch(handle, base)).await?;
        }
        let Some((branch, _)) = &mut self.branch else { return Ok(None) };
        let drafted = handle.read(|document| Ok(branch.draft(document, edit).ok())).await?;
        if drafted.is_none() {
            *self = Self::default();
        }
        Ok(drafted)
    }

    /// Whether the steps so far have cost as much as a copy.
    async fn has_paid(&mut self, handle: &Handle, run: RunId, base: &Version) -> Result<bool> {
        self.edits += 1;
        if !self.edits.is_multiple_of(SAMPLE) {
            return Ok(false);
        }
        let (lag, all) =
            handle.read(|document| Ok((document.operations_behind(run, base)?, document.operations()))).await?;
        self.steps += lag * SAMPLE;
        Ok(lag >= MIN_LAG && self.steps >= all / COPIED_PER_STEP)
    }
}

/// Nothing if the author has no memory to spare.
async fn branch(handle: &Handle, base: &Version) -> Result<Option<(Branch, Held)>> {
    let (pace, caller, base) = (&handle.api.pace, &handle.caller, base.clone());
    let bytes = handle.read(|document| Ok(document.memory_bytes())).await?;
    let Ok(held) = pace.account(caller).hold().and_then(|mut held| held.grow(bytes).map(|()| held)) else {
        return Ok(None);
    };
    let turn = pace.turn(caller).await;
    let copy = handle.read(|document| Ok(document.clone())).await?;
    Ok(Some((turn.off_loop(move || Branch::new(copy, &base)).await?, held)))
}
