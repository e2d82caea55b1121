//! The rule for levels: a target has the greatest level that was written by a step whose own level is even.
//!
//! A *step* is a revert, a settlement or an undo, and is a target like any run. At an odd level it is *cancelled*. Only
//! later steps can name it, so the rule ends, and it is a function of the set of changes.

use std::collections::BTreeSet;

use rustc_hash::FxHashSet;

use super::History;
use crate::local::{Effect, Op, RunIx, Target};

/// A target, and the level that a change gives it.
pub(crate) type Level = (u32, u32);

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

    /// The targets of the steps on which a target's level can depend, the latest step first.
    fn targets_above(&self, target: u32) -> impl Iterator<Item = u32> {
        let (mut all, mut next) = (BTreeSet::new(), smallvec::SmallVec::<[u32; 4]>::from_elem(target, 1));
        while let Some(target) = next.pop() {
            let steps = self.uses(target).levels.iter().filter_map(|&(op, _)| self.step_target(op));
            next.extend(steps.filter(|&step| all.insert((self.targets[step as usize].run, step))));
        }
        all.into_iter().rev().map(|(_, target)| target)
    }

    /// The operations on which a target's level can depend.
    pub fn deciders_of(&self, target: u32) -> impl Iterator<Item = Op> {
        let targets = std::iter::once(target).chain(self.targets_above(target));
        targets.flat_map(|target| &self.uses(target).levels).map(|&(op, _)| op)
    }

    /// A target's level in the version that `has` the operations. A checkout keeps the same up to date.
    pub fn level_among(&self, target: u32, has: impl Fn(Op) -> bool) -> u32 {
        let level = |target: u32, cancelled: &FxHashSet<u32>| {
            self.greatest_level(target, |op| self.step_target(op).is_none_or(|it| !cancelled.contains(&it)) && has(op))
        };
        let mut cancelled = FxHashSet::default();
        for step in self.targets_above(target) {
            if level(step, &cancelled) % 2 == 1 {
                cancelled.insert(step);
            }
        }
        level(target, &cancelled)
    }

    /// Of the writes that count. The newest are nearly always the greatest, so few are asked about.
    pub fn greatest_level(&self, target: u32, counts: impl Fn(Op) -> bool) -> u32 {
        let writes = self.uses(target).levels.iter().rev();
        writes.fold(0, |most, &(op, level)| if level > most && counts(op) { level } else { most })
    }

    /// What a new step writes: the least level of a parity that is not below any written there. So it still holds if a
    /// cancelled step counts again.
    pub fn next_level(&self, target: u32, odd: bool) -> u32 {
        let top = self.greatest_level(target, |_| true);
        top.saturating_add(u32::from((top % 2 == 1) != odd))
    }
}
