//! The one door between offsets and slots. Everything here is in shown order.

use std::ops::{Deref, Range};

use super::pieces::Pieces;
use super::{Checkout, Cursor, Form, Fragment, Point};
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
        self.tree.next(at).map(|next| self.entered(next))
    }

    /// What shows next, for a walk that has come to a fragment from the one before it in slot order.
    #[inline(always)]
    fn entered(&self, at: Cursor) -> Cursor {
        match self.pieces() {
            Some(pieces) if self.tree.get(at).form() == Form::Marker => self.after_piece(pieces, at),
            _ => at,
        }
    }

    /// The start of the piece that shows after the one that ends at a marker.
    fn after_piece(&self, pieces: &Pieces, marker: Cursor) -> Cursor {
        let own = self.tree.piece_of(marker);
        let next = pieces.shown()[pieces.rank(own - 1) as usize + 1];
        if next == own { marker } else { self.tree.find(pieces.marker(next)) }
    }

    /// The marker that ends the piece that shows before the one that starts at a marker.
    fn before_piece(&self, pieces: &Pieces, marker: Cursor) -> Cursor {
        let own = self.tree.piece_of(marker);
        let last = pieces.shown()[pieces.rank(own) as usize - 1];
        if last + 1 == own { marker } else { self.tree.find(pieces.marker(last + 1)) }
    }

    #[inline(always)]
    pub(super) fn prev(&self, at: Cursor) -> Option<Cursor> {
        match self.pieces() {
            Some(pieces) if self.tree.get(at).form() == Form::Marker => self.tree.prev(self.before_piece(pieces, at)),
            _ => self.tree.prev(at),
        }
    }

    /// Every fragment that shows.
    pub fn visible(self) -> impl Iterator<Item = Fragment> + 'a {
        let (tree, pieces) = (&self.checkout.tree, self.checkout.pieces());
        let with_text = pieces.map_or(&[0][..], Pieces::shown).iter().copied();
        let with_text = with_text.filter(move |&piece| pieces.is_none_or(|pieces| pieces.size(piece).chars > 0));
        let piece = move |piece: u32| {
            let marker = pieces.filter(|_| piece > 0).map(|pieces| tree.find(pieces.marker(piece)));
            tree.fragments_after(marker).take_while(|fragment| fragment.form() != Form::Marker)
        };
        with_text.flat_map(piece).filter(Fragment::visible)
    }

    /// The place before all slots. `None` if there are none.
    pub fn start(&self) -> Option<Point> {
        self.tree.first().map(|at| self.entered(at)).map(|at| Point { at, n: self.tree.get(at).slots.start })
    }

    /// The place after all slots.
    pub fn end(&self) -> Option<Point> {
        self.tree.last().map(|at| Point { at, n: self.tree.get(at).slots.end })
    }

    /// The character at `offset`, which must be inside the text, and the place before it.
    #[inline(always)]
    pub fn slot_at(&self, offset: u32) -> (Slot, Point) {
        let (at, before) = self.seek(offset, Unit::Scalar);
        let slots = self.tree.get(at).slots;
        let n = slots.start + (offset - before.chars);
        (Slot { chain: slots.chain, n }, Point { at, n })
    }

    /// The fragment that holds an offset inside the text, and the size of the text before it.
    #[inline(always)]
    fn seek(&self, offset: u32, unit: Unit) -> (Cursor, Size) {
        let starts = self.pieces().map_or_else(Default::default, |pieces| pieces.seek(offset, unit));
        let (at, before) = self.tree.seek(offset - starts.shown.get(unit) + starts.in_slots.get(unit), unit);
        (at, before - starts.in_slots + starts.shown)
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
        let starts = self.pieces().map_or_else(Default::default, |pieces| pieces.starts(self.tree.piece_of(point.at)));
        self.tree.position_in(point.at, point.n) - starts.in_slots + starts.shown
    }

    /// A key that sorts places, hidden or not.
    pub fn order(&self, point: Point) -> impl Ord + Copy + use<> {
        let rank = self.pieces().map_or(0, |pieces| pieces.rank(self.tree.piece_of(point.at)));
        (self.tree.order(point.at) | u128::from(rank) << 96, point.n)
    }

    /// The first slot that is not absent after a slot, or at the very start, in slot order. Origins are about that order.
    #[inline]
    pub fn successor(&self, left: Option<Slot>) -> Option<Slot> {
        let mut at = left.map_or_else(|| self.tree.first(), |left| Some(self.tree.find(left)))?;
        let mut n = left.map_or(0, |left| left.n + 1);
        loop {
            let slots = self.tree.get(at).slots;
            if n.max(slots.start) < slots.end.min(self.standings[slots.chain as usize].cut_char) {
                return Some(Slot { chain: slots.chain, n: n.max(slots.start) });
            }
            (at, n) = (if self.has_moves() { self.tree.next(at) } else { self.beside(at, true) }?, 0);
        }
    }

    /// Whether a slot has a right child, at this version or beyond it.
    #[inline]
    pub fn has_right_child(&self, slot: Slot) -> bool {
        let fragment = self.tree.get(self.tree.find(slot));
        slot.n + 1 < fragment.slots.end || fragment.has(Fragment::HAS_RIGHT)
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
    pub fn each_visible(&self, text: Range<u32>, mut visit: impl FnMut(Slots)) {
        self.shown_in(text).for_each(|(_, slots)| visit(slots));
    }

    /// The same, each with its fragment.
    #[inline]
    pub fn shown_in(self, text: Range<u32>) -> impl Iterator<Item = (Cursor, Slots)> + 'a {
        let (mut shown, mut left) = (self.shown_from(text.start, true), text.len() as u32);
        std::iter::from_fn(move || {
            let (at, mut slots) = (left > 0).then(|| shown.next())??;
            slots.end = slots.start + slots.len().min(left);
            left -= slots.len();
            Some((at, slots))
        })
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
        let (at, before) = self.seek(offset, Unit::Utf16);
        let (inside, width) = (offset - before.utf16, self.tree.get(at).measure(1).utf16);
        inside.is_multiple_of(width).then_some(before.chars + inside / width)
    }
}
