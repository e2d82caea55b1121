//! Passes text that is of no interest to a reader, at less cost than looking at each of its stretches.

use std::ops::RangeInclusive;

use rustc_hash::FxHashMap;

use super::{Cursor, Form, Fragment, Point, View};
use crate::local::Slots;

impl<'v> View<'v> {
    /// What shows from an offset on, forwards or backwards, fragment by fragment.
    #[inline]
    pub fn shown_from(self, mut offset: u32, forward: bool) -> impl Iterator<Item = (Cursor, Slots)> + 'v {
        let mut last = None;
        std::iter::from_fn(move || {
            let near = last.and_then(|at| self.tree.shown_nearby(at, forward)).map(|(at, it)| (at, it.slots));
            let (at, slots) = near.or_else(|| {
                let next = if forward { Some(offset) } else { offset.checked_sub(1) };
                let Point { at, n } = self.slot_at(next.filter(|&next| next < self.size().chars)?).1;
                let all = self.tree.get(at).slots;
                Some((at, if forward { Slots { start: n, ..all } } else { Slots { end: n + 1, ..all } }))
            })?;
            (last, offset) = (Some(at), if forward { offset + slots.len() } else { offset - slots.len() });
            Some((at, slots))
        })
    }

    /// The place beyond the fragments on one side of a point that pass a test, up to a marker.
    #[inline]
    pub fn past(self, from: Point, forward: bool, mut passes: impl FnMut(&Fragment) -> bool) -> Point {
        let own = self.tree.get(from.at);
        if if forward { from.n < own.slots.end } else { from.n > own.slots.start || own.form() == Form::Marker } {
            return from;
        }
        let at = self.tree.pass(from.at, forward, |it| it.form() != Form::Marker && passes(it));
        let slots = self.tree.get(at).slots;
        Point { at, n: if forward { slots.end } else { slots.start } }
    }

    /// Some slots without those whose whole leaf lies outside a range of offsets.
    pub fn parts_that_may_lie_in(self, all: impl Iterator<Item = Slots>, text: RangeInclusive<u32>) -> Vec<Slots> {
        let (mut parts, mut meets) = (Vec::new(), FxHashMap::default());
        let may_meet = |leaf| {
            self.tree.whole_leaf(leaf).is_none_or(|(at, size)| {
                let start = self.offset_of(Point { at, n: self.tree.get(at).slots.start }).chars;
                start <= *text.end() && *text.start() <= start + size.chars
            })
        };
        for slots in all {
            self.tree.each_part(slots, |leaf, part| {
                parts.extend(meets.entry(leaf).or_insert_with(|| may_meet(leaf)).then_some(part));
            });
        }
        parts
    }
}
