//! Operations that put others out of effect, and those that are in effect only on a condition.

use super::standings::Hold;
use super::{Checkout, Standing, Unsettled, Watch};
use crate::history::History;
use crate::local::{Effect, Link, Op, Ops, Target};
use crate::review::meter::spend;

fn overlap(a: &Target, b: &Target) -> bool {
    let shared = |ops: &Ops| b.edits.iter().any(|other| other.overlap(*ops) > 0);
    a.run == b.run && (a.edits.is_empty() || b.edits.is_empty() || a.edits.iter().any(shared))
}

/// Some choices by the revert or settlement that made them. Each of those is one change, so its choices are in a row.
fn by_change(mut choices: &[Op]) -> impl Iterator<Item = &[Op]> {
    std::iter::from_fn(move || {
        let chain = choices.first()?.chain;
        choices.split_off(..choices.partition_point(|op| op.chain == chain))
    })
}

/// Whether an effect changes the standing of other operations.
pub(super) fn holds_others(effect: &Effect) -> bool {
    matches!(effect, Effect::Op(Link::Release, _) | Effect::Target(Link::Withdraw | Link::Restates | Link::Spares, _))
}

impl History {
    /// Whether a choice is part of a settlement `remove`.
    pub(crate) fn is_removal(&self, choice: Op) -> bool {
        let is_remove = |effect: &Effect| matches!(*effect, Effect::Settles(index) if &*self.attributes[index as usize].1 == "remove");
        self.effects(Op { seq: 0, ..choice }).first().is_some_and(is_remove)
    }
}

impl Checkout {
    /// Brings an operation's conditions and links up to date, and lists whatever changes its standing by that.
    /// Returns the target that it began or ceased to spare.
    pub(super) fn rebind(&mut self, history: &History, op: Op, unsettled: &mut Unsettled) -> Option<u32> {
        let effects = history.effects(op);
        let fails = |effect: &Effect| match *effect {
            Effect::Op(Link::Needs, needed) => self.standing(needed) != Standing::InEffect,
            Effect::Target(Link::While, target) => self.level(target).is_multiple_of(2),
            _ => false,
        };
        let is_outvoted = |effect: &Effect| matches!(*effect, Effect::Target(Link::Original, target) if self.outvoter(history, op, target).is_some());
        let unmet =
            self.standing(op) != Standing::Absent && (effects.iter().any(fails) || effects.iter().any(is_outvoted));
        if if unmet { self.unmet.insert(op) } else { self.unmet.remove(&op) } {
            self.hold_ops(history, op.into(), Hold::Unmet, unmet, unsettled);
        }
        if !effects.iter().any(holds_others) {
            return None;
        }
        let lasts = || effects.iter().any(|effect| matches!(effect, Effect::Target(Link::Restates, _)));
        let acts = match self.standing(op) {
            Standing::InEffect => true,
            Standing::Reverted => lasts(),
            Standing::Absent | Standing::Withdrawn => false,
        };
        if !if acts { self.acting.insert(op) } else { self.acting.remove(&op) } {
            return None;
        }
        let mut spared = None;
        for &effect in effects {
            match effect {
                Effect::Op(Link::Release, other) => {
                    self.hold_ops(history, other.into(), Hold::Withdrawn, acts, unsettled)
                }
                Effect::Target(link @ (Link::Withdraw | Link::Restates | Link::Spares), target) => {
                    let hold = if link == Link::Spares { Hold::Spared } else { Hold::Withdrawn };
                    spared = spared.or((link == Link::Spares).then_some(target));
                    for &ops in &history.targets[target as usize].edits {
                        self.hold_ops(history, ops, hold, acts, unsettled);
                    }
                }
                _ => {}
            }
        }
        spared
    }

    /// Shows the text as if a choice spared some edits and released some other choices, or ends that.
    pub fn suppose_decided(&mut self, history: &History, spared: &[Ops], released: &[Op], holds: bool) {
        let mut unsettled = Unsettled::new();
        spared.iter().for_each(|&ops| self.hold_ops(history, ops, Hold::Spared, holds, &mut unsettled));
        released.iter().for_each(|&op| self.hold_ops(history, op.into(), Hold::Withdrawn, holds, &mut unsettled));
        self.settle(history, unsettled, &mut Watch::Nothing);
    }

    /// The concurrent decision that beats the choice `original` for some edits: a `keep` of one of them, or a standing
    /// revert of one that did not choose `original` there too. Only a `keep` beats a removal. Of several, the oldest.
    pub fn outvoter(&self, history: &History, choice: Op, edits: u32) -> Option<Op> {
        let edits = &history.targets[edits as usize];
        let chooses = |op: Op, wanted: Link| {
            history.effects(op).iter().any(|effect| {
                matches!(*effect, Effect::Target(link, other) if link == wanted && overlap(&history.targets[other as usize], edits))
            })
        };
        let races = |rival: Op| rival.chain != choice.chain && history.are_concurrent(rival, choice);
        let racing = || by_change(history.choices(edits.run)).filter(|ops| races(ops[0])).flatten().copied();
        let racing = || racing().inspect(|_| spend(1));
        let keeps = racing().filter(|&op| self.standing(op) == Standing::InEffect && chooses(op, Link::Spares));
        let stands =
            |target: &&u32| self.level(**target) % 2 == 1 && overlap(&history.targets[**target as usize], edits);
        let writes =
            history.run(edits.run).targets.iter().filter(stands).flat_map(|&target| &history.uses(target).levels);
        let reverts = writes
            .filter(|_| !history.is_removal(choice))
            .filter(|&&(op, level)| level % 2 == 1 && self.standing(op) != Standing::Absent && races(op));
        let agrees = |revert: &Op| racing().any(|op| op.chain == revert.chain && chooses(op, Link::Original));
        keeps.chain(reverts.map(|&(op, _)| op).filter(|revert| !agrees(revert))).min_by(|a, b| history.by_age(a, b))
    }
}
