//! Passes over long rows of cells that a version cannot show, since it has not got them yet or has cut them.

use std::ops::Range;

use super::region::{Cell, CellIx, KeyIx, Region};
use crate::local::count_step;

const BITS: u32 = if cfg!(test) { 2 } else { 3 };

/// Of some cells: the first key that wrote any, and the one from which on all are cut,
/// `until` one saw some of those cuts taken back.
#[derive(Clone, Copy)]
struct Life {
    start: KeyIx,
    end: KeyIx,
    until: KeyIx,
}

/// The lives of ever longer blocks of cells.
pub(super) struct Skipper {
    levels: Vec<Vec<Life>>,
    end: CellIx,
}

impl Skipper {
    pub fn new(region: &Region, first_out: &[Option<KeyIx>]) -> Self {
        let of_cell = |cell: &Cell| {
            let cuts = cell.cutters.iter().map(|&key| (first_out[key as usize].unwrap_or(KeyIx::MAX), key));
            let (until, end) = cuts.max().filter(|_| cell.menders.is_empty()).unwrap_or_default();
            let start = cell.writer.filter(|_| !cell.is_marker).unwrap_or(0);
            Life { start, end, until }
        };
        let both =
            |a: Life, b: Life| Life { start: a.start.min(b.start), end: a.end.max(b.end), until: a.until.min(b.until) };
        let blocks = region.cells.chunks(1 << BITS).filter_map(|cells| cells.iter().map(of_cell).reduce(both));
        let above = |level: &Vec<Life>| {
            let blocks = level.chunks(1 << BITS).filter_map(|lives| lives.iter().copied().reduce(both));
            (level.len() > 1).then(|| blocks.collect())
        };
        Self { levels: std::iter::successors(Some(blocks.collect()), above).collect(), end: region.end() }
    }

    /// The nearest cell that `shows` from a place on, or before it. The version has all keys before that range, and
    /// none after its end.
    #[inline]
    pub fn find(
        &self,
        version: Range<KeyIx>,
        place: CellIx,
        forward: bool,
        shows: impl Fn(CellIx) -> bool,
    ) -> Option<CellIx> {
        let mut cell = if forward { place } else { place.wrapping_sub(1) };
        while cell < self.end && !shows(cell) {
            let is_hidden = |(level, lives): &(u32, &Vec<Life>)| {
                let life = lives[(cell >> (level * BITS)) as usize];
                life.start > version.end || life.end < version.start && version.end < life.until
            };
            let mask = (1 << ((1..).zip(&self.levels).take_while(is_hidden).count() as u32 * BITS)) - 1;
            // Passing blocks is a descent in a tree, and is no more counted than any other.
            if mask == 0 {
                count_step();
            }
            cell = if forward { (cell | mask) + 1 } else { (cell & !mask).wrapping_sub(1) };
        }
        (cell < self.end).then_some(cell)
    }
}
