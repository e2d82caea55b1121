//! The unit that the tree stores.

use super::marks::MarkList;
use crate::Size;
use crate::local::{Slot, Slots};

/// Neighbouring slots that one chain wrote in a row and that are alike in every other way.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Fragment {
    pub slots: Slots,
    /// The marks, above three flags and the form.
    pub meta: u32,
}

/// What a slot is. Only text comes in fragments of more than one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Form {
    Text,
    /// A place that a move names. It never shows.
    Marker,
    /// A soft space that is hidden or kept, like any other character.
    Soft,
    /// A soft space that shows if its neighbours would touch.
    Ready,
}

impl Fragment {
    const FORM: u32 = 3 << 3;
    pub const VISIBLE: u32 = 1;
    /// Each character takes two UTF-16 units.
    pub const WIDE: u32 = 2;
    /// Its last slot has a right child, so text that follows it has siblings to be sorted among.
    pub const HAS_RIGHT: u32 = 4;
    pub const FLAG_BITS: u32 = 5;

    #[inline(always)]
    pub fn form(&self) -> Form {
        match self.meta >> 3 & 3 {
            0 => Form::Text,
            1 => Form::Marker,
            2 => Form::Soft,
            _ => Form::Ready,
        }
    }

    #[inline(always)]
    pub fn is_ready(&self) -> bool {
        self.meta & Self::FORM == Self::FORM
    }

    /// It shows, whatever its neighbours are.
    #[inline(always)]
    pub fn is_hard(&self) -> bool {
        self.visible() && !self.is_ready()
    }

    /// It is hidden, and what follows it in slot order also shows after it.
    #[inline(always)]
    pub fn is_in_gap(&self) -> bool {
        !self.visible() && self.meta & Self::FORM != (Form::Marker as u32) << 3
    }

    pub fn set_form(&mut self, form: Form) {
        self.meta = self.meta & !Self::FORM | (form as u32) << 3;
    }

    pub fn has(&self, flag: u32) -> bool {
        self.meta & flag != 0
    }

    pub fn set(&mut self, flag: u32, on: bool) {
        self.meta = if on { self.meta | flag } else { self.meta & !flag };
    }

    pub fn visible(&self) -> bool {
        self.has(Self::VISIBLE)
    }

    pub fn flags(&self) -> u32 {
        self.meta & ((1 << Self::FLAG_BITS) - 1)
    }

    pub fn marks(&self) -> MarkList {
        self.meta >> Self::FLAG_BITS
    }

    pub fn set_marks(&mut self, marks: MarkList) {
        self.meta = self.flags() | marks << Self::FLAG_BITS;
    }

    /// The size of `chars` of its characters.
    pub fn measure(&self, chars: u32) -> Size {
        Size { chars, utf16: chars << u32::from(self.has(Self::WIDE)) }
    }

    /// What it adds to the text.
    #[inline]
    pub fn size(&self) -> Size {
        self.measure(self.slots.len() * (self.meta & Self::VISIBLE))
    }

    #[inline]
    pub fn holds(&self, slot: Slot) -> bool {
        self.slots.chain == slot.chain && slot.n.wrapping_sub(self.slots.start) < self.slots.len()
    }

    #[inline]
    pub fn join(&mut self, next: Self) -> bool {
        let joins = self.joins(&next);
        if joins {
            (self.slots.end, self.meta) = (next.slots.end, next.meta);
        }
        joins
    }

    #[inline]
    pub fn joins(&self, next: &Self) -> bool {
        // A slot that leans can follow the one written before it without descending from that.
        self.slots.end == next.slots.start
            && self.has(Self::HAS_RIGHT)
            && self.slots.chain == next.slots.chain
            && (self.meta ^ next.meta) & !Self::HAS_RIGHT == 0
            && self.meta & Self::FORM == 0
    }

    /// Keeps the slots before `n`, and returns the rest.
    #[inline]
    pub fn split_off(&mut self, n: u32) -> Self {
        let rest = Self { slots: Slots { start: n, ..self.slots }, meta: self.meta };
        self.slots.end = n;
        self.set(Self::HAS_RIGHT, true);
        rest
    }
}
