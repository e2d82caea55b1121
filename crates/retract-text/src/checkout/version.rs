//! Steps a checkout from one version to another. It takes in an operation only when it first has to show it.

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::{Checkout, Standing, Unsettled, Watch};
use crate::history::{Cuts, History, Level, add_cut, cut_of};
use crate::local::{Effect, Lv, Op, Operation, Ops, RunIx, Slot};

impl Checkout {
    /// Notes what the history has gained as outside this version. It must be called before anything else is.
    pub fn catch_up(&mut self, history: &History) {
        self.add_chains(history);
        for op in history.cuts_since(std::mem::replace(&mut self.known, history.graph.len)) {
            add_cut(&mut self.lacks, op);
            if add_cut(&mut self.cuts, op) {
                let standings = &mut self.standings[op.chain as usize];
                self.absences = Default::default();
                (standings.cut, standings.cut_char) = (op.seq, history.chain(op.chain).chars_before(op.seq));
            }
        }
    }

    /// Shows the version that `cuts` describes. No cuts is the present. Returns how many leaves that revised.
    #[inline(always)]
    pub fn look_at(&mut self, history: &History, cuts: Cuts, watch: &mut Watch) -> usize {
        if cuts.is_empty() && self.cuts.is_empty() {
            return 0;
        }
        self.shift(history, &history.way_between(&self.cuts, &cuts).cuts, watch)
    }

    /// Gives some chains other cuts, and leaves the rest. Returns how many leaves that revised.
    pub fn shift(&mut self, history: &History, way: &[Op], watch: &mut Watch) -> usize {
        if !self.lacks.is_empty() && self.take_in(history, way).is_none() {
            self.take_in_all(history);
        }
        let (mut unsettled, mut targets, listed) =
            (Unsettled::with_capacity(2 * way.len()), Vec::new(), self.cuts.len());
        let mut any_whole = false;
        self.absences = Default::default();
        for &Op { chain, seq } in way {
            let (held, standings) = (history.chain(chain), &mut self.standings[chain as usize]);
            let cut = if seq < held.next_seq { seq } else { u32::MAX };
            let was = std::mem::replace(&mut standings.cut, cut);
            standings.cut_char = if cut == u32::MAX { cut } else { held.chars_before(cut) };
            match self.cuts[..listed].binary_search_by_key(&chain, |cut| cut.chain) {
                Ok(place) => self.cuts[place].seq = cut,
                Err(_) => self.cuts.push(Op { chain, seq: cut }),
            }
            any_whole |= cut == u32::MAX;
            let ops = Ops { chain, start: was.min(cut), end: was.max(cut).min(held.next_seq) };
            if !ops.is_empty() {
                unsettled.push(ops);
            }
            if held.has_levels {
                held.each_effect(ops.start..ops.end, |_, effect| {
                    if let Effect::Level { target, .. } = effect {
                        targets.push(target);
                    }
                });
            }
        }
        if !self.cuts[listed.saturating_sub(1)..].is_sorted() {
            self.cuts.sort();
        }
        if any_whole {
            self.cuts.retain(|cut| cut.seq != u32::MAX);
        }
        targets.sort_unstable();
        targets.dedup();
        targets.into_iter().for_each(|target| self.read_level(history, target, &mut unsettled));
        self.settle(history, unsettled, watch)
    }

    /// Shows the text as if one more step had written some levels. The same call with none ends that.
    pub fn suppose_levels(&mut self, history: &History, levels: &[Level], watch: &mut Watch) {
        let (mut unsettled, earlier) =
            (Unsettled::new(), std::mem::replace(&mut self.supposed, levels.iter().copied().collect()));
        let mut targets = Vec::from_iter(earlier.into_keys().chain(levels.iter().map(|&(target, _)| target)));
        targets.sort_unstable();
        targets.into_iter().for_each(|target| self.read_level(history, target, &mut unsettled));
        self.settle(history, unsettled, watch);
    }

    /// The targets that one more step would make odd by writing some levels, and those that it would make even.
    pub fn turned_by(&self, history: &History, levels: &[Level]) -> [Vec<u32>; 2] {
        self.turned_without(history, levels, &BTreeSet::new())
    }

    /// The same, if some steps had never been made.
    pub fn turned_without(&self, history: &History, levels: &[Level], steps: &BTreeSet<RunIx>) -> [Vec<u32>; 2] {
        let (written, mut is_odd) = (FxHashMap::from_iter(levels.iter().copied()), FxHashMap::<u32, bool>::default());
        let by_run = |target: u32| (history.targets[target as usize].run, target);
        let (mut stale, mut beneath) = (BTreeSet::from_iter(written.keys().copied().map(by_run)), Vec::new());
        stale.extend(steps.iter().flat_map(|&step| history.targets_of(step)).map(by_run));
        while let Some((_, target)) = stale.pop_last() {
            let counts = |op: Op| match history.step_target(op).and_then(|step| is_odd.get(&step)) {
                _ if steps.contains(&history.chain(op.chain).run) => false,
                Some(&is_cancelled) => self.standing(op) != Standing::Absent && !is_cancelled,
                None => self.counts(history, op),
            };
            let level = history.greatest_level(target, counts).max(written.get(&target).map_or(0, |it| *it));
            if level % 2 != self.level(target) % 2 {
                is_odd.insert(target, level % 2 == 1);
                beneath.extend((!written.contains_key(&target)).then_some(target));
                stale.extend(history.step_named(target).into_iter().flat_map(|it| history.targets_of(it)).map(by_run));
            }
        }
        beneath.sort_by_key(|&target| (history.run(history.targets[target as usize].run).id, target));
        let all = || levels.iter().map(|&(target, _)| target).chain(beneath.iter().copied());
        [true, false].map(|odd| all().filter(|target| is_odd.get(target) == Some(&odd)).collect())
    }

    /// Those of some operations that are in the tree, absent or not.
    #[inline(always)]
    pub(super) fn taken(&self, ops: Ops) -> Ops {
        if self.lacks.is_empty() {
            return ops;
        }
        let end = ops.end.min(cut_of(&self.lacks, ops.chain));
        Ops { start: ops.start.min(end), end, ..ops }
    }

    pub(super) fn take_in_all(&mut self, history: &History) {
        let all: Cuts = self.lacks.iter().map(|&op| Op { seq: u32::MAX, ..op }).collect();
        self.take_in(history, &all).expect("an operation names only older ones");
    }

    /// Puts into the tree, as absent, what it lacks before some cuts. Stops with `None` at an operation that names
    /// something outside its own past, which only a faulty peer writes.
    fn take_in(&mut self, history: &History, cuts: &[Op]) -> Option<()> {
        let mut wanted = SmallVec::<[(Lv, Ops, usize); 4]>::new();
        for &Op { chain, seq } in cuts {
            let Ok(place) = self.lacks.binary_search_by_key(&chain, |op| op.chain) else { continue };
            let (mut start, end) = (self.lacks[place].seq, seq.min(history.chain(chain).next_seq));
            while start < end {
                let lv = history.lv(Op { chain, seq: start });
                let stop = end.min(start + (history.graph.segment_end(history.graph.segment_of(lv)) - lv));
                wanted.push((lv, Ops { chain, start, end: stop }, place));
                start = stop;
            }
        }
        wanted.sort_unstable();
        let taken = wanted.iter().try_for_each(|&(_, Ops { chain, start, end }, place)| {
            (start..end).try_for_each(|seq| {
                let (op, operation) = (Op { chain, seq }, history.chain(chain).operation(chain, seq));
                self.holds_all_named(history, op, &operation).then_some(())?;
                self.lacks[place].seq = if seq + 1 < history.chain(chain).next_seq { seq + 1 } else { u32::MAX };
                let pushed = (op, history.written(op.into()));
                self.apply(history, pushed, &operation, &mut Unsettled::new(), &mut Watch::Nothing);
                Some(())
            })
        });
        if !wanted.is_empty() {
            self.lacks.retain(|op| op.seq != u32::MAX);
        }
        taken
    }

    fn holds_all_named(&self, history: &History, op: Op, operation: &Operation) -> bool {
        let holds_op = |op: Op| op.seq < cut_of(&self.lacks, op.chain);
        let holds = |slot: Slot| slot.n < history.chain(slot.chain).chars_before(cut_of(&self.lacks, slot.chain));
        let holds_named = |effect: &Effect| match *effect {
            Effect::Delete(slots) | Effect::Cover(slots) | Effect::Keep(slots) => holds(slots.last()),
            Effect::Slot(_, slot) => holds(slot),
            Effect::Inherit(from) => holds_op(from),
            _ => true,
        };
        history.prev(op).is_none_or(holds_op)
            && [operation.origins.left, operation.origins.right].into_iter().flatten().all(holds)
            && operation.effects.iter().all(holds_named)
    }
}
