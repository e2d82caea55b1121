//! The one door between offsets and slots. Everything here is in shown order.

use std::ops::{Deref, Range};

use super::{Checkout, Cursor, Fragment, Point};
use crate::history::History;
use crate::local::{Slot, Slots};
use crate::{Size, Unit};

/// A checkout with its history, to be read.
#[derive(Clone, Copy)]
pub(crate) struct View<'a> {
    pub history: &'a History,
    checkout: &'a Checkout,
}

impl Deref for View<'_> {
    type Target = Checkout;

    #[inline(always)]
    fn deref(&self) -> &Checkout {
        self.checkout
    }
}

impl<'a> View<'a> {
    #[inline(always)]
    pub(super) fn new(history: &'a History, checkout: &'a Checkout) -> Self {
        Self { history, checkout }
    }

    #[inline(always)]
    pub fn marks(self) -> &'a super::Marks {
        &self.checkout.marks
    }

    #[inline(always)]
    pub(super) fn next(&self, at: Cursor) -> Option<Cursor> {
        self.tree.next(at)
    }

    #[inline(always)]
    pub(super) fn prev(&self, at: Cursor) -> Option<Cursor> {
        self.tree.prev(at)
    }

    /// Every fragment that shows.
    pub fn visible(self) -> impl Iterator<Item = Fragment> + 'a {
        self.checkout.tree.fragments().filter(Fragment::visible)
    }

    /// The place before all slots. `None` if there are none.
    pub fn start(&self) -> Option<Point> {
        self.tree.first().map(|at| Point { at, n: self.tree.get(at).slots.start })
    }

    /// The place after all slots.
    pub fn end(&self) -> Option<Point> {
        self.tree.last().map(|at| Point { at, n: self.tree.get(at).slots.end })
    }

    /// The character at `offset`, which must be inside the text, and the place before it.
    #[inline(always)]
    pub fn slot_at(&self, offset: u32) -> (Slot, Point) {
        let (at, slot) = self.tree.slot_at(offset);
        (slot, Point { at, n: slot.n })
    }

    #[inline]
    pub fn point_before(&self, slot: Slot) -> Point {
        Point { at: self.tree.find(slot), n: slot.n }
    }

    #[inline]
    pub fn point_after(&self, slot: Slot) -> Point {
        Point { at: self.tree.find(slot), n: slot.n + 1 }
    }

    /// The size of the text before a place.
    #[inline]
    pub fn offset_of(&self, point: Point) -> Size {
        self.tree.position_in(point.at, point.n)
    }

    /// A key that sorts places, hidden or not.
    pub fn order(&self, point: Point) -> impl Ord + Copy + use<> {
        (self.tree.order(point.at), point.n)
    }

    pub fn text(&self) -> String {
        let mut text = String::with_capacity(self.size().chars as usize);
        self.visible().for_each(|fragment| self.history.spell(fragment.slots, &mut text));
        text
    }

    /// A stretch of the text, by scalar offsets, clamped to its end.
    pub fn slice(&self, range: Range<usize>) -> String {
        let [start, end] = [range.start, range.end].map(|offset| offset.min(self.size().chars as usize) as u32);
        let mut text = String::new();
        self.each_visible(start..end, |slots| self.history.spell(slots, &mut text));
        text
    }

    /// The slots of a range of the text, fragment by fragment. Hidden text in between is jumped over.
    #[inline]
    pub fn each_visible(&self, Range { mut start, end }: Range<u32>, mut visit: impl FnMut(Slots)) {
        let mut last = None;
        while start < end {
            let next = last.and_then(|at| self.next(at)).filter(|&at| self.tree.get(at).visible());
            let (at, first) = next.map_or_else(|| self.tree.slot_at(start), |at| (at, self.tree.get(at).slots.first()));
            let len = (self.tree.get(at).slots.end - first.n).min(end - start);
            visit(Slots { chain: first.chain, start: first.n, end: first.n + len });
            (last, start) = (Some(at), start + len);
        }
    }

    /// An offset within the text or at its end, in characters. `None` if it is inside a surrogate pair.
    #[inline(always)]
    pub fn scalar_offset(&self, offset: u32, unit: Unit) -> Option<u32> {
        let size = self.size();
        if unit == Unit::Scalar || size.chars == size.utf16 { Some(offset) } else { self.offset_among_pairs(offset) }
    }

    fn offset_among_pairs(&self, offset: u32) -> Option<u32> {
        let size = self.size();
        if offset == size.utf16 {
            return Some(size.chars);
        }
        let (at, before) = self.tree.seek(offset, Unit::Utf16);
        let (inside, width) = (offset - before.utf16, self.tree.get(at).measure(1).utf16);
        inside.is_multiple_of(width).then_some(before.chars + inside / width)
    }
}
