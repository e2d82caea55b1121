//! What release ff5ea87e stored for later reverts to heed. No text depends on it, so it is read only when one is planned.

use std::collections::BTreeSet;

use crate::change::Role;
use crate::checkout::Standing;
use crate::local::{Effect, Link, Op, Ops, RunIx, Target};
use crate::{Document, RunId};

impl Document {
    /// That release merged the copies of a keyed edit by withdrawing all but one. These are the ones that show for a run's own.
    pub(crate) fn stand_ins(&self, runs: &[RunIx]) -> Vec<Target> {
        let (history, view) = (&self.history, self.view());
        let is_merging = |op: Op| {
            history.run_of(op.chain).opening.role == Role::Attributes && view.standing(op) == Standing::InEffect
        };
        let mut edits = Vec::new();
        for &target in runs.iter().filter(|_| self.has_copies()).flat_map(|&run| history.withdrawals(run)) {
            if history.links_to(target, Link::Restates).any(is_merging) {
                let own = history.targets[target as usize].edits.iter();
                let copies = own.flat_map(|ops| history.other_copies(Op { chain: ops.chain, seq: ops.start }));
                edits.extend(copies.flat_map(|copy| view.edits_in_effect(history.lv(copy))));
            }
        }
        edits.retain(|ops| !runs.contains(&history.chain(ops.chain).run));
        history.by_run(Ops::normalize(edits).into_vec(), false)
    }

    /// That release's take-back wrote no level where another's revert held the same run. It only *lifted* its author's equal
    /// revert, or *joined* the revert of its author's run. These are such steps and runs, among those that `work` holds.
    pub(crate) fn taken_back_in_silence(&self, work: &[RunId]) -> Vec<RunId> {
        let history = &self.history;
        let steps = || self.reverts().filter_map(|step| history.find_run(step).ok());
        let mut silent = BTreeSet::new();
        for step in steps().filter(|&step| history.targets_of(step).next().is_none()) {
            let judged = |effect: &Effect| match *effect {
                Effect::Op(Link::Judges, op) => Some(history.run_of(op.chain).id).filter(|&it| !self.is_step(it)),
                _ => None,
            };
            let named = match history.run(step).opening.role {
                Role::Undo(lifted) => vec![lifted],
                Role::Revert => history.effects(history.opening(step)).iter().filter_map(judged).collect(),
                _ => continue,
            };
            if !named.is_empty() && self.stands_in_its_line(step) {
                silent.extend(named);
            }
        }
        let held =
            work.iter().filter(|_| !silent.is_empty()).filter_map(|&it| self.revert_info(it)).flat_map(|it| it.holds);
        held.flat_map(|run| self.holders_of(run).into_iter().chain([run])).filter(|it| silent.contains(it)).collect()
    }

    /// Whether a step is not cancelled, and each undo of it has been undone in turn.
    fn stands_in_its_line(&self, step: RunIx) -> bool {
        let counts = |name: RunId| !self.is_taken_back(name);
        let undo = |&of: &RunId| self.reverts().rfind(|&it| self.undone_by_undo(it) == Some(of) && counts(it));
        std::iter::successors(Some(self.history.run(step).id).filter(|&it| counts(it)), undo).count() % 2 == 1
    }
}
