//! Every slot ever inserted, in slot order: a B-tree that maps offsets to slots and slots to offsets.

mod by_slot;
mod choosing;
mod homes;
mod markers;
mod packed;
mod seeking;
mod skipping;

use std::borrow::Cow;

pub(super) use by_slot::BySlot;
use ecow::EcoVec;
use homes::Homes;
pub(super) use markers::count_markers;
use packed::PackedLeaves;
use seeking::Sought;
use skipping::Stops;

use super::{Form, Fragment};
use crate::local::{Slot, Slots, count_step};
use crate::snug::{Snug, leave_room};
use crate::{Size, Unit};

// Tests use tiny nodes, so that short histories split them.
const LEAF: usize = if cfg!(test) { 4 } else { 32 };
const FAN: usize = if cfg!(test) { 4 } else { 16 };
const NONE: u32 = u32::MAX;

/// A fragment's place. Any change to the tree outdates it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Cursor {
    leaf: u32,
    index: u32,
}

/// A node's parent, and which of its children it is.
#[derive(Clone, Copy, Debug)]
struct Up {
    parent: u32,
    rank: u32,
}

#[derive(Clone, Debug)]
struct Leaf {
    /// Empty until a loaded leaf first changes, and in an empty tree.
    fragments: EcoVec<Fragment>,
    /// A bit for each fragment that is waiting to be revised.
    chosen: u32,
    /// It may hold soft spaces or markers.
    mixed: bool,
    has_markers: bool,
    stops: Stops,
    up: Up,
    prev: u32,
    next: u32,
}

#[derive(Clone, Debug)]
struct Inner {
    sizes: [Size; FAN + 1],
    children: [u32; FAN + 1],
    count: usize,
    up: Up,
    above_leaves: bool,
    stops: Stops,
}

impl Inner {
    #[inline(always)]
    fn warm(&self) -> u32 {
        self.sizes[0].chars ^ self.sizes[FAN / 2].chars ^ self.children[0] ^ self.up.rank
    }

    fn new(above_leaves: bool) -> Self {
        let up = Up { parent: NONE, rank: 0 };
        Self {
            sizes: [Size::default(); FAN + 1],
            children: [NONE; FAN + 1],
            count: 0,
            up,
            above_leaves,
            stops: Stops::default(),
        }
    }
}

fn sum(sizes: impl Iterator<Item = Size>) -> Size {
    sizes.fold(Size::default(), |sum, size| sum + size)
}

/// Slots are never removed, so nodes only split. Leaf 0 is always the first.
#[derive(Clone, Debug)]
pub(crate) struct Tree {
    leaves: Vec<Leaf>,
    packed: PackedLeaves,
    inners: Vec<Inner>,
    root: u32,
    last_leaf: u32,
    size: Size,
    homes: Homes,
    /// It has a soft space or a marker.
    mixed: bool,
    /// By leaf. Empty while there is no marker.
    markers_before: Vec<u32>,
    /// Where the last change was, which is where the next look-up most often ends.
    hint: Cursor,
    /// A fragment whose position is known, because the text has only changed after its start since it was asked for.
    known: Option<(Cursor, Size)>,
    sought: Sought,
}

impl Default for Tree {
    fn default() -> Self {
        let mut root = Inner::new(true);
        (root.children[0], root.count) = (0, 1);
        let leaf = Leaf {
            fragments: EcoVec::new(),
            chosen: 0,
            mixed: false,
            has_markers: false,
            stops: Stops::default(),
            up: Up { parent: 0, rank: 0 },
            prev: NONE,
            next: NONE,
        };
        let (packed, size, homes, hint, known, sought, markers_before) = Default::default();
        let (leaves, inners) = (vec![leaf], vec![root]);
        Self {
            leaves,
            packed,
            inners,
            root: 0,
            last_leaf: 0,
            size,
            homes,
            mixed: false,
            markers_before,
            hint,
            known,
            sought,
        }
    }
}

impl Tree {
    pub(super) fn from_fragments(fragments: &[Fragment], by_slot: &BySlot) -> Self {
        const FILLED: usize = LEAF - LEAF / 8;
        let mut tree = Self::default();
        let parts = fragments.chunks(FILLED);
        tree.homes = Homes::of(by_slot, |index| (index / FILLED) as u32);
        tree.packed = PackedLeaves::new(parts.clone());
        tree.leaves.reserve_loaded(parts.len());
        for (index, part) in parts.clone().enumerate() {
            let leaf = if index == 0 { 0 } else { tree.add_leaf_after(tree.last_leaf, EcoVec::new()) };
            tree.grow(leaf, sum(part.iter().map(Fragment::size)));
            tree.note_forms(leaf, part);
        }
        if tree.is_mixed() && count_markers(fragments) > 0 {
            let count = |sum: &mut u32, part| Some(std::mem::replace(sum, *sum + count_markers(part)));
            tree.markers_before = parts.scan(0, count).collect();
        }
        tree
    }

    pub fn size(&self) -> Size {
        self.size
    }

    /// As if every leaf were unpacked.
    pub fn memory_bytes(&self) -> usize {
        self.leaves.len() * (size_of::<Leaf>() + LEAF * size_of::<Fragment>()) + self.packed.memory_bytes()
    }

    #[inline(always)]
    fn leaf(&self, leaf: u32) -> &[Fragment] {
        let fragments = &self.leaves[leaf as usize].fragments;
        if fragments.is_empty() { self.packed.get(leaf) } else { fragments }
    }

    #[inline(always)]
    fn leaf_mut(&mut self, leaf: u32) -> &mut EcoVec<Fragment> {
        let fragments = &mut self.leaves[leaf as usize].fragments;
        if fragments.is_empty() {
            *fragments = self.packed.take(leaf);
        }
        fragments
    }

    #[inline(always)]
    pub fn get(&self, at: Cursor) -> Fragment {
        let unpacked = self.leaves[at.leaf as usize].fragments.get(at.index as usize);
        *unpacked.unwrap_or_else(|| &self.packed.get(at.leaf)[at.index as usize])
    }

    pub fn first(&self) -> Option<Cursor> {
        (!self.leaf(0).is_empty()).then_some(Cursor::default())
    }

    pub fn last(&self) -> Option<Cursor> {
        self.last_of(self.last_leaf)
    }

    fn last_of(&self, leaf: u32) -> Option<Cursor> {
        let len = (leaf != NONE).then(|| self.leaf(leaf).len())?;
        Some(Cursor { leaf, index: len.checked_sub(1)? as u32 })
    }

    #[inline]
    pub fn next(&self, at: Cursor) -> Option<Cursor> {
        count_step();
        if at.index as usize + 1 < self.leaf(at.leaf).len() {
            return Some(Cursor { index: at.index + 1, ..at });
        }
        let leaf = self.leaves[at.leaf as usize].next;
        (leaf != NONE).then_some(Cursor { leaf, index: 0 })
    }

    #[inline]
    pub fn prev(&self, at: Cursor) -> Option<Cursor> {
        count_step();
        match at.index.checked_sub(1) {
            Some(index) => Some(Cursor { index, ..at }),
            None => self.last_of(self.leaves[at.leaf as usize].prev),
        }
    }

    /// The fragment on one side of another, if that is in the same leaf.
    #[inline(always)]
    pub fn in_leaf_beside(&self, at: Cursor, forward: bool) -> Option<(Cursor, Fragment)> {
        let index = if forward { at.index + 1 } else { at.index.wrapping_sub(1) };
        Some((Cursor { index, ..at }, *self.leaf(at.leaf).get(index as usize).inspect(|_| count_step())?))
    }

    /// The nearest fragment on one side that shows, if it is in the same leaf and no marker comes first.
    #[inline(always)]
    pub fn shown_in_leaf(&self, at: Cursor, forward: bool) -> Option<(Cursor, Fragment)> {
        count_step();
        let (leaf, ends_gap) = (self.leaf(at.leaf), |one: &Fragment| !one.is_in_gap());
        let index = match forward {
            true => at.index as usize + 1 + leaf[at.index as usize + 1..].iter().position(ends_gap)?,
            false => leaf[..at.index as usize].iter().rposition(ends_gap)?,
        };
        leaf[index].visible().then_some((Cursor { index: index as u32, ..at }, leaf[index]))
    }

    fn leaves_from(&self, first: u32) -> impl Iterator<Item = u32> {
        std::iter::successors(Some(first), |&leaf| Some(self.leaves[leaf as usize].next).filter(|&next| next != NONE))
    }

    /// Leaves packed what it finds packed.
    pub fn fragments(&self) -> impl Iterator<Item = Fragment> {
        self.fragments_after(None)
    }

    pub fn fragments_after(&self, at: Option<Cursor>) -> impl Iterator<Item = Fragment> {
        let (first, mut passed) = at.map_or((0, 0), |at| (at.leaf, at.index as usize + 1));
        self.leaves_from(first).flat_map(move |leaf| {
            let held = &self.leaves[leaf as usize].fragments;
            let all = if held.is_empty() { Cow::Owned(self.packed.unpack(leaf)) } else { Cow::Borrowed(held) };
            (std::mem::take(&mut passed)..all.len()).map(move |index| all[index])
        })
    }

    /// The visible fragment that holds `offset`, which must be inside the text, and the size of the text before it.
    #[inline(always)]
    pub fn seek(&self, offset: u32, unit: Unit) -> (Cursor, Size) {
        count_step();
        let holds =
            |&(at, before): &(Cursor, Size)| offset.wrapping_sub(before.get(unit)) < self.get(at).size().get(unit);
        match &self.known {
            Some(known) if holds(known) => *known,
            _ => self.search(offset, unit),
        }
    }

    fn descend(&self, offset: u32, unit: Unit) -> (Cursor, Size) {
        let mut before = Size::default();
        let mut pass = |size: Size| {
            let passes = (before + size).get(unit) <= offset;
            if passes {
                before = before + size;
            }
            passes
        };
        let mut inner = &self.inners[self.root as usize];
        let leaf = loop {
            let child = inner.children[inner.sizes.iter().take_while(|size| pass(**size)).count()];
            if inner.above_leaves {
                break child;
            }
            inner = &self.inners[child as usize];
        };
        let index = self.leaf(leaf).iter().take_while(|fragment| pass(fragment.size())).count();
        (Cursor { leaf, index: index as u32 }, before)
    }

    #[inline(always)]
    pub fn find(&self, slot: Slot) -> Cursor {
        count_step();
        let near = &self.leaves[self.hint.leaf as usize].fragments;
        for index in [self.hint.index, self.hint.index.wrapping_sub(1), self.hint.index + 1] {
            if near.get(index as usize).is_some_and(|fragment| fragment.holds(slot)) {
                return Cursor { index, ..self.hint };
            }
        }
        self.find_at_home(slot)
    }

    fn find_at_home(&self, slot: Slot) -> Cursor {
        let leaf = self.homes.get(slot);
        let index = self.leaf(leaf).iter().position(|fragment| fragment.holds(slot));
        Cursor { leaf, index: index.expect("a slot is in its home leaf") as u32 }
    }

    /// The size of the text before a fragment.
    #[inline(always)]
    pub fn position(&self, at: Cursor) -> Size {
        self.known.filter(|(known, _)| *known == at).map_or_else(|| self.measure_to(at), |(_, before)| before)
    }

    fn measure_to(&self, at: Cursor) -> Size {
        let between =
            |from: u32, to: u32| sum(self.leaf(at.leaf)[from as usize..to as usize].iter().map(Fragment::size));
        match self.known.filter(|(known, _)| known.leaf == at.leaf) {
            Some((known, before)) if known.index < at.index => before + between(known.index, at.index),
            Some((known, before)) => before - between(at.index, known.index),
            None => self.before_leaf(at.leaf) + between(0, at.index),
        }
    }

    /// The size of the text before a leaf.
    pub(super) fn before_leaf(&self, leaf: u32) -> Size {
        let (mut before, mut up) = (Size::default(), self.leaves[leaf as usize].up);
        while let Some(inner) = self.inners.get(up.parent as usize) {
            before = before + sum(inner.sizes[..up.rank as usize].iter().copied());
            up = inner.up;
        }
        before
    }

    /// The size of the text before slot `n` of a fragment.
    #[inline]
    pub fn position_in(&self, at: Cursor, n: u32) -> Size {
        let fragment = self.get(at);
        self.position(at) + fragment.measure(if fragment.visible() { n - fragment.slots.start } else { 0 })
    }

    /// The same, for a place that is about to change, and will probably be asked for again.
    #[inline(always)]
    pub fn remember_position(&mut self, at: Cursor, n: u32) -> Size {
        self.known = Some((at, self.position(at)));
        self.position_in(at, n)
    }

    /// A number that grows with a fragment's place in the document, hidden or not.
    pub fn order(&self, at: Cursor) -> u128 {
        const INDEX_BITS: u32 = LEAF.ilog2() + 1;
        let (mut order, mut shift) = (u128::from(at.index), INDEX_BITS);
        let mut up = self.leaves[at.leaf as usize].up;
        while let Some(inner) = self.inners.get(up.parent as usize) {
            (order, shift, up) = (order | u128::from(up.rank) << shift, shift + FAN.ilog2(), inner.up);
        }
        order
    }

    /// Sorts slots into document order.
    pub fn order_of(&self, slot: Slot) -> (u128, u32) {
        (self.order(self.find(slot)), slot.n)
    }

    /// Changes the part of a fragment that holds `slots`.
    #[inline]
    pub fn update(&mut self, mut at: Cursor, slots: Slots, change: impl FnOnce(&mut Fragment)) {
        self.known = self.known.filter(|(known, _)| known.index <= at.index);
        self.cut(at, slots.end);
        at.index += u32::from(self.cut(at, slots.start));
        let fragment = &mut self.leaf_mut(at.leaf).make_mut()[at.index as usize];
        let before = fragment.size();
        change(fragment);
        let growth = fragment.size() - before;
        self.grow(at.leaf, growth);
        self.tidy(at);
    }

    /// Puts new slots directly after slot `n` of the fragment at a cursor, or at the very start.
    #[inline]
    pub fn insert(&mut self, after: Option<(Cursor, u32)>, fragment: Fragment) {
        let mut at = Cursor::default();
        if let Some((before, n)) = after {
            self.cut(before, n + 1);
            at = Cursor { index: before.index + 1, ..before };
        }
        self.known = self.known.filter(|(known, _)| known.index < at.index);
        self.homes.append(fragment.slots, at.leaf);
        self.note_forms(at.leaf, &[fragment]);
        if fragment.form() == Form::Marker {
            self.count_marker(at.leaf);
        }
        self.grow(at.leaf, fragment.size());
        let fragments = self.leaf_mut(at.leaf);
        if let Some((before, _)) =
            after.filter(|(before, _)| fragments.make_mut()[before.index as usize].join(fragment))
        {
            at = before;
        } else {
            insert_fragment(fragments, at.index as usize, fragment);
        }
        self.settle(at);
    }

    /// Notes that the last slot of a fragment has a right child.
    #[inline]
    pub fn note_right_child(&mut self, at: Cursor) {
        self.leaf_mut(at.leaf).make_mut()[at.index as usize].set(Fragment::HAS_RIGHT, true);
    }

    /// See [`crate::warm`].
    #[inline(always)]
    pub fn warm(&self, chain: u32) -> u32 {
        let (leaf, listed) = self.homes.warm(chain);
        let Some(Leaf { fragments, up, .. }) = self.leaves.get(leaf as usize) else { return 0 };
        let (parent, last) = (&self.inners[up.parent as usize], fragments.len().wrapping_sub(1));
        let line = |line: usize| fragments.get(last.min(4 * line)).map_or(0, |one| one.meta);
        let own = (0..=LEAF / 4).fold(listed ^ fragments.capacity() as u32, |all, index| all ^ line(index));
        let markers = self.markers_before.get(leaf as usize).map_or(0, |&count| count);
        own ^ markers ^ parent.warm() ^ self.inners.get(parent.up.parent as usize).map_or(0, Inner::warm)
    }

    #[inline(always)]
    pub fn warm_root(&self) -> u32 {
        let hinted = self.leaves[self.hint.leaf as usize].fragments.get(self.hint.index as usize);
        self.inners[self.root as usize].warm() ^ hinted.map_or(0, |one| one.meta)
    }

    pub fn add_chain(&mut self) {
        self.homes.add_chain();
    }

    /// Splits a fragment before slot `n`, unless that is at either end. The leaf may overflow until it is settled.
    #[inline(always)]
    fn cut(&mut self, at: Cursor, n: u32) -> bool {
        let fragments = self.leaf_mut(at.leaf);
        let left = &mut fragments.make_mut()[at.index as usize];
        let inside = left.slots.start < n && n < left.slots.end;
        if inside {
            let right = left.split_off(n);
            insert_fragment(fragments, at.index as usize + 1, right);
        }
        inside
    }

    /// Merges a fragment with like neighbours in its leaf.
    fn tidy(&mut self, mut at: Cursor) {
        let fragments = &mut self.leaves[at.leaf as usize].fragments;
        let index = at.index as usize;
        if fragments.get(index + 1).copied().is_some_and(|next| fragments.make_mut()[index].join(next)) {
            fragments.remove(index + 1);
        }
        let own = fragments[index];
        if index > 0 && fragments.make_mut()[index - 1].join(own) {
            fragments.remove(index);
            at.index -= 1;
        }
        self.settle(at);
    }

    /// Splits the leaf if it overflows.
    #[inline(always)]
    fn settle(&mut self, at: Cursor) {
        (self.hint, self.sought) = (at, Sought::default());
        self.known = self.known.filter(|(known, _)| known.leaf == at.leaf && known.index <= at.index);
        if self.leaves[at.leaf as usize].fragments.len() > LEAF {
            self.split_leaf(at);
        }
    }

    fn split_leaf(&mut self, at: Cursor) {
        while self.leaves[at.leaf as usize].fragments.len() > LEAF {
            self.known = None;
            let fragments = &mut self.leaves[at.leaf as usize].fragments;
            let kept = fragments.len() - LEAF / 2;
            let moved = EcoVec::from(&fragments[kept..]);
            fragments.truncate(kept);
            if kept <= LEAF {
                leave_room(fragments, 0);
            }
            let leaf = self.leaves.len() as u32;
            moved.iter().for_each(|fragment| self.homes.assign(fragment.slots, leaf));
            self.add_leaf_after(at.leaf, moved);
            if let Some(index) = at.index.checked_sub(kept as u32) {
                self.hint = Cursor { leaf, index };
            }
        }
    }

    #[inline]
    fn grow(&mut self, leaf: u32, growth: Size) {
        self.size = self.size + growth;
        let mut up = self.leaves[leaf as usize].up;
        while let Some(inner) = self.inners.get_mut(up.parent as usize) {
            inner.sizes[up.rank as usize] = inner.sizes[up.rank as usize] + growth;
            up = inner.up;
        }
    }

    /// Adds a leaf for fragments that were the end of `prev`.
    fn add_leaf_after(&mut self, prev: u32, fragments: EcoVec<Fragment>) -> u32 {
        let (leaf, size) = (self.leaves.len() as u32, sum(fragments.iter().map(Fragment::size)));
        let Leaf { up, next, .. } = self.leaves[prev as usize];
        let mixed = fragments.iter().any(|fragment| fragment.form() != Form::Text);
        let has_markers = mixed && count_markers(&fragments) > 0;
        if let Some(&before) = self.markers_before.get(prev as usize) {
            let left = count_markers(self.leaf(prev));
            self.markers_before.push(before + left);
            self.leaves[prev as usize].has_markers = left > 0;
        }
        let stops = self.leaves[prev as usize].stops.clone();
        self.leaves.push_snug(Leaf { fragments, chosen: 0, mixed, has_markers, stops, up, prev, next });
        self.leaves[prev as usize].next = leaf;
        match self.leaves.get_mut(next as usize) {
            Some(after) => after.prev = leaf,
            None => self.last_leaf = leaf,
        }
        self.add_sibling(up, leaf, size);
        leaf
    }

    /// Adds `child` after the node at `up`, which gave it `size`.
    fn add_sibling(&mut self, up: Up, child: u32, size: Size) {
        let (inner, rank) = (&mut self.inners[up.parent as usize], up.rank as usize + 1);
        inner.sizes.copy_within(rank..inner.count, rank + 1);
        inner.children.copy_within(rank..inner.count, rank + 1);
        inner.sizes[rank - 1] = inner.sizes[rank - 1] - size;
        (inner.sizes[rank], inner.children[rank]) = (size, child);
        inner.count += 1;
        self.adopt(up.parent, rank);
        if self.inners[up.parent as usize].count > FAN {
            self.split_inner(up.parent);
        }
    }

    fn split_inner(&mut self, index: u32) {
        if index == self.root {
            let mut root = Inner::new(false);
            let old = &self.inners[index as usize];
            root.stops = old.stops.clone();
            (root.sizes[0], root.children[0], root.count) = (sum(old.sizes.iter().copied()), index, 1);
            self.root = self.inners.len() as u32;
            self.inners.push(root);
            self.adopt(self.root, 0);
        }
        let old = &mut self.inners[index as usize];
        let mut new = Inner { stops: old.stops.clone(), ..Inner::new(old.above_leaves) };
        let half = old.count / 2;
        (new.count, old.count) = (old.count - half, half);
        new.sizes[..new.count].swap_with_slice(&mut old.sizes[half..]);
        new.children[..new.count].swap_with_slice(&mut old.children[half..]);
        let (up, size, added) = (old.up, sum(new.sizes.iter().copied()), self.inners.len() as u32);
        self.inners.push_snug(new);
        self.adopt(added, 0);
        self.add_sibling(up, added, size);
    }

    /// Points a node's children, from `first` on, back at it.
    fn adopt(&mut self, parent: u32, first: usize) {
        let Inner { children, count, above_leaves, .. } = self.inners[parent as usize];
        for (rank, &child) in children.iter().enumerate().take(count).skip(first) {
            let up =
                if above_leaves { &mut self.leaves[child as usize].up } else { &mut self.inners[child as usize].up };
            *up = Up { parent, rank: rank as u32 };
        }
    }

    pub fn assert_invariants(&self) {
        let (mut before, mut last_order) = (Size::default(), None);
        for at in std::iter::successors(self.first(), |at| self.next(*at)) {
            let fragment = self.get(at);
            assert!(!fragment.slots.is_empty());
            assert!(fragment.slots.each().all(|slot| self.homes.get(slot) == at.leaf));
            assert_eq!(self.position(at), before);
            assert!(last_order < Some(self.order(at)));
            (before, last_order) = (before + fragment.size(), Some(self.order(at)));
        }
        assert_eq!(before, self.size);
    }
}

/// Grows a leaf in small steps, since doubling would leave most leaves half empty.
#[inline]
pub(super) fn insert_fragment(fragments: &mut EcoVec<Fragment>, index: usize, fragment: Fragment) {
    if fragments.len() == fragments.capacity() {
        leave_room(fragments, 6.max(fragments.len() / 8));
    }
    fragments.insert(index, fragment);
}

/// Merges all like neighbours in a part of a leaf.
pub(super) fn join_fragments(fragments: &mut EcoVec<Fragment>, part: std::ops::Range<usize>) {
    let (all, mut last) = (fragments.make_mut(), part.start);
    for index in part.start + 1..part.end {
        let next = all[index];
        if !all[last].join(next) {
            last += 1;
            all[last] = next;
        }
    }
    all.copy_within(part.end.., last + 1);
    let len = all.len() - (part.end - (last + 1));
    fragments.truncate(len);
}
