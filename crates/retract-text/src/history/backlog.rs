//! Finding and reading the changes that another replica lacks.

use std::ops::Range;

use crate::local::Lv;
use crate::{Change, ChangeId, Document, Error, Hash, Head, Version};

/// The changes that another replica lacks, parents first. Stays valid while the same `Document` value grows.
#[derive(Clone, Debug)]
pub struct Backlog {
    newest_first: Vec<Range<Lv>>,
    /// A ring of the changes taken last. The next ones name those, whose hashes would otherwise be worked out twice.
    taken: Vec<Option<(Lv, Hash)>>,
}

/// A parent that is further back than this is in an earlier block, so its hash is kept.
const TAKEN: usize = 1024;

impl Backlog {
    pub fn is_empty(&self) -> bool {
        self.newest_first.is_empty()
    }

    pub fn operations(&self) -> u64 {
        self.newest_first.iter().map(|range| range.len() as u64).sum()
    }
}

impl Document {
    pub fn version(&self) -> Version {
        let history = &self.history;
        history.graph.heads.iter().map(|&head| history.id_with(head, |head| history.hash(head)).head()).collect()
    }

    /// How many changes nothing builds on yet. The version names each.
    pub fn loose_ends(&self) -> usize {
        self.history.graph.heads.len()
    }

    pub fn holds(&self, version: &Version) -> bool {
        version.heads().iter().all(|head| self.history.find_head(head).is_ok())
    }

    /// Whether all of `inner` is in `outer`. Costs in proportion to the changes between them.
    pub fn includes(&self, outer: &Version, inner: &Version) -> Result<bool, Error> {
        let (outer, inner) = (self.history.find_version(outer)?, self.history.find_version(inner)?);
        Ok(inner.iter().all(|&change| self.history.graph.reaches(&outer, change)))
    }

    /// The full names of a version's newest changes.
    pub fn head_ids(&self, version: &Version) -> Result<Vec<ChangeId>, Error> {
        Ok(self.history.find_version(version)?.into_iter().map(|change| self.history.id(change)).collect())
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

    /// Landmarks that also mark about where this history parted from `other`'s, however much it has grown since.
    pub fn landmarks_shared_with(&self, other: &Self) -> Vec<Head> {
        let (mut known, mut low, mut high) = (self.landmarks(), 0, self.history.graph.len);
        while high - low > 1 {
            let middle = low + (high - low) / 2;
            let head = self.history.id(self.history.cheap_hash_near(middle, middle - low)).head();
            if other.history.find_head(&head).is_ok() {
                known.push(head);
                low = middle;
            } else {
                high = middle;
            }
        }
        known
    }

    /// A quick lower bound on a backlog's operations: those that arrived after all of `known`.
    pub fn operations_after(&self, known: &[Head]) -> u64 {
        let newest = known.iter().filter_map(|head| Some(self.history.find_head(head).ok()?.1)).max();
        (self.history.graph.len - newest.map_or(0, |lv| lv + 1)).into()
    }

    /// Every change here that is not among `known` or their ancestors. Unknown heads are ignored.
    pub fn backlog(&self, known: &[Head]) -> Backlog {
        let mut known: Vec<Lv> = known.iter().filter_map(|head| Some(self.history.find_head(head).ok()?.1)).collect();
        known.sort_unstable();
        known.dedup();
        let mut newest_first = Vec::new();
        self.history.graph.beyond(&known, |_, range| newest_first.push(range));
        Backlog { newest_first, taken: Vec::new() }
    }

    /// Takes the next changes off a backlog: about `max_bytes`, and at least one.
    pub fn next_changes(&self, backlog: &mut Backlog, max_bytes: usize) -> Vec<Change> {
        let (mut changes, mut bytes) = (Vec::<Change>::new(), 0);
        if backlog.taken.is_empty() {
            backlog.taken = vec![None; TAKEN.min(backlog.operations() as usize)];
        }
        let slots = backlog.taken.len();
        while let Some(range) = backlog.newest_first.last_mut() {
            if bytes >= max_bytes && !changes.is_empty() {
                break;
            }
            let lv = self.history.graph.change_of(range.start).end - 1;
            let hash_of = |parent: Lv| match backlog.taken[parent as usize % slots] {
                Some((lv, hash)) if lv == parent => hash,
                _ => self.history.hash(parent),
            };
            let change = self.history.encode(lv, hash_of);
            range.start = lv + 1;
            backlog.taken[lv as usize % slots] = Some((lv, change.id().hash));
            bytes += change.bytes().len();
            changes.push(change);
            if range.start >= range.end {
                backlog.newest_first.pop();
            }
        }
        changes
    }
}
