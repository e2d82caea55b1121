//! Finds the choices about some edits, without passing the others of their run.

use std::collections::BTreeMap;

use smallvec::SmallVec;

use crate::local::{ChainIx, Link, Op, Ops};

/// So many operations in a row share an entry.
const PAGE: u32 = 16;

/// The edits that choices keep, restore or turn marks of off.
#[derive(Clone, Debug, Default)]
pub(crate) struct Chosen(BTreeMap<(ChainIx, u32), SmallVec<[Naming; 1]>>);

#[derive(Clone, Copy, Debug)]
pub(crate) struct Naming {
    pub choice: Op,
    pub link: Link,
    pub edits: Ops,
}

impl Chosen {
    pub(super) fn add(&mut self, choice: Op, link: Link, all: &[Ops]) {
        for &edits in all {
            for page in edits.start / PAGE..edits.end.div_ceil(PAGE) {
                self.0.entry((edits.chain, page)).or_default().push(Naming { choice, link, edits });
            }
        }
    }

    /// Whatever their standing. A choice comes once for each of its spans that overlaps these edits.
    pub fn about(&self, edits: Ops) -> impl Iterator<Item = Naming> {
        let pages = self.0.range((edits.chain, edits.start / PAGE)..(edits.chain, edits.end.div_ceil(PAGE)));
        pages.flat_map(move |(&(_, page), all)| {
            all.iter()
                .copied()
                .filter(move |it| it.edits.overlap(edits) > 0 && it.edits.start.max(edits.start) / PAGE == page)
        })
    }
}
