//! Operations that put others out of effect, and those that are in effect only on a condition.

use super::standings::Hold;
use super::{Checkout, Standing, Unsettled, Watch};
use crate::change::Role;
use crate::history::History;
use crate::local::{Effect, Link, Op, Ops, Target};
use crate::review::meter::spend;

pub(crate) fn overlap(a: &Target, b: &Target) -> bool {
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
pub(crate) fn holds_others(effect: &Effect) -> bool {
    matches!(effect, Effect::Op(Link::Release, _) | Effect::Target(Link::Withdraw | Link::Restates | Link::Spares, _))
}

impl History {
    /// Whether one reviewer's operation was written with another in view, or with it.
    pub(crate) fn builds_on(&self, op: Op, other: Op) -> bool {
        op.chain == other.chain || (self.lv(other) < self.lv(op) && !self.are_concurrent(other, op))
    }

    /// Whether a write of a level decides nothing about passages: it is an undo, or repeats a revert that it saw.
    pub(crate) fn repeats(&self, write: Op, target: u32, level: u32) -> bool {
        let is_first =
            |&(other, its): &(Op, u32)| its == level && other.chain != write.chain && self.builds_on(write, other);
        matches!(self.run_of(write.chain).opening.role, Role::Undo(_)) || self.uses(target).levels.iter().any(is_first)
    }

    /// Whether an operation was written under rules that count each decision once, however often it was sent or repeated.
    pub(crate) fn counts_once(&self, op: Op) -> bool {
        self.run_of(op.chain).opening.rules >= 3
    }

    /// The last operations of the other changes that carry the key of an operation's change.
    pub(crate) fn other_copies(&self, of: Op) -> impl Iterator<Item = Op> {
        let key = self.key_of(self.graph.change_of(self.lv(of)).end - 1);
        let all = key.into_iter().flat_map(|key| self.carriers(key)).map(|change| self.graph.op(change));
        all.filter(move |last| last.chain != of.chain)
    }

    /// Whether one request was made in view of another: some copy of the one had seen some copy of the other.
    pub(crate) fn saw_request(&self, op: Op, other: Op) -> bool {
        let copies = |op: Op| self.other_copies(op).chain([op]);
        let saw = |one: Op| copies(other).any(|it| it.chain != one.chain && self.saw(one, it));
        self.saw(op, other) || (!self.copies.is_empty() && copies(op).any(saw))
    }

    /// The reviewers' operations that release what other copies of a choice's request chose for some of its `edits`.
    pub(crate) fn releases_of_copies(&self, choice: Op, edits: u32) -> Vec<Op> {
        let edits = &self.targets[edits as usize];
        let is_alike = |op: &Op| {
            let is_about = |effect: &Effect| matches!(*effect, Effect::Target(Link::Spares | Link::Original, it) if overlap(&self.targets[it as usize], edits));
            self.effects(*op).iter().any(is_about)
        };
        let copies = self.other_copies(choice).filter(|_| self.counts_once(choice));
        let ops = copies.flat_map(|copy| self.chain(copy.chain).numbers::<true>().map(move |seq| Op { seq, ..copy }));
        let releases = ops.inspect(|_| spend(1)).filter(is_alike).flat_map(|op| self.releasing(op));
        releases.filter(|release| !self.chain(release.chain).edits_text).collect()
    }

    /// The concurrent choices for some of a choice's `edits` that write the same value again at the same place.
    pub(crate) fn twins_of(&self, choice: Op, edits: u32) -> Vec<Op> {
        let value = |op: Op| {
            let wrote = !self.written(op.into()).is_empty();
            let operation = wrote.then(|| self.chain(op.chain).operation(op.chain, op.seq))?;
            Some((operation.origins.left, operation.text.trim_end().to_owned())).filter(|(_, text)| !text.is_empty())
        };
        let Some(own) = value(choice) else { return Vec::new() };
        let is_twin =
            |&op: &Op| op.chain != choice.chain && value(op).as_ref() == Some(&own) && self.are_concurrent(op, choice);
        let all = self.choices(self.targets[edits as usize].run).iter().copied();
        all.inspect(|_| spend(1)).filter(is_twin).collect()
    }

    /// Those of them that are older. While one is in effect, the choice's own value is not.
    pub(crate) fn elder_twins_of(&self, choice: Op, edits: u32) -> impl Iterator<Item = Op> {
        self.twins_of(choice, edits).into_iter().filter(move |twin| self.by_age(twin, &choice).is_lt())
    }

    /// Whether a reviewer's operation stands by the levels alone, so that no standing can depend on itself.
    pub(crate) fn stands_by_levels(&self, op: Op, is_odd: impl Fn(u32) -> bool) -> bool {
        let fails = |effect: &Effect| matches!(*effect, Effect::Target(Link::While, target) if !is_odd(target));
        let mut own = self.run_of(op.chain).targets.iter().copied().chain(self.step_target(op));
        !own.any(&is_odd) && !self.effects(op).iter().any(fails)
    }

    /// Whether a choice is part of a settlement `remove`.
    pub(crate) fn is_removal(&self, choice: Op) -> bool {
        let is_remove = |effect: &Effect| matches!(*effect, Effect::Settles(index) if &*self.attributes[index as usize].1 == "remove");
        self.effects(self.opening(self.chain(choice.chain).run)).first().is_some_and(is_remove)
    }
}

impl Checkout {
    /// Brings an operation's conditions and links up to date, and lists whatever changes its standing by that.
    /// Returns the edits whose other choices it may have changed: by sparing them, by choosing `original` for them, or by
    /// releasing a choice that has copies.
    pub(super) fn rebind(&mut self, history: &History, op: Op, unsettled: &mut Unsettled) -> Option<u32> {
        let effects = history.effects(op);
        let fails = |effect: &Effect| match *effect {
            Effect::Op(Link::Needs, needed) => self.standing(needed) != Standing::InEffect,
            Effect::Target(Link::While, target) => self.level(target).is_multiple_of(2),
            Effect::Target(Link::Spares | Link::Original, edits) => {
                history.releases_of_copies(op, edits).iter().any(|&release| self.is_decided(history, release))
            }
            _ => false,
        };
        let is_outvoted = |effect: &Effect| {
            let Effect::Target(Link::Original, edits) = *effect else { return false };
            self.outvoter(history, op, edits).is_some()
                || history.elder_twins_of(op, edits).any(|twin| self.standing(twin) == Standing::InEffect)
        };
        let unmet =
            self.standing(op) != Standing::Absent && (effects.iter().any(fails) || effects.iter().any(is_outvoted));
        if if unmet { self.unmet.insert(op) } else { self.unmet.remove(&op) } {
            self.hold_ops(history, op.into(), Hold::Unmet, unmet, unsettled);
        }
        if !effects.iter().any(holds_others) {
            let original =
                |effect: &Effect| if let Effect::Target(Link::Original, edits) = *effect { Some(edits) } else { None };
            let edits = effects.iter().find_map(original)?;
            // One that writes matters only to its twins.
            let counts = match history.written(op.into()).is_empty() {
                true => self.is_upheld(history, op),
                false => self.standing(op) == Standing::InEffect,
            };
            let has_changed = if counts { self.acting.insert(op) } else { self.acting.remove(&op) };
            return has_changed.then_some(edits);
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

    /// Whether a reviewer's operation is in this version and has not been undone.
    fn is_decided(&self, history: &History, op: Op) -> bool {
        self.standing(op) != Standing::Absent && history.stands_by_levels(op, |it| self.level(it) % 2 == 1)
    }

    /// The same, and no such operation has released it.
    fn is_upheld(&self, history: &History, choice: Op) -> bool {
        self.is_decided(history, choice) && !history.releasing(choice).any(|op| self.is_decided(history, op))
    }

    /// Shows the text as if a choice spared some edits and released some other choices, or ends that.
    pub fn suppose_decided(&mut self, history: &History, spared: &[Ops], released: &[Op], holds: bool) {
        let mut unsettled = Unsettled::new();
        spared.iter().for_each(|&ops| self.hold_ops(history, ops, Hold::Spared, holds, &mut unsettled));
        released.iter().for_each(|&op| self.hold_ops(history, op.into(), Hold::Withdrawn, holds, &mut unsettled));
        self.settle(history, unsettled, &mut Watch::Nothing);
    }

    /// The concurrent decision that beats the choice `original` for some edits: a `keep` of one of them, or a standing
    /// revert of one that did not choose `original` there too and repeats no other. Neither counts if an `original` stands
    /// before or after it on its own side.
    /// Only a `keep` beats a removal. Of several, the oldest.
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
        let stands =
            |target: &&u32| self.level(**target) % 2 == 1 && overlap(&history.targets[**target as usize], edits);
        let targets = history.run(edits.run).targets.iter().filter(stands).filter(|_| !history.is_removal(choice));
        let writes =
            targets.flat_map(|&target| history.uses(target).levels.iter().map(move |&(op, level)| (op, target, level)));
        let agrees = |revert: Op| racing().any(|op| op.chain == revert.chain && chooses(op, Link::Original));
        let is_overruled = |rival: Op| {
            let is_in_line = |op: Op| history.builds_on(op, rival) || history.builds_on(rival, op);
            let counts = |op: Op| history.written(op.into()).is_empty() && !history.is_removal(op);
            racing()
                .any(|op| chooses(op, Link::Original) && counts(op) && is_in_line(op) && self.is_upheld(history, op))
        };
        let keeps = racing()
            .filter(|&op| self.standing(op) == Standing::InEffect && chooses(op, Link::Spares))
            .filter(|&op| !(history.counts_once(choice) && is_overruled(op)));
        let is_void = |revert: Op, target, level| {
            history.repeats(revert, target, level)
                || history.other_copies(revert).any(|copy| history.builds_on(choice, copy))
                || is_overruled(revert)
        };
        let reverts = writes
            .filter(|&(op, _, level)| level % 2 == 1 && self.counts(history, op) && races(op) && !agrees(op))
            .filter(|&(op, target, level)| !(history.counts_once(choice) && is_void(op, target, level)))
            .map(|(op, ..)| op);
        keeps.chain(reverts).min_by(|a, b| history.by_age(a, b))
    }
}
