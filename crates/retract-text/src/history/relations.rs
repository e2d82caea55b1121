//! What operations have seen and name, without a checkout.

use super::History;
use crate::local::{ChainIx, Effect, Link, Op, RunIx};

impl History {
    /// Whether one operation's writer had seen another.
    pub fn saw(&self, op: Op, other: Op) -> bool {
        if op.chain == other.chain {
            return other.seq <= op.seq;
        }
        let (op, other) = (self.lv(op), self.lv(other));
        other <= op && self.graph.reaches(&[op], other)
    }

    /// Notes the chain of an operation that another needs, yields to or is released by, or the first of the run during whose
    /// revert it lasts. With that a review tells that all of a chain has long stood as it does, and reads none of it.
    pub(super) fn bind(&mut self, op: Op, effect: Effect) {
        let (chain, other) = match effect {
            Effect::Op(Link::Needs | Link::Unless, needed) => (op.chain, needed.chain),
            Effect::Op(Link::Release, released) => (released.chain, op.chain),
            Effect::Target(Link::While, target) => (op.chain, self.opening(self.targets[target as usize].run).chain),
            _ => return,
        };
        let all = &mut self.chains[chain as usize].bound_to;
        if chain != other
            && let Err(place) = all.binary_search(&other)
        {
            all.insert(place, other);
        }
    }

    /// The operations that veto some of a chain's, whatever their standing.
    pub fn vetoes_of(&self, chain: ChainIx) -> impl Iterator<Item = Op> {
        self.vetoed.with_any_of(chain)
    }

    /// The targets in a run that reverts or its author have named.
    pub fn targets_in(&self, run: RunIx) -> impl Iterator<Item = u32> {
        self.run(run).targets.iter().chain(self.withdrawals(run)).copied()
    }

    /// The operations that withdraw or restate some edits.
    pub fn links_to(&self, target: u32, link: Link) -> impl Iterator<Item = Op> {
        let names_edits = !self.targets[target as usize].edits.is_empty();
        let is_it = move |op: &Op| names_edits && self.effects(*op).contains(&Effect::Target(link, target));
        self.uses(target).links.iter().copied().filter(is_it)
    }
}
