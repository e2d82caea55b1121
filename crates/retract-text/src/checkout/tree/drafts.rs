//! Jumps over drafts. Each node remembers which of its children a walk has found to be nothing else, until they change.

use std::sync::atomic::{AtomicU32, Ordering};

use super::{Cursor, Inner, Tree};
use crate::local::count_step;

/// A bit for each such fragment of a leaf, or child of an inner node. A child's is set only while all its own are.
#[derive(Debug, Default)]
pub(super) struct KnownDrafts(AtomicU32);

impl Clone for KnownDrafts {
    fn clone(&self) -> Self {
        Self(self.0.load(Ordering::Relaxed).into())
    }
}

impl KnownDrafts {
    /// What `stop_in` first finds among `len` children, past the one that a walk comes `from`.
    fn first_stop(
        &self,
        (len, from): (usize, Option<u32>),
        forward: bool,
        stop_in: impl Fn(u32) -> Option<Cursor>,
    ) -> Option<Cursor> {
        count_step();
        let below = |count: u32| ((1_u64 << count) - 1) as u32;
        let ahead = from.map_or(u32::MAX, |from| if forward { !below(from + 1) } else { below(from) });
        let known = self.0.load(Ordering::Relaxed);
        let (mut due, mut passed, mut stop) = (below(len as u32) & ahead & !known, 0, None);
        while due != 0 && stop.is_none() {
            let index = if forward { due.trailing_zeros() } else { due.ilog2() };
            stop = stop_in(index);
            (due, passed) = (due & !(1 << index), passed | u32::from(stop.is_none()) << index);
        }
        if passed != 0 {
            self.0.fetch_or(passed, Ordering::Relaxed);
        }
        stop
    }
}

impl Tree {
    /// The last of the fragments on one side of `at`, in slot order, that are all drafts. Often `at` itself.
    ///
    /// `is_draft` must give the same answer for a fragment until its leaf changes or is revised.
    pub fn past_drafts(&self, at: Cursor, forward: bool, is_draft: &impl Fn(Cursor) -> bool) -> Cursor {
        let mut stop = self.stop_in_leaf(at.leaf, Some(at.index), forward, is_draft);
        let mut up = self.leaves[at.leaf as usize].up;
        while let Some(inner) = self.inners.get(up.parent as usize).filter(|_| stop.is_none()) {
            (stop, up) = (self.stop_below(inner, Some(up.rank), forward, is_draft), inner.up);
        }
        let last = match forward {
            true => stop.map_or_else(|| self.last(), |stop| self.prev(stop)),
            false => stop.map_or_else(|| self.first(), |stop| self.next(stop)),
        };
        last.unwrap_or(at)
    }

    fn stop_in_leaf(
        &self,
        leaf: u32,
        from: Option<u32>,
        forward: bool,
        is_draft: &impl Fn(Cursor) -> bool,
    ) -> Option<Cursor> {
        let stop = |index| Some(Cursor { leaf, index }).filter(|&at| !is_draft(at));
        self.leaves[leaf as usize].drafts.first_stop((self.leaf(leaf).len(), from), forward, stop)
    }

    fn stop_below(
        &self,
        inner: &Inner,
        from: Option<u32>,
        forward: bool,
        is_draft: &impl Fn(Cursor) -> bool,
    ) -> Option<Cursor> {
        inner.drafts.first_stop((inner.count, from), forward, |rank| match inner.children[rank as usize] {
            leaf if inner.above_leaves => self.stop_in_leaf(leaf, None, forward, is_draft),
            child => self.stop_below(&self.inners[child as usize], None, forward, is_draft),
        })
    }

    /// For a leaf that is about to change.
    #[inline(always)]
    pub(super) fn forget_drafts(&mut self, leaf: u32) {
        let leaf = &mut self.leaves[leaf as usize];
        if std::mem::take(leaf.drafts.0.get_mut()) == 0 {
            return;
        }
        let mut up = leaf.up;
        while let Some(inner) = self.inners.get_mut(up.parent as usize) {
            *inner.drafts.0.get_mut() &= !(1 << up.rank);
            up = inner.up;
        }
    }
}
