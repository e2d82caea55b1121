//! Finding and reading the changes that another replica lacks.

use std::ops::Range;

use crate::local::Lv;
use crate::{Change, Document, Error, Head, Version};

/// The changes that another replica lacks, parents first. Stays valid while the same `Document` value grows.
#[derive(Clone, Debug)]
pub struct Backlog {
    newest_first: Vec<Range<Lv>>,
}

impl Backlog {
    pub fn is_empty(&self) -> bool {
        self.newest_first.is_empty()
    }
}

impl Document {
    pub fn version(&self) -> Version {
        let history = &self.history;
        history.graph.heads.iter().map(|&head| history.id_with(head, |head| history.hash(head)).head()).collect()
    }

    pub fn holds(&self, version: &Version) -> bool {
        version.heads().iter().all(|head| self.history.find_head(head).is_ok())
    }

    /// Whether all of `inner` is in `outer`. Costs in proportion to the changes between them.
    pub fn includes(&self, outer: &Version, inner: &Version) -> Result<bool, Error> {
        let (outer, inner) = (self.history.find_version(outer)?, self.history.find_version(inner)?);
        Ok(inner.iter().all(|&change| self.history.graph.reaches(&outer, change)))
    }

    /// How many operations this replica holds. Grows with every change.
    pub fn operations(&self) -> u64 {
        self.history.graph.len.into()
    }

    /// The heads, and older changes at doubling distances: enough for another replica to find what this one lacks.
    pub fn landmarks(&self) -> Vec<Head> {
        let graph = &self.history.graph;
        let mut changes = graph.heads.to_vec();
        for distance in (1..u32::BITS).map(|power| 1 << power).take_while(|distance| *distance < graph.len) {
            changes.push(self.history.cheap_hash_near(graph.len - distance, distance));
        }
        changes.extend((graph.len > 0).then_some(0));
        changes.sort_unstable();
        changes.dedup();
        changes.into_iter().rev().map(|change| self.history.id(change).head()).collect()
    }

    /// Every change here that is not among `known` or their ancestors. Unknown heads are ignored.
    pub fn backlog(&self, known: &[Head]) -> Backlog {
        let mut known: Vec<Lv> = known.iter().filter_map(|head| Some(self.history.find_head(head).ok()?.1)).collect();
        known.sort_unstable();
        known.dedup();
        let mut newest_first = Vec::new();
        self.history.graph.beyond(&known, |_, range| newest_first.push(range));
        Backlog { newest_first }
    }

    /// Takes the next changes off a backlog: about `max_bytes`, and at least one.
    pub fn next_changes(&self, backlog: &mut Backlog, max_bytes: usize) -> Vec<Change> {
        let (mut changes, mut bytes) = (Vec::new(), 0);
        while let Some(range) = backlog.newest_first.last_mut().filter(|_| bytes < max_bytes.max(1)) {
            range.start = self.history.graph.change_of(range.start).end;
            let change = self.history.encode(range.start - 1, |parent| self.history.hash(parent));
            bytes += change.bytes().len();
            changes.push(change);
            if range.start >= range.end {
                backlog.newest_first.pop();
            }
        }
        changes
    }
}
