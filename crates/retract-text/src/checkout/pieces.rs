//! The markers cut the slot order into *pieces*, and the shown order is a permutation of those. This maps offsets
//! between the two orders.
//!
//! Piece 0 is all that comes before the first marker, and each other starts with its marker. The first and the last
//! piece never move.

use super::Tree;
use crate::local::Slot;
use crate::{Size, Unit};

/// A Fenwick tree.
#[derive(Clone, Debug, Default)]
struct Sums(Vec<Size>);

impl Sums {
    fn fill(&mut self, sizes: impl Iterator<Item = Size>) {
        self.0.clear();
        self.0.extend(sizes);
        for index in 0..self.0.len() {
            let own = self.0[index];
            if let Some(parent) = self.0.get_mut(index | (index + 1)) {
                *parent = *parent + own;
            }
        }
    }

    #[inline]
    fn add(&mut self, mut index: u32, growth: Size) {
        while let Some(sum) = self.0.get_mut(index as usize) {
            (*sum, index) = (*sum + growth, index | (index + 1));
        }
    }

    #[inline]
    fn before(&self, mut index: u32) -> Size {
        let mut sum = Size::default();
        while index > 0 {
            (sum, index) = (sum + self.0[index as usize - 1], index & (index - 1));
        }
        sum
    }

    /// The entry that holds an offset, and the sum of those before it.
    fn seek(&self, offset: u32, unit: Unit) -> (u32, Size) {
        let (mut index, mut before) = (0, Size::default());
        for bit in (0..=self.0.len().ilog2()).rev() {
            let further = self.0.get(index + (1 << bit) - 1).map(|&sum| before + sum);
            if let Some(further) = further.filter(|further| further.get(unit) <= offset) {
                (index, before) = (index + (1 << bit), further);
            }
        }
        (index as u32, before)
    }
}

/// The size of the text before a piece, in each order.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Starts {
    pub in_slots: Size,
    pub shown: Size,
}

#[derive(Clone, Debug)]
pub(super) struct Pieces {
    /// The marker that ends each piece but the last, and starts the next.
    markers: Vec<Slot>,
    sizes: Vec<Size>,
    /// The pieces in shown order, and each one's place in that.
    shown: Vec<u32>,
    ranks: Vec<u32>,
    in_slots: Sums,
    in_shown: Sums,
    /// The piece that changed last, where the next look-up most often ends.
    recent: (u32, Starts),
}

impl Pieces {
    /// The pieces of a tree, each at its own place.
    pub fn of(tree: &Tree) -> Self {
        let (mut markers, mut sizes, mut start) = (Vec::new(), Vec::new(), Size::default());
        for at in tree.markers() {
            let end = tree.position(at);
            markers.push(tree.get(at).slots.first());
            sizes.push(end - std::mem::replace(&mut start, end));
        }
        sizes.push(tree.size() - start);
        let (shown, (ranks, in_slots, in_shown, recent)) = ((0..sizes.len() as u32).collect(), Default::default());
        let mut pieces = Self { markers, sizes, shown: Vec::new(), ranks, in_slots, in_shown, recent };
        pieces.in_slots.fill(pieces.sizes.iter().copied());
        pieces.permute(shown);
        pieces
    }

    #[inline(always)]
    pub fn warm(&self) -> u32 {
        let piece = self.recent.0 as usize;
        let sizes = [&self.sizes, &self.in_slots.0, &self.in_shown.0].map(|all| all[piece].chars);
        sizes.into_iter().fold(self.ranks[piece], |all, size| all ^ size)
    }

    pub fn memory_bytes(&self) -> usize {
        self.sizes.len() * (size_of::<Slot>() + 3 * size_of::<Size>() + 2 * size_of::<u32>())
    }

    /// Cuts a new piece off the end of the one before it, at a marker with so much text before it in slot order.
    pub fn cut(&mut self, piece: u32, marker: Slot, at: Size) {
        let (old, mut shown) = (piece as usize - 1, std::mem::take(&mut self.shown));
        let kept = at - self.in_slots.before(piece - 1);
        self.markers.insert(old, marker);
        self.sizes.insert(old, kept);
        self.sizes[old + 1] = self.sizes[old + 1] - kept;
        shown.iter_mut().for_each(|other| *other += u32::from(*other >= piece));
        shown.insert(self.ranks[old] as usize + 1, piece);
        self.in_slots.fill(self.sizes.iter().copied());
        self.permute(shown);
    }

    /// Returns the order that they had.
    pub fn permute(&mut self, shown: Vec<u32>) -> Vec<u32> {
        self.ranks.resize(shown.len(), 0);
        (0..).zip(&shown).for_each(|(rank, &piece)| self.ranks[piece as usize] = rank);
        self.in_shown.fill(shown.iter().map(|&piece| self.sizes[piece as usize]));
        self.recent = Default::default();
        std::mem::replace(&mut self.shown, shown)
    }

    /// The starts of a piece that is about to change.
    #[inline]
    pub fn turn_to(&mut self, piece: u32) -> Starts {
        self.recent = (piece, self.starts(piece));
        self.recent.1
    }

    #[inline]
    pub fn grow(&mut self, piece: u32, growth: Size) -> Starts {
        self.turn_to(piece);
        self.sizes[piece as usize] = self.sizes[piece as usize] + growth;
        self.in_slots.add(piece, growth);
        self.in_shown.add(self.ranks[piece as usize], growth);
        self.recent.1
    }

    #[inline]
    pub fn starts(&self, piece: u32) -> Starts {
        if piece == self.recent.0 {
            return self.recent.1;
        }
        Starts { in_slots: self.in_slots.before(piece), shown: self.in_shown.before(self.rank(piece)) }
    }

    /// The starts of the piece that holds a shown offset, which must be inside the text.
    #[inline]
    pub fn seek(&self, offset: u32, unit: Unit) -> Starts {
        let (recent, starts) = self.recent;
        if offset.wrapping_sub(starts.shown.get(unit)) < self.size(recent).get(unit) {
            return starts;
        }
        let (rank, shown) = self.in_shown.seek(offset, unit);
        Starts { in_slots: self.in_slots.before(self.shown[rank as usize]), shown }
    }

    #[inline]
    pub fn size(&self, piece: u32) -> Size {
        self.sizes[piece as usize]
    }

    #[inline]
    pub fn rank(&self, piece: u32) -> u32 {
        self.ranks[piece as usize]
    }

    pub fn shown(&self) -> &[u32] {
        &self.shown
    }

    /// The marker that starts a piece other than the first.
    pub fn marker(&self, piece: u32) -> Slot {
        self.markers[piece as usize - 1]
    }

    /// Panics unless the sizes are those of the tree.
    pub fn assert_invariants(&self, tree: &Tree) {
        let mut fresh = Self::of(tree);
        fresh.permute(self.shown.clone());
        assert!(self.markers == fresh.markers && self.sizes == fresh.sizes);
        assert!(self.in_slots.0 == fresh.in_slots.0 && self.in_shown.0 == fresh.in_shown.0);
    }
}
