//! Pairs of operations, found by the first. A typist makes two for most words, so copies share them by chain.

use ecow::EcoVec;

use crate::local::{ChainIx, Op};
use crate::snug::Snug;

/// By the chain of the first, and in order. Nearly all are added at the end.
#[derive(Clone, Debug, Default)]
pub(super) struct Pairs(Vec<EcoVec<(u32, Op)>>);

impl Pairs {
    pub fn insert(&mut self, first: Op, second: Op) {
        let (chain, pair) = (first.chain as usize, (first.seq, second));
        self.0.resize_with(self.0.len().max(chain + 1), EcoVec::new);
        let own = &mut self.0[chain];
        let place = if own.last() < Some(&pair) { Err(own.len()) } else { own.binary_search(&pair) };
        if let Err(place) = place {
            own.make_room(1);
            own.insert(place, pair);
        }
    }

    /// Those that any of a chain's operations is paired with.
    pub fn with_any_of(&self, chain: ChainIx) -> impl Iterator<Item = Op> {
        self.0.get(chain as usize).into_iter().flatten().map(|&(_, second)| second)
    }

    /// Those that an operation is paired with, in order.
    pub fn with(&self, first: Op) -> impl Iterator<Item = Op> {
        let own = self.0.get(first.chain as usize).filter(|own| own.last().is_some_and(|last| first.seq <= last.0));
        let from = own.map_or(&[][..], |own| &own[own.partition_point(|&(seq, _)| seq < first.seq)..]);
        from.iter().take_while(move |&&(seq, _)| seq == first.seq).map(|&(_, second)| second)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn it_finds_what_a_set_does() {
        let (mut rng, mut pairs, mut set) = (fastrand::Rng::with_seed(1), Pairs::default(), BTreeSet::new());
        for _ in 0..500 {
            let [first, second, asked] = [(); 3].map(|()| Op { chain: rng.u32(..3), seq: rng.u32(..9) });
            pairs.insert(first, second);
            set.insert((first, second));
            assert!(pairs.with(asked).eq(set.iter().filter(|it| it.0 == asked).map(|it| it.1)));
        }
    }
}
