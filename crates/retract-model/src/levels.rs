//! What is taken back. A revert, an undo and a Ctrl-Z store levels, and an odd level means taken back.

use std::collections::BTreeSet;

use crate::choices::Chosen;
use crate::{ChangeId, History, OpId, RunId, Version};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Target {
    /// With its steps that arrive later.
    Run(RunId),
    Ops(BTreeSet<OpId>),
    /// What their author's Ctrl-Z and redo flip.
    Own(BTreeSet<OpId>),
    /// A revert, an undo or a settlement.
    Review(ChangeId),
}

/// A revert, an undo, a settlement, a Ctrl-Z or a redo.
#[derive(Clone)]
pub(crate) struct Review {
    pub(crate) levels: Vec<(Target, u32)>,
    /// The revert that it goes back to through undos, if it is none itself.
    pub(crate) root: Option<ChangeId>,
    pub(crate) chosen: Vec<Chosen>,
}

impl History {
    pub(crate) fn reviews<'a>(&'a self, version: &'a Version) -> impl Iterator<Item = (ChangeId, &'a Review)> {
        let known = self.changes.iter().enumerate().filter(|(id, _)| version.has(*id));
        known.filter_map(|(id, change)| Some((id, change.review.as_ref()?)))
    }

    pub(crate) fn review(&self, change: ChangeId) -> &Review {
        self.changes[change].review.as_ref().expect("it is a revert, an undo or a settlement")
    }

    /// The levels that are written on a target, each with its writer.
    fn written(&self, version: &Version, target: &Target) -> Vec<(u32, ChangeId)> {
        let all = self.reviews(version).flat_map(|(id, review)| review.levels.iter().map(move |level| (level, id)));
        all.filter(|(level, _)| level.0 == *target).map(|(level, id)| (level.1, id)).collect()
    }

    /// A level counts only while the review that wrote it is not itself taken back.
    fn counted(&self, version: &Version, target: &Target) -> Vec<(u32, ChangeId)> {
        let mut written = self.written(version, target);
        written.retain(|&(_, review)| !self.is_out(version, &Target::Review(review)));
        written
    }

    pub fn is_out(&self, version: &Version, target: &Target) -> bool {
        self.counted(version, target).into_iter().max().is_some_and(|(level, _)| level % 2 == 1)
    }

    /// Whether a revert or an undo has its way: the top level is of its parity, and goes back to it or to its like.
    pub(crate) fn stands(&self, version: &Version, review: ChangeId) -> bool {
        let Some((target, own)) = self.review(review).levels.first() else { return false };
        let since = |review: ChangeId| self.review(self.review(review).root.unwrap_or(review)).levels[0].1;
        let counted = self.counted(version, target);
        let top = counted.iter().map(|it| it.0).max();
        !self.is_out(version, &Target::Review(review))
            && counted
                .iter()
                .any(|&(level, by)| Some(level) == top && level % 2 == own % 2 && since(by) == since(review))
    }

    pub(crate) fn names(&self, target: &Target, op: OpId) -> bool {
        match target {
            Target::Run(run) => self.ops[op].run == *run,
            Target::Ops(ops) | Target::Own(ops) => ops.contains(&op),
            Target::Review(_) => false,
        }
    }

    /// Whether a reviewer has named a step, other than with its whole run.
    pub(crate) fn is_singled_out(&self, version: &Version, op: OpId) -> bool {
        let mut levels = self.reviews(version).flat_map(|it| &it.1.levels);
        levels.any(|level| matches!(&level.0, Target::Ops(ops) if ops.contains(&op)))
    }

    pub(crate) fn targets_out(&self, version: &Version) -> Vec<Target> {
        let named: BTreeSet<&Target> = self.reviews(version).flat_map(|it| &it.1.levels).map(|it| &it.0).collect();
        named.into_iter().filter(|target| self.is_out(version, target)).cloned().collect()
    }

    /// The least level of a parity that is not below any written.
    fn next_level(&self, version: &Version, target: &Target, take_back: bool) -> u32 {
        let top = self.written(version, target).into_iter().max().map_or(0, |it| it.0);
        top + u32::from((top % 2 == 1) != take_back)
    }

    /// The steps of a run's changes from `first` to `last`.
    pub fn ops_between(&self, run: RunId, first: ChangeId, last: ChangeId) -> BTreeSet<OpId> {
        let is_named = |&op: &OpId| self.ops[op].run == run && (first..=last).contains(&self.ops[op].change);
        (0..self.ops.len()).filter(is_named).collect()
    }

    /// Takes a target back, or restores it. That stores a level and nothing else.
    pub fn flip(&mut self, base: &mut Version, target: Target, take_back: bool) -> ChangeId {
        let level = self.next_level(base, &target, take_back);
        self.add_change(base, Some(Review { levels: vec![(target, level)], root: None, chosen: Vec::new() }))
    }

    /// Undoes a revert, an undo or a settlement. It also lifts racing reverts that name the same steps in another way.
    pub fn undo(&mut self, base: &mut Version, change: ChangeId) -> ChangeId {
        let undone = self.review(change);
        if undone.levels.is_empty() {
            return self.flip(base, Target::Review(change), true);
        }
        let ops: Vec<OpId> = (0..self.ops.len()).filter(|&op| base.has(self.ops[op].change)).collect();
        let is_twin = |&(id, other): &(ChangeId, &Review)| {
            let raced = !self.changes[id].base.has(change) && !self.changes[change].base.has(id);
            let (Some((theirs, level)), ours) = (other.levels.first(), &undone.levels[0].0) else { return false };
            let is_same = ops.iter().all(|&op| self.names(theirs, op) == self.names(ours, op));
            raced
                && theirs != ours
                && level % 2 == 1
                && is_same
                && !matches!(theirs, Target::Own(_) | Target::Review(_))
        };
        let twins = self.reviews(base).filter(is_twin).map(|it| &it.1.levels[0]);
        let reverse = |(target, own): &(Target, u32)| {
            let is_reversed = self.counted(base, target).iter().any(|it| it.0 > *own && it.0 % 2 != own % 2);
            (target.clone(), if is_reversed { own + 1 } else { self.next_level(base, target, own % 2 == 0) })
        };
        let levels = undone.levels.iter().chain(twins).map(reverse).collect();
        let root = undone.root.or(Some(change));
        self.add_change(base, Some(Review { levels, root, chosen: Vec::new() }))
    }
}
