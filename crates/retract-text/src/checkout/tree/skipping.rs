//! Jumps over hidden slots, however many there are, to the next that shows, is ready or is a marker.

use std::sync::atomic::{AtomicBool, Ordering};

use super::{Cursor, Inner, Leaf, Tree, count_markers};
use crate::Size;
use crate::checkout::{Form, Fragment};
use crate::local::{Slots, count_step};

/// Whether there may be a soft space that is ready, or a marker, below a node. A change sets it without looking, and
/// a search that finds none there clears it.
#[derive(Debug, Default)]
pub(super) struct Stops(AtomicBool);

impl Clone for Stops {
    fn clone(&self) -> Self {
        Self(self.get().into())
    }
}

impl Stops {
    #[inline(always)]
    fn get(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }

    #[inline(always)]
    fn set(&self, any: bool) {
        self.0.store(any, Ordering::Relaxed);
    }
}

impl Tree {
    /// Whether there is any soft space or marker.
    #[inline(always)]
    pub fn is_mixed(&self) -> bool {
        self.mixed
    }

    #[inline(always)]
    pub(super) fn note_forms(&mut self, leaf: u32, fragments: &[Fragment]) {
        if fragments.iter().any(|fragment| fragment.form() != Form::Text) {
            (self.mixed, self.leaves[leaf as usize].mixed) = (true, true);
            self.leaves[leaf as usize].has_markers |= count_markers(fragments) > 0;
            self.note_stops(leaf);
        }
    }

    /// Notes that a soft space in a leaf may have become ready.
    #[inline(always)]
    pub(super) fn note_stops(&mut self, leaf: u32) {
        let Leaf { mixed: true, stops, up, .. } = &self.leaves[leaf as usize] else { return };
        stops.set(true);
        let mut parent = up.parent;
        while let Some(inner) = self.inners.get(parent as usize).filter(|inner| !inner.stops.get()) {
            inner.stops.set(true);
            parent = inner.up.parent;
        }
    }

    /// The leaf that changed last, and the index of the fragment there.
    #[inline(always)]
    pub fn last_change(&self) -> (&[Fragment], usize) {
        (self.leaf(self.hint.leaf), self.hint.index as usize)
    }

    /// The last of the fragments that may be passed after `at`, since they are hidden and neither ready nor markers.
    /// Often `at` itself.
    pub fn past_idle(&self, at: Cursor) -> Cursor {
        if at.index as usize + 1 < self.leaf(at.leaf).len() {
            return at;
        }
        let mut up = self.leaves[at.leaf as usize].up;
        while let Some(inner) = self.inners.get(up.parent as usize) {
            if let Some(leaf) = self.first_with_a_stop(inner, up.rank as usize + 1) {
                return self.prev(Cursor { leaf, index: 0 }).unwrap_or(at);
            }
            up = inner.up;
        }
        self.last().unwrap_or(at)
    }

    /// The first leaf, below a node's children from one on, that has a slot which shows, is ready or is a marker.
    fn first_with_a_stop(&self, inner: &Inner, first: usize) -> Option<u32> {
        (first..inner.count).find_map(|rank| {
            count_step();
            let (child, shows) = (inner.children[rank], inner.sizes[rank].chars > 0);
            let hint = if inner.above_leaves {
                &self.leaves[child as usize].stops
            } else {
                &self.inners[child as usize].stops
            };
            (shows || hint.get()).then_some(())?;
            let found = if inner.above_leaves {
                (shows || self.leaf(child).iter().any(|one| one.is_ready() || !one.is_in_gap())).then_some(child)
            } else {
                self.first_with_a_stop(&self.inners[child as usize], 0)
            };
            if found.is_none() {
                hint.set(false);
            }
            found
        })
    }

    /// The parts of some slots that lie in one leaf each, with that leaf.
    #[inline]
    pub fn each_part(&self, slots: Slots, mut visit: impl FnMut(u32, Slots)) {
        self.homes.each_home(slots, |leaf, all| {
            count_step();
            visit(leaf, Slots { start: slots.start.max(all.start), end: slots.end.min(all.end), ..all });
        });
    }

    /// A leaf's first fragment and its size. `None` if it has markers, at which it may show in several places.
    pub fn whole_leaf(&self, leaf: u32) -> Option<(Cursor, Size)> {
        let own = Some(&self.leaves[leaf as usize]).filter(|own| !own.has_markers)?;
        Some((Cursor { leaf, index: 0 }, self.inners[own.up.parent as usize].sizes[own.up.rank as usize]))
    }

    /// The nearest fragment on one side that shows, if it is in the same leaf or the next and no marker comes first.
    #[inline]
    pub fn shown_nearby(&self, at: Cursor, forward: bool) -> Option<(Cursor, Fragment)> {
        let own = &self.leaves[at.leaf as usize];
        self.shown_in_leaf(at, forward).or_else(|| {
            let leaf = if forward { own.next } else { own.prev };
            let next = self.leaves.get(leaf as usize).filter(|next| !(own.has_markers || next.has_markers));
            let mut all = next.map(|_| self.leaf(leaf))?.iter();
            let index = if forward { all.position(Fragment::visible) } else { all.rposition(Fragment::visible) }?;
            Some((Cursor { leaf, index: index as u32 }, self.leaf(leaf)[index]))
        })
    }

    /// The last of the fragments on one side of `at` that pass a test, or else `at`.
    #[inline]
    pub fn pass(&self, mut at: Cursor, forward: bool, mut passes: impl FnMut(&Fragment) -> bool) -> Cursor {
        let mut passes = |it: &&Fragment| {
            count_step();
            passes(it)
        };
        loop {
            let (leaf, index) = (self.leaf(at.leaf), at.index as usize);
            let ends_leaf = if forward {
                at.index += leaf[index + 1..].iter().take_while(&mut passes).count() as u32;
                at.index as usize + 1 == leaf.len()
            } else {
                at.index -= leaf[..index].iter().rev().take_while(&mut passes).count() as u32;
                at.index == 0
            };
            match ends_leaf.then(|| if forward { self.next(at) } else { self.prev(at) }).flatten() {
                Some(next) if passes(&&self.get(next)) => at = next,
                _ => return at,
            }
        }
    }
}
