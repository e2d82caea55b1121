//! What operations have seen and name, without a checkout.

use super::History;
use crate::local::{Effect, Link, Op, RunIx};

impl History {
    /// Whether one operation's writer had seen another.
    pub fn saw(&self, op: Op, other: Op) -> bool {
        if op.chain == other.chain {
            return other.seq <= op.seq;
        }
        let (op, other) = (self.lv(op), self.lv(other));
        other <= op && self.graph.reaches(&[op], other)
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
