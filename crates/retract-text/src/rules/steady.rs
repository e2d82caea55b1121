//! The last word on soft spaces: whatever an edit has stirred, however far from itself, shows as it did.
//!
//! The pins of `spaces.rs` see only a window. A claim that is released there can have held slots beyond it.

use super::claim::Claim;
use crate::checkout::SoftGap;
use crate::draft::Draft;
use crate::local::{Aside, Slot, Slots};

/// Keeps the soft spaces that show in each gap, or if none does, covers all that could.
pub(crate) fn pin_gaps(draft: &mut Draft, gaps: &[SoftGap]) {
    for gap in gaps {
        let (view, mut claim) = (draft.view(), Claim::new(Aside::Pin));
        let at = |slot: Slot| view.point_before(slot).at;
        for slot in gap.shown.iter().copied().map(Slots::first) {
            claim.keep(draft.sight(), slot, view.fragment(at(slot)).marks(), true);
        }
        let first = gap.wanted.filter(|_| gap.shown.is_empty());
        std::iter::successors(first, |soft| view.first_ready(at(soft.first()))).for_each(|soft| claim.cover(soft));
        draft.claim([claim]);
    }
}
