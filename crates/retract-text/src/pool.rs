//! Keeps edits at old bases cheap when many writers lag.
//!
//! Stepping the text back to a base and forward again costs the changes since. On a busy document that feeds on itself:
//! each slow edit makes the next bases older. So once such steps have cost as much as a copy would, a spare checkout is
//! made. It stays at the last base and steps only to the next, which is near it however far both are from the present.

use rustc_hash::FxHashMap;

use crate::Document;
use crate::checkout::Checkout;
use crate::history::{History, Outlook};
use crate::local::RunIx;

/// Steps that revise no more leaves than this cost less than keeping a copy up to date.
const CHEAP_LEAVES: usize = if cfg!(test) { 1 } else { 8 };
/// Copying this much costs about as much as revising one leaf there and back.
const BYTES_PER_LEAF: usize = 4_096;
/// The copy is dropped once so many operations have passed without a writer far behind.
const PATIENCE: u32 = if cfg!(test) { 32 } else { 20_000 };
const FAR_BEHIND: u32 = if cfg!(test) { 4 } else { 16 };

#[derive(Debug, Default)]
pub(crate) struct Pool {
    pub spare: Option<Box<Checkout>>,
    /// The leaves revised by costly steps, less those that cheap ones might have revised.
    debt: usize,
    /// How many operations the document held when the spare was last worth having.
    needed_at: u32,
    /// What the writers that lag had seen at their last edits.
    pub outlooks: FxHashMap<RunIx, Box<Outlook>>,
    /// For authors of much of a long history, the totals at which to count their share again.
    pub quotas: FxHashMap<String, crate::quota::Usage>,
    /// The document that this one [succeeded](crate::succession), with the same count for it.
    pub predecessor: Option<(Box<Document>, u32)>,
}

/// Only a cache, so a clone starts without it.
impl Clone for Pool {
    fn clone(&self) -> Self {
        Self::default()
    }
}

impl Pool {
    pub fn checkouts(&self) -> impl Iterator<Item = &Checkout> {
        self.spare.as_deref().into_iter()
    }

    pub fn memory_bytes(&self) -> usize {
        let old = self.predecessor.iter().map(|(old, _)| old.memory_bytes());
        self.checkouts().map(Checkout::memory_bytes).chain(old).sum()
    }

    /// Whether an edit at an old base is to be drafted on the spare, which is then made or brought up to date.
    #[inline]
    pub fn prepare(&mut self, history: &History, present: &Checkout) -> bool {
        if self.spare.is_none() && self.debt > 0 && self.debt > 2 * present.memory_bytes() / BYTES_PER_LEAF {
            self.keep(present.clone(), history);
        }
        self.spare.as_mut().map(|spare| spare.catch_up(history)).is_some()
    }

    pub fn keep(&mut self, spare: Checkout, history: &History) {
        (self.spare, self.needed_at) = (Some(Box::new(spare)), history.graph.len);
    }

    /// Notes that an edit stepped a checkout by revising so many leaves.
    #[inline]
    pub fn charge(&mut self, leaves: usize, history: &History) {
        self.debt = (self.debt + leaves).saturating_sub(CHEAP_LEAVES);
        if self.spare.as_ref().is_some_and(|spare| history.operations_beyond(spare.cuts()) >= FAR_BEHIND) {
            self.needed_at = history.graph.len;
        }
    }

    /// Notes that the document has grown to so many operations.
    #[inline]
    pub fn age(&mut self, operations: u32) {
        if self.spare.is_some() && operations - self.needed_at > PATIENCE {
            (self.spare, self.debt) = (None, 0);
        }
        self.predecessor.take_if(|(_, needed_at)| operations - *needed_at > PATIENCE);
    }
}
