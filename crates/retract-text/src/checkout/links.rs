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
    /// Whether a choice was made in, or after, another copy of a keyed revert.
    fn saw_copy(&self, choice: Op, revert: Op) -> bool {
        let saw =
            |op: Op| op.chain == choice.chain || (self.lv(op) < self.lv(choice) && !self.are_concurrent(op, choice));
        self.knows_copies(choice) && self.other_copies(revert).any(saw)
    }

    /// Whether a choice was written under rules by which the copies of a keyed request are one decision.
    fn knows_copies(&self, choice: Op) -> bool {
        self.run_of(choice.chain).opening.rules >= 3
    }

    /// The last operations of the other changes that carry the key of a reviewer's change.
    fn other_copies(&self, of: Op) -> impl Iterator<Item = Op> {
        let key = self.key_of(self.graph.change_of(self.lv(of)).end - 1);
        let all = key.into_iter().flat_map(|key| self.carriers(key)).map(|change| self.graph.op(change));
        all.filter(move |last| last.chain != of.chain)
    }

    /// The reviewers' operations that release what other copies of a choice's request chose for some of its `edits`.
    pub(crate) fn releases_of_copies(&self, choice: Op, edits: u32) -> Vec<Op> {
        let edits = &self.targets[edits as usize];
        let is_alike = |op: &Op| {
            let is_about = |effect: &Effect| matches!(*effect, Effect::Target(Link::Spares | Link::Original, it) if overlap(&self.targets[it as usize], edits));
            self.effects(*op).iter().any(is_about)
        };
        let copies = self.other_copies(choice).filter(|_| self.knows_copies(choice));
        let ops = copies.flat_map(|copy| self.chain(copy.chain).numbers::<true>().map(move |seq| Op { seq, ..copy }));
        let releases = ops.inspect(|_| spend(1)).filter(is_alike).flat_map(|op| self.releasing(op));
        releases.filter(|release| !self.chain(release.chain).edits_text).collect()
    }

    /// Whether a reviewer's operation stands by the levels alone, so that no standing can depend on itself.
    pub(crate) fn stands_by_levels(&self, op: Op, is_odd: impl Fn(u32) -> bool) -> bool {
        let fails = |effect: &Effect| matches!(*effect, Effect::Target(Link::While, target) if !is_odd(target));
        !self.run_of(op.chain).targets.iter().any(|&undo| is_odd(undo)) && !self.effects(op).iter().any(fails)
    }

    /// Whether a choice is part of a settlement `remove`.
    pub(crate) fn is_removal(&self, choice: Op) -> bool {
        let is_remove = |effect: &Effect| matches!(*effect, Effect::Settles(index) if &*self.attributes[index as usize].1 == "remove");
        self.effects(self.opening(self.chain(choice.chain).run)).first().is_some_and(is_remove)
    }
}

impl Checkout {
    /// Brings an operation's conditions and links up to date, and lists whatever changes its standing by that.
    /// Returns the target that it began or ceased to spare, or of a choice with copies that it began or ceased to release.
    pub(super) fn rebind(&mut self, history: &History, op: Op, unsettled: &mut Unsettled) -> Option<u32> {
        let effects = history.effects(op);
        let fails = |effect: &Effect| match *effect {
            Effect::Op(Link::Needs, needed) => self.standing(needed) != Standing::InEffect,
            Effect::Target(Link::While, target) => self.level(target).is_multiple_of(2),
            Effect::Target(Link::Spares | Link::Original, edits) => {
                let stands = |&release: &Op| {
                    self.standing(release) != Standing::Absent
                        && history.stands_by_levels(release, |it| self.level(it) % 2 == 1)
                };
                history.releases_of_copies(op, edits).iter().any(stands)
            }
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
                    let chosen = |effect: &Effect| match *effect {
                        Effect::Target(Link::Spares | Link::Original, edits) => Some(edits),
                        _ => None,
                    };
                    let has_copies = |_: &u32| history.other_copies(other).next().is_some();
                    spared = spared.or(history.effects(other).iter().find_map(chosen).filter(has_copies));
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
        let reverts = reverts.map(|&(op, _)| op).filter(|revert| !agrees(revert) && !history.saw_copy(choice, *revert));
        keeps.chain(reverts).min_by(|a, b| history.by_age(a, b))
    }
}
