//! Walks over the slots near an edit in pieces that are the same on every replica.
//!
//! The tree's stretches are also cut by changes that the edit's base lacks, and by the order in which changes came. A
//! rule that looked at those would write other bytes for a retry on another peer.

use smallvec::SmallVec;

use super::sight::Sight;
use crate::checkout::{Mark, MarkKind, MarkList, Point, Standing, Stretch};
use crate::local::{Op, Slot, Slots};

/// Text that shows is cut at multiples of this, since a walk seldom needs much of it.
const SHOWN_A_PIECE: u32 = 32;

impl<'a> Sight<'a> {
    /// The longest stretches from a place on whose slots the same operations mark, where a row of backspaces counts as
    /// one. Their marks are to be read at their first slot, and their cursors not at all.
    ///
    /// Each comes with how many *breaks* lie on the way: places where the numbering of slots breaks off, or their marks
    /// change. That bounds a walk.
    pub fn walk(self, mut point: Point, forward: bool) -> impl Iterator<Item = (Stretch, u32)> + 'a {
        let mut next = move || {
            let mut piece = self.next_stretch(point, forward)?;
            let Slots { start, end, .. } = piece.slots;
            match (piece.visible, forward) {
                (true, true) => piece.slots.end = end.min((start + 1).next_multiple_of(SHOWN_A_PIECE)),
                (true, false) => piece.slots.start = start.max((end - 1) / SHOWN_A_PIECE * SHOWN_A_PIECE),
                (false, _) => {}
            }
            point = if forward { piece.end() } else { piece.start() };
            Some(piece)
        };
        let (mut ahead, mut breaks) = (next(), 0);
        std::iter::from_fn(move || {
            let (mut whole, mut near, passed) = (ahead?, ahead?, breaks);
            loop {
                ahead = next();
                let Some(far) = ahead else { break };
                let (left, right) = if forward { (near, far) } else { (far, near) };
                if !self.are_one(&left, &right) {
                    breaks += 1;
                    break;
                }
                if left.slots.chain != right.slots.chain || (left.visible && right.slots.start % SHOWN_A_PIECE == 0) {
                    break;
                }
                let first = if forward { whole } else { far };
                let end = whole.slots.end.max(far.slots.end);
                (whole, near) = (Stretch { slots: Slots { end, ..first.slots }, ..first }, far);
            }
            Some((whole, passed))
        })
    }

    /// The same walk, in which each piece also says whether it is only more of the one before. Such pieces are apart
    /// because a chain ends between them, and may be one on another replica. So a rule must take them as one.
    pub fn walk_on(self, from: Point, forward: bool) -> impl Iterator<Item = (Stretch, u32, bool)> + 'a {
        let mut last = None;
        self.walk(from, forward).map(move |(piece, breaks)| {
            let edge = if forward { piece.slots.start } else { piece.slots.end };
            let is_cut_anyway = piece.visible && edge.is_multiple_of(SHOWN_A_PIECE);
            (piece, breaks, last.replace(breaks) == Some(breaks) && !is_cut_anyway)
        })
    }

    /// The same walk, with those pieces together, in the order of the text.
    pub fn rows(self, from: Point, forward: bool) -> impl Iterator<Item = (SmallVec<[Stretch; 1]>, u32)> + 'a {
        let mut walk = self.walk_on(from, forward).peekable();
        std::iter::from_fn(move || {
            let (first, breaks, _) = walk.next()?;
            let rest = std::iter::from_fn(|| walk.next_if(|&(.., goes_on)| goes_on)).map(|(piece, ..)| piece);
            let mut row: SmallVec<[Stretch; 1]> = [first].into_iter().chain(rest).collect();
            if !forward {
                row.reverse();
            }
            Some((row, breaks))
        })
    }

    /// The offset of a slot, or of the gap that hides it.
    pub fn offset_of(&self, slot: Slot) -> u32 {
        self.view.offset_of(self.view.point_before(slot)).chars
    }

    pub fn shows(&self, slot: Slot) -> bool {
        self.view.fragment(self.view.point_before(slot).at).visible()
    }

    /// The marks on one slot.
    pub fn marks_of(&self, slot: Slot) -> MarkList {
        self.view.fragment(self.view.point_before(slot).at).marks()
    }

    /// Whether an operation does nothing but erase one character.
    pub fn is_erasure(&self, op: Op) -> bool {
        self.view.history.chain(op.chain).erasing_step(op.seq) != 0
    }

    /// Whether the same operations of this version mark two slots, or the next key in a row of erasures.
    pub fn are_marked_alike(&self, left: (MarkList, u32), right: (MarkList, u32)) -> bool {
        let (view, marks) = (self.view, self.view.marks());
        let are_in_a_row = |a: Op, b: Op| {
            a.seq.abs_diff(b.seq) == 1
                && self.run_of(a.chain) == self.run_of(b.chain)
                && view.standing(a) == view.standing(b)
                && self.is_erasure(a)
                && self.is_erasure(b)
        };
        let is_within = |(list, m): (MarkList, u32), (other, n): (MarkList, u32)| {
            marks.live(list).all(|mark| {
                let op = mark.op(m);
                let same_kind = || marks.live(other).filter(|twin| twin.kind == mark.kind).map(|twin: Mark| twin.op(n));
                mark.kind == MarkKind::Excuse
                    || match view.standing(op) {
                        Standing::Absent => true,
                        Standing::InEffect => false,
                        _ => view.is_dead(mark.kind, op) || (mark.kind == MarkKind::Delete && self.overlooks(op)),
                    }
                    || same_kind().any(|twin| twin == op)
                    || (mark.kind == MarkKind::Delete && same_kind().any(|twin| are_in_a_row(op, twin)))
            })
        };
        (left.0 == right.0 && marks.live(left.0).all(|mark| mark.step == 0))
            || (is_within(left, right) && is_within(right, left))
    }

    fn are_one(&self, left: &Stretch, right: &Stretch) -> bool {
        (left.visible, left.form, left.writer) == (right.visible, right.form, right.writer)
            && self.view.history.follows(left.slots, right.slots)
            && self.are_marked_alike((left.marks, left.slots.end - 1), (right.marks, right.slots.start))
    }
}
