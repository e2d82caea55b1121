//! What hidden slots mean to an editor.

use smallvec::SmallVec;

use crate::checkout::{Form, Fragment, Mark, MarkKind, MarkList, OpSet, Standing, Stretch, View};
use crate::local::{ChainIx, Op, Slot, Slots};

pub(super) static NOBODY: &OpSet = &{ OpSet::EMPTY };

impl<'a> View<'a> {
    /// The operations in effect that delete slot `n` of a fragment, and whose deletion is not mended.
    #[inline]
    pub(super) fn cutters(self, marks: MarkList, n: u32) -> smallvec::IntoIter<[Op; 2]> {
        // A mend is newer than the deletion that it excuses, so it comes first in the list.
        let (mut cutters, mut excused, mut settled) = (SmallVec::<[Op; 2]>::new(), SmallVec::<[Op; 2]>::new(), 0);
        for mark in self.marks().live(marks) {
            let op = mark.op(n);
            match (mark.kind, self.standing(op) == Standing::InEffect) {
                (MarkKind::Excuse, _) => excused.push(op),
                (MarkKind::Keep, true) => settled = excused.len(),
                (MarkKind::Keep, false) => excused.truncate(settled),
                (MarkKind::Delete, true) if !excused.iter().rev().any(|&it| it == op) => cutters.push(op),
                _ => {}
            }
        }
        cutters.into_iter()
    }

    /// Whether all that has happened to a fragment is that its own writer has erased it.
    #[inline]
    pub(super) fn is_just_erased(self, fragment: Fragment) -> bool {
        let (mut marks, Slots { chain, start, end }) = (self.marks().iter(fragment.marks()), fragment.slots);
        let erases = |mark: Mark| {
            (mark.kind, mark.chain) == (MarkKind::Delete, chain)
                && [start, end - 1].iter().all(|&n| self.standing(mark.op(n)) == Standing::InEffect)
        };
        !fragment.visible() && marks.next().is_some_and(erases) && marks.next().is_none()
    }

    #[inline]
    pub(super) fn are_one_run(self, one: ChainIx, other: ChainIx) -> bool {
        one == other || self.history.chain(one).run == self.history.chain(other).run
    }

    /// The slot that a run would write after its operation `last`, if it does not fork there.
    #[inline]
    pub(super) fn next_slot(self, last: Op) -> Slot {
        Slot { chain: last.chain, n: self.history.chain(last.chain).chars_before(last.seq + 1) }
    }

    /// Whether no revert or undo can show a hidden stretch: it is not text, or its own writer took it out again.
    #[inline]
    pub(super) fn is_gone(self, stretch: &Stretch) -> bool {
        let erases = |op: Op| self.are_one_run(op.chain, stretch.slots.chain) && self.standing(op) == stretch.writer;
        !stretch.visible
            && (stretch.form != Form::Text
                || stretch.writer == Standing::Withdrawn
                || self.marks().live_of_kind(stretch.marks, stretch.slots.start, MarkKind::Delete).any(erases))
    }

    /// Some slots as stretches, without the spaces that nobody typed.
    pub(super) fn typed_among(self, slots: Slots) -> impl Iterator<Item = Stretch> + 'a {
        let soft = OpSet::of_slots(self.history.soft_among(slots).map(Slots::from));
        let hard = Vec::from_iter(soft.others(slots).filter(|it| !it.first().is_space()));
        hard.into_iter().flat_map(move |it| self.stretches_in(it, NOBODY)).filter(|it| it.form == Form::Text)
    }

    /// The nearest slot that shows before an offset. A space that only parts two words has none.
    #[inline]
    pub(super) fn slot_left_of(self, offset: u32) -> Option<Slot> {
        (0..offset).rev().map(|at| self.slot_at(at).0).find(|slot| !slot.is_space())
    }

    /// The slots that show from an offset on.
    pub(super) fn slots_from(self, offset: u32) -> impl Iterator<Item = Slot> + 'a {
        (offset..self.size().chars).map(move |at| self.slot_at(at).0).filter(|slot| !slot.is_space())
    }
}

#[inline]
pub(super) fn in_order(slots: Slots, forward: bool) -> impl Iterator<Item = Slot> {
    (0..slots.len()).map(move |step| Slot {
        chain: slots.chain,
        n: if forward { slots.start + step } else { slots.end - 1 - step },
    })
}
