//! Standings in any version, with every link, worked out on demand. A checkout keeps the same up to date for one.

use std::cell::RefCell;

use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

use super::History;
use crate::checkout::{Links, MarkKind, Standing};
use crate::local::{Effect, Link, Op, Ops, RunIx};

/// The version that `has` some operations.
pub(crate) struct Past<'a> {
    history: &'a History,
    has: &'a dyn Fn(Op) -> bool,
    standings: RefCell<FxHashMap<Op, Standing>>,
    levels: RefCell<FxHashMap<u32, u32>>,
    /// By run, all that any withdrawal names, in order.
    withdrawable: RefCell<FxHashMap<RunIx, SmallVec<[Ops; 1]>>>,
}

impl<'a> Past<'a> {
    pub fn new(history: &'a History, has: &'a dyn Fn(Op) -> bool) -> Self {
        Self {
            history,
            has,
            standings: RefCell::default(),
            levels: RefCell::default(),
            withdrawable: RefCell::default(),
        }
    }

    fn names(&self, target: u32, op: Op) -> bool {
        let edits = &self.history.targets[target as usize].edits;
        let next = edits.get(edits.partition_point(|ops| (ops.chain, ops.end) <= (op.chain, op.seq)));
        edits.is_empty() || next.is_some_and(|ops| ops.covers(op.into()))
    }

    fn is_withdrawable(&self, op: Op) -> bool {
        let (history, mut known) = (self.history, self.withdrawable.borrow_mut());
        let named = known.entry(history.chain(op.chain).run).or_insert_with_key(|&run| {
            let targets = history.withdrawals(run).iter().map(|&target| &history.targets[target as usize]);
            Ops::normalize(targets.flat_map(|target| history.target_ops(target)))
        });
        let next = named.get(named.partition_point(|ops| (ops.chain, ops.end) <= (op.chain, op.seq)));
        next.is_some_and(|ops| ops.covers(op.into()))
    }

    fn is_withdrawn(&self, op: Op) -> bool {
        let history = self.history;
        let withdraws = |target: u32| {
            let is_it =
                |it: &Effect| matches!(*it, Effect::Target(Link::Withdraw | Link::Restates, it) if it == target);
            let mut links = history.uses(target).links.iter().filter(|&&by| history.effects(by).iter().any(is_it));
            self.level(target) % 2 == 1 || links.any(|&by| self.holds_others(history, by))
        };
        let own = history.withdrawals(history.chain(op.chain).run).iter().copied();
        self.is_withdrawable(op) && own.filter(|&target| self.names(target, op)).any(withdraws)
            || history.releasing(op).any(|by| self.holds_others(history, by))
            || history.vetoes_against(op).any(self.has)
    }

    fn is_reverted(&self, op: Op) -> bool {
        let (history, run) = (self.history, self.history.chain(op.chain).run);
        let spares = |&choice: &Op| {
            let is_it = |it: &Effect| matches!(*it, Effect::Target(Link::Spares, edits) if self.names(edits, op));
            history.effects(choice).iter().any(is_it) && self.holds_others(history, choice)
        };
        history.run(run).targets.iter().any(|&target| self.names(target, op) && self.level(target) % 2 == 1)
            && !history.choices(run).iter().any(spares)
    }
}

impl Links for Past<'_> {
    fn standing(&self, op: Op) -> Standing {
        // No release wrote links in a circle. In a faulty peer's, the operation counts as absent where it is met again.
        if let Some(known) = self.standings.borrow().get(&op) {
            return *known;
        }
        self.standings.borrow_mut().insert(op, Standing::Absent);
        let standing = match () {
            _ if !(self.has)(op) => Standing::Absent,
            _ if self.is_withdrawn(op) => Standing::Withdrawn,
            _ if self.is_reverted(op) || self.is_unmet(self.history, op) => Standing::Reverted,
            _ => Standing::InEffect,
        };
        self.standings.borrow_mut().insert(op, standing);
        standing
    }

    fn level(&self, target: u32) -> u32 {
        *self.levels.borrow_mut().entry(target).or_insert_with(|| self.history.level_among(target, self.has))
    }

    fn acts(&self, kind: MarkKind, op: Op) -> bool {
        let standing = self.standing(op);
        if kind != MarkKind::Cover || matches!(standing, Standing::InEffect | Standing::Absent) {
            return standing == Standing::InEffect;
        }
        let (mut heirs, mut met) = (Vec::from_iter(self.history.inheriting(op)), FxHashSet::default());
        while let Some(heir) = heirs.pop() {
            match self.standing(heir) {
                Standing::InEffect => return true,
                Standing::Absent => {}
                _ => heirs.extend(self.history.inheriting(heir).filter(|&next| met.insert(next))),
            }
        }
        false
    }
}
