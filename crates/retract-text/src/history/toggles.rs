//! Which reverts, settlements and undos are cancelled because their author was taken back. No text depends on this.
//!
//! A *lift* cancels one such step, its undo puts the step back, and so on. These are the step's *toggles*, and no
//! decisions of their own. They are counted as levels are: the greatest count holds, and odd means cancelled. A toggle
//! is a step too, and does not count while it is cancelled itself.

use std::cmp::Reverse;

use rustc_hash::{FxHashMap, FxHashSet};

use super::History;
use crate::change::Role;
use crate::local::{Effect, Link, RunIx};

#[derive(Clone, Copy, Debug)]
pub(crate) struct Toggle {
    pub step: RunIx,
    pub count: u32,
    /// The step, or if that is a toggle, its decision.
    pub decision: RunIx,
}

/// What a [join](crate::joins) names.
#[derive(Clone, Debug, Default)]
pub(crate) struct Join {
    pub steps: FxHashSet<RunIx>,
    pub runs: Vec<RunIx>,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Toggles {
    by_run: FxHashMap<RunIx, Toggle>,
    by_step: FxHashMap<RunIx, Vec<RunIx>>,
    joins: FxHashMap<RunIx, Join>,
    joins_by_run: FxHashMap<RunIx, Vec<RunIx>>,
}

impl History {
    pub fn toggle(&self, run: RunIx) -> Option<Toggle> {
        self.toggles.by_run.get(&run).copied()
    }

    pub fn toggles_of(&self, step: RunIx) -> &[RunIx] {
        self.toggles.by_step.get(&step).map_or(&[], Vec::as_slice)
    }

    pub fn join(&self, step: RunIx) -> Option<&Join> {
        self.toggles.joins.get(&step)
    }

    /// The joins that name a run of edits.
    pub fn joins_of(&self, run: RunIx) -> &[RunIx] {
        self.toggles.joins_by_run.get(&run).map_or(&[], Vec::as_slice)
    }

    /// The step itself, unless it is a toggle.
    pub fn decision_of(&self, step: RunIx) -> RunIx {
        self.toggle(step).map_or(step, |toggle| toggle.decision)
    }

    /// Notes a run whose opening has just been stored, if it is a toggle or a join. A lift names the toggle that it goes on
    /// from.
    pub fn index_toggle(&mut self, run: RunIx) {
        if self.run(run).opening.role == Role::Revert {
            return self.index_join(run);
        }
        let Role::Undo(named) = self.run(run).opening.role else { return };
        let Some(named) = self.find_run(named).ok().filter(|&named| named < run) else { return };
        let mark = |effect: &Effect| if let Effect::Op(Link::Judges, op) = *effect { Some(op) } else { None };
        let toggle = match (self.effects(self.opening(run)).iter().find_map(mark), self.toggle(named)) {
            (Some(after), _) => {
                let after = self.toggle(self.chain(after.chain).run).filter(|after| after.step == named);
                Toggle { step: named, count: after.map_or(0, |it| it.count) | 1, decision: self.decision_of(named) }
            }
            (None, Some(undone)) => Toggle { count: undone.count + 1, ..undone },
            (None, None) => return,
        };
        self.toggles.by_run.insert(run, toggle);
        self.toggles.by_step.entry(toggle.step).or_default().push(run);
    }

    /// Any other revert begins with its levels.
    fn index_join(&mut self, step: RunIx) {
        let named = self.effects(self.opening(step)).iter().map_while(|effect| match *effect {
            Effect::Op(Link::Judges, op) => Some(self.chain(op.chain).run),
            _ => None,
        });
        let (runs, steps): (Vec<_>, Vec<_>) = named.partition(|&run| self.run(run).opening.role.edits_text());
        if !runs.is_empty() {
            runs.iter().for_each(|&run| self.toggles.joins_by_run.entry(run).or_default().push(step));
            self.toggles.joins.insert(step, Join { steps: steps.into_iter().collect(), runs });
        }
    }
}

/// How some steps stand by their toggles.
pub(crate) struct Tally {
    /// Each step's greatest count, with its toggle unless that is only supposed.
    counts: FxHashMap<RunIx, (u32, Option<RunIx>)>,
}

impl Tally {
    pub fn of(history: &History, steps: impl IntoIterator<Item = RunIx>) -> Self {
        Self::supposing(history, steps, |_, _| None)
    }

    /// `further` is given each step and its count, latest first, and gives the count of a toggle that is to come.
    pub fn supposing(
        history: &History,
        steps: impl IntoIterator<Item = RunIx>,
        mut further: impl FnMut(RunIx, (u32, Option<RunIx>)) -> Option<u32>,
    ) -> Self {
        let (mut all, mut next) = (FxHashSet::default(), Vec::from_iter(steps));
        while let Some(step) = next.pop() {
            if all.insert(step) {
                next.extend(history.toggles_of(step));
            }
        }
        let (mut all, mut tally) = (Vec::from_iter(all), Self { counts: FxHashMap::default() });
        all.sort_unstable_by_key(|&step| Reverse(step));
        for step in all {
            let toggles = history.toggles_of(step).iter().filter(|&&toggle| !tally.is_cancelled(toggle));
            let counts = toggles.filter_map(|&run| Some((history.toggle(run)?.count, history.run(run).id, run)));
            let mut top = counts.max().map_or((0, None), |(count, _, run)| (count, Some(run)));
            if let Some(count) = further(step, top).filter(|&count| count > top.0) {
                top = (count, None);
            }
            tally.counts.extend((top.0 > 0).then_some((step, top)));
        }
        tally
    }

    pub fn is_cancelled(&self, step: RunIx) -> bool {
        self.counts.get(&step).is_some_and(|(count, _)| count % 2 == 1)
    }

    /// The toggle that decides about a step.
    pub fn deciding(&self, step: RunIx) -> Option<RunIx> {
        self.counts.get(&step)?.1
    }
}
