//! Edits write no soft space beside an imported blank, so the revert of an import sets apart the words that outlast it.

use super::gaps::origins_after;
use super::sight::NOBODY;
use crate::Document;
use crate::change::Role;
use crate::checkout::{View, Watch, would_touch};
use crate::local::{Operation, Slot, Target};

impl Document {
    /// The soft spaces that a revert of these targets has to write.
    pub(crate) fn spaces_for_import(&mut self, targets: &[Target]) -> Vec<Operation<'static>> {
        if targets.iter().all(|target| self.history.run(target.run).opening.role != Role::Import) {
            return Vec::new();
        }
        self.present.suppose(&self.history, targets, &[], &mut Watch::Nothing);
        let seams = seams(self.view());
        self.present.suppose(&self.history, &[], targets, &mut Watch::Nothing);
        let view = self.view();
        let separator = |(left, right): (Slot, Slot)| {
            let between = view.stretches(view.point_after(left), true, NOBODY).filter(|stretch| stretch.visible);
            let mut slots = between.flat_map(|stretch| stretch.slots.each()).take_while(|&slot| slot != right);
            slots.find(|&slot| view.history.char(slot).is_whitespace())
        };
        // After a blank, a space does not show once the import is back.
        let blanks = seams.into_iter().filter_map(separator);
        blanks.map(|blank| Operation::soft_space(origins_after(view, Some(blank), false))).collect()
    }
}

/// The characters that touch across hidden text.
fn seams(view: View) -> Vec<(Slot, Slot)> {
    let shown =
        view.start().into_iter().flat_map(|start| view.stretches(start, true, NOBODY)).filter(|one| one.visible);
    let mut last = None;
    let pairs = shown.filter_map(|stretch| Some((last.replace(stretch.slots.last())?, stretch.slots.first())));
    pairs.filter(|&(left, right)| would_touch(view.history.char(left), view.history.char(right))).collect()
}
