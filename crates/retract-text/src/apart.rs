//! How the text of a spare checkout differs from the present one, kept up to date as either changes.
//!
//! An editor asks what has crossed each of its keys. Stepping the present to the key and back costs the more the later the
//! key is, which makes the next ones later still. A spare only goes from one key's base to the next, and this then gives
//! the patches from there to the present without a step.

use crate::Patches;
use crate::checkout::{Checkout, Trail, View};
use crate::local::{Lv, Slot, Slots};

/// With more edges than this, nobody is asking, or something large has happened that is as well stepped over.
const MOST_EDGES: usize = if cfg!(test) { 256 } else { 16_384 };

/// The slots that show in just one of the two.
#[derive(Clone, Debug)]
pub(crate) struct Apart {
    /// Where stretches of those start and end. Two equal ones cancel out.
    edges: Vec<Slot>,
    /// How many operations the present had when it was last heard from.
    known: Lv,
    /// How often moves had come or gone in the spare and in the present. After another, their orders may differ.
    orders: [u32; 2],
}

impl Apart {
    /// `way` leads from the spare's text to the present one, with no move.
    pub fn new(way: &Trail, spare: &Checkout, present: View) -> Self {
        let (known, orders) = (present.history.graph.len, [spare.rearrangements(), present.rearrangements()]);
        let mut apart = Self { edges: Vec::new(), known, orders };
        apart.note(way);
        apart
    }

    /// Takes in what has happened to either text.
    pub fn note(&mut self, trail: &Trail) {
        for Slots { chain, start, end } in trail.flipped() {
            self.edges.extend([start, end].map(|n| Slot { chain, n }));
        }
    }

    /// The same for the present's newest change. Says whether it is still of use, which takes having heard of all before.
    pub fn note_change(&mut self, change: std::ops::Range<Lv>, trail: &Trail) -> bool {
        self.note(trail);
        std::mem::replace(&mut self.known, change.end) == change.start && self.edges.len() <= MOST_EDGES
    }

    /// The way from the spare's text to the present one, if this still knows it.
    pub fn patches(&mut self, spare: &Checkout, present: View) -> Option<Patches> {
        let orders = [spare.rearrangements(), present.rearrangements()];
        (self.known == present.history.graph.len && self.orders == orders).then_some(())?;
        self.edges.sort_unstable();
        self.edges =
            self.edges.chunk_by(PartialEq::eq).filter(|same| same.len() % 2 == 1).map(|same| same[0]).collect();
        let stretches = self.edges.as_chunks().0.iter();
        Some(present.patches_flipping(stretches.map(|[start, end]| Slots {
            chain: start.chain,
            start: start.n,
            end: end.n,
        })))
    }
}
