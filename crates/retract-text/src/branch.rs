//! Keeps edits cheap for a writer that builds only on its own last edit, and so falls ever further behind.
//!
//! The [spare checkout](crate::pool) cannot help such a writer, whose base is far from everyone else's. So it gets a
//! copy of its own, which takes no one else's changes and never has to step.

use crate::checkout::Watch;
use crate::{Document, Edit, Error, Version, Written};

/// A copy of a document that stays with one writer.
pub struct Branch(Box<Document>);

impl Branch {
    /// Steps `copy` back to `base`, which costs the changes since.
    pub fn new(copy: Document, base: &Version) -> Result<Self, Error> {
        let mut copy = Box::new(copy);
        let mut spare = copy.present.clone();
        spare.look_at(&copy.history, copy.cuts_at(base)?, &mut Watch::Nothing);
        copy.pool.keep(spare, &copy.history);
        Ok(Self(copy))
    }

    /// Makes the change that `original` would make of an edit without a key, and leaves it for `original` to receive.
    /// Its patches are of no use. An error may only mean that the branch lacks something, so ask `original` itself then.
    pub fn draft(&mut self, original: &Document, edit: &Edit) -> Result<Written, Error> {
        let allowed = original.takes_edits(original.find_edit_run(edit.run)?);
        self.0.edit_here(self.0.find_edit_run(edit.run)?, edit, allowed)
    }
}
