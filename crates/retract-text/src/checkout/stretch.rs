//! Walks the document in shown order, hidden text included, in stretches whose slots need no telling apart.

use std::ops::Range;

use smallvec::SmallVec;

use super::{Cursor, Form, Fragment, MarkKind, MarkList, Marks, Standing, View};
use crate::Size;
use crate::history::History;
use crate::local::{Op, Ops, Slot, Slots, Span};

/// Some operations and the slots that they wrote, both in order.
#[derive(Clone, Debug, Default)]
pub(crate) struct OpSet {
    pub ops: SmallVec<[Ops; 1]>,
    pub written: SmallVec<[Slots; 1]>,
}

/// Whether `spans` hold a number, and the numbers around it for which that is the same.
#[inline(always)]
fn locate<const OF_OPS: bool>(spans: &[Span<OF_OPS>], chain: u32, number: u32) -> (bool, Range<u32>) {
    match *spans {
        [] => (false, 0..u32::MAX),
        [only] if only.chain != chain => (false, 0..u32::MAX),
        [only] if number < only.start => (false, 0..only.start),
        [only] if number < only.end => (true, only.start..only.end),
        [only] => (false, only.end..u32::MAX),
        _ => locate_among_many(spans, chain, number),
    }
}

fn locate_among_many<const OF_OPS: bool>(spans: &[Span<OF_OPS>], chain: u32, number: u32) -> (bool, Range<u32>) {
    let index = spans.partition_point(|span| (span.chain, span.end) <= (chain, number));
    let next = spans.get(index).filter(|span| span.chain == chain);
    if let Some(span) = next.filter(|span| span.start <= number) {
        return (true, span.start..span.end);
    }
    let before = spans[..index].last().filter(|span| span.chain == chain);
    (false, before.map_or(0, |span| span.end)..next.map_or(u32::MAX, |span| span.start))
}

impl OpSet {
    #[allow(clippy::declare_interior_mutable_const)]
    pub const EMPTY: Self = Self { ops: SmallVec::new_const(), written: SmallVec::new_const() };

    pub fn new(history: &History, ops: impl IntoIterator<Item = Ops>) -> Self {
        let ops = Ops::normalize(ops);
        Self { written: Slots::normalize(ops.iter().map(|&ops| history.written(ops))), ops }
    }

    /// A set that has no operations, and has "written" just these slots.
    pub fn of_slots(slots: impl IntoIterator<Item = Slots>) -> Self {
        Self { written: Slots::normalize(slots), ..Self::default() }
    }

    /// The parts of `slots` that it did not write.
    pub fn others(&self, mut slots: Slots) -> impl Iterator<Item = Slots> {
        let parts = std::iter::from_fn(move || {
            let (written, same) = (!slots.is_empty()).then(|| locate(&self.written, slots.chain, slots.start))?;
            let part = Slots { end: same.end.min(slots.end), ..slots };
            slots.start = part.end;
            Some((!written).then_some(part))
        });
        parts.flatten()
    }

    #[inline]
    pub fn holds(&self, op: Op) -> bool {
        locate(&self.ops, op.chain, op.seq).0
    }

    #[inline]
    pub fn wrote(&self, slot: Slot) -> bool {
        locate(&self.written, slot.chain, slot.n).0
    }
}

/// The place before slot `n` of a fragment, or its end.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Point {
    pub at: Cursor,
    pub n: u32,
}

/// Slots of one fragment whose writers, and whose markers mark by mark, agree in standing and in being in a set.
///
/// Where stretches end depends on the order in which changes arrived. Whatever is written into a change or a report
/// must come out the same however they are cut.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Stretch {
    pub at: Cursor,
    pub slots: Slots,
    pub marks: MarkList,
    pub visible: bool,
    pub form: Form,
    pub writer: Standing,
    /// The set wrote it.
    pub written: bool,
}

impl Stretch {
    pub fn start(&self) -> Point {
        Point { at: self.at, n: self.slots.start }
    }

    pub fn end(&self) -> Point {
        Point { at: self.at, n: self.slots.end }
    }
}

impl<'v> View<'v> {
    /// Where the marks of a fragment's first slot cease to agree in standing and in being among `ops`, or else `end`.
    #[inline(always)]
    pub(super) fn even_end(&self, fragment: &Fragment, end: u32, ops: &[Ops]) -> u32 {
        let (start, mut end) = (fragment.slots.start, end.min(fragment.slots.end));
        if end > start + 1 {
            // A digest leaves out a mark of a row of erasures only for a single slot.
            for mark in self.marks.live(fragment.marks()).filter(|mark| mark.step != 0) {
                let Op { chain, seq } = mark.op(start);
                let (same, listed) = (self.standings[chain as usize].at(seq).1, locate(ops, chain, seq).1);
                let len =
                    if mark.step > 0 { same.end.min(listed.end) - seq } else { seq - same.start.max(listed.start) + 1 };
                end = end.min(start.saturating_add(len));
            }
        }
        end
    }

    /// The longest stretch at the start of `slots`, whose first is in the fragment at `at`.
    #[inline(always)]
    pub(crate) fn stretch(&self, at: Cursor, slots: Slots, set: &OpSet) -> Stretch {
        self.stretch_of((at, self.tree.get(at)), slots, set)
    }

    #[inline(always)]
    fn stretch_of(&self, (at, fragment): (Cursor, Fragment), mut slots: Slots, set: &OpSet) -> Stretch {
        slots.end = slots.end.min(fragment.slots.end);
        // Text that shows without a keep has its writer in effect. A soft space may only be held as it was.
        let (writer, same) = match fragment.visible() && fragment.marks() == 0 && fragment.form() == Form::Text {
            true => (Standing::InEffect, 0..u32::MAX),
            false => self.standings[slots.chain as usize].at_char(slots.start),
        };
        let (written, listed) = locate(&set.written, slots.chain, slots.start);
        let end = self.even_end(&Fragment { slots, ..fragment }, same.end.min(listed.end), &set.ops);
        let (marks, visible) = (fragment.marks(), fragment.visible());
        Stretch { at, slots: Slots { end, ..slots }, marks, visible, form: fragment.form(), writer, written }
    }

    /// Some slots as stretches, in the order in which they were written.
    pub(crate) fn stretches_in(self, mut slots: Slots, set: &'v OpSet) -> impl Iterator<Item = Stretch> + 'v {
        std::iter::from_fn(move || {
            let stretch = (!slots.is_empty()).then(|| self.stretch(self.tree.find(slots.first()), slots, set))?;
            slots.start = stretch.slots.end;
            Some(stretch)
        })
    }

    /// The next stretch that is not absent.
    #[inline(always)]
    pub(crate) fn stretch_after(&self, Point { mut at, mut n }: Point, set: &OpSet) -> Option<Stretch> {
        let mut own = self.tree.get(at);
        if n >= own.slots.end || n >= self.standings[own.slots.chain as usize].cut_char {
            (at, own) = self.neighbour(at, &own, true)?;
            n = own.slots.start;
        }
        Some(self.stretch_of((at, own), Slots { start: n, ..own.slots }, set))
    }

    /// The previous stretch that is not absent.
    #[inline(always)]
    pub(crate) fn stretch_before(&self, Point { mut at, mut n }: Point, set: &OpSet) -> Option<Stretch> {
        let mut own = self.tree.get(at);
        if n <= own.slots.start || own.slots.start >= self.standings[own.slots.chain as usize].cut_char {
            ((at, own), n) = (self.neighbour(at, &own, false)?, u32::MAX);
        }
        Some(self.last_stretch((at, own), n, set))
    }

    /// The last stretch of a fragment before its slot `n`.
    #[inline(always)]
    fn last_stretch(&self, (at, own): (Cursor, Fragment), n: u32, set: &OpSet) -> Stretch {
        let end = n.min(own.slots.end).min(self.standings[own.slots.chain as usize].cut_char);
        let mut rest = Slots { end, ..own.slots };
        loop {
            let stretch = self.stretch_of((at, own), rest, set);
            if stretch.slots.end == end {
                return stretch;
            }
            rest.start = stretch.slots.end;
        }
    }

    /// The nearest stretch that shows on one side of a point, unless that takes a search.
    #[inline]
    pub(crate) fn shown_near(&self, Point { at, n }: Point, forward: bool) -> Option<Stretch> {
        let (own, nobody) = (self.tree.get(at), OpSet::EMPTY);
        let (found, n) = match own.form() {
            Form::Marker => return None,
            _ if own.visible() && (if forward { n < own.slots.end } else { n > own.slots.start }) => ((at, own), n),
            _ => (self.tree.shown_in_leaf(at, forward)?, if forward { 0 } else { u32::MAX }),
        };
        Some(match forward {
            true => self.stretch_of(found, Slots { start: n.max(found.1.slots.start), ..found.1.slots }, &nobody),
            false => self.last_stretch(found, n, &nobody),
        })
    }

    /// The slot directly on one side of a point, if that is text which shows, in the same leaf, and no marker is passed.
    #[inline]
    pub(crate) fn shown_next_to(&self, Point { at, n }: Point, forward: bool) -> Option<Slot> {
        let own = Some(self.tree.get(at)).filter(|own| own.form() != Form::Marker)?;
        let (one, n) = match forward {
            true if n < own.slots.end => (own, n),
            false if n > own.slots.start => (own, n - 1),
            true => self.tree.in_leaf_beside(at, true).map(|(_, one)| (one, one.slots.start))?,
            false => self.tree.in_leaf_beside(at, false).map(|(_, one)| (one, one.slots.end - 1))?,
        };
        (one.visible() && one.form() == Form::Text).then_some(Slot { chain: one.slots.chain, n })
    }

    /// The stretches from a point on, forwards or backwards.
    pub(crate) fn stretches(self, from: Point, forward: bool, set: &'v OpSet) -> impl Iterator<Item = Stretch> + 'v {
        let mut point = from;
        std::iter::from_fn(move || {
            let stretch = if forward { self.stretch_after(point, set) } else { self.stretch_before(point, set) }?;
            point = if forward { stretch.end() } else { stretch.start() };
            Some(stretch)
        })
    }

    /// Whether an operation of the set marks a stretch in this way, whatever its standing.
    #[inline]
    pub(crate) fn marked_by(&self, stretch: &Stretch, kind: MarkKind, set: &OpSet) -> bool {
        self.marks.of_kind(stretch.marks, stretch.slots.start, kind).any(|op| set.holds(op))
    }

    /// Whether a slot would show if, of the marks that act, just those did that `acts` accepts.
    pub(crate) fn shows_if(&self, slot: Slot, marks: MarkList, acts: impl Fn(MarkKind, Op) -> bool) -> bool {
        // A writer is in effect on the same terms as a deleter.
        Marks::shows_with(self.marks.live(marks), slot.n, acts(MarkKind::Delete, self.history.writer(slot)), acts)
    }
}

/// Passing this many fragments costs about as much as finding one from scratch.
const LOOK_AHEAD: usize = 16;

impl<'v> View<'v> {
    #[inline]
    pub(crate) fn fragment(&self, at: Cursor) -> Fragment {
        self.tree.get(at)
    }

    /// The fragment that holds a slot, and the size of the text before it. Edits mostly move forwards, so it tends to
    /// be just after the `last` one, where it is found without climbing the tree.
    #[inline]
    pub(crate) fn locate(&self, slot: Slot, mut last: Option<(Cursor, Size)>) -> (Cursor, Size) {
        for _ in 0..LOOK_AHEAD {
            let Some((cursor, before)) = last else { break };
            let fragment = self.tree.get(cursor);
            if fragment.holds(slot) {
                return (cursor, before);
            }
            last = self.next(cursor).map(|next| (next, before + fragment.size()));
        }
        let at = self.point_before(slot).at;
        (at, self.offset_of(Point { at, n: self.tree.get(at).slots.start }))
    }

    /// The fragments of a range of the text, cut to it, with all the hidden ones in it and at its ends. Absent ones too.
    pub(crate) fn fragments_in(self, text: Range<u32>) -> impl Iterator<Item = (Cursor, Fragment)> + 'v {
        let before = text.start.checked_sub(1).map(|offset| self.slot_at(offset).1);
        self.fragments_from(before.map(|it| Point { n: it.n + 1, ..it }).or(self.start()), text.len() as u32)
    }

    /// The same from a place on, for as many characters as are `left`.
    pub(crate) fn fragments_from(
        self,
        mut point: Option<Point>,
        mut left: u32,
    ) -> impl Iterator<Item = (Cursor, Fragment)> + 'v {
        std::iter::from_fn(move || {
            loop {
                let Point { at, n } = point?;
                let mut fragment = self.tree.get(at);
                fragment.slots.start = n.max(fragment.slots.start);
                point = self.next(at).map(|at| Point { at, n: 0 });
                if fragment.size().chars > left {
                    point = None;
                    if fragment.visible() {
                        fragment.slots.end = fragment.slots.start + left;
                    }
                }
                left -= fragment.size().chars;
                if !fragment.slots.is_empty() {
                    return Some((at, fragment));
                }
            }
        })
    }

    /// The characters that show from an offset on, forwards or backwards.
    pub(crate) fn chars_from(self, mut offset: u32, forward: bool) -> impl Iterator<Item = char> + 'v {
        let mut rest = Slots { chain: 0, start: 0, end: 0 };
        std::iter::from_fn(move || {
            if rest.is_empty() {
                let next = if forward { Some(offset) } else { offset.checked_sub(1) };
                let (slot, point) = self.slot_at(next.filter(|&next| next < self.size().chars)?);
                rest = self.tree.get(point.at).slots;
                rest = if forward { Slots { start: slot.n, ..rest } } else { Slots { end: slot.n + 1, ..rest } };
                offset = if forward { offset + rest.len() } else { offset - rest.len() };
            }
            let slot = if forward { rest.first() } else { rest.last() };
            if forward {
                rest.start += 1
            } else {
                rest.end -= 1
            }
            Some(self.history.char(slot))
        })
    }
}
