//! What an edit's standing was in any version, without a checkout of that. A *switch* is an operation that can turn it.

use rustc_hash::{FxHashMap, FxHashSet};

use super::chosen::Naming;
use super::{History, Past};
use crate::checkout::{self, Links};
use crate::local::{Effect, Link, Lv, Op, Ops, RunIx, Slot, Slots};
use crate::words::{SOFT, Standing};

impl History {
    /// Whether one operation's writer had seen another.
    pub fn saw(&self, op: Op, other: Op) -> bool {
        if op.chain == other.chain {
            return other.seq <= op.seq;
        }
        if self.seen.get(&[op.chain, other.chain]).is_some_and(|[from, upto]| from <= op.seq && other.seq <= upto) {
            return true;
        }
        let segment = self.segment(op);
        let saw = self.saw_at(segment.lv + (op.seq - segment.seq), self.lv(other));
        if saw && !segment.leads() {
            self.seen.put([op.chain, other.chain], [op.seq, other.seq]);
        }
        saw
    }

    pub fn saw_at(&self, op: Lv, other: Lv) -> bool {
        // Every change with parents has seen the import, which is the first.
        let is_import = || other == 0 && self.is_import(0) && self.clock(self.graph.op(op)) > 0;
        other <= op && (is_import() || self.graph.reaches(&[op], other))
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
        let (mut found, mut done) = (Found::default(), 0);
        self.add_switches(spans, &mut found);
        while let Some(&op) = found.all.get(done) {
            self.add_switches(&[op.into()], &mut found);
            found.add(self.releasing(op).filter(|&release| release != op && self.saw(release, op)));
            done += 1;
        }
        found.all
    }

    fn add_switches(&self, spans: &[Ops], found: &mut Found) {
        for spans in spans.chunk_by(|a, b| a.chain == b.chain) {
            let overlaps = |ops: &Ops| {
                spans
                    .get(spans.partition_point(|span| span.end <= ops.start))
                    .is_some_and(|span| span.overlap(*ops) > 0)
            };
            let meets = |target: u32| {
                let edits = &self.targets[target as usize].edits;
                edits.is_empty() || edits.iter().any(overlaps)
            };
            let chain = self.chain(spans[0].chain);
            self.targets_in(chain.run).filter(|&it| meets(it)).for_each(|target| self.add_deciders(target, found));
            found.add(spans.iter().flat_map(|&ops| self.chosen.about(ops)).map(|it| it.choice));
            for &Ops { chain, start, end } in spans.iter().filter(|_| !chain.edits_text) {
                (start..end).for_each(|seq| self.add_conditions(Op { chain, seq }, found));
            }
            spans.iter().filter(|_| chain.edits_text).for_each(|&ops| found.add(self.overruling(ops)));
        }
    }

    /// What decides whether some edits give way where moves meet: the paste that overrules a rival's cut, and the vetoes
    /// that end a deletion of scraps or a move to a copy.
    fn overruling(&self, Ops { chain, start, end }: Ops) -> Vec<Op> {
        let [from, to] = [start, end].map(|seq| (Op { chain, seq }, Op { chain: 0, seq: 0 }));
        let mut all = Vec::from_iter(self.released.range(from..to).map(|it| it.1).filter(|&op| self.is_aside(op)));
        if !self.needed.is_empty() {
            self.chain(chain).each_effect(start..end, |_, effect| match effect {
                Effect::Op(Link::Needs, needed) => all.push(needed),
                Effect::Op(Link::Unless, edit) => all.extend(self.vetoing(edit)),
                _ => {}
            });
        }
        all.retain(|op| self.run_of(op.chain).opening.has_present_rules());
        all
    }

    fn add_deciders(&self, target: u32, found: &mut Found) {
        if found.targets.insert(target) {
            let links = [Link::Withdraw, Link::Restates].into_iter().flat_map(|link| self.links_to(target, link));
            found.add(self.deciders_of(target).chain(links));
        }
    }

    /// What a reviewer's operation stands or falls with, and all that could outvote it.
    fn add_conditions(&self, op: Op, found: &mut Found) {
        found.add(self.releasing(op));
        for &effect in self.effects(op) {
            match effect {
                Effect::Op(Link::Needs, needed) => found.add([needed]),
                Effect::Target(Link::While, target) => self.add_deciders(target, found),
                Effect::Target(Link::Spares | Link::Original, edits) => {
                    found.add(self.releases_of_copies(op, edits));
                    let named = &self.targets[edits as usize].edits;
                    if named.iter().all(|ops| self.chain(ops.chain).edits_text) {
                        self.add_switches(named, found);
                    }
                }
                _ => {}
            }
        }
    }

    /// The operations that withdraw or restate some edits.
    fn links_to(&self, target: u32, link: Link) -> impl Iterator<Item = Op> {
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
        let is_singled_out = move |target: u32| {
            let named = &self.targets[target as usize];
            !named.own && !named.edits.is_empty() && self.uses(target).levels.iter().any(|it| has(it.0))
        };
        let may_overrule = !self.needed.is_empty() || !self.released.is_empty();
        let (past, mut by_run) = (Past::new(self, has), FxHashMap::default());
        ops.map(move |op| {
            let run = self.chain(op.chain).run;
            if !self.chain(op.chain).edits_text && !self.effects(op).iter().all(|it| matches!(it, Effect::Level { .. }))
            {
                let is_out = matches!(past.standing(op), checkout::Standing::Reverted | checkout::Standing::Withdrawn);
                return (if is_out { Standing::Reverted } else { Standing::InEffect }, false);
            }
            let spans = by_run.entry(run).or_insert_with(|| {
                let is_linked = |it: u32, link| self.links_to(it, link).any(|op| past.holds_others(self, op));
                let is_held = |it: u32, own: bool| {
                    self.targets[it as usize].own == own && (past.level(it) % 2 == 1 || is_linked(it, Link::Withdraw))
                };
                let edits = |target: u32| self.target_ops(&self.targets[target as usize]);
                let all = |test: &dyn Fn(u32) -> bool| {
                    Ops::normalize(self.targets_in(run).filter(|&it| test(it)).flat_map(edits))
                };
                [
                    all(&|it| is_linked(it, Link::Restates)),
                    all(&|it| is_held(it, true)),
                    all(&|it| is_held(it, false)),
                    all(&is_singled_out),
                ]
            });
            let [is_restated, is_withdrawn, is_reverted, is_singled_out] = spans.each_ref().map(|spans| {
                let after = spans.partition_point(|ops| (ops.chain, ops.end) <= (op.chain, op.seq));
                spans.get(after).is_some_and(|ops| ops.covers(op.into()))
            });
            let is_overruled = || match self.overruling(op.into()).into_iter().any(has).then(|| past.standing(op)) {
                Some(checkout::Standing::Reverted) => !is_reverted,
                standing => standing == Some(checkout::Standing::Withdrawn),
            };
            let keeps = |it: Naming| it.link == Link::Spares && past.holds_others(self, it.choice);
            let standing = match () {
                _ if is_restated => Standing::Restated,
                _ if is_withdrawn => Standing::Withdrawn,
                _ if may_overrule && is_overruled() => Standing::Restated,
                _ if is_reverted && !self.chosen.about(op.into()).any(keeps) => Standing::Reverted,
                _ => Standing::InEffect,
            };
            (standing, is_singled_out)
        })
    }
}

/// Switches in the order in which they were found, and the targets whose own are among them.
#[derive(Default)]
struct Found {
    all: Vec<Op>,
    known: FxHashSet<Op>,
    targets: FxHashSet<u32>,
}

impl Found {
    fn add(&mut self, ops: impl IntoIterator<Item = Op>) {
        self.all.extend(ops.into_iter().filter(|&op| self.known.insert(op)));
    }
}
