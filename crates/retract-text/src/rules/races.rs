//! What servers write when a hop or a paste has raced another edit. Each writes the same change once it holds both.
//!
//! A hop writes the word that is being typed again, and whoever deleted its letters meanwhile deletes the new ones too.
//! A revert or a Ctrl-Z that holds a cut also holds a paste's deletion of that cut's scraps, by a *tie*.
//! Edits that have joined two paragraphs between them get a repair, which `review/repairs/raced_lines.rs` works out.
//! So do words that a revert has formed with a change that raced it, in `raced_words.rs`, and two restylings
//! of the same words, in `raced_marks.rs`. None is judged twice, as `judged.rs` explains.

use std::collections::BTreeSet;

use super::{deleted, possible_scraps_of};
use crate::change::Role;
use crate::checkout::{MarkKind, OpSet, Standing, View};
use crate::edit::Footing;
use crate::history::History;
use crate::history::graph::Lvs;
use crate::local::{Aside, Effect, Link, Lv, Op, Operation, Ops, RunIx, Slot, Slots, Target};
use crate::{Document, Patience, Signature, Version, Written};

/// A server judges raced words for some 20 ms at a time.
const MENDING_STEPS: u64 = 2_000_000;

/// How far a replica has got with that.
#[derive(Clone, Debug, Default)]
pub(crate) struct Reconciling {
    /// The operations before this have been checked for a hop that raced a deletion. Those pairs are yet to be followed.
    hops_read: Lv,
    raced_hops: Vec<(Op, Op)>,
    /// The same check finds these runs, whose scraps may lack a tie.
    scraps_due: BTreeSet<RunIx>,
    /// And these characters, before which some operations may have joined two paragraphs.
    joints: Vec<(Ops, Slot)>,
    /// And these operations, which may have restyled the same words as another.
    marks: Vec<Op>,
    /// The operations before this have been checked for the rest of a stream.
    pub streams_read: Lv,
    /// The heads of a version that another server has judged.
    pub judged: Lvs,
}

impl Reconciling {
    pub fn loaded(operations: Lv) -> Self {
        Self { hops_read: operations, streams_read: operations, ..Self::default() }
    }
}

impl History {
    pub(crate) fn change_at(&self, op: Op) -> Lv {
        self.graph.change_of(self.lv(op)).end - 1
    }

    fn own_target(&self, ops: Ops) -> Target {
        Target { run: self.chain(ops.chain).run, edits: [ops].into(), own: true }
    }

    /// Whether an operation is part of a revert or a settlement.
    fn is_of_reviewer(&self, op: Op) -> bool {
        matches!(self.run_of(op.chain).opening.role, Role::Revert | Role::Settle)
    }

    /// Those of some changes that none of the others had seen.
    pub(crate) fn latest(&self, changes: impl IntoIterator<Item = Lv>) -> Lvs {
        let mut latest = Lvs::new();
        for change in BTreeSet::from_iter(changes).into_iter().rev() {
            if !self.graph.reaches(&latest, change) {
                latest.push(change);
            }
        }
        latest.reverse();
        latest
    }
}

impl View<'_> {
    fn deleted_by(self, op: Op) -> Vec<Slots> {
        let mut all = Vec::new();
        self.history.chain(op.chain).each_effect(op.seq..op.seq + 1, |_, effect| all.extend(deleted(&effect)));
        all
    }

    fn is_upkeep(self, op: Op) -> bool {
        self.history.is_aside(op) && self.history.effects(op).contains(&Aside::Upkeep.effect())
    }

    /// Each letter that a hop deleted, with the one that it wrote for it. Stored text of other rules stays as it read.
    fn rewritten_by(self, op: Op) -> Option<Vec<(Slot, Slot)>> {
        let (history, new) = (self.history, self.history.written(op.into()));
        (self.is_upkeep(op) && matches!(history.run_of(op.chain).opening.rules, 3 | 5..)).then_some(())?;
        let old: Vec<Slot> = self.deleted_by(op).into_iter().flat_map(Slots::each).collect();
        let is_same = old.iter().map(|&slot| history.char(slot)).eq(new.each().map(|slot| history.char(slot)));
        (is_same && !old.is_empty()).then(|| old.into_iter().zip(new.each()).collect())
    }

    /// The slot that hops in effect have written for one, or else itself.
    pub(crate) fn after_hops(self, slot: Slot) -> Slot {
        let deleters =
            self.marks().live_of_kind(self.fragment(self.point_before(slot).at).marks(), slot.n, MarkKind::Delete);
        let hops = deleters.filter(|&op| self.acts(MarkKind::Delete, op) && self.is_upkeep(op));
        let new = hops.filter_map(|op| Some((op, self.rewritten_by(op)?.into_iter().find(|&(old, _)| old == slot)?.1)));
        new.min_by(|(a, _), (b, _)| self.history.by_age(a, b)).map_or(slot, |(_, new)| self.after_hops(new))
    }

    /// The hops and deletions that raced on what some operations delete.
    fn raced_hops(self, Ops { chain, start, end }: Ops) -> Vec<(Op, Op)> {
        let (history, mut pairs, none) = (self.history, Vec::new(), OpSet::EMPTY);
        history.chain(chain).each_effect(start..end, |_, effect| {
            for one in deleted(&effect).into_iter().flat_map(|slots| self.stretches_in(slots, &none)) {
                let deleters = |n| self.marks().of_kind(one.marks, n, MarkKind::Delete);
                let has_hop = |&n: &u32| deleters(n).nth(1).is_some() && deleters(n).any(|op| self.is_upkeep(op));
                for n in (one.slots.start..one.slots.end).take_while(has_hop) {
                    let both = deleters(n).flat_map(|hop| deleters(n).map(move |deletion| (hop, deletion)));
                    pairs.extend(both.filter(|(hop, deletion)| hop != deletion));
                }
            }
        });
        pairs.sort_unstable();
        pairs.dedup();
        pairs.retain(|&(hop, deletion)| {
            self.rewritten_by(hop).is_some()
                && self.rewritten_by(deletion).is_none()
                && history.are_concurrent(hop, deletion)
                && !history.have_met_elsewhere([hop, deletion])
        });
        pairs
    }
}

impl Document {
    fn follow_hops(&mut self) -> Option<Written> {
        while self.history.reconciling.hops_read < self.history.graph.len {
            let (graph, from) = (&self.history.graph, self.history.reconciling.hops_read);
            let index = graph.segment_of(from);
            let (first, end) = (graph.op(from), graph.segment_end(index));
            let (ops, has_raced) =
                (Ops { end: first.seq + (end - from), ..first.into() }, !graph.segments[index].leads());
            if has_raced {
                let mut crossings = std::mem::take(&mut self.history.crossings);
                crossings.note(&self.history.graph, (from, ops), |op| self.history.lv(op));
                self.history.crossings = crossings;
                let raced = self.view().raced_hops(ops);
                self.history.reconciling.raced_hops.extend(raced);
                let joints = self.view().joints_near(ops);
                self.history.reconciling.joints.extend(joints.into_iter().map(|slot| (ops, slot)));
                let marks = self.view().writing_marks(ops);
                self.history.reconciling.marks.extend(marks);
            }
            if has_raced || self.history.is_of_reviewer(first) {
                let runs = self.runs_with_scraps(ops);
                self.history.reconciling.scraps_due.extend(runs);
            }
            self.history.reconciling.hops_read = end;
        }
        while let Some((hop, deletion)) = self.history.reconciling.raced_hops.pop() {
            let (view, mut operation) = (self.view(), Operation::with([Aside::Upkeep.effect()]));
            let gone = OpSet::of_slots(view.deleted_by(deletion));
            for (_, new) in view.rewritten_by(hop).into_iter().flatten().filter(|&(old, _)| gone.wrote(old)) {
                operation.delete(new.into());
            }
            operation.effects.push(Effect::Op(Link::Needs, deletion));
            let basis = [hop, deletion].map(|op| self.history.change_at(op));
            if let Some(written) = self.write_apart(deletion, &[operation], basis.into()) {
                return Some(written);
            }
        }
        None
    }
}

impl View<'_> {
    fn is_kept(self, op: Op) -> bool {
        !self.sparers(&Target { own: false, ..self.history.own_target(op.into()) }).is_empty()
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
    pub(crate) fn withdrawing(self, op: Op) -> impl Iterator<Item = Op> {
        let history = self.history;
        let names = move |target: &&u32| history.targets[**target as usize].edits.iter().any(|it| it.covers(op.into()));
        let targets = history.withdrawals(history.chain(op.chain).run).iter().filter(names);
        let links = targets.flat_map(move |&target| history.uses(target).links.iter().copied());
        links.filter(move |&link| self.standing(link) == Standing::InEffect)
    }

    fn is_tie(self, op: Op) -> bool {
        matches!(self.history.effects(op), [Effect::Target(Link::Withdraw, _), .., Effect::Target(Link::While, _)])
    }

    /// A deletion of scraps that only reverts withdraw counts as reverted.
    pub(crate) fn standing_of_scrap(self, op: Op) -> Standing {
        let ties: Vec<bool> = self.withdrawing(op).map(|link| self.is_tie(link)).collect();
        let is_tied = !ties.is_empty() && !ties.contains(&false);
        if is_tied { Standing::Reverted } else { self.standing(op) }
    }
}

impl Document {
    /// The next change that a race needs. Call it after each new change until it gives `None`.
    pub fn reconcile(&mut self) -> Option<Written> {
        self.follow_hops()
            .or_else(|| self.tie_scraps())
            .or_else(|| self.part_raced_lines())
            .or_else(|| self.mend_raced_words())
            .or_else(|| self.mend_raced_marks())
    }

    fn mend_raced_marks(&mut self) -> Option<Written> {
        while let Some(op) = self.history.reconciling.marks.pop() {
            let Some((edits, repair)) = self.view().raced_marks(op) else { continue };
            if let Some(written) =
                self.write_apart(edits[1], &[repair], edits.map(|it| self.history.change_at(it)).into())
            {
                self.history.reconciling.marks.push(op);
                return Some(written);
            }
        }
        None
    }

    /// What it has no time for stays marked `merged`.
    fn mend_raced_words(&mut self) -> Option<Written> {
        self.history.crossings.due.first()?;
        let (mut repairs, mut about) = (Vec::new(), None);
        Patience::Steps(MENDING_STEPS).review(|| {
            while let Some((step, racers)) = self.history.crossings.due.pop_if(|_| repairs.is_empty()) {
                self.view().raced_words(step, &racers, &mut repairs);
                about = Some(step);
            }
        });
        let operations = Vec::from_iter(repairs.into_iter().map(|repair| repair.intern(&mut self.history)));
        self.write_apart(about?, &operations, self.history.graph.heads.to_vec())
    }

    fn part_raced_lines(&mut self) -> Option<Written> {
        while let Some((racers, before)) = self.history.reconciling.joints.pop() {
            let racer = Op { chain: racers.chain, seq: racers.end - 1 };
            let Some(repair) = self.view().raced_line(racer, before) else { continue };
            let named = repair.operation.effects.iter().filter_map(|effect| match *effect {
                Effect::Keep(slots) | Effect::Cover(slots) => Some(self.history.writer(slots.first())),
                Effect::Excuse(op) | Effect::Op(_, op) => Some(op),
                Effect::Target(_, target) => self.view().level_writer(target),
                _ => None,
            });
            let named = Vec::from_iter(named);
            if self.was_left_elsewhere(racer, before, &named) || self.was_left_before(racers, before, &named) {
                continue;
            }
            let basis = named.into_iter().map(|op| self.history.change_at(op)).collect();
            if let Some(written) = self.write_apart(repair.about, &[repair.operation], basis) {
                return Some(written);
            }
        }
        None
    }

    fn withdrawing(&mut self, ops: Vec<Ops>) -> impl Iterator<Item = Effect> + use<> {
        self.own_targets(ops).into_iter().map(|target| Effect::Target(Link::Withdraw, target))
    }

    fn own_targets(&mut self, all: Vec<Ops>) -> Vec<u32> {
        self.history.by_run(all, true).into_iter().map(|target| self.history.intern(target)).collect()
    }

    /// What a revert of a target has to withdraw besides, if it leaves some edits `kept`.
    pub(crate) fn tied_to(&self, target: &Target, kept: &[Ops]) -> Vec<Ops> {
        let mut tied = self.view().untied_scraps(target);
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

    /// Writes the next tie for scraps whose paste raced a revert or a Ctrl-Z of their cut.
    fn tie_scraps(&mut self) -> Option<Written> {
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
    fn runs_with_scraps(&self, ops: Ops) -> Vec<RunIx> {
        let (history, mut runs) = (&self.history, Vec::new());
        let with_scraps = |target: &Target| (!possible_scraps_of(self.view(), target).is_empty()).then_some(target.run);
        // Each of a revert's repairs names its target again.
        let (mut due, mut seen) = (vec![ops], rustc_hash::FxHashSet::default());
        while let Some(Ops { chain, start, end }) = due.pop() {
            history.chain(chain).each_effect(start..end, |_, effect| match effect {
                Effect::Level { target, .. } | Effect::Target(Link::Withdraw | Link::While, target)
                    if seen.insert(target) =>
                {
                    let target = &history.targets[target as usize];
                    // An undo of a settlement names that, which names the edits.
                    match history.is_of_reviewer(history.opening(target.run)) && target.run < history.chain(chain).run {
                        true => due.extend(history.target_ops(target)),
                        false => runs.extend(with_scraps(target)),
                    }
                }
                Effect::Op(Link::Unless, cut) => runs.extend(with_scraps(&history.own_target(cut.into()))),
                _ => {}
            });
        }
        runs
    }

    fn basis_of(&self, tied: &[Ops], holder: Op) -> Vec<Lv> {
        let last = tied.iter().map(|ops| Op { chain: ops.chain, seq: ops.end - 1 });
        last.chain([holder]).map(|op| self.history.change_at(op)).collect()
    }

    /// Ends a tie that holds something which a reviewer chose to keep. The rest of it is then tied again.
    fn untie_kept(&mut self, run: RunIx) -> Option<Written> {
        let (view, history) = (self.view(), &self.history);
        let (keep, tie) = possible_scraps_of(view, &Target::whole(run)).into_iter().find_map(|(op, now)| {
            let keep = view.sparers(&history.own_target(op.into())).into_iter().min_by(|a, b| history.by_age(a, b))?;
            Some((keep, view.withdrawing(now).filter(|&it| view.is_tie(it)).min_by(|a, b| history.by_age(a, b))?))
        })?;
        let basis = self.basis_of(&[tie.into()], keep);
        self.write_apart(keep, &[Operation::with([Effect::Op(Link::Release, tie)])], basis)
    }

    fn tie_reverts(&mut self, run: RunIx) -> Option<Written> {
        let history = &self.history;
        let odd = history.run(run).targets.iter().filter(|&&target| self.present.level(target) % 2 == 1);
        let mut found = odd.map(|&target| (target, self.view().untied_scraps(&history.targets[target as usize])));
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
        let history = &self.history;
        let is_ctrl_z = |op: Op, target: u32| {
            history.chain(op.chain).edits_text
                && history.effects(op).contains(&Effect::Target(Link::Withdraw, target))
                && self.present.standing(op) == Standing::InEffect
        };
        let lacking = |&target: &u32| {
            let ctrl_z = history.uses(target).links.iter().copied().find(|&op| is_ctrl_z(op, target))?;
            Some((ctrl_z, self.view().untied_scraps(&history.targets[target as usize])))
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

    /// Writes operations in a run of their own, which nothing can take back, in the name of the writer of `about`.
    fn write_apart(&mut self, about: Op, operations: &[Operation], basis: Vec<Lv>) -> Option<Written> {
        let parents = (!operations.is_empty()).then(|| self.history.latest(basis))?;
        let Signature { author, kind, time_ms, .. } = self.history.run_of(about.chain).opening.signature.clone();
        let (label, origin) = Default::default();
        let signature = Signature { author, kind, label, origin, time_ms, nonce: 0, automatic: false, token: None };
        self.open_on(Role::Attributes, &signature, operations, None, parents).ok().filter(|it| it.change.is_some())
    }
}
