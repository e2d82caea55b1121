//! What hidden slots mean to an editor.

use smallvec::SmallVec;

use crate::checkout::{Form, MarkKind, MarkList, OpSet, Standing, Stretch, View};
use crate::local::{ChainIx, Op, Slot, Slots};

pub(super) static NOBODY: &OpSet = &{ OpSet::EMPTY };

impl<'a> View<'a> {
    /// The operations in effect that delete slot `n` of a fragment, and whose deletion is not mended.
    #[inline]
    pub(super) fn cutters(self, marks: MarkList, n: u32) -> impl Iterator<Item = Op> + Clone + 'a {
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
