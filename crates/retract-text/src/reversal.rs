//! What the undo of a step writes for one target, and so whose decisions it lifts.
//!
//! It lifts the step, and the equal ones that raced or repeated it. A step is *overtaken* by one that knew of it, found
//! the target turned back in any way, and turned it anew. The undo of an overtaken step stays below that one.
//! `tests/steps.rs` has the same rule without levels.

use rustc_hash::FxHashSet;

use crate::RunId;
use crate::change::Role;
use crate::checkout::View;
use crate::history::Level;
use crate::local::{Op, RunIx};

pub(crate) struct Reversal {
    pub level: u32,
    /// It is a redo, and another step holds the target already. Like a take-back, it holds that too, and lifts nothing there.
    pub is_found: bool,
}

impl View<'_> {
    /// A second undo of the steps in `request` writes what the first wrote.
    pub(crate) fn reversal(&self, request: &FxHashSet<RunId>, step: RunIx, (target, own): Level) -> Reversal {
        let history = self.history;
        let is_undo = |op: Op| matches!(history.run_of(op.chain).opening.role, Role::Undo(it) if request.contains(&it));
        let undos = self.counting(target).filter(|&(op, level)| level > 0 && is_undo(op));
        if let Some((level, seq)) = undos.map(|(op, level)| (level, op.seq)).max() {
            return Reversal { level, is_found: seq > 0 };
        }
        // A take-back that has cancelled the step, and been undone, has not undone it.
        if request.contains(&history.run(history.targets[target as usize].run).id) {
            return Reversal { level: history.next_level(target, true), is_found: false };
        }
        let is_redo = own.is_multiple_of(2);
        let level = self.level_in_its_time(step, (target, own)).unwrap_or_else(|| history.next_level(target, is_redo));
        Reversal { level, is_found: is_redo && self.holding(target).any(|op| !self.is_in_line_of(step, op)) }
    }

    fn counting(&self, target: u32) -> impl Iterator<Item = (Op, u32)> {
        self.history.uses(target).levels.iter().copied().filter(|&(op, _)| self.counts(self.history, op))
    }

    /// The level that reverses a step's and passes no later decision, unless the target stands as it does because of that step.
    fn level_in_its_time(&self, step: RunIx, (target, own): Level) -> Option<u32> {
        if self.counting(target).any(|(_, level)| level > own && level % 2 != own % 2) {
            return Some(own + 1);
        }
        let alike = self.history.uses(target).levels.iter().filter(|&&(_, level)| level >= own && level % 2 == own % 2);
        let is_anew = |&&(op, level): &&(Op, u32)| {
            self.overtakes(op, step, (target, own)) && level > self.level_seen_by(op, target)
        };
        let anew = alike.filter(is_anew).map(|&(_, level)| level).min()?;
        // Releases up to 0.7.0 wrote the level of a cancelled step again.
        let level = if anew > own { own + 1 } else { own.saturating_sub(1) };
        (self.level(target) >= anew || self.level(target) % 2 != own % 2).then_some(level)
    }

    /// Whether a write's step knew of another, and found that one's target turned back. The other may have named the
    /// same edits in another way.
    pub(crate) fn overtakes(&self, write: Op, step: RunIx, (target, own): Level) -> bool {
        let (history, opening) = (self.history, self.history.opening(step));
        let is_copy = write.chain == opening.chain || history.other_copies(opening).any(|it| it.chain == write.chain);
        if is_copy || !history.saw_request(write, opening) {
            return false;
        }
        let is_named = |it: &u32| history.uses(*it).levels.iter().any(|(op, _)| op.chain == opening.chain);
        let names = &history.run(history.targets[target as usize].run).targets;
        let named = [target].iter().chain(names).copied().find(is_named).unwrap_or(target);
        self.level_seen_by(write, named) % 2 != own % 2
    }

    fn level_seen_by(&self, write: Op, target: u32) -> u32 {
        self.history.level_among(target, |op| op.chain != write.chain && self.history.saw(write, op))
    }

    /// Whether a write belongs to a step, to one of its copies or to any of their undos, from the first decision on.
    pub(crate) fn is_in_line_of(&self, step: RunIx, write: Op) -> bool {
        let history = self.history;
        let [own, other] = [step, history.chain(write.chain).run].map(|it| history.opening(self.first_decision(it)));
        own == other || history.other_copies(own).any(|copy| copy.chain == other.chain)
    }
}
