//! A revert is one operation, but stepping over it costs as much as over all that it turned. That is its *weight*.

use super::History;
use crate::local::{Effect, Link, Op, Ops};

/// A Ctrl-Z of fewer operations is not worth a note.
const LEAST: u32 = if cfg!(test) { 4 } else { 256 };

impl History {
    pub(super) fn weigh(&mut self, op: Op, effect: Effect) {
        let turned = match effect {
            Effect::Level { target, .. } | Effect::Target(Link::Withdraw, target) => {
                let all = self.target_ops(&self.targets[target as usize]);
                all.into_iter().map(|ops| ops.len() + self.weight_of(ops)).fold(0, u32::saturating_add)
            }
            Effect::Op(Link::Release, released) => self.weight_of(released.into()),
            _ => return,
        };
        let chain = &mut self.chains[op.chain as usize];
        chain.has_levels |= matches!(effect, Effect::Level { .. });
        if turned >= if chain.edits_text { LEAST } else { 1 } {
            chain.has_weights = true;
            self.weightless_from = self.weightless_from.max(self.lv(op) + 1);
            let weight = self.weights.entry(op).or_default();
            *weight = weight.saturating_add(turned);
        }
    }

    /// An estimate, which may differ between replicas.
    #[inline]
    pub fn weight_of(&self, Ops { chain, start, end }: Ops) -> u32 {
        if !self.chain(chain).has_weights {
            return 0;
        }
        let weights = self.weights.range(Op { chain, seq: start }..Op { chain, seq: end.max(start) });
        weights.map(|(_, &weight)| weight).fold(0, u32::saturating_add).min(self.graph.len)
    }

    /// That of all the operations beyond a version.
    pub fn weight_beyond(&self, cuts: &[Op]) -> u32 {
        let weights = cuts.iter().map(|cut| self.weight_of(Ops { chain: cut.chain, start: cut.seq, end: u32::MAX }));
        weights.fold(0, u32::saturating_add).min(self.graph.len)
    }
}
