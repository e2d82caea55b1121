//! Reverts and undos: each is one small change that raises the levels of some targets.

use smallvec::SmallVec;

use crate::change::Role;
use crate::checkout::{Standing, View, Watch};
use crate::local::{Effect, Op, Operation, Ops, RunIx, Target};
use crate::{Document, Error, Hunk, Key, Preview, RevertInfo, RunId, Selection, Signature, Written};

/// The attribute in which a revert notes the ends of its span.
const SPAN: &str = "revert/span";

impl Document {
    /// The revert is `written.id.run`. Reverting what is already reverted names the same level, so it changes nothing.
    pub fn revert(&mut self, selection: &Selection, signature: &Signature, key: Option<Key>) -> Result<Written, Error> {
        self.once(key, |document| {
            let (targets, mut operation) = (document.select(selection)?, Operation::default());
            let lifted = document.lifted_by(selection, &targets);
            for target in targets {
                let target = document.history.intern(target);
                operation.effects.push(Effect::Level { target, level: document.present.level(target) | 1 });
            }
            let lift = |target| Effect::Level { target, level: document.present.level(target).next_multiple_of(2) };
            operation.effects.extend(lifted.into_iter().map(lift));
            if let Some(ends) = Self::ends_of(selection) {
                operation.effects.extend(document.attribute_writes(&[(SPAN, &ends)]).effects);
            }
            document.open(Role::Revert, signature, &[operation], key)
        })
    }

    /// Undoes a revert or an undo, by writing its levels plus one.
    pub fn undo(&mut self, revert: RunId, signature: &Signature, key: Option<Key>) -> Result<Written, Error> {
        self.once(key, |document| {
            let run = document.view().find_revert(revert)?;
            let mut levels = document.view().selected_levels(run);
            let twins: Vec<_> =
                levels.iter().flat_map(|&(target, level)| document.view().twins(run, target, level)).collect();
            levels.extend(twins);
            let is_lifted = |(target, _): &(u32, u32)| document.history.targets[*target as usize].own;
            levels.extend(document.view().levels_written(run).into_iter().filter(is_lifted));
            let effects =
                levels.into_iter().map(|(target, level)| Effect::Level { target, level: level.saturating_add(1) });
            document.open(Role::Undo(revert), signature, &[Operation::with(effects)], key)
        })
    }

    /// What a revert would do now.
    pub fn preview(&mut self, selection: &Selection) -> Result<Preview, Error> {
        let targets = self.select(selection)?;
        let lifted =
            self.lifted_by(selection, &targets).into_iter().filter(|&target| self.present.level(target) % 2 == 1);
        let lifted: Vec<Target> = lifted.map(|target| self.history.targets[target as usize].clone()).collect();
        self.present.suppose(&self.history, &targets, &lifted, &mut Watch::Nothing);
        let kept = self.view().kept(targets.iter().map(|target| (target, true)));
        Ok(Preview {
            hunks: self
                .present
                .hunks_undone_by(|present, watch| present.suppose(&self.history, &lifted, &targets, watch)),
            kept,
        })
    }

    /// What a revert or an undo removed and restored when it was made. Costs in proportion to the changes since.
    pub fn effect(&mut self, revert: RunId) -> Result<Vec<Hunk>, Error> {
        let opening = self.history.lv(self.history.opening(self.view().find_revert(revert)?));
        let change = self.history.graph.change_of(opening).end - 1;
        let (after, before) = (self.history.cuts(&[change]), self.history.cuts(&self.history.graph.parents(change)));
        self.present.look_at(&self.history, after, &mut Watch::Nothing);
        let hunks = self.present.hunks_undone_by(|present, watch| _ = present.look_at(&self.history, before, watch));
        self.look_at_present();
        Ok(hunks)
    }

    /// Reverts and undos, by time and then name.
    pub fn reverts(&self) -> impl DoubleEndedIterator<Item = RunId> {
        self.history.revert_runs.iter().map(|&(_, revert)| revert)
    }

    pub fn revert_info(&self, revert: RunId) -> Option<RevertInfo> {
        self.view().revert_info(revert)
    }
}

impl View<'_> {
    fn revert_info(&self, revert: RunId) -> Option<RevertInfo> {
        let (run, history) = (self.find_revert(revert).ok()?, &self.history);
        let levels = self.selected_levels(run);
        let targets = || levels.iter().map(|&(target, _)| &history.targets[target as usize]);
        let lifted =
            |&(target, level): &(u32, u32)| self.level_writer(target).filter(|_| self.level(target) % 2 != level % 2);
        let undone_by = levels.iter().find_map(lifted).map(|op| history.run_of(op.chain).id);
        let opening = &history.run(run).opening;
        let own = history.lv(history.opening(run));
        let done_before = |&(target, level): &(u32, u32)| {
            let writes = history.uses(target).levels.iter();
            let mut alike = writes.filter(|write| write.1 == level).map(|write| history.lv(write.0));
            alike.any(|other| other < own && history.graph.reaches(&[own], other))
        };
        Some(RevertInfo {
            revert,
            change: history.id(history.lv(history.opening(run))),
            signature: opening.signature.clone(),
            undoes: if let Role::Undo(undone) = opening.role { Some(undone) } else { None },
            runs: targets().map(|target| history.run(target.run).id).collect(),
            whole: targets().all(|target| target.edits.is_empty()),
            takes_back: levels.iter().any(|&(_, level)| level % 2 == 1),
            redundant: levels.iter().all(done_before),
            reverted: levels.iter().all(|&(target, _)| self.stands_reverted(target)),
            undone_by,
        })
    }

    pub(crate) fn find_revert(&self, revert: RunId) -> Result<RunIx, Error> {
        let run = self.history.find_run(revert)?;
        let is_revert = matches!(self.history.run(run).opening.role, Role::Revert | Role::Undo(_));
        if is_revert { Ok(run) } else { Err(Error::UnknownRun(revert)) }
    }

    fn levels_written(&self, revert: RunIx) -> Vec<(u32, u32)> {
        let mut levels = Vec::new();
        self.history.chain(self.history.opening(revert).chain).each_effect(0..1, |_, effect| {
            if let Effect::Level { target, level } = effect {
                levels.push((target, level));
            }
        });
        levels
    }

    /// The levels that a revert or an undo wrote on what was first selected, leaving out twins and lifted withdrawals.
    pub(crate) fn selected_levels(&self, revert: RunIx) -> Vec<(u32, u32)> {
        let written = |run: RunIx| {
            let mut levels = self.levels_written(run);
            levels.retain(|&(target, _)| !self.history.targets[target as usize].own);
            levels
        };
        let mut first = revert;
        while let Role::Undo(undone) = self.history.run(first).opening.role
            && let Some(earlier) = self.history.find_run(undone).ok().filter(|&earlier| earlier < first)
        {
            first = earlier;
        }
        let mut levels = written(revert);
        levels.truncate(written(first).len());
        levels
    }

    /// The earliest of the changes that wrote a target's present level.
    pub(crate) fn level_writer(&self, target: u32) -> Option<Op> {
        let writers = self
            .history
            .uses(target)
            .levels
            .iter()
            .filter(|(_, level)| *level == self.level(target))
            .map(|(op, _)| *op);
        writers.min_by_key(|&op| (self.history.clock(op), self.history.run_of(op.chain).id))
    }

    /// Whether a target is odd, or reverts of other targets hold all its edits.
    fn stands_reverted(&self, target: u32) -> bool {
        let held = |ops: &Ops| self.standings_of(*ops).all(|(standing, _)| standing != Standing::InEffect);
        let named = &self.history.targets[target as usize];
        let others = self.history.run(named.run).targets.iter().any(|&other| self.level(other) % 2 == 1);
        self.level(target) % 2 == 1 || (others && self.edits_in(named).iter().all(held))
    }

    /// A target's operations that wrote or deleted something.
    pub(crate) fn edits_in(&self, target: &Target) -> SmallVec<[Ops; 1]> {
        let mut edits = Vec::new();
        for Ops { chain, start, end } in self.history.target_ops(target) {
            let held = self.history.chain(chain);
            held.each_stroke(start..end, |_, ops| {
                let mut counts = held.chars_before(ops.start) < held.chars_before(ops.end);
                held.each_effect(ops.clone(), |_, effect| counts |= matches!(effect, Effect::Delete(_)));
                edits.extend(counts.then_some(Ops { chain, start: ops.start, end: ops.end }));
            });
        }
        Ops::normalize(edits)
    }

    /// The ends that a revert noted for its span.
    fn noted_span(&self, revert: Op) -> Option<&str> {
        let mut ends = None;
        self.history.chain(revert.chain).each_effect(revert.seq..revert.seq + 1, |_, effect| {
            if let Effect::Attribute(index) = effect {
                ends = Some(self.history.attributes[index as usize].1.as_str());
            }
        });
        ends
    }

    /// The levels of reverts concurrent with `revert` that name the very same edits in another way, or the same span.
    fn twins(&self, revert: RunIx, target: u32, level: u32) -> Vec<(u32, u32)> {
        let history = &self.history;
        let named = &history.targets[target as usize];
        let concurrent = |other| history.are_concurrent(history.opening(revert), other);
        let span = self.noted_span(history.opening(revert));
        let (mut twins, edits) = (Vec::new(), std::cell::LazyCell::new(|| self.edits_in(named)));
        for &other in self.history.run(named.run).targets.iter().filter(|&&other| other != target) {
            if level % 2 == 1 && self.level(other) % 2 == 1 {
                let same_edits = self.edits_in(&history.targets[other as usize]) == *edits;
                let alike = |op| same_edits || (span.is_some() && self.noted_span(op) == span);
                let writes = history.uses(other).levels.iter();
                let racing = writes.filter(|&&(op, level)| level % 2 == 1 && alike(op) && concurrent(op));
                twins.extend(racing.map(|&(_, level)| (other, level)).max());
            }
        }
        twins
    }
}
