//! A revert or a Ctrl-Z that holds a withdrawn copy of an edit also holds what stands in its place, for as long.

use super::again::Fate;
use crate::checkout::Standing;
use crate::local::{Aside, Effect, Link, Op, Operation, Ops, RunIx, Target};
use crate::{Document, Version, Written};

impl Document {
    /// The operations of a run that are copies, or were written again.
    fn doubled_in(&self, run: RunIx) -> Vec<Op> {
        let (history, state) = (&self.history, &self.history.reconciling);
        let copies = state.copies.iter().map(|&copy| history.change_ops(copy));
        let copies = copies.flat_map(|ops| (ops.start..ops.end).map(move |seq| Op { chain: ops.chain, seq }));
        let all = copies.chain(state.again.keys().chain(state.first.keys()).copied());
        all.filter(|op| history.chain(op.chain).run == run).collect()
    }

    /// What is in effect in the place of those of `doubled` that a target holds, and is not in the target itself.
    /// No revert holds what a reviewer chose to keep.
    fn stand_ins(&self, target: &Target, doubled: &[Op]) -> Vec<Ops> {
        let holds = |op: Op| match &target.edits[..] {
            [] => self.history.chain(op.chain).run == target.run,
            edits => edits.iter().any(|ops| ops.covers(op.into())),
        };
        let in_its_place = |&op: &Op| match self.fate(op) {
            Fate::Replaced(now) if !holds(now) && self.present.standing(now) == Standing::InEffect => Some(now),
            _ => None,
        };
        let is_kept = |op: Op| {
            !target.own && !self.view().sparers(&Target { edits: [op.into()].into(), ..target.clone() }).is_empty()
        };
        let found = doubled.iter().filter(|&&op| holds(op) && !is_kept(op)).filter_map(in_its_place);
        found.map(|now| self.history.whole_edits(now.into())).collect()
    }

    fn withdrawing(&mut self, ops: Vec<Ops>) -> impl Iterator<Item = Effect> + use<> {
        self.own_targets(ops).into_iter().map(|target| Effect::Target(Link::Withdraw, target))
    }

    /// What a revert of a target has to withdraw besides.
    pub(crate) fn tied_to(&mut self, target: &Target) -> Vec<Ops> {
        if !self.has_copies() {
            return Vec::new();
        }
        self.read_keys();
        self.stand_ins(target, &self.doubled_in(target.run))
    }

    /// Withdraws those while the target stands taken back.
    pub(crate) fn tying(&mut self, target: u32, tied: Vec<Ops>) -> Operation<'static> {
        Operation::with(self.withdrawing(tied).chain([Effect::Target(Link::While, target)]))
    }

    /// Writes the next tie that a revert or a Ctrl-Z lacks.
    pub(super) fn tie(&mut self) -> Option<Written> {
        let history = &self.history;
        let chains = history.reconciling.chains.iter().filter(|_| history.reconciling.ties_due);
        let mut runs: Vec<RunIx> = chains.map(|&chain| history.chain(chain).run).collect();
        runs.sort_by_key(|&run| history.run(run).id);
        runs.dedup();
        let written = runs.into_iter().find_map(|run| self.tie_reverts(run).or_else(|| self.tie_withdrawals(run)));
        self.history.reconciling.ties_due = written.is_some();
        written
    }

    fn basis_of(&self, tied: &[Ops], holder: Op) -> Vec<crate::local::Lv> {
        let last = tied.iter().map(|ops| Op { chain: ops.chain, seq: ops.end - 1 });
        last.chain([holder]).map(|op| self.history.change_at(op)).collect()
    }

    fn tie_reverts(&mut self, run: RunIx) -> Option<Written> {
        let (history, doubled) = (&self.history, std::cell::LazyCell::new(|| self.doubled_in(run)));
        let odd = history.run(run).targets.iter().filter(|&&target| self.present.level(target) % 2 == 1);
        let mut found = odd.map(|&target| (target, self.stand_ins(&history.targets[target as usize], &doubled)));
        let (target, tied) = found.find(|(_, tied)| !tied.is_empty())?;
        let revert = self.view().level_writer(target)?;
        let basis = self.basis_of(&tied, revert);
        let operation = self.tying(target, tied);
        self.write_apart(revert, &[operation], basis)
    }

    fn tie_withdrawals(&mut self, run: RunIx) -> Option<Written> {
        let (history, doubled) = (&self.history, std::cell::LazyCell::new(|| self.doubled_in(run)));
        let is_ctrl_z = |op: Op, target: u32| {
            history.chain(op.chain).edits_text
                && history.effects(op).contains(&Effect::Target(Link::Withdraw, target))
                && self.present.standing(op) == Standing::InEffect
                && !history.only_withdrew_copy(op)
        };
        let lacking = |&target: &u32| {
            let ctrl_z = history.uses(target).links.iter().copied().find(|&op| is_ctrl_z(op, target))?;
            Some((ctrl_z, self.stand_ins(&history.targets[target as usize], &doubled)))
                .filter(|(_, tied)| !tied.is_empty())
        };
        let (ctrl_z, tied) = history.withdrawals(run).iter().find_map(lacking)?;
        let base: Version =
            history.latest(self.basis_of(&tied, ctrl_z)).iter().map(|&it| history.id(it).head()).collect();
        let run = history.chain(ctrl_z.chain).run;
        let effects =
            [Aside::Upkeep.effect(), Effect::Op(Link::Needs, ctrl_z)].into_iter().chain(self.withdrawing(tied));
        let footing = self.footing(run, Some(&base)).ok()?;
        self.write_one(&footing, &Operation::with(effects), None, Ok(()))
            .ok()
            .filter(|written| written.change.is_some())
    }
}
