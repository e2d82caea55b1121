//! Jumps over hidden text, however much of it there is, to the next slot that shows or is not text.

use super::{Cursor, Tree};
use crate::checkout::{Form, Fragment};
use crate::local::count_step;

impl Tree {
    /// Whether there is any soft space or marker.
    #[inline(always)]
    pub fn is_mixed(&self) -> bool {
        self.inners[self.root as usize].mixed
    }

    #[inline(always)]
    pub(super) fn note_forms(&mut self, leaf: u32, fragments: &[Fragment]) {
        if fragments.iter().any(|fragment| fragment.form() != Form::Text) {
            self.leaves[leaf as usize].mixed = true;
            let mut parent = self.leaves[leaf as usize].up.parent;
            while let Some(inner) = self.inners.get_mut(parent as usize).filter(|inner| !inner.mixed) {
                (inner.mixed, parent) = (true, inner.up.parent);
            }
        }
    }

    /// The leaf that changed last, and the index of the fragment there.
    #[inline(always)]
    pub fn last_change(&self) -> (&[Fragment], usize) {
        (self.leaf(self.hint.leaf), self.hint.index as usize)
    }

    /// The last of the fragments that may be passed after `at`, since they are only hidden text. Often `at` itself.
    pub fn past_hidden_text(&self, at: Cursor) -> Cursor {
        if at.index as usize + 1 < self.leaf(at.leaf).len() {
            return at;
        }
        let is_live = |parent: u32, rank: usize| {
            count_step();
            let inner = &self.inners[parent as usize];
            let child = inner.children[rank] as usize;
            inner.sizes[rank].chars > 0
                || if inner.above_leaves { self.leaves[child].mixed } else { self.inners[child].mixed }
        };
        let (mut up, mut found) = (self.leaves[at.leaf as usize].up, None);
        while let Some(inner) = self.inners.get(up.parent as usize).filter(|_| found.is_none()) {
            found = (up.rank as usize + 1..inner.count)
                .find(|&rank| is_live(up.parent, rank))
                .map(|rank| (up.parent, rank));
            up = inner.up;
        }
        let Some((mut parent, mut rank)) = found else { return self.last().unwrap_or(at) };
        while !self.inners[parent as usize].above_leaves {
            parent = self.inners[parent as usize].children[rank];
            rank = (0..self.inners[parent as usize].count).find(|&rank| is_live(parent, rank)).unwrap_or(0);
        }
        self.prev(Cursor { leaf: self.inners[parent as usize].children[rank], index: 0 }).unwrap_or(at)
    }
}
