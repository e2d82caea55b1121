//! What an edit's standing was in any version, without a checkout of that. A *switch* is an operation that can turn it.

use rustc_hash::{FxHashMap, FxHashSet};

use super::History;
use crate::local::{Effect, Link, Lv, Op, Ops, RunIx, Slot, Slots};
use crate::words::SOFT;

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
                all.extend(self.deciders_of(target).chain(self.ctrl_zs_of(target)));
            }
        }
    }

    fn ctrl_zs_of(&self, target: u32) -> impl Iterator<Item = Op> {
        let withdraws = move |op: &Op| self.effects(*op).contains(&Effect::Target(Link::Withdraw, target));
        self.uses(target).links.iter().copied().filter(withdraws)
    }

    /// For each of some operations, whether it is out of effect in the version that `has` some switches.
    pub fn out_among<'a>(
        &'a self,
        ops: impl Iterator<Item = Op> + 'a,
        has: &'a dyn Fn(Op) -> bool,
    ) -> impl Iterator<Item = bool> + 'a {
        let mut by_run = FxHashMap::default();
        ops.map(move |op| {
            let run = self.chain(op.chain).run;
            let out = by_run.entry(run).or_insert_with(|| {
                let held = self.targets_in(run).filter(|&target| self.is_held(target, has));
                Ops::normalize(held.flat_map(|target| self.target_ops(&self.targets[target as usize])))
            });
            let after = out.partition_point(|ops| (ops.chain, ops.end) <= (op.chain, op.seq));
            out.get(after).is_some_and(|ops| ops.covers(op.into()))
        })
    }

    fn is_held(&self, target: u32, has: &dyn Fn(Op) -> bool) -> bool {
        self.level_among(target, has) % 2 == 1 || self.ctrl_zs_of(target).any(|op| has(op) && self.stands(op, has))
    }

    /// For a Ctrl-Z or a redo. Only later operations name one, but for a level on its whole run.
    fn stands(&self, op: Op, has: &dyn Fn(Op) -> bool) -> bool {
        let holds = |target: &u32| self.target_ops(&self.targets[*target as usize]).iter().any(|it| it.covers(op.into()));
        !self.targets_in(self.chain(op.chain).run).filter(holds).any(|target| self.is_held(target, has))
            && !self.releasing(op).any(|release| has(release) && self.stands(release, has))
    }
}

impl History {
    fn deciders_of(&self, target: u32) -> impl Iterator<Item = Op> {
        self.uses(target).levels.iter().map(|it| it.0)
    }

    fn level_among(&self, target: u32, has: impl Fn(Op) -> bool) -> u32 {
        self.uses(target).levels.iter().filter(|it| has(it.0)).map(|it| it.1).max().unwrap_or(0)
    }
}
