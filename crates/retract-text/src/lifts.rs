//! Which undos put every target back to where it would stand without one reviewer's steps.

use rustc_hash::FxHashSet;

use crate::change::Role;
use crate::local::{RunIx, Target};
use crate::{Document, RunId};

/// An undo of a revert, a settlement or an undo, which may leave some of its targets as they are.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Lift {
    pub revert: RunId,
    /// These hold only for the document that they were found in, and its copies.
    pub(crate) spared: FxHashSet<u32>,
}

impl From<RunId> for Lift {
    fn from(revert: RunId) -> Self {
        Self { revert, spared: FxHashSet::default() }
    }
}

impl Document {
    /// The lifts that cancel the reverts, settlements and undos for which `is_cancelled` holds. Each target is to stand
    /// as the highest level of any other step left it, unless it is in a run of edits that `is_exempt`.
    pub fn lifts(&self, is_cancelled: impl Fn(RunId) -> bool, is_exempt: impl Fn(RunId) -> bool) -> Vec<Lift> {
        let (history, view) = (&self.history, self.view());
        let is_settlement = |run: RunIx| history.run(run).opening.role == Role::Settle;
        let is_astray = |target: u32| {
            let run = history.targets[target as usize].run;
            let others =
                history.uses(target).levels.iter().filter(|(op, _)| !is_cancelled(history.run_of(op.chain).id));
            // A settlement stands by being there, and the first level on it lifts it.
            let unwritten = u32::from(is_settlement(run) && is_cancelled(history.run(run).id));
            let wanted = others.map(|&(_, level)| level).max().unwrap_or(unwritten);
            wanted % 2 != view.level(target) % 2 && (is_settlement(run) || !is_exempt(history.run(run).id))
        };
        let mut turned = FxHashSet::default();
        let lift = |revert: RunId| {
            let run = view.find_revert(revert).ok()?;
            let mut levels = view.levels_with_twins(run);
            if is_settlement(run) {
                let Some(own) = history.find_target(&Target::whole(run)) else { return Some(revert.into()) };
                levels = vec![(own, 0)];
            }
            let (turns, stays): (Vec<_>, Vec<_>) = (levels.into_iter()).partition(|&(target, level)| {
                level == view.level(target) && is_astray(target) && turned.insert(target)
            });
            let spared = stays.into_iter().map(|(target, _)| target).collect();
            (!turns.is_empty()).then_some(Lift { revert, spared })
        };
        self.reverts().filter(|&revert| is_cancelled(revert)).filter_map(lift).collect()
    }
}
