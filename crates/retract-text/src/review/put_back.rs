//! Puts a passage's original back over whatever others have written there since.

use super::redline::Traced;
use crate::checkout::{OpSet, View};
use crate::local::{Effect, Operation, Slots};
use crate::{Document, Error, RunId, Written};

impl Document {
    /// An edit in `run` that makes a passage of the run `of` read as its `original`. It inserts nothing: it keeps the
    /// original slots against all that hides them, so any number of these made at once have the effect of one.
    pub fn put_back(&mut self, run: RunId, of: RunId, passage: &str) -> Result<Written, Error> {
        let run = self.find_edit_run(run)?;
        let traced = self
            .view()
            .traced_passages(self.find_edit_run(of)?)?
            .into_iter()
            .find(|traced| traced.passage.id == passage);
        let operation =
            self.view().putting_back(traced.ok_or(Error::BadSelection("that is not a passage of this run"))?);
        self.view().check_room(0, 1)?;
        let (allowed, footing) = (self.takes_edits(run), self.footing(run, None)?);
        self.write_one(&footing, &operation, None, allowed)
    }
}

impl View<'_> {
    fn putting_back(&self, Traced { passage, original, written }: Traced) -> Operation<'static> {
        let (mut shown, mut operation) = (Vec::new(), Operation::default());
        self.each_visible(passage.at.chars..(passage.at + passage.len).chars, |slots| shown.push(slots));
        let originals = OpSet::of_slots(original.iter().copied());
        let others = |slots, visible| {
            let stretches = self.stretches_of(slots, &originals);
            Slots::normalize(stretches.filter(|one| !one.written && one.visible == visible).map(|one| one.slots))
        };
        operation.effects.extend(others(shown, true).into_iter().map(Effect::Delete));
        // Otherwise an undo of the revert could show the run's words beside the original.
        operation.effects.extend(others(written, false).into_iter().map(Effect::Cover));
        for stretch in self.stretches_of(original, &originals) {
            // Only a row of backspaces hides each of its characters by another operation.
            let alike = self.marks.iter(stretch.marks).all(|mark| mark.step == 0);
            let (Slots { chain, start, end }, step) = (stretch.slots, if alike { stretch.slots.len() } else { 1 });
            for start in (start..end).step_by(step as usize) {
                let mut hiders: Vec<_> = self.marks.hiders(stretch.marks, start).map(|(_, op)| op).collect();
                hiders.sort_by(|a, b| self.history.by_age(a, b));
                // What the revert brought back is kept too, or its undo would leave half of the original.
                if stretch.visible && hiders.is_empty() {
                    continue;
                }
                operation.effects.push(Effect::Keep(Slots { chain, start, end: start + step }));
                operation.effects.extend(hiders.into_iter().map(Effect::Excuse));
            }
        }
        operation
    }
}
