//! Which leaf of the tree holds each slot.

use std::collections::BTreeMap;

use smallvec::SmallVec;

use super::BySlot;
use crate::local::{Slot, Slots};
use crate::snug::Snug;

/// A sorted list is smaller and faster than a B-tree, until inserting into it moves this many entries.
const MOST_LISTED: usize = if cfg!(test) { 4 } else { 1_024 };

/// A chain's slots from each key up to the next are in that key's leaf. Text is mostly written in order, so there are
/// far fewer keys than fragments, and splitting a fragment changes none.
#[derive(Clone, Debug)]
enum Leaves {
    Few(SmallVec<[(u32, u32); 2]>),
    Many(BTreeMap<u32, u32>),
}

#[derive(Clone, Debug)]
struct ChainHomes {
    leaves: Leaves,
    end: u32,
    /// The leaf of the chain's last slot.
    last: u32,
}

impl ChainHomes {
    fn new(leaves: &[(u32, u32)], end: u32) -> Self {
        let last = leaves.last().map_or(u32::MAX, |&(_, leaf)| leaf);
        let leaves = match leaves.len() {
            ..=MOST_LISTED => Leaves::Few(SmallVec::from_slice(leaves)),
            _ => Leaves::Many(leaves.iter().copied().collect()),
        };
        Self { leaves, end, last }
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Homes {
    chains: Vec<ChainHomes>,
}

impl Homes {
    pub fn of(by_slot: &BySlot, leaf_of: impl Fn(usize) -> u32) -> Self {
        let (mut homes, mut leaves) = (Self::default(), Vec::new());
        homes.chains.reserve_loaded(by_slot.chains().len());
        for (fragments, end) in by_slot.chains() {
            leaves.clear();
            leaves.extend(fragments.map(|(start, index)| (start, leaf_of(index))));
            leaves.dedup_by_key(|(_, leaf)| *leaf);
            homes.chains.push(ChainHomes::new(&leaves, end));
        }
        homes
    }

    /// The leaf of a chain's last slot, and a value from the end of its list.
    #[inline(always)]
    pub fn warm(&self, chain: u32) -> (u32, u32) {
        let ChainHomes { leaves, last, .. } = &self.chains[chain as usize];
        (*last, if let Leaves::Few(list) = leaves { list.last().map_or(0, |it| it.0) } else { 0 })
    }

    pub fn add_chain(&mut self) {
        self.chains.push_snug(ChainHomes::new(&[], 0));
    }

    #[inline]
    pub fn get(&self, slot: Slot) -> u32 {
        let homes = &self.chains[slot.chain as usize];
        if slot.n + 1 == homes.end {
            homes.last
        } else {
            homes.leaves.before(slot.n + 1).expect("every slot has a home")
        }
    }

    /// The leaves that hold some slots, last first. Each comes with those, and perhaps more of their row that it holds.
    #[inline]
    pub fn each_home(&self, slots: Slots, mut visit: impl FnMut(u32, Slots)) {
        let mut visit_from = |end: &mut u32, start: u32, leaf| {
            visit(leaf, Slots { chain: slots.chain, start, end: std::mem::replace(end, start) });
            start > slots.start
        };
        let (homes, mut end) = (&self.chains[slots.chain as usize], slots.end);
        match &homes.leaves {
            Leaves::Few(list) => {
                let before = Leaves::listed_before(list, slots.end);
                end = list.get(before.len()).map_or(homes.end, |&(key, _)| key);
                before.iter().rev().all(|&(key, leaf)| visit_from(&mut end, key, leaf))
            }
            Leaves::Many(map) => map.range(..slots.end).rev().all(|(&key, &leaf)| visit_from(&mut end, key, leaf)),
        };
    }

    /// Places a chain's newest slots.
    #[inline]
    pub fn append(&mut self, slots: Slots, leaf: u32) {
        let homes = &mut self.chains[slots.chain as usize];
        if homes.last != leaf {
            homes.leaves.set(slots.start, Some(leaf));
        }
        (homes.end, homes.last) = (slots.end, leaf);
    }

    /// Moves slots, which share a leaf, to another.
    pub fn assign(&mut self, slots: Slots, leaf: u32) {
        let ChainHomes { leaves, end, last } = &mut self.chains[slots.chain as usize];
        let unless_same = |own: Option<u32>, before: Option<u32>| own.filter(|_| own != before);
        if slots.end == *end {
            *last = leaf;
        } else {
            leaves.set(slots.end, unless_same(leaves.before(slots.end + 1), Some(leaf)));
        }
        leaves.set(slots.start, unless_same(Some(leaf), leaves.before(slots.start)));
    }
}

impl Leaves {
    /// The leaf of slot `n - 1`.
    #[inline]
    fn before(&self, n: u32) -> Option<u32> {
        match self {
            Self::Few(list) => Self::listed_before(list, n).last().map(|&(_, leaf)| leaf),
            Self::Many(map) => map.range(..n).next_back().map(|(_, &leaf)| leaf),
        }
    }

    #[inline]
    fn listed_before(list: &[(u32, u32)], n: u32) -> &[(u32, u32)] {
        if list.last().is_some_and(|&(key, _)| key < n) {
            list
        } else {
            &list[..list.partition_point(|&(key, _)| key < n)]
        }
    }

    /// Gives a key a leaf, or removes it.
    fn set(&mut self, key: u32, leaf: Option<u32>) {
        match (&mut *self, leaf) {
            (Self::Many(map), Some(leaf)) => _ = map.insert(key, leaf),
            (Self::Many(map), None) => _ = map.remove(&key),
            (Self::Few(list), _) => match (list.binary_search_by_key(&key, |&(key, _)| key), leaf) {
                (Ok(index), Some(leaf)) => list[index].1 = leaf,
                (Ok(index), None) => _ = list.remove(index),
                (Err(index), Some(leaf)) if list.len() < MOST_LISTED => list.insert(index, (key, leaf)),
                (Err(_), Some(leaf)) => *self = Self::Many(list.iter().copied().chain([(key, leaf)]).collect()),
                (Err(_), None) => {}
            },
        }
    }
}
