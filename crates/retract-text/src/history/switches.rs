//! What an edit's standing was in any version, without a checkout of that. A *switch* is an operation that can turn it.

use rustc_hash::{FxHashMap, FxHashSet};

use super::History;
use crate::local::{Effect, Link, Lv, Op, Ops, RunIx, Slot, Slots, Target};
use crate::words::{SOFT, Standing};

impl History {
    /// Whether one operation's writer had seen another.
    pub fn saw(&self, op: Op, other: Op) -> bool {
        if op.chain == other.chain { other.seq <= op.seq } else { self.saw_at(self.lv(op), self.lv(other)) }
    }

    pub fn saw_at(&self, op: Lv, other: Lv) -> bool {
        other <= op && self.graph.reaches(&[op], other)
    }

    #[inline]
    pub fn has_soft(&self) -> bool {
        !self.soft.is_empty()
    }

    /// The spaces among some slots that an edit wrote only because they showed there already.
    pub fn soft_among(&self, slots: Slots) -> impl Iterator<Item = Slot> {
        self.soft.range(slots.first()..=slots.last()).copied()
    }

    #[inline]
    pub fn is_soft(&self, slots: Slots) -> bool {
        self.has_soft() && self.soft_among(slots).next().is_some()
    }

    pub(super) fn index_soft(&mut self, op: Op, number: u32) {
        if number == SOFT {
            self.soft.extend(self.written(op.into()).each());
        }
    }

    /// The targets in a run that reverts or its author have named.
    pub fn targets_in(&self, run: RunIx) -> impl Iterator<Item = u32> {
        self.run(run).targets.iter().chain(self.withdrawals(run)).copied()
    }

    pub fn switches_of(&self, ops: Ops) -> Vec<Op> {
        self.switches_among(&[ops])
    }

    /// The switches of some spans, which are in order, and theirs in turn.
    pub fn switches_among(&self, spans: &[Ops]) -> Vec<Op> {
        let (mut all, mut done, mut met) = (Vec::new(), 0, FxHashSet::default());
        spans.chunk_by(|a, b| a.chain == b.chain).for_each(|spans| self.add_switches(spans, &mut met, &mut all));
        while let Some(&op) = all.get(done) {
            if self.chain(op.chain).edits_text {
                self.add_switches(&[op.into()], &mut met, &mut all);
                all.extend(self.releasing(op).filter(|&release| release != op && self.saw(release, op)));
            }
            done += 1;
        }
        all
    }

    /// `met` has the targets whose switches are listed already.
    fn add_switches(&self, spans: &[Ops], met: &mut FxHashSet<u32>, all: &mut Vec<Op>) {
        let overlaps = |ops: &Ops| {
            spans.get(spans.partition_point(|span| span.end <= ops.start)).is_some_and(|span| span.overlap(*ops) > 0)
        };
        for target in self.targets_in(self.chain(spans[0].chain).run) {
            let edits = &self.targets[target as usize].edits;
            if (edits.is_empty() || edits.iter().any(overlaps)) && met.insert(target) {
                let links = [Link::Withdraw, Link::Restates].into_iter().flat_map(|link| self.links_to(target, link));
                all.extend(self.deciders_of(target).chain(links));
            }
        }
    }

    /// The operations that withdraw or restate some edits.
    pub fn links_to(&self, target: u32, link: Link) -> impl Iterator<Item = Op> {
        let names_edits = !self.targets[target as usize].edits.is_empty();
        let is_it = move |op: &Op| names_edits && self.effects(*op).contains(&Effect::Target(link, target));
        self.uses(target).links.iter().copied().filter(is_it)
    }

    /// For each of some operations in the version that `has` some switches: its standing, and whether a reviewer has
    /// named it other than with its whole run.
    pub fn standings_among<'a>(
        &'a self,
        ops: impl Iterator<Item = Op> + 'a,
        has: &'a dyn Fn(Op) -> bool,
    ) -> impl Iterator<Item = (Standing, bool)> + 'a {
        let is_restated =
            move |target: u32| self.links_to(target, Link::Restates).any(|op| has(op) && self.lasts(op, has));
        let is_singled_out = move |target: u32| {
            let named = &self.targets[target as usize];
            !named.own && !named.edits.is_empty() && self.uses(target).levels.iter().any(|it| has(it.0))
        };
        let mut by_run = FxHashMap::default();
        ops.map(move |op| {
            let run = self.chain(op.chain).run;
            let spans = by_run.entry(run).or_insert_with(|| {
                let is_held = |own: bool| move |it: u32| self.targets[it as usize].own == own && self.is_held(it, has);
                [&is_restated as &dyn Fn(u32) -> bool, &is_held(true), &is_held(false), &is_singled_out].map(|test| {
                    let targets = self.targets_in(run).filter(|&target| test(target));
                    Ops::normalize(targets.flat_map(|target| self.target_ops(&self.targets[target as usize])))
                })
            });
            let [is_restated, is_withdrawn, is_reverted, is_singled_out] = spans.each_ref().map(|spans| {
                let after = spans.partition_point(|ops| (ops.chain, ops.end) <= (op.chain, op.seq));
                spans.get(after).is_some_and(|ops| ops.covers(op.into()))
            });
            let standing = match () {
                _ if is_restated => Standing::Restated,
                _ if is_withdrawn => Standing::Withdrawn,
                _ if is_reverted => Standing::Reverted,
                _ => Standing::InEffect,
            };
            (standing, is_singled_out)
        })
    }

    fn is_held(&self, target: u32, has: &dyn Fn(Op) -> bool) -> bool {
        self.level_among(target, has) % 2 == 1
            || self.links_to(target, Link::Withdraw).any(|op| has(op) && !self.is_ended(op, has, |_| true))
    }

    /// A move takes the place of its first half also while it is reverted.
    fn lasts(&self, op: Op, has: &dyn Fn(Op) -> bool) -> bool {
        !self.is_ended(op, has, |target| target.own)
    }

    /// For a switch in a run of edits. Only later operations can name it, so this ends.
    fn is_ended(&self, op: Op, has: &dyn Fn(Op) -> bool, counts: fn(&Target) -> bool) -> bool {
        let holds = |target: &u32| {
            let target = &self.targets[*target as usize];
            counts(target) && self.target_ops(target).iter().any(|ops| ops.covers(op.into()))
        };
        self.targets_in(self.chain(op.chain).run).filter(holds).any(|target| self.is_held(target, has))
            || self.releasing(op).any(|release| release != op && has(release) && !self.is_ended(release, has, |_| true))
    }
}
