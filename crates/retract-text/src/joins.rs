//! How the take-back of an author holds the runs that others have reverted already.
//!
//! A *join* names those runs and reverts, and writes no level, so no text depends on it. When [lifts](crate::lifts) are
//! planned, it counts as if it had written those reverts' odd levels on those runs. Its undo only cancels it.

use crate::change::Role;
use crate::checkout::View;
use crate::history::History;
use crate::local::{Effect, Link, Operation, RunIx, Target};
use crate::review::chosen_edits;
use crate::{AuthorKind, Document, Error, RunId, Signature, Written};

impl Document {
    /// The reverts that a take-back of a run's author would rely on, where it does not write the level itself. Without
    /// those that stand or fall with the take-back anyway: that author's own, and those of `requester`.
    pub fn relied_on(&self, run: RunId, requester: Option<&str>) -> Vec<RunId> {
        let (history, view, Ok(index)) = (&self.history, self.view(), self.find_edit_run(run)) else {
            return Vec::new();
        };
        let is_whole = self.held_parts(index).any(|part| part.edits.is_empty());
        if !is_whole && !self.is_taken_back(run) {
            return Vec::new();
        }
        let is_firm = |step: RunIx| {
            Some(history.author_of(step)) == requester
                || (history.author_of(step) == history.author_of(index) && history.join(step).is_none())
        };
        let relied_on = |target: &Target| {
            let (level, holders) = history.holders(target);
            if level % 2 == 0 {
                // Take-backs that raced have left it standing.
                return view.level_writer(history.find_target(target)?).map(|op| history.chain(op.chain).run);
            }
            let writers = history.writes_on(target).filter(|it| it.1 == level && history.join(it.0).is_none());
            let first = writers.map(|(step, _)| step).min_by_key(|&step| history.run(step).id);
            first.filter(|_| !holders.into_iter().any(is_firm))
        };
        let targets = self.held_parts(index).filter(|part| part.edits.is_empty() == is_whole);
        targets.filter_map(relied_on).map(|step| history.run(step).id).collect()
    }

    /// Writes the join of some runs, as a companion of the take-back that [relies on](Self::relied_on) their reverts.
    pub fn join(&mut self, runs: &[RunId], signature: &Signature) -> Result<Written, Error> {
        let mut steps = Vec::from_iter(runs.iter().flat_map(|&run| self.relied_on(run, Some(&signature.author))));
        steps.sort();
        steps.dedup();
        let history = &self.history;
        let name = |&run: &RunId| Ok(Effect::Op(Link::Judges, history.opening(history.find_run(run)?)));
        let names = steps.iter().chain(runs).map(name).collect::<Result<Vec<_>, Error>>()?;
        self.open(Role::Revert, signature, &[Operation::with(names)], None)
    }

    /// Whether a step is a join, or in the line of undos that follows from one.
    pub fn is_join(&self, step: RunId) -> bool {
        self.history.find_run(step).is_ok_and(|step| self.history.join(self.history.decision_of(step)).is_some())
    }

    /// Whether it is that, and neither holds a run now nor has changed any text.
    pub fn is_idle_join(&self, step: RunId) -> bool {
        let is_idle = |info: crate::RevertInfo| info.holds.is_empty() && (info.is_inert || !info.is_toggle);
        self.is_join(step) && self.revert_info(step).is_some_and(is_idle)
    }
}

impl View<'_> {
    /// The levels that a join counts as having written. `None` for any other step.
    pub(crate) fn levels_joined(&self, step: RunIx) -> Option<Vec<(u32, u32)>> {
        let (history, join) = (self.history, self.history.join(step)?);
        let targets = join.runs.iter().flat_map(|&run| &history.run(run).targets);
        Some(targets.filter_map(|&target| Some((target, history.level_joined(step, target)?))).collect())
    }
}

impl History {
    pub(crate) fn level_joined(&self, step: RunIx, target: u32) -> Option<u32> {
        let join = self.join(step)?;
        let joined = self.uses(target).levels.iter().filter(|(op, _)| join.steps.contains(&self.chain(op.chain).run));
        joined.map(|&(_, level)| level).filter(|level| level % 2 == 1).max()
    }

    /// Whether holding a target at a level would leave in force what a cancelled revert chose. An `original` would go on
    /// hiding others' words, also one of a lower level, since a redo revives it. The take-back that joined has dealt with an
    /// agent's `keep` up to that level.
    pub(crate) fn has_choices_of(&self, target: &Target, level: u32, is_cancelled: impl Fn(RunIx) -> bool) -> bool {
        self.choices(target.run).iter().any(|&choice| {
            let step = self.chain(choice.chain).run;
            let is_agents_keep = self.run(step).opening.signature.kind == AuthorKind::Agent
                && matches!(chosen_edits(self, choice), Some((Link::Spares, _)));
            let least = if is_agents_keep { level.saturating_add(1) } else { 0 };
            let writes = self.find_target(target).into_iter().flat_map(|target| &self.uses(target).levels);
            is_cancelled(step) && writes.into_iter().any(|(op, its)| op.chain == choice.chain && *its >= least)
        })
    }
}
