//! Keeps edits at old bases cheap when many writers lag.
//!
//! Stepping the text back to a base and forward again costs the changes since. On a busy document that feeds on itself:
//! each slow edit makes the next bases older. So once such steps have cost as much as a copy would, a copy is made that
//! *trails*: it stays at the last base and steps only to the next, which is near it however far both are from the present.
//! A change is a function of its request and base, so the copy builds the same one.

use smallvec::SmallVec;

use crate::history::{History, Path, add_cut};
use crate::local::{Effect, Op, RunIx};
use crate::receive::Resolved;
use crate::{Document, Edit, Error, Patches, Written};

/// Steps that revise no more leaves than this cost less than keeping a copy up to date.
const CHEAP_LEAVES: usize = if cfg!(test) { 1 } else { 8 };
/// Copying this much costs about as much as revising one leaf there and back.
const BYTES_PER_LEAF: usize = 4_096;
/// The copy is dropped once so many operations have passed without a writer far behind.
const PATIENCE: u32 = if cfg!(test) { 32 } else { 20_000 };
const FAR_BEHIND: u32 = if cfg!(test) { 4 } else { 16 };

#[derive(Debug, Default)]
pub(crate) struct Trail {
    pub copy: Option<Box<Document>>,
    /// The leaves revised by costly steps, less those that cheap ones might have revised.
    debt: usize,
    /// How many operations the document held when the copy was last worth having.
    needed_at: u32,
    /// The document that this one [succeeded](crate::succession), with the same count for it.
    pub predecessor: Option<(Box<Document>, u32)>,
}

/// Only a cache, so a clone starts without it.
impl Clone for Trail {
    fn clone(&self) -> Self {
        Self::default()
    }
}

impl Trail {
    pub fn memory_bytes(&self) -> usize {
        self.copy.iter().chain(self.predecessor.iter().map(|(old, _)| old)).map(|copy| copy.memory_bytes()).sum()
    }

    /// Notes that an edit stepped the text back by revising so many leaves.
    #[inline]
    pub fn charge(&mut self, leaves: usize) {
        self.debt = (self.debt + leaves).saturating_sub(CHEAP_LEAVES);
    }

    /// Notes that the document has grown to so many operations.
    #[inline]
    pub fn age(&mut self, operations: u32) {
        if self.copy.is_some() && operations - self.needed_at > PATIENCE {
            (self.copy, self.debt) = (None, 0);
        }
        self.predecessor.take_if(|(_, needed_at)| operations - *needed_at > PATIENCE);
    }
}

impl Document {
    #[inline]
    pub(crate) fn trailing_pays(&self) -> bool {
        self.trail.copy.is_some() || (self.trail.debt > 0 && self.trail.debt > self.memory_bytes() / BYTES_PER_LEAF)
    }

    /// Writes an edit on the trailing copy, if it has an old base.
    pub(crate) fn edit_on_trail(&mut self, run: RunIx, edit: &Edit) -> Option<Result<Written, Error>> {
        let base = self.history.find_version(edit.base?).ok()?;
        if base == self.history.graph.heads {
            return None;
        }
        let mut copy = self.trail.copy.take().unwrap_or_else(|| {
            self.trail.needed_at = self.history.graph.len;
            Box::new(self.trailing_copy())
        });
        while copy.history.graph.len < self.history.graph.len {
            copy.adopt_next(&self.history);
        }
        let mut written = copy.edit_here(run, edit, self.takes_edits(run));
        if copy.history.operations_beyond(&copy.cuts) >= FAR_BEHIND {
            self.trail.needed_at = self.history.graph.len;
        }
        if let Ok(Written { change: Some(_), patches, .. }) = &mut written {
            *patches = self.adopt_next(&copy.history);
        }
        self.trail.copy = Some(copy);
        Some(written)
    }

    /// Takes the next change from a history that is this one's with more added. The two number runs, chains and
    /// operations alike, so nothing has to be encoded, hashed or looked up.
    fn adopt_next(&mut self, ahead: &History) -> Patches {
        let lvs = ahead.graph.change_of(self.history.graph.len);
        let (first, change) = (ahead.graph.op(lvs.start), lvs.end - 1);
        let (id, chain) = (&ahead.id(change), ahead.chain(first.chain));
        let path =
            ahead.prev(first).map_or_else(|| Path::opening(&self.history), |prev| Path::after(&self.history, prev));
        if path.prev.is_none() {
            self.add_run(id.run, ahead.run(chain.run).opening.clone());
        }
        let seqs = first.seq..first.seq + (lvs.end - lvs.start);
        let mut operations: SmallVec<[_; 1]> = seqs.map(|seq| chain.operation(first.chain, seq)).collect();
        // Only these two tables can differ, since a refused write may have added to them.
        for effect in operations.iter_mut().flat_map(|operation| &mut operation.effects) {
            match effect {
                Effect::Level { target, .. } => *target = self.history.intern(ahead.targets[*target as usize].clone()),
                Effect::Attribute(index) => {
                    self.history.attributes.push(ahead.attributes[*index as usize].clone());
                    *index = self.history.attributes.len() as u32 - 1;
                }
                _ => {}
            }
        }
        let (parents, key) = (&ahead.graph.parents(change), ahead.key_of(change));
        let (verbatim, mut patches) = (ahead.verbatim.get(&change).map(|bytes| &bytes[..]), Patches::new());
        self.commit(&Resolved { id, path, parents, key, operations: &operations, verbatim }, self.trails, &mut patches);
        patches
    }

    /// Keeps a change that a trailing copy is about to take out of the version that it looks at.
    pub(crate) fn leave_absent(&mut self, path: &Path) {
        if add_cut(&mut self.cuts, Op { chain: path.chain, seq: path.seq }) {
            let standings = &mut self.history.chains[path.chain as usize].standings;
            (standings.cut, standings.cut_char) = (path.seq, path.n);
        }
    }
}
