//! Undos. One reverses the levels that its step turned, and cancels the step if that also holds what it found.
//!
//! A keyed step that was tried on several peers has a *copy* from each. Undoing one cancels the others.

use std::cell::LazyCell;
use std::collections::BTreeSet;

use rustc_hash::{FxHashMap, FxHashSet};

use crate::change::Role;
use crate::checkout::{Standing, View, Watch};
use crate::history::Level;
use crate::local::{Effect, Link, Op, Operation, RunIx, Target};
use crate::reversal::Reversal;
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
            let [turned, found] = document.levels_undoing(revert, others)?;
            document.write_undo(revert, [&turned, &found], signature, key)
        })
    }

    /// An undo that only cancels its step, and so lifts no equal revert. It is as if the step had never been made.
    pub fn cancel(&mut self, step: RunId, signature: &Signature, key: Option<Key>) -> Result<Written, Error> {
        let mut levels = Vec::new();
        for copy in Vec::from_iter(self.with_standing_copies(step)) {
            let target = self.history.intern(Target::whole(self.view().find_revert(copy)?));
            levels.push((target, self.history.next_level(target, true)));
        }
        self.write_undo(step, [&levels, &[]], signature, key)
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

    /// The undo that once lifted all of a revert, although the same edits may have been taken back again since.
    pub fn first_undo_of(&self, revert: RunId) -> Option<RunId> {
        let (view, history) = (self.view(), &self.history);
        let lifter = |&(target, level): &Level| {
            let lifts = |&&(op, next): &&(Op, u32)| level % 2 == 1 && next == level + 1 && view.counts(history, op);
            history.uses(target).levels.iter().filter(lifts).map(|it| it.0).min_by(|a, b| history.by_age(a, b))
        };
        let run = view.find_revert(revert).ok().filter(|&run| history.run(run).opening.role != Role::Settle)?;
        let lifters = view.levels_decided(run).iter().map(lifter).collect::<Option<Vec<_>>>()?;
        let undo = history.run_of(lifters.first()?.chain);
        matches!(undo.opening.role, Role::Undo(_)).then_some(undo.id)
    }

    /// Whether reverts, undos or more `orders` for them have come since this was last asked.
    pub fn has_new_reverts(&mut self, orders: usize) -> bool {
        let count = self.history.revert_runs.len() + orders;
        std::mem::replace(&mut self.history.reverts_noted, count) != count
    }

    /// Cancels a copy that still has some effect, although another has been undone. That undo had not seen it. The same
    /// goes for a restore that the revert of its run had not seen.
    pub fn cancel_late_copy(&mut self) -> Option<Written> {
        let (late, undo) = self.view().late_copies().first().copied().or_else(|| self.late_restore())?;
        let signature = self.signature(undo)?.clone();
        self.cancel(late, &signature, None).ok()
    }

    fn write_undo(
        &mut self,
        revert: RunId,
        [turned, found]: [&[Level]; 2],
        by: &Signature,
        key: Option<Key>,
    ) -> Result<Written, Error> {
        let targets = |_: &mut Self| turned.iter().map(|&(target, _)| target).collect();
        let repairs = self.planning(targets, |it| it.repairs_undoing(revert, &[turned, found].concat()))?;
        let second = (!found.is_empty()).then(|| Operation::raising(found));
        let operations = Vec::from_iter([Operation::raising(turned)].into_iter().chain(second).chain(repairs));
        self.open(Role::Undo(revert), by, &operations, key)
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

    /// An undo with no repairs, for a copy on which only what it lifts matters.
    pub fn undo_on_trial(&mut self, revert: RunId, signature: &Signature) -> Result<Written, Error> {
        let levels = self.levels_undoing(revert, &[])?.concat();
        self.open(Role::Undo(revert), signature, &[Operation::raising(&levels)], None)
    }

    /// The runs in which an undo would take back edits, also by letting a cancelled step count again.
    pub fn taken_by_undo(&mut self, revert: RunId, others: &[RunId]) -> Result<BTreeSet<RunId>, Error> {
        let (levels, history) = (self.levels_undoing(revert, others)?.concat(), &self.history);
        let [taken, _] = self.present.turned_by(history, &levels);
        let edits = taken.into_iter().filter(|&target| history.step_named(target).is_none());
        Ok(edits.map(|target| history.run(history.targets[target as usize].run).id).collect())
    }

    /// The levels that an undo turns, and those that it finds held by others. Those for `revert` come first, in its own order.
    fn levels_undoing(&mut self, revert: RunId, others: &[RunId]) -> Result<[Vec<Level>; 2], Error> {
        let (mut all, mut places, mut found) = (Vec::<Level>::new(), FxHashMap::default(), FxHashSet::default());
        let mut copies = self.view().copies_of_step(self.view().find_revert(revert)?);
        copies.retain(|&copy| copy != revert);
        let request = FxHashSet::from_iter([revert].iter().chain(others).chain(&copies).copied());
        for name in [revert].iter().chain(others).chain(&copies) {
            let (view, step, mut levels) = (self.view(), self.view().find_revert(*name)?, Vec::new());
            // Lifting what only another copy names would overrule a colleague's equal revert.
            if !copies.contains(name) {
                levels = view.levels_with_twins(step);
                levels.extend(
                    view.history.levels_turned(step).into_iter().filter(|it| view.history.targets[it.0 as usize].own),
                );
                // Or a redo would take what it has let go of.
                if self.is_retired(*name) {
                    levels.retain(|&(target, level)| view.level(target) % 2 == level % 2);
                }
            }
            if copies.contains(name) || view.is_undone_by_cancelling(step) {
                levels.push((self.history.intern(Target::whole(step)), 0));
            }
            for (target, level) in levels {
                let (Reversal { level, is_found }, place) =
                    (self.view().reversal(&request, step, (target, level)), all.len());
                found.extend(is_found.then_some(target));
                match all.get_mut(*places.entry(target).or_insert(place)) {
                    Some((_, written)) => *written = level.max(*written),
                    None => all.push((target, level)),
                }
            }
        }
        let step = self.view().find_revert(revert)?;
        for copy in self.view().copies_missed_by(step, &all) {
            let target = self.history.intern(Target::whole(copy));
            all.extend((!places.contains_key(&target)).then(|| (target, self.history.next_level(target, true))));
        }
        all.extend(self.copies_outdated_by(&all));
        let (found, turned) = all.into_iter().partition(|(target, _)| found.contains(target));
        Ok([turned, found])
    }

    /// Some levels can let a decision count again that had seen only one copy of a step. These cancel the others.
    pub(crate) fn copies_outdated_by(&mut self, levels: &[Level]) -> Vec<Level> {
        let history = &self.history;
        if history.copies.is_empty() || levels.iter().all(|&(target, _)| history.step_named(target).is_none()) {
            return Vec::new();
        }
        let before = self.view().late_copies();
        self.present.suppose_levels(&self.history, levels, &mut Watch::Nothing);
        let mut late = BTreeSet::from_iter(self.view().late_copies().into_iter().map(|(copy, _)| copy));
        self.present.suppose_levels(&self.history, &[], &mut Watch::Nothing);
        late.retain(|copy| before.iter().all(|(known, _)| known != copy));
        let steps = Vec::from_iter(late.into_iter().filter_map(|copy| self.view().find_revert(copy).ok()));
        let targets = Vec::from_iter(steps.into_iter().map(|step| self.history.intern(Target::whole(step))));
        let unnamed = targets.into_iter().filter(|&target| levels.iter().all(|&(named, _)| named != target));
        unnamed.map(|target| (target, self.history.next_level(target, true))).collect()
    }

    fn repairs_undoing(&mut self, revert: RunId, levels: &[Level]) -> Result<Vec<Operation<'static>>, Error> {
        let step = self.view().find_revert(revert)?;
        Ok(self.repairs_since(step, levels))
    }

    /// The repairs for some levels that undo or cancel a step, and perhaps later ones.
    pub(crate) fn repairs_since(&mut self, step: RunIx, levels: &[Level]) -> Vec<Operation<'static>> {
        if self.view().leads_back(step, levels) {
            Vec::new()
        } else {
            self.repairs_at(self.history.opening(step), levels)
        }
    }
}

impl Operation<'_> {
    pub(crate) fn raising(levels: &[Level]) -> Self {
        Self::with(levels.iter().map(|&(target, level)| Effect::Level { target, level }))
    }
}

impl View<'_> {
    /// The steps that carry a step's key, by name.
    fn copies_of_step(&self, step: RunIx) -> Vec<RunId> {
        let history = self.history;
        let others = history.other_copies(history.opening(step)).map(|op| history.run_of(op.chain).id);
        let mut all = Vec::from_iter(others.filter(|&it| self.find_revert(it).is_ok()).chain([history.run(step).id]));
        all.sort_unstable();
        all
    }

    /// Whether an operation is that of [`Document::retire_stranded_copy`] for one of some copies.
    pub(crate) fn retires(&self, op: Op, copies: &[RunId]) -> bool {
        let (history, copies) = (self.history, copies.iter().filter_map(|&copy| self.history.find_run(copy).ok()));
        copies
            .map(|copy| &history.run(copy).opening.signature)
            .any(|it| *it == history.run_of(op.chain).opening.signature)
    }

    /// Whether an undo is that of [`Document::cancel_late_copy`] for a take-back or a restore, and so no decision of its own.
    fn follows_revert(&self, undo: RunIx) -> bool {
        let (history, by) = (self.history, &self.history.run(undo).opening.signature);
        let then = history.revert_runs.range((by.time_ms, RunId(0))..=(by.time_ms, RunId(u64::MAX)));
        let mut openings = then.filter_map(|&(_, name)| Some(&history.run(history.find_run(name).ok()?).opening));
        openings.any(|it| it.role == Role::Revert && it.signature == *by)
    }

    /// Whether a step is the restore of a version that holds a copy.
    fn is_restore_with(&self, step: RunId, copy: RunId) -> bool {
        let (history, Ok(step), Ok(copy)) = (self.history, self.find_revert(step), self.find_revert(copy)) else {
            return false;
        };
        let is_cancelled = |target: u32| history.targets[target as usize].run == copy;
        history.is_restore(step)
            && history.saw(history.opening(step), history.opening(copy))
            && !history.targets_of(step).any(is_cancelled)
    }

    /// The take-back or restore that a line of undos began with, if that named one of a step's copies and meant all.
    fn decision_against(&self, step: RunIx, copy: RunIx) -> Option<RunId> {
        let (history, first) = (self.history, self.first_decision(step));
        let (name, copies) = (history.run(first).id, self.copies_of_step(copy));
        let is_decision = history.run(first).opening.role == Role::Revert
            && history.targets_of(first).any(|target| history.step_named(target) == Some(copy))
            && !self.retires(history.opening(first), &copies);
        (is_decision && !copies.iter().any(|&copy| self.is_restore_with(name, copy))).then_some(name)
    }

    /// The other copies of those that the undo of a step cancels with some levels, where that undo redoes such a decision.
    fn copies_missed_by(&self, step: RunIx, levels: &[Level]) -> BTreeSet<RunIx> {
        let history = self.history;
        let odd = levels.iter().filter(|&&(_, level)| level % 2 == 1 && !history.copies.is_empty());
        let cancelled = odd.filter_map(|&(target, _)| history.step_named(target));
        let meant =
            cancelled.filter(|&it| self.copies_of_step(it).len() > 1 && self.decision_against(step, it).is_some());
        let copies = meant.flat_map(|it| self.copies_of_step(it)).filter_map(|it| self.find_revert(it).ok());
        copies.filter(|&it| self.counts(history, history.opening(it))).collect()
    }

    /// Whether a step has been brought back by someone who knew of a decision against it or against a copy of it.
    fn is_lifted_since(&self, step: RunId, decision: Op) -> bool {
        let history = self.history;
        let target = self.find_revert(step).ok().and_then(|step| history.step_target(history.opening(step)));
        let mut writes = target.into_iter().flat_map(|target| &history.uses(target).levels);
        writes.any(|&(op, level)| level % 2 == 0 && self.counts(history, op) && history.saw(op, decision))
    }

    /// Each with the undo, the take-back or the restore that has ended another copy.
    fn late_copies(&self) -> Vec<(RunId, RunId)> {
        let history = self.history;
        let counts = |name: &RunId| self.find_revert(*name).is_ok_and(|it| self.counts(history, history.opening(it)));
        let undos = LazyCell::new(|| {
            let mut undos = FxHashMap::<RunId, Vec<RunId>>::default();
            for run in history.revert_runs.iter().filter_map(|&(_, name)| history.find_run(name).ok()) {
                if let Role::Undo(undone) = history.run(run).opening.role
                    && !self.follows_revert(run)
                {
                    undos.entry(undone).or_default().push(history.run(run).id);
                }
            }
            undos
        });
        let step_of = |change| self.find_revert(history.run_of(history.graph.op(change).chain).id).ok();
        let late_among = |copies: Vec<RunId>| {
            // Undos of any copies are one decision, and so are the undos of those.
            let mut seen = FxHashSet::default();
            let next = |steps: &Vec<RunId>| {
                let all = steps.iter().filter_map(|step| undos.get(step)).flatten().copied();
                Some(Vec::from_iter(all.filter(|it| counts(it) && seen.insert(*it)))).filter(|it| !it.is_empty())
            };
            let line = Vec::from_iter(std::iter::successors(Some(copies), next));
            let taken_back_by = |copy: RunId, late: RunId| {
                let copy = self.find_revert(copy).ok()?;
                let holders = self.holding(history.step_target(history.opening(copy))?);
                let mut standing = holders.filter(|&op| !self.is_lifted_since(late, op));
                standing.find_map(|op| self.decision_against(history.chain(op.chain).run, copy))
            };
            let undo = line.last().filter(|_| line.len().is_multiple_of(2)).map(|undos| undos[0]);
            let with_cause = |&late: &RunId| {
                (!undos.contains_key(&late) && counts(&late)).then_some(())?;
                let cause = undo.or_else(|| line[0].iter().find_map(|&copy| taken_back_by(copy, late)))?;
                self.tells(self.find_revert(late).ok()?).then_some((late, cause))
            };
            Vec::from_iter(line[0].iter().filter_map(with_cause))
        };
        let steps = history.copies.values().filter_map(|carriers| carriers.iter().find_map(|&(it, _)| step_of(it)));
        steps.flat_map(|step| late_among(self.copies_of_step(step))).collect()
    }

    /// Whether a step that counts can make a difference: it is a settlement, or no other has passed one of its levels.
    fn tells(&self, step: RunIx) -> bool {
        let mut levels = self.history.levels_turned(step).into_iter();
        self.is_undone_by_cancelling(step) || levels.any(|(target, level)| level >= self.level(target))
    }

    /// Whether a step does more than turn levels. It has no right to lift what it found taken back, and only lets go.
    pub(crate) fn is_undone_by_cancelling(&self, step: RunIx) -> bool {
        let history = self.history;
        history.run(step).opening.role == Role::Settle
            || !history.levels_found(step).is_empty()
            || history.is_restore(step)
    }

    /// Whether writing some levels gives the very state that there was before a revert.
    fn leads_back(&self, revert: RunIx, levels: &[Level]) -> bool {
        let (history, since) = (self.history, self.history.lv(self.history.opening(revert)));
        let is_later_work =
            |run: RunIx| history.run(run).opening.role.edits_text() && history.lv(history.opening(run)) >= since;
        if (revert..history.runs.len() as RunIx).any(is_later_work) {
            return false;
        }
        let runs = history.revert_runs.iter().filter_map(|&(_, run)| history.find_run(run).ok());
        let later = runs.map(|run| history.opening(run)).filter(|&opening| history.lv(opening) >= since);
        let turned = FxHashSet::from_iter(self.turned_by(history, levels).concat());
        let is_as_before = |target: u32| {
            let then = history.level_among(target, |op| history.lv(op) < since);
            // A second revert of the same edits has ended the repairs of the first.
            let is_anew = then % 2 == 1 && self.level(target) > then && !turned.contains(&target);
            (then % 2 != self.level(target) % 2) == turned.contains(&target) && !is_anew
        };
        // A settlement is undone by a level on its own run.
        let is_older = |target: &u32| history.lv(history.opening(history.targets[*target as usize].run)) < since;
        // A run that was brought back and taken back anew has other choices and repairs than before.
        let decides_anew = |op: Op| {
            let effects = history.effects(op);
            let is_new = |effect: &Effect| match *effect {
                Effect::Op(Link::Release, other) => history.lv(other) < since,
                _ => matches!(effect, Effect::Target(Link::Spares | Link::Original, _)),
            };
            let ends = |effect: &Effect| matches!(effect, Effect::Target(Link::While, it) if turned.contains(it));
            effects.iter().any(is_new) && !effects.iter().any(ends) && self.standing(op) == Standing::InEffect
        };
        let ops_of = |opening: Op| (0..history.chain(opening.chain).next_seq).map(move |seq| Op { seq, ..opening });
        let is_undone = |run: RunIx| history.find_target(&Target::whole(run)).is_some_and(|it| turned.contains(&it));
        let stays = |opening: &Op| !is_undone(history.chain(opening.chain).run);
        since + later.clone().map(|opening| history.chain(opening.chain).next_seq).sum::<u32>() == history.graph.len
            && (0..history.targets.len() as u32).filter(is_older).all(is_as_before)
            && !later.filter(stays).flat_map(ops_of).any(decides_anew)
    }
}
