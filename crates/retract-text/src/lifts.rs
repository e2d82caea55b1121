//! Which undos put every target back to where it would stand without one reviewer's steps.

use rustc_hash::FxHashSet;

use crate::change::Role;
use crate::history::History;
use crate::local::{Effect, Link, RunIx, Target};
use crate::{Document, RunId};

/// An undo of a revert, a settlement or an undo, which may leave some of its targets as they are.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Lift {
    pub revert: RunId,
    /// If the revert was lifted before and put back: the undo that did so, whose levels it now has.
    pub(crate) put_back_by: Option<RunId>,
    /// These hold only for the document that they were found in, and its copies. `None` for a plain undo.
    pub(crate) spared: Option<FxHashSet<u32>>,
}

impl From<RunId> for Lift {
    fn from(revert: RunId) -> Self {
        Self { revert, put_back_by: None, spared: None }
    }
}

impl Document {
    /// The lifts that cancel the reverts, settlements and undos for which `is_cancelled` holds. Each target is to stand
    /// as the highest level of any other step left it, unless it is in a run of edits that `is_exempt`.
    pub fn lifts(&self, is_cancelled: impl Fn(RunId) -> bool, is_exempt: impl Fn(RunId) -> bool) -> Vec<Lift> {
        let (history, view) = (&self.history, self.view());
        let stands_for = |step: RunId| if is_cancelled(step) { step } else { self.step_put_back(step) };
        let is_cancelled = |step: RunId| is_cancelled(stands_for(step));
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
                let Some(own) = history.find_target(&Target::whole(run)) else {
                    return Some(Lift { revert, put_back_by: None, spared: Some(FxHashSet::default()) });
                };
                levels = vec![(own, 0)];
            }
            let (turns, stays): (Vec<_>, Vec<_>) = (levels.into_iter()).partition(|&(target, level)| {
                level == view.level(target) && is_astray(target) && turned.insert(target)
            });
            let (named, spared) = (stands_for(revert), Some(stays.into_iter().map(|it| it.0).collect()));
            (!turns.is_empty()).then_some(Lift {
                revert: named,
                put_back_by: (named != revert).then_some(revert),
                spared,
            })
        };
        self.reverts().filter(|&revert| is_cancelled(revert)).filter_map(lift).collect()
    }

    /// A lift and the undos that follow from it are no decisions of their own. They stand for the step that they
    /// put back. Any other step is itself.
    fn step_put_back(&self, step: RunId) -> RunId {
        let is_lift = |&step: &RunId| self.history.is_lift(step);
        let line: Vec<RunId> = self.history.line_of_undos(step).collect();
        // Every second step of a line does the same.
        let beyond_lifts = line.iter().rposition(is_lift).map_or(0, |oldest| (oldest + 1).next_multiple_of(2));
        line[beyond_lifts.min((line.len() - 1) / 2 * 2)]
    }
}

impl History {
    /// A step, the step that it undoes, and so on.
    pub(crate) fn line_of_undos(&self, step: RunId) -> impl Iterator<Item = RunId> {
        std::iter::successors(Some(step), |&step| {
            let run = self.find_run(step).ok()?;
            let Role::Undo(earlier) = self.run(run).opening.role else { return None };
            (self.find_run(earlier).ok() < Some(run)).then_some(earlier)
        })
    }

    pub(crate) fn is_lift(&self, step: RunId) -> bool {
        let effects = self.find_run(step).map(|run| self.effects(self.opening(run)));
        effects.is_ok_and(|effects| effects.iter().any(|effect| matches!(effect, Effect::Op(Link::Judges, _))))
    }
}
