//! A revert or a Ctrl-Z that holds a withdrawn copy of an edit also holds what stands in its place, for as long.
//! So does one that holds a cut whose scraps a paste has deleted again.

use std::collections::BTreeSet;

use smallvec::SmallVec;

use super::again::Fate;
use crate::checkout::{Standing, View};
use crate::edit::Footing;
use crate::local::{Aside, Effect, Link, Lv, Op, Operation, Ops, RunIx, Target};
use crate::review::without;
use crate::rules::possible_scraps_of;
use crate::{Document, Version, Written};

impl View<'_> {
    /// The operations of a run that are copies, or were written again.
    fn doubled_in(self, run: RunIx) -> Vec<Op> {
        let (history, state) = (self.history, &self.history.reconciling);
        let copies = state.copies.keys().map(|&copy| history.change_ops(copy));
        let copies = copies.flat_map(|ops| (ops.start..ops.end).map(move |seq| Op { chain: ops.chain, seq }));
        let all = copies.chain(state.again.keys().chain(state.first.keys()).copied());
        all.filter(|op| history.chain(op.chain).run == run).collect()
    }

    /// Those of a target's operations in whose place another stands that is not in the target, each with that.
    pub(crate) fn stand_ins(self, target: &Target) -> Vec<(Op, Op)> {
        self.stand_ins_among(target, &self.doubled_in(target.run))
    }

    fn stand_ins_among(self, target: &Target, doubled: &[Op]) -> Vec<(Op, Op)> {
        let holds = |op: Op| match &target.edits[..] {
            [] => self.history.chain(op.chain).run == target.run,
            edits => edits.iter().any(|ops| ops.covers(op.into())),
        };
        let in_its_place = |&op: &Op| match self.fate(op) {
            Fate::Replaced(now) if !holds(now) => Some((op, now)),
            _ => None,
        };
        doubled.iter().filter(|&&op| holds(op)).filter_map(in_its_place).collect()
    }

    /// The stand-ins of some targets, each with its asides.
    pub(crate) fn stand_in_edits(self, targets: &[Target]) -> Vec<Ops> {
        let all = targets.iter().flat_map(|target| self.stand_ins(target));
        all.map(|(_, now)| self.history.whole_edits(now.into())).collect()
    }

    /// The other runs that hold a copy of one of a run's edits.
    pub(crate) fn runs_with_copies_of(self, run: RunIx) -> BTreeSet<RunIx> {
        let history = self.history;
        let run_of = |copy: Lv| history.chain(history.graph.op(copy).chain).run;
        let own = history.reconciling.copies.keys().filter(|&&copy| run_of(copy) == run);
        let copies = own.filter_map(|&copy| history.key_of(copy)).flat_map(|key| history.carriers(key));
        copies.map(run_of).filter(|&other| other != run).collect()
    }

    /// A target's edits, with each that is doubled in the form that stands. Copies differ in their asides.
    pub(crate) fn standing_edits_in(self, target: &Target) -> SmallVec<[Ops; 1]> {
        let (edits, doubled) = (self.edits_in(target), self.doubled_in(target.run));
        let is_named = |op: &Op| !self.history.is_aside(*op) && edits.iter().any(|ops| ops.covers((*op).into()));
        let standing = |op: Op| Ops::from(if let Fate::Replaced(now) = self.fate(op) { now } else { op });
        let single = without(&edits, &Ops::normalize(doubled.iter().copied().map(Ops::from)));
        Ops::normalize(single.into_iter().chain(doubled.into_iter().filter(is_named).map(standing)))
    }

    /// Some targets, and what stands in their place.
    pub(crate) fn with_stand_ins(self, targets: &[Target]) -> Vec<Target> {
        targets.iter().cloned().chain(self.history.by_run(self.stand_in_edits(targets), false)).collect()
    }

    fn is_kept(self, op: Op) -> bool {
        !self.sparers(&Target { own: false, ..self.history.own_target(op.into()) }).is_empty()
    }

    /// The stand-ins that are in effect. No revert holds what a reviewer chose to keep.
    fn untied(self, target: &Target, doubled: &[Op]) -> Vec<Ops> {
        let (history, mut found) = (self.history, self.stand_ins_among(target, doubled));
        // A copy that was made with the revert in view is new work.
        if let Some(reverted) = history.find_target(target).filter(|&it| self.level(it) % 2 == 1) {
            let saw_revert =
                |copy: Op| history.level_seen_by(history.change_at(copy), reverted) == self.level(reverted);
            found.retain(|&(op, now)| history.root(op) == history.root(now) || !saw_revert(history.root(now)));
        }
        found.retain(|&(op, now)| {
            self.standing(now) == Standing::InEffect && (target.own || !(self.is_kept(op) || self.is_kept(now)))
        });
        let found: Vec<Ops> = found.into_iter().map(|(_, now)| self.history.whole_edits(now.into())).collect();
        // What an operation restates, as a paste does its cut, stays away under a revert. It would not under a tie.
        let restated = found.iter().filter(|_| !target.own).flat_map(|&ops| self.restated_by(ops));
        found.iter().copied().chain(restated).chain(self.untied_scraps(target)).collect()
    }

    /// What some operations restate now, besides their own earlier forms.
    fn restated_by(self, Ops { chain, start, end }: Ops) -> Vec<Ops> {
        let (history, mut restated) = (self.history, Vec::new());
        for op in (start..end).map(|seq| Op { chain, seq }).filter(|&op| self.standing(op) == Standing::InEffect) {
            for effect in history.effects(op) {
                let &Effect::Target(Link::Restates, target) = effect else { continue };
                let is_other = |ops: &&Ops| history.root(Op { chain: ops.chain, seq: ops.start }) != history.root(op);
                restated.extend(history.targets[target as usize].edits.iter().filter(is_other));
            }
        }
        restated
    }

    /// The deletions of a target's scraps that lack its tie. One that is out of effect can come back with its paste.
    fn untied_scraps(self, target: &Target) -> Vec<Ops> {
        let history = self.history;
        let is_its = |link: Op| match history.effects(link).last() {
            Some(&Effect::Target(Link::While, held)) => history.find_target(target) == Some(held),
            _ => target.own && history.is_aside(link),
        };
        let mut scraps = possible_scraps_of(self, target);
        scraps.retain(|&(cut, op)| !self.withdrawing(op).any(is_its) && (target.own || !self.is_kept(cut)));
        scraps.into_iter().map(|(_, op)| op.into()).collect()
    }

    /// The operations that withdraw one now.
    fn withdrawing(self, op: Op) -> impl Iterator<Item = Op> {
        let history = self.history;
        let names = move |target: &&u32| history.targets[**target as usize].edits.iter().any(|it| it.covers(op.into()));
        let targets = history.withdrawals(history.chain(op.chain).run).iter().filter(names);
        let links = targets.flat_map(move |&target| history.uses(target).links.iter().copied());
        links.filter(move |&link| self.standing(link) == Standing::InEffect)
    }

    fn is_tie(self, op: Op) -> bool {
        matches!(self.history.effects(op), [Effect::Target(Link::Withdraw, _), .., Effect::Target(Link::While, _)])
    }

    /// A stand-in that only reverts withdraw counts as reverted.
    pub(crate) fn standing_of_stand_in(self, op: Op) -> Standing {
        let ties: Vec<bool> = self.withdrawing(op).map(|link| self.is_tie(link)).collect();
        let is_tied = !ties.is_empty() && !ties.contains(&false);
        if is_tied { Standing::Reverted } else { self.standing(op) }
    }
}

impl Document {
    fn withdrawing(&mut self, ops: Vec<Ops>) -> impl Iterator<Item = Effect> + use<> {
        self.own_targets(ops).into_iter().map(|target| Effect::Target(Link::Withdraw, target))
    }

    /// What a revert of a target has to withdraw besides, if it leaves some edits `kept`.
    pub(crate) fn tied_to(&self, target: &Target, kept: &[Ops]) -> Vec<Ops> {
        let mut tied = self.view().untied(target, &self.view().doubled_in(target.run));
        let is_kept = |ops: Ops| kept.iter().any(|it| it.overlap(ops) > 0);
        let scraps = possible_scraps_of(self.view(), target).into_iter().filter(|&(cut, _)| is_kept(cut.into()));
        let scraps: Vec<Ops> = scraps.map(|(_, op)| op.into()).collect();
        tied.retain(|ops| !is_kept(*ops) && !scraps.contains(ops));
        tied
    }

    /// Withdraws those while the target stands taken back.
    pub(crate) fn tying(&mut self, target: u32, tied: Vec<Ops>) -> Operation<'static> {
        Operation::with(self.withdrawing(tied).chain([Effect::Target(Link::While, target)]))
    }

    /// What gives back the scraps of some edits when their author undoes them.
    pub(crate) fn scraps_back(&mut self, footing: &Footing, edits: &Target) -> Option<Operation<'static>> {
        let held = self.base(footing).untied_scraps(edits);
        (!held.is_empty()).then(|| Operation::with([Aside::Upkeep.effect()].into_iter().chain(self.withdrawing(held))))
    }

    /// Writes the next tie that a revert or a Ctrl-Z lacks.
    pub(super) fn tie(&mut self) -> Option<Written> {
        let history = &self.history;
        let chains = history.reconciling.chains.iter().filter(|_| history.reconciling.ties_due);
        let mut runs: Vec<RunIx> = chains.map(|&chain| history.chain(chain).run).collect();
        runs.sort_by_key(|&run| history.run(run).id);
        runs.dedup();
        let written = runs.into_iter().find_map(|run| {
            let written = self.untie_kept(run).or_else(|| self.carry_keeps(run));
            written.or_else(|| self.tie_reverts(run)).or_else(|| self.tie_withdrawals(run))
        });
        self.history.reconciling.ties_due = written.is_some();
        written
    }

    /// Writes the next tie for scraps whose paste raced a revert or a Ctrl-Z of their cut.
    pub(super) fn tie_scraps(&mut self) -> Option<Written> {
        while let Some(&run) = self.history.reconciling.scraps_due.first() {
            let written = self.untie_kept(run).or_else(|| self.tie_reverts(run));
            if let Some(written) = written.or_else(|| self.tie_withdrawals(run)) {
                return Some(written);
            }
            self.history.reconciling.scraps_due.remove(&run);
        }
        None
    }

    /// The runs in which some operations decide about a cut that has scraps, or give one scraps.
    pub(super) fn runs_with_scraps(&self, Ops { chain, start, end }: Ops) -> Vec<RunIx> {
        let (history, mut runs) = (&self.history, Vec::new());
        let with_scraps = |target: &Target| (!possible_scraps_of(self.view(), target).is_empty()).then_some(target.run);
        history.chain(chain).each_effect(start..end, |_, effect| match effect {
            Effect::Level { target, .. } | Effect::Target(Link::Withdraw | Link::While, target) => {
                let target = &history.targets[target as usize];
                // An undo of a settlement names that, which names the edits.
                match history.is_of_reviewer(history.opening(target.run)) && target.run < history.chain(chain).run {
                    true => {
                        runs.extend(history.target_ops(target).into_iter().flat_map(|it| self.runs_with_scraps(it)))
                    }
                    false => runs.extend(with_scraps(target)),
                }
            }
            Effect::Op(Link::Unless, cut) => runs.extend(with_scraps(&history.own_target(cut.into()))),
            _ => {}
        });
        runs
    }

    fn basis_of(&self, tied: &[Ops], holder: Op) -> Vec<Lv> {
        let last = tied.iter().map(|ops| Op { chain: ops.chain, seq: ops.end - 1 });
        last.chain([holder]).map(|op| self.history.change_at(op)).collect()
    }

    /// Ends a tie that holds something which a reviewer chose to keep. The rest of it is then tied again.
    fn untie_kept(&mut self, run: RunIx) -> Option<Written> {
        let (view, history) = (self.view(), &self.history);
        let doubled = view.doubled_in(run).into_iter().filter(|_| !history.choices(run).is_empty());
        let with_stand_in = |op| (op, if let Fate::Replaced(now) = view.fate(op) { now } else { op });
        let (keep, tie) =
            doubled.map(with_stand_in).chain(possible_scraps_of(view, &Target::whole(run))).find_map(|(op, now)| {
                let keep =
                    view.sparers(&history.own_target(op.into())).into_iter().min_by(|a, b| history.by_age(a, b))?;
                Some((keep, view.withdrawing(now).filter(|&it| view.is_tie(it)).min_by(|a, b| history.by_age(a, b))?))
            })?;
        let basis = self.basis_of(&[tie.into()], keep);
        self.write_apart(keep, &[Operation::with([Effect::Op(Link::Release, tie)])], basis)
    }

    /// Makes a `keep` spare what has been written again of its edits, until it ends itself.
    fn carry_keeps(&mut self, run: RunIx) -> Option<Written> {
        let (view, history) = (self.view(), &self.history);
        let mut keeps = view.sparers(&Target::whole(run));
        keeps.sort_by(|a, b| history.by_age(a, b));
        let doubled = if keeps.is_empty() { Vec::new() } else { view.doubled_in(run) };
        let links = |keep: Op, wanted: Link| {
            let named =
                move |it: &&Effect| matches!(it, Effect::Target(link, _) | Effect::Op(link, _) if *link == wanted);
            history.effects(keep).iter().filter(named).copied()
        };
        for keep in keeps {
            if let Some(Effect::Op(_, first)) = links(keep, Link::Judges).next()
                && view.standing(first) != Standing::InEffect
            {
                let enders = history.releasing(first).map(Ops::from).collect::<Vec<_>>();
                let basis = self.basis_of(&enders, keep);
                return self.write_apart(keep, &[Operation::with([Effect::Op(Link::Release, keep)])], basis);
            }
            let spared = links(keep, Link::Spares).flat_map(|it| match it {
                Effect::Target(_, target) => view.stand_ins_among(&history.targets[target as usize], &doubled),
                _ => Vec::new(),
            });
            let is_lost = |&now: &Op| history.chain(now.chain).run == run && !view.is_kept(now);
            let lost: Vec<Ops> = spared.map(|(_, now)| now).filter(is_lost).map(Ops::from).collect();
            if !lost.is_empty() {
                let conditions: Vec<Effect> =
                    links(keep, Link::While).chain([Effect::Op(Link::Judges, keep)]).collect();
                // An earlier such operation may have been ended.
                let earlier = history.choices(run).iter().filter(|&&op| history.effects(op).ends_with(&conditions));
                let enders = earlier.flat_map(|&op| history.releasing(op)).map(Ops::from);
                let basis = self.basis_of(&lost.iter().copied().chain(enders).collect::<Vec<_>>(), keep);
                let spares = self.history.intern(Target { run, edits: Ops::normalize(lost), own: false });
                let operation = Operation::with([Effect::Target(Link::Spares, spares)].into_iter().chain(conditions));
                return self.write_apart(keep, &[operation], basis);
            }
        }
        None
    }

    fn tie_reverts(&mut self, run: RunIx) -> Option<Written> {
        let (history, doubled) = (&self.history, std::cell::LazyCell::new(|| self.view().doubled_in(run)));
        let odd = history.run(run).targets.iter().filter(|&&target| self.present.level(target) % 2 == 1);
        let mut found = odd.map(|&target| (target, self.view().untied(&history.targets[target as usize], &doubled)));
        let (target, tied) = found.find(|(_, tied)| !tied.is_empty())?;
        let revert = self.view().level_writer(target)?;
        // The same tie may have been written and ended before.
        let ended = history.uses(target).links.iter().filter(|&&op| self.view().is_tie(op));
        let enders = ended.flat_map(|&op| history.releasing(op)).map(Ops::from);
        let basis = self.basis_of(&tied.iter().copied().chain(enders).collect::<Vec<_>>(), revert);
        let operation = self.tying(target, tied);
        self.write_apart(revert, &[operation], basis)
    }

    fn tie_withdrawals(&mut self, run: RunIx) -> Option<Written> {
        let (history, doubled) = (&self.history, std::cell::LazyCell::new(|| self.view().doubled_in(run)));
        let is_ctrl_z = |op: Op, target: u32| {
            history.chain(op.chain).edits_text
                && history.effects(op).contains(&Effect::Target(Link::Withdraw, target))
                && self.present.standing(op) == Standing::InEffect
                && !history.only_withdrew_copy(op)
                && history.may_continue(op)
        };
        let lacking = |&target: &u32| {
            let ctrl_z = history.uses(target).links.iter().copied().find(|&op| is_ctrl_z(op, target))?;
            Some((ctrl_z, self.view().untied(&history.targets[target as usize], &doubled)))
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
