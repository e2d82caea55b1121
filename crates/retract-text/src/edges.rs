//! The line ends of a Word document that end more than a paragraph. Which line ends an edit takes depends on them.
//!
//! They follow from the source map, which only the caller can read. So it tells them before the first edit on a replica.

use std::sync::Arc;

use crate::Document;

/// Offsets into the first text, in order.
#[derive(Debug, Default)]
pub struct Edges {
    /// The ends of cells, notes, headers and footers.
    pub flows: Vec<u32>,
    /// Those that hold a section's break.
    pub sections: Vec<u32>,
}

impl Document {
    /// Reads the edges from the source map, if there is one and that has not been done.
    pub fn learn_edges<E>(&mut self, read: impl FnOnce(&[u8]) -> Result<Edges, E>) -> Result<(), E> {
        if self.history.edges.is_none() {
            self.history.edges = self.attachment().map(|[_, map]| read(map)).transpose()?.map(Arc::new);
        }
        Ok(())
    }
}
