//! Undos. One reverses the levels that its step turned, and cancels the step if that also holds what it found.

use rustc_hash::{FxHashMap, FxHashSet};

use crate::change::Role;
use crate::checkout::View;
use crate::history::Level;
use crate::local::{Effect, Op, Operation, RunIx, Target};
use crate::review::meter::affords;
use crate::{Document, Error, Key, RunId, Signature, Written};

impl Document {
    /// Undoes a revert, a settlement or an undo.
    pub fn undo(&mut self, revert: RunId, signature: &Signature, key: Option<Key>) -> Result<Written, Error> {
        self.undo_with(revert, &[], signature, key)
    }

    /// The same, and in the same change `others`, its companions.
    pub fn undo_with(
        &mut self,
        revert: RunId,
        others: &[RunId],
        signature: &Signature,
        key: Option<Key>,
    ) -> Result<Written, Error> {
        self.once(key, |document| {
            let levels = document.levels_undoing(revert, others)?;
            document.write_undo(revert, &levels, signature, key)
        })
    }

    /// An undo that only cancels its step, and so lifts no equal revert. It is as if the step had never been made.
    pub fn cancel(&mut self, step: RunId, signature: &Signature, key: Option<Key>) -> Result<Written, Error> {
        let target = self.history.intern(Target::whole(self.view().find_revert(step)?));
        self.write_undo(step, &[(target, self.history.next_level(target, true))], signature, key)
    }

    /// What an undo of a revert has to lift, as numbers that mean something only here. `None` for a settlement, which is
    /// undone by a level of its own.
    pub fn levels_of(&self, revert: RunId) -> Option<Vec<(u32, u32)>> {
        let run = self.view().find_revert(revert).ok();
        let run = run.filter(|&run| self.history.run(run).opening.role != Role::Settle)?;
        // No target has so high a number.
        let itself = self.view().is_undone_by_cancelling(run).then_some((u32::MAX - run, 0));
        Some(self.history.levels_turned(run).into_iter().chain(itself).collect())
    }

    /// Whether reverts, undos or more `orders` for them have come since this was last asked.
    pub fn has_new_reverts(&mut self, orders: usize) -> bool {
        let count = self.history.revert_runs.len() + orders;
        std::mem::replace(&mut self.history.reverts_noted, count) != count
    }

    fn write_undo(
        &mut self,
        revert: RunId,
        levels: &[Level],
        by: &Signature,
        key: Option<Key>,
    ) -> Result<Written, Error> {
        self.open(Role::Undo(revert), by, &[Operation::raising(levels)], key)
    }

    /// Counts the steps of supposing that some targets stood otherwise, which cannot be given up halfway.
    pub(crate) fn affords_supposing(&self, targets: impl Iterator<Item = u32>) -> bool {
        const TARGET_STEPS: usize = 400;
        const OPERATION_STEPS: usize = 20;
        let history = &self.history;
        let beneath = |target| history.step_named(target).into_iter().flat_map(|step| history.targets_beneath(step));
        targets.flat_map(|target| beneath(target).chain([target])).all(|target| {
            let all = history.target_ops(&history.targets[target as usize]);
            affords(TARGET_STEPS + OPERATION_STEPS * all.iter().map(|ops| ops.len() as usize).sum::<usize>())
        })
    }

    /// Those for `revert` come first, in its own order.
    fn levels_undoing(&mut self, revert: RunId, others: &[RunId]) -> Result<Vec<Level>, Error> {
        let (mut all, mut places) = (Vec::<Level>::new(), FxHashMap::default());
        let request = FxHashSet::from_iter([revert].iter().chain(others).copied());
        for &step in [revert].iter().chain(others) {
            let (view, step) = (self.view(), self.view().find_revert(step)?);
            let mut levels = view.levels_with_twins(step);
            levels.extend(
                view.history.levels_turned(step).into_iter().filter(|it| view.history.targets[it.0 as usize].own),
            );
            if view.is_undone_by_cancelling(step) {
                levels.push((self.history.intern(Target::whole(step)), 0));
            }
            for (target, level) in levels {
                let (level, place) = (self.view().reversal(&request, step, (target, level)), all.len());
                match all.get_mut(*places.entry(target).or_insert(place)) {
                    Some((_, written)) => *written = level.max(*written),
                    None => all.push((target, level)),
                }
            }
        }
        Ok(all)
    }
}

impl Operation<'_> {
    pub(crate) fn raising(levels: &[Level]) -> Self {
        Self::with(levels.iter().map(|&(target, level)| Effect::Level { target, level }))
    }
}

impl View<'_> {
    /// Whether a step does more than turn levels. It has no right to lift what it found taken back, and only lets go.
    pub(crate) fn is_undone_by_cancelling(&self, step: RunIx) -> bool {
        let history = self.history;
        history.run(step).opening.role == Role::Settle || !history.levels_found(step).is_empty()
    }

    /// What the undo of a step writes for one of its levels. A second undo of its `request` writes what the first wrote.
    fn reversal(&self, request: &FxHashSet<RunId>, step: RunIx, (target, own): Level) -> u32 {
        let (history, counts) = (self.history, |op: Op| self.counts(self.history, op));
        let is_undo = |op: Op| matches!(history.run_of(op.chain).opening.role, Role::Undo(it) if request.contains(&it));
        let first = history.greatest_level(target, |op| is_undo(op) && counts(op));
        // A take-back that has cancelled the step, and been undone, has not undone it.
        let is_reversed = history.targets[target as usize].run != step
            && (history.uses(target).levels.iter())
                .any(|&(op, level)| level > own && level % 2 != own % 2 && counts(op));
        match first {
            0 if is_reversed => own + 1,
            0 => history.next_level(target, own.is_multiple_of(2)),
            first => first,
        }
    }
}
