//! The line ends of a Word document that end more than a paragraph. Which line ends an edit takes depends on them.
//!
//! They follow from the source map, which only the caller can read. So it tells them before the first edit on a replica.

use std::sync::Arc;

use retract_prose::Rank;

use crate::Document;
use crate::change::Role;
use crate::checkout::{Likeness, View};
use crate::local::Slot;

/// Offsets into the first text, in order.
#[derive(Debug, Default)]
pub struct Edges {
    /// The ends of cells, notes, headers and footers.
    pub flows: Vec<u32>,
    /// Those that hold a section's break.
    pub sections: Vec<u32>,
    /// Each line end, with a number that paragraphs of one style, level and place share.
    pub looks: Vec<(u32, u32)>,
    /// The ends of headings and of the items of lists.
    pub ranks: Vec<(u32, Rank)>,
    /// The attribute that the runs of returned files write. Their paragraphs have looks of their own.
    pub outside: &'static str,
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

impl<'a> View<'a> {
    pub(crate) fn likeness(self) -> Likeness<'a> {
        let (history, outside) = (self.history, self.history.edges.as_deref().map_or("", |it| it.outside));
        let writes = history.earlier_attributes.get(outside).into_iter().flatten();
        let outside = Vec::from_iter(writes.chain(history.latest_attributes.get(outside)).map(|&((_, run), _)| run));
        Likeness::new(self, &outside)
    }

    /// Whether two line ends are known to give their paragraphs the same look.
    pub(crate) fn look_alike(self, ends: [Slot; 2]) -> bool {
        let history = self.history;
        let Some(Edges { looks, .. }) = history.edges.as_deref() else {
            return history.attachment().is_none();
        };
        let mut likeness = self.likeness();
        let [one, other] = ends.map(|end| likeness.paragraph_of(end));
        let look = |source: Option<Slot>| {
            let Slot { n, .. } = source.filter(|it| history.run_of(it.chain).opening.role == Role::Import)?;
            Some(looks.get(looks.partition_point(|&(at, _)| at < n)).map(|&(_, look)| look))
        };
        one == other || look(one).is_some_and(|it| Some(it) == look(other))
    }
}
