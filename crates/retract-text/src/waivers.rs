//! How one author's step is cancelled at a level that others hold too.
//!
//! Its undo then writes a *waiver*: the step's level minus one. That changes no text, but the step no longer holds the
//! target against the lifts of the others.

use rustc_hash::FxHashSet;

use crate::change::Role;
use crate::history::History;
use crate::local::{Effect, Link, Op, RunIx};
use crate::{Document, RunId};

impl History {
    /// The step whose levels an undo went by.
    fn undone_step(&self, undo: Op) -> Option<Op> {
        let Role::Undo(named) = self.run_of(undo.chain).opening.role else { return None };
        let marked = |effect: &Effect| if let Effect::Op(Link::Judges, step) = *effect { Some(step) } else { None };
        self.effects(undo).iter().find_map(marked).or_else(|| Some(self.opening(self.find_run(named).ok()?)))
    }

    /// The step that a write of a level waives, if it is a waiver.
    pub(crate) fn waived_by(&self, target: u32, (op, level): (Op, u32)) -> Option<Op> {
        self.undone_step(op).filter(|&step| self.uses(target).levels.contains(&(step, level.saturating_add(1))))
    }

    /// The writes of a target's level, but for waivers and what they waive.
    pub(crate) fn holders(&self, target: u32) -> impl Iterator<Item = (Op, u32)> {
        let writes = self.uses(target).levels.iter().copied();
        let all: FxHashSet<(Op, u32)> = writes.clone().collect();
        let pair = |(op, level): (Op, u32)| {
            self.undone_step(op).filter(|&step| all.contains(&(step, level.saturating_add(1)))).map(|step| [op, step])
        };
        let void: FxHashSet<Op> = writes.clone().filter_map(pair).flatten().collect();
        writes.filter(move |(op, _)| !void.contains(op))
    }

    /// The last step in the line of undos that follows from a waiver, if that puts back what was waived.
    pub(crate) fn end_of_waiver(&self, target: u32, (waiver, level): (Op, u32)) -> Option<Op> {
        let (id, writes) = (|op: Op| self.run_of(op.chain).id, self.uses(target).levels.iter());
        let line = writes.filter(|&&(op, _)| self.line_of_undos(id(op)).any(|step| step == id(waiver)));
        line.max_by_key(|&&(op, _)| (self.clock(op), id(op))).filter(|last| last.1 % 2 != level % 2).map(|last| last.0)
    }

    /// The level at which the undo of a waiver puts its step back: past the lifts of the others, but past no plain undo.
    fn level_after_waiver(&self, target: u32, waiver: (Op, u32)) -> u32 {
        let follows_lift =
            |&(op, _): &(Op, u32)| self.line_of_undos(self.run_of(op.chain).id).any(|it| self.is_lift(it));
        let is_lifted = |level: u32| {
            let mut next =
                self.uses(target).levels.iter().filter(|write| write.1.checked_sub(level) == Some(1)).peekable();
            next.peek().is_some() && next.all(follows_lift)
        };
        let is_repeat = self.uses(target).levels.iter().any(|&(op, _)| self.undone_step(op) == Some(waiver.0));
        let mut level = waiver.1.saturating_add(1);
        while !is_repeat && is_lifted(level) {
            level = level.saturating_add(2);
        }
        level
    }

    /// Whether a step's level can be waived. Settlements, and withdrawals of format 1, go with their step or not at all.
    pub(crate) fn can_waive(&self, step: RunIx, target: u32) -> bool {
        let withdraws = |it: &Effect| matches!(*it, Effect::Level { target, .. } if self.targets[target as usize].own);
        self.run(self.targets[target as usize].run).opening.role != Role::Settle
            && (self.targets[target as usize].edits.is_empty()
                || !self.effects(self.opening(step)).iter().any(withdraws))
    }
}

impl Document {
    /// What the undo of a step writes for one of its levels. `is_shared` comes from a lift, and is `None` for a plain undo.
    pub(crate) fn level_undoing(&self, step: RunIx, (target, level): (u32, u32), is_shared: Option<bool>) -> u32 {
        let write = (self.history.opening(step), level);
        if self.history.waived_by(target, write).is_some() {
            self.history.level_after_waiver(target, write)
        } else if is_shared.unwrap_or_else(|| self.is_put_back_among_others(step, target, level)) {
            level.saturating_sub(1)
        } else {
            level.saturating_add(1)
        }
    }

    /// Whether a step puts back what a lift had cancelled, at a level that another author holds. To undo it is to lift again.
    fn is_put_back_among_others(&self, step: RunIx, target: u32, level: u32) -> bool {
        let (history, id) = (&self.history, self.history.run(step).id);
        let author = |step: RunId| self.signature(self.step_put_back(step)).map(|begun| &begun.author);
        let is_others = |(op, its): (Op, u32)| its == level && author(history.run_of(op.chain).id) != author(id);
        let first = self.step_put_back(id);
        first != id
            && !history.is_lift(first)
            && level == self.present.level(target)
            && history.can_waive(step, target)
            && history.uses(target).levels.contains(&(history.opening(step), level))
            && history.holders(target).any(is_others)
    }
}
