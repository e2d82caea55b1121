//! Which leaf of the tree holds each slot.

use std::collections::BTreeMap;

use crate::local::{ChainIx, Slot, Slots};

/// A chain's slots from each key up to the next are in that key's leaf. Text is mostly written in order, so there are
/// far fewer keys than fragments, and splitting a fragment changes none.
#[derive(Clone, Debug, Default)]
struct ChainHomes {
    leaves: BTreeMap<u32, u32>,
    end: u32,
    /// The leaf of the chain's last slot.
    last: u32,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Homes {
    chains: Vec<ChainHomes>,
}

impl Homes {
    /// `None` unless the slots are exactly those of `chains`.
    pub fn from_slots(slots: impl Iterator<Item = (Slots, u32)>, chains: &[Slots]) -> Option<Self> {
        let mut by_chain = vec![Vec::new(); chains.len()];
        for (slots, leaf) in slots {
            let known: &mut Vec<(u32, u32, u32)> = by_chain.get_mut(slots.chain as usize)?;
            match known.last_mut() {
                Some((_, end, last)) if *end == slots.start && *last == leaf => *end = slots.end,
                _ => known.push((slots.start, slots.end, leaf)),
            }
        }
        let build = |(mut spans, all): (Vec<(u32, u32, u32)>, &Slots)| {
            spans.sort_unstable_by_key(|span| span.0);
            let end = spans.iter().try_fold(all.start, |next, &(start, end, _)| (start == next).then_some(end));
            spans.dedup_by_key(|span| span.2);
            let last = spans.last().map_or(0, |span| span.2);
            let leaves = spans.into_iter().map(|(start, _, leaf)| (start, leaf)).collect();
            (end == Some(all.end)).then_some(ChainHomes { leaves, end: all.end, last })
        };
        Some(Self { chains: by_chain.into_iter().zip(chains).map(build).collect::<Option<_>>()? })
    }

    pub fn add_chain(&mut self, chain: ChainIx) {
        self.chains.resize_with(chain as usize + 1, ChainHomes::default);
    }

    #[inline]
    pub fn get(&self, slot: Slot) -> u32 {
        let homes = &self.chains[slot.chain as usize];
        if slot.n + 1 == homes.end { homes.last } else { homes.leaf_before(slot.n + 1).expect("every slot has a home") }
    }

    /// Places a chain's newest slots.
    #[inline]
    pub fn append(&mut self, slots: Slots, leaf: u32) {
        let homes = &mut self.chains[slots.chain as usize];
        if homes.last != leaf || homes.leaves.is_empty() {
            homes.leaves.insert(slots.start, leaf);
        }
        (homes.end, homes.last) = (slots.end, leaf);
    }

    /// Moves slots, which share a leaf, to another.
    pub fn assign(&mut self, slots: Slots, leaf: u32) {
        let homes = &mut self.chains[slots.chain as usize];
        if slots.end == homes.end {
            homes.last = leaf;
        } else if homes.leaf_before(slots.end + 1) == Some(leaf) {
            homes.leaves.remove(&slots.end);
        } else {
            let old = homes.leaf_before(slots.end).expect("every slot has a home");
            homes.leaves.entry(slots.end).or_insert(old);
        }
        if homes.leaf_before(slots.start) == Some(leaf) {
            homes.leaves.remove(&slots.start);
        } else {
            homes.leaves.insert(slots.start, leaf);
        }
    }
}

impl ChainHomes {
    /// The leaf of slot `n - 1`.
    #[inline]
    fn leaf_before(&self, n: u32) -> Option<u32> {
        self.leaves.range(..n).next_back().map(|(_, &leaf)| leaf)
    }
}
