//! The rule for levels: a target has the greatest level that was written by a step whose own level is even.
//!
//! A *step* is a revert, a settlement or an undo, and is a target like any run. At an odd level it is *cancelled*. Only
//! later steps can name it, so the rule ends, and it is a function of the set of changes.

use rustc_hash::{FxHashMap, FxHashSet};

use super::History;
use crate::RunId;
use crate::local::{Effect, Op, RunIx, Target, count_step};

/// A target, and the level that a change gives it.
pub(crate) type Level = (u32, u32);

/// An operation that took edits back, and their run. Before those come its time, and the run's time and name.
pub(super) type TakingBack = ((u32, u32, RunId), Op, RunIx);

impl History {
    /// The target by which an operation's step is cancelled, if a change or a plan has named it. Edits have none.
    #[inline]
    pub fn step_target(&self, op: Op) -> Option<u32> {
        let chain = Some(self.chain(op.chain)).filter(|chain| !chain.edits_text)?;
        self.find_target(&Target::whole(chain.run))
    }

    /// The step that a target is, unless it is edits.
    pub fn step_named(&self, target: u32) -> Option<RunIx> {
        let run = self.targets[target as usize].run;
        (self.step_target(self.opening(run)) == Some(target)).then_some(run)
    }

    /// The levels that a step wrote in some of its operations. The first has those that it turned. The second
    /// operation of a take-back has those that it found odd.
    fn levels_in(&self, step: RunIx, seqs: std::ops::Range<u32>) -> Vec<Level> {
        let (chain, mut levels) = (self.chain(self.opening(step).chain), Vec::new());
        chain.each_effect(seqs.start..seqs.end.min(chain.next_seq), |_, effect| {
            if let Effect::Level { target, level } = effect {
                levels.push((target, level));
            }
        });
        levels
    }

    pub fn levels_turned(&self, step: RunIx) -> Vec<Level> {
        self.levels_in(step, 0..1)
    }

    /// The operations that have taken edits back, each with the edits' run, the latest first on every replica.
    pub fn taken_back(&self) -> impl Iterator<Item = (Op, RunIx)> {
        self.takings_back.iter().rev().map(|&(_, op, run)| (op, run))
    }

    /// Those that follow one of them, the oldest first.
    pub fn taken_back_since(&self, op: Op, run: RunIx) -> impl Iterator<Item = (Op, RunIx)> {
        let own = self.taking_back(op, run);
        self.takings_back.range(own..).filter(move |it| it.0 != own.0).map(|&(_, op, run)| (op, run))
    }

    pub(super) fn taking_back(&self, op: Op, run: RunIx) -> TakingBack {
        ((self.clock(op), self.clock(self.opening(run)), self.run(run).id), op, run)
    }

    pub fn levels_found(&self, step: RunIx) -> Vec<Level> {
        self.levels_in(step, 1..2)
    }

    /// The targets whose levels can depend on a step directly.
    pub fn targets_of(&self, step: RunIx) -> impl Iterator<Item = u32> {
        let is_older = move |target: &u32| self.targets[*target as usize].run < step;
        self.levels_in(step, 0..2).into_iter().map(|(target, _)| target).filter(is_older)
    }

    /// The same through other steps too, each once.
    pub fn targets_beneath(&self, step: RunIx) -> Vec<u32> {
        let (mut all, mut seen, mut done) = (Vec::from_iter(self.targets_of(step)), FxHashSet::default(), 0);
        all.retain(|&target| seen.insert(target));
        while let Some(&target) = all.get(done) {
            let further = self.step_named(target).into_iter().flat_map(|step| self.targets_of(step));
            all.extend(further.filter(|&target| seen.insert(target)));
            done += 1;
        }
        all
    }

    /// The operations on which a target's level can depend, each once and in no order.
    pub fn deciders_of(&self, target: u32) -> impl Iterator<Item = Op> {
        let (mut writes, mut above, mut seen) = (self.uses(target).levels.iter(), Vec::new(), FxHashSet::default());
        std::iter::from_fn(move || {
            loop {
                if let Some(&(op, _)) = writes.find(|(op, _)| seen.insert(*op)) {
                    count_step();
                    above.extend(self.step_target(op));
                    return Some(op);
                }
                writes = self.uses(above.pop()?).levels.iter();
            }
        })
    }

    /// A target's level in the version that `has` the operations. A checkout keeps the same up to date.
    ///
    /// A restore names every step since its version, so only the steps that would raise a level are asked about.
    pub fn level_among(&self, target: u32, has: impl Fn(Op) -> bool) -> u32 {
        let asking = |target: u32| (target, &self.uses(target).levels[..], 0);
        let ((mut target, mut writes, mut most), mut waiting) = (asking(target), Vec::new());
        let mut levels = FxHashMap::<u32, u32>::default();
        loop {
            let Some((&(op, level), older)) = writes.split_last() else {
                let Some(asker) = waiting.pop() else { return most };
                levels.insert(target, most);
                (target, writes, most) = asker;
                continue;
            };
            count_step();
            if level > most && has(op) {
                match self.step_target(op).map(|step| (step, levels.get(&step))) {
                    Some((step, None)) => {
                        levels.insert(step, 0);
                        waiting.push((target, writes, most));
                        (target, writes, most) = asking(step);
                        continue;
                    }
                    Some((_, Some(own))) if own % 2 == 1 => {}
                    _ => most = level,
                }
            }
            writes = older;
        }
    }

    /// Of the writes that count. The newest are nearly always the greatest, so few are asked about.
    pub fn greatest_level(&self, target: u32, counts: impl Fn(Op) -> bool) -> u32 {
        let writes = self.uses(target).levels.iter().rev();
        writes.fold(0, |most, &(op, level)| if level > most && counts(op) { level } else { most })
    }

    /// What a new step writes: the least level of a parity that is not below any written there. So it still holds if a
    /// cancelled step counts again. It shares a level only with steps that it repeats, since one undo lifts all those.
    pub fn next_level(&self, target: u32, odd: bool) -> u32 {
        let (top, is_due) = (self.greatest_level(target, |_| true), |level: u32| (level % 2 == 1) == odd);
        let is_repeat = || is_due(self.level_among(target, |_| true));
        top.saturating_add(if is_due(top) { 2 * u32::from(!is_repeat()) } else { 1 })
    }
}
