//! What hidden slots mean to an editor.

use crate::checkout::{Form, MarkKind, MarkList, OpSet, Standing, Stretch, View};
use crate::local::{Op, RunIx, Slot, Slots};

pub(super) static NOBODY: &OpSet = &{ OpSet::EMPTY };

impl<'a> View<'a> {
    /// The operations in effect that delete slot `n` of a fragment.
    #[inline]
    pub(super) fn cutters(self, marks: MarkList, n: u32) -> impl Iterator<Item = Op> + Clone + 'a {
        let all = self.marks().live_of_kind(marks, n, MarkKind::Delete);
        all.filter(move |&op| self.standing(op) == Standing::InEffect)
    }

    /// Whether no revert or undo can show a hidden stretch: it is not text, or its own writer took it out again.
    #[inline]
    pub(super) fn is_gone(self, stretch: &Stretch) -> bool {
        let run = |chain| -> RunIx { self.history.chain(chain).run };
        let erases = |op: Op| run(op.chain) == run(stretch.slots.chain) && self.standing(op) == stretch.writer;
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
