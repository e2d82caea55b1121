//! The last guard: a panic in the work on one document fails that request, and not the peer.
//!
//! A client would send the request to one replica after another, and end them all. Any other panic must end the process.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};

use retract_text::Document;

use crate::replica::Replica;
use crate::{DocId, Error, Node};

thread_local! {
    static IS_CONTAINING: Cell<bool> = const { Cell::new(false) };
    static CONTAINED: Cell<u64> = const { Cell::new(0) };
}

/// Whatever `work` was changing when it panicked must be thrown away.
pub fn contain<T>(work: impl FnOnce() -> T) -> Result<T, Error> {
    let outer = IS_CONTAINING.replace(true);
    let result = catch_unwind(AssertUnwindSafe(work));
    IS_CONTAINING.set(outer);
    result.map_err(|_| {
        CONTAINED.set(CONTAINED.get() + 1);
        Error::Panicked
    })
}

/// For a panic hook: whether a panic on this thread is going to be contained.
pub fn is_containing() -> bool {
    IS_CONTAINING.get()
}

/// How many this thread has contained.
pub fn contained_panics() -> u64 {
    CONTAINED.get()
}

impl Node {
    /// Runs a client's work on an open document. If that panics, the document is read from the log again.
    pub(crate) fn work_on<T>(&mut self, doc: DocId, work: impl FnOnce(&mut Document) -> T) -> Result<T, Error> {
        let document = self.document(doc)?;
        contain(|| work(document)).inspect_err(|_| _ = self.with(doc, Replica::reload))
    }
}
