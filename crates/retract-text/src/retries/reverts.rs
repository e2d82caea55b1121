//! Makes one decision of the several changes that a keyed revert or settlement became.
//!
//! Each copy chose by what its own peer held. The retry's receipt is the one that its client has, so an earlier copy
//! must not race what the retry had seen. Servers write that down, as for copies of an edit.

use std::collections::BTreeMap;

use crate::change::Role;
use crate::checkout::{View, overlap};
use crate::history::History;
use crate::local::{Effect, Link, Lv, Op, Operation, Ops, Target};
use crate::review::{chosen_edits, without};
use crate::{Document, Key, Written};

impl History {
    /// Whether all that one change's writer held, the other's did too.
    fn knew_no_more(&self, one: Lv, other: Lv) -> bool {
        self.graph.parents(one).iter().all(|&parent| self.graph.reaches(&[other], parent))
    }

    /// The latest copy, leaving out those that knew less than another.
    fn retry_among(&self, copies: &[Lv]) -> Option<Lv> {
        let knew_less = |one: Lv| copies.iter().any(|&it| self.knew_no_more(one, it) && !self.knew_no_more(it, one));
        let age = |&copy: &Lv| (self.run_of(self.graph.op(copy).chain).opening.signature.time_ms, self.id(copy));
        copies.iter().copied().filter(|&copy| !knew_less(copy)).max_by_key(age)
    }

    /// The writes of odd levels on a run, each with its target.
    fn reverts_in(&self, of: &Target) -> impl Iterator<Item = (Op, u32)> + use<'_> {
        self.run(of.run).targets.iter().flat_map(|&target| {
            self.uses(target).levels.iter().filter(|(_, level)| level % 2 == 1).map(move |&(op, _)| (op, target))
        })
    }

    /// The highest level of a target that an operation's change wrote or had seen.
    fn level_seen(&self, target: u32, by: Op) -> Option<u32> {
        self.uses(target).levels.iter().filter(|&&(op, _)| self.builds_on(by, op)).map(|&(_, level)| level).max()
    }

    fn hold_all(&self, targets: impl Iterator<Item = u32>, edits: &[Ops]) -> bool {
        let held = Ops::normalize(targets.flat_map(|target| self.target_ops(&self.targets[target as usize])));
        without(edits, &held).is_empty()
    }

    /// The last change of each stretch of a target.
    fn changes_of(&self, target: &Target) -> Vec<Lv> {
        let last = target.edits.iter().map(|ops| Op { chain: ops.chain, seq: ops.end - 1 });
        last.chain([self.opening(target.run)]).map(|op| self.change_at(op)).collect()
    }

    /// A copy's choices about edits that the retry took back or found taken back, and its releases of earlier ones.
    fn outdated_choices(&self, copy: Lv, retry: Lv) -> Vec<Op> {
        let (Ops { chain, start, end }, last) = (self.change_ops(copy), self.graph.op(retry));
        let is_outdated = |&op: &Op| {
            chosen_edits(self, op).map(|(_, edits)| &self.targets[edits as usize]).is_some_and(|edits| {
                let seen = self.reverts_in(edits).filter(|&(revert, _)| self.builds_on(last, revert));
                self.counts_once(op)
                    && self.changes_of(edits).into_iter().all(|change| self.graph.reaches(&[retry], change))
                    && self.hold_all(seen.map(|(_, target)| target), &edits.edits)
            })
        };
        let is_outdated_release = |&op: &Op| match *self.effects(op) {
            [Effect::Op(Link::Release, _), .., Effect::Target(Link::While, target)] => {
                self.counts_once(op) && self.level_seen(target, op) <= self.level_seen(target, last)
            }
            _ => false,
        };
        (start..end).map(|seq| Op { chain, seq }).filter(|op| is_outdated(op) || is_outdated_release(op)).collect()
    }

    /// Whether another copy of a request had seen an operation.
    fn copy_saw(&self, of: Op, op: Op) -> bool {
        self.other_copies(of).any(|copy| self.builds_on(copy, op))
    }

    /// Whether two writes of levels were concurrent, unless a copy of one came before or after the other, and wrote or
    /// saw as high a level.
    pub(crate) fn levels_race(&self, one: (Op, u32), other: (Op, u32)) -> bool {
        let is_ordered = |(write, target): (Op, u32), rival: Op| {
            self.other_copies(write).any(|copy| {
                copy.chain != rival.chain
                    && (self.builds_on(copy, rival) || self.builds_on(rival, copy))
                    && self.level_seen(target, copy) >= self.level_seen(target, write)
            })
        };
        self.are_concurrent(one.0, other.0) && !is_ordered(one, other.0) && !is_ordered(other, one.0)
    }
}

impl View<'_> {
    /// Whether a revert wrote a level only because it had not heard of others' reverts, which another copy had. That one
    /// left the run to them, and so does an undo, unless their authors are taken back. To have seen any copy of a revert is
    /// to have heard of it.
    pub(crate) fn is_left_to_others(self, revert: Op, target: u32, level: u32) -> bool {
        let (history, named) = (self.history, &self.history.targets[target as usize]);
        let left_it = |copy: Op| {
            let mut seen = Vec::from_iter(history.reverts_in(named).filter(|&(op, _)| history.builds_on(copy, op)));
            // What the copy found, it left.
            seen.retain(|&(op, _)| op.chain != copy.chain || op.seq == 0);
            let is_holder = |&&(op, holder): &&(Op, u32)| {
                history.are_concurrent(op, revert)
                    && !history.other_copies(op).any(|it| history.builds_on(revert, it))
                    && (self.level(holder) % 2 == 1 || self.level(target) > level)
                    && self.counts(history, op)
            };
            let mut holders = seen.iter().filter(is_holder).map(|&(_, holder)| holder).peekable();
            history.is_of_reviewer(copy)
                && seen.iter().all(|(op, _)| op.chain != copy.chain)
                && holders.peek().is_some()
                && history.hold_all(holders, &self.edits_in(named))
        };
        !history.copies.is_empty()
            && level % 2 == 1
            && history.run_of(revert.chain).opening.role == Role::Revert
            && history.other_copies(revert).any(left_it)
    }

    /// What makes a copy no rival of each `original` that another copy had seen, with the changes to write that on.
    ///
    /// A revert outvotes nothing where an `original` follows it on its own side. So this is one that does nothing, and
    /// is released whenever the real one is. It would spare any rival before it too, so it is left out where there is one.
    fn agreements(self, copy: Lv) -> Vec<(Operation<'static>, Vec<Lv>)> {
        let (history, revert) = (self.history, self.history.graph.op(self.history.graph.change_of(copy).start));
        let agreement = |choice: Op, target: &Target| {
            let (Link::Original, index) = chosen_edits(history, choice)? else { return None };
            let edits = &history.targets[index as usize];
            let is_lost = history.counts_once(choice) && !history.is_removal(choice) && overlap(target, edits);
            (is_lost && history.written(choice.into()).is_empty()).then_some(())?;
            let is_other =
                history.other_copies(revert).all(|it| it.chain != choice.chain) && choice.chain != revert.chain;
            (is_other && history.are_concurrent(choice, revert) && history.copy_saw(revert, choice)).then_some(())?;
            let (mut effects, mut basis) = (history.effects(choice).to_vec(), vec![copy]);
            effects.retain(|it| matches!(it, Effect::Target(Link::Original | Link::While, _)));
            for effect in &effects {
                let &Effect::Target(_, named) = effect else { continue };
                basis.extend(history.changes_of(&history.targets[named as usize]));
            }
            let is_about_it = |other: u32| overlap(&history.targets[other as usize], edits);
            let is_keep = |&op: &Op| matches!(chosen_edits(history, op), Some((Link::Spares, it)) if is_about_it(it));
            let keeps = history.choices(edits.run).iter().copied().filter(is_keep);
            let reverts = history.reverts_in(edits).filter(|&(_, other)| is_about_it(other)).map(|(op, _)| op);
            let is_rival = |op: Op| {
                history.are_concurrent(op, choice)
                    && history.graph.reaches(&basis, history.change_at(op))
                    && !history.copy_saw(op, choice)
            };
            (!keeps.chain(reverts).any(is_rival)).then(|| (Operation::with(effects), basis))
        };
        let votes = |&(target, level): &(u32, u32)| level % 2 == 1 && !history.repeats(revert, target, level);
        let written = history.effects(revert).iter().filter_map(|effect| match *effect {
            Effect::Level { target, level } => Some((target, level)),
            _ => None,
        });
        let targets = written.filter(votes).map(|(target, _)| &history.targets[target as usize]);
        let choices = targets.flat_map(|target| history.choices(target.run).iter().map(move |&it| (it, target)));
        let mut found: Vec<_> =
            choices.filter_map(|(choice, target)| Some((choice, agreement(choice, target)?))).collect();
        found.sort_by(|a, b| history.by_age(&a.0, &b.0));
        found.into_iter().map(|(_, it)| it).collect()
    }
}

impl Document {
    /// Writes the next change that the copies of a revert or a settlement need.
    pub(super) fn merge_reverts(&mut self) -> Option<Written> {
        while let Some(&key) = self.history.reconciling.reverts_due.first() {
            if let Some(written) = self.agree(key).or_else(|| self.withdraw_choices(key)) {
                return Some(written);
            }
            self.history.reconciling.reverts_due.remove(&key);
        }
        None
    }

    fn agree(&mut self, key: Key) -> Option<Written> {
        Vec::from_iter(self.history.carriers(key)).into_iter().find_map(|copy| {
            let (about, mut on_one_basis) = (self.history.graph.op(copy), BTreeMap::<_, Vec<_>>::new());
            for (operation, basis) in self.view().agreements(copy) {
                on_one_basis.entry(self.history.latest(basis).to_vec()).or_default().push(operation);
            }
            on_one_basis.into_iter().find_map(|(basis, operations)| {
                let Written { id, change, patches } = self.write_or_find_apart(about, &operations, basis)?;
                if change.is_some() {
                    return Some(Written { id, change, patches });
                }
                // Nobody made these choices, so no report may find them standing.
                let own = self.history.find_change(&id).ok()?.1;
                let withdrawal = self.withdrawal_of(self.history.change_ops(own));
                self.write_apart(about, &[withdrawal], vec![own])
            })
        })
    }

    /// It restates them, since a release would end the retry's choices too.
    fn withdrawal_of(&mut self, ops: Ops) -> Operation<'static> {
        Operation::with([Effect::Target(Link::Restates, self.history.intern(self.history.own_target(ops)))])
    }

    /// Withdraws the choices of the copies that lacked something which the retry had, and brings back the retry's.
    fn withdraw_choices(&mut self, key: Key) -> Option<Written> {
        let (history, view) = (&self.history, self.view());
        let mut copies = Vec::from_iter(history.carriers(key));
        copies.sort_by_key(|&copy| history.id(copy));
        let retry = history.retry_among(&copies)?;
        let (mut releases, mut withdrawn, mut basis) = (Vec::new(), Vec::new(), copies.clone());
        for copy in copies {
            let outdated =
                if history.knew_no_more(retry, copy) { Vec::new() } else { history.outdated_choices(copy, retry) };
            let Ops { chain, start, end } = history.change_ops(copy);
            for op in (start..end).map(|seq| Op { chain, seq }) {
                let earlier = history.withdrawers(op.into()).flat_map(|it| history.releasing(it).chain([it]));
                basis.extend(earlier.map(|it| history.change_at(it)));
                let acting = view.acting_withdrawers(op.into());
                if outdated.binary_search(&op).is_err() {
                    releases.extend(acting);
                } else if acting.is_empty() {
                    withdrawn.push(op);
                }
            }
        }
        releases.sort_by(|a, b| history.by_age(a, b));
        let mut operations =
            Vec::from_iter(releases.iter().map(|&op| Operation::with([Effect::Op(Link::Release, op)])));
        operations.extend(withdrawn.into_iter().map(|op| self.withdrawal_of(op.into())));
        self.write_apart(self.history.graph.op(retry), &operations, basis)
    }
}
