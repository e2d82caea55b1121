//! Keeps the arrangement in step with the tree, and tells a watcher in shown order what has changed.

use std::ops::Range;

use super::arrangement::Arrangement;
use super::pieces::Pieces;
use super::tree::count_markers;
use super::{Checkout, Fragment, Standing, Watch};
use crate::Size;
use crate::history::History;
use crate::local::Slots;

/// Slots that have appeared or disappeared.
#[derive(Clone, Copy)]
pub(super) struct Flip {
    pub slots: Slots,
    pub size: Size,
    pub shown: bool,
    /// In slot order. Only a watcher needs it.
    pub at: Size,
}

impl Flip {
    #[inline(always)]
    pub fn growth(&self) -> Size {
        if self.shown { self.size } else { Size::default() - self.size }
    }
}

/// Takes the flips of a pass over the leaves, which come in slot order.
pub(super) struct Flips {
    arrangement: Option<Box<Arrangement>>,
    /// How many markers come before the leaf, and whether it may have some of its own.
    leaf: (u32, bool),
    /// The piece of the last flip, its start in slot order, and its growth that the pieces have not been told of.
    open: Option<(u32, Size, Size)>,
    /// With their offsets counted from the start of their pieces.
    waiting: Vec<Flip>,
    /// Each piece that has some of those, and where they are.
    groups: Vec<(u32, Range<usize>)>,
}

impl Flips {
    /// `before` are the fragments before it in its leaf.
    #[inline(always)]
    pub fn note(&mut self, history: &History, flip: Flip, before: &[Fragment], watch: &mut Watch) {
        if self.arrangement.is_none() {
            return watch.note(history, flip);
        }
        let piece = self.leaf.0 + if self.leaf.1 { count_markers(before) } else { 0 };
        if self.open.is_none_or(|(open, ..)| open != piece) {
            self.turn_to(Some(piece));
        }
        let (_, start, growth) = self.open.as_mut().expect("it was just opened");
        *growth = *growth + flip.growth();
        if watch.is_on() {
            self.waiting.push(Flip { at: flip.at - *start, ..flip });
        }
    }

    /// Ends the row of flips in one piece, and begins that in the next.
    fn turn_to(&mut self, next: Option<u32>) {
        let Some(arrangement) = &mut self.arrangement else { return };
        if let Some((piece, _, growth)) = self.open {
            arrangement.pieces.grow(piece, growth);
            let own = self.groups.last().map_or(0, |(_, last)| last.end)..self.waiting.len();
            self.groups.extend((!own.is_empty()).then_some((piece, own)));
        }
        self.open = next.map(|piece| (piece, arrangement.pieces.turn_to(piece).in_slots, Size::default()));
    }
}

/// Pieces with text that are neighbours both before and after a rearrangement.
#[derive(Clone, Copy)]
struct Block {
    /// Its place in the old order.
    was: u32,
    /// Its offset in the new text.
    at: Size,
    size: Size,
    stays: bool,
}

impl Checkout {
    /// Notes what the tree's last change has shown or hidden.
    #[inline(always)]
    pub(super) fn flipped(&mut self, history: &History, mut flip: Flip, watch: &mut Watch) {
        if let Some(arrangement) = &mut self.arrangement {
            let starts = arrangement.pieces.grow(self.tree.piece_of(self.tree.hint()), flip.growth());
            flip.at = flip.at - starts.in_slots + starts.shown;
        }
        watch.note(history, flip);
    }

    /// Nothing may ask for a shown offset until [`Self::end_flips`].
    #[inline(always)]
    pub(super) fn begin_flips(&mut self) -> Flips {
        Flips {
            arrangement: self.arrangement.take(),
            leaf: (0, false),
            open: None,
            waiting: Vec::new(),
            groups: Vec::new(),
        }
    }

    #[inline(always)]
    pub(super) fn enter_leaf(&self, flips: &mut Flips, leaf: u32) {
        if flips.arrangement.is_some() {
            flips.leaf = self.tree.markers_before(leaf);
        }
    }

    #[inline(always)]
    pub(super) fn end_flips(&mut self, history: &History, mut flips: Flips, watch: &mut Watch) {
        if flips.open.is_some() {
            flips.turn_to(None);
        }
        let Some(arrangement) = flips.arrangement else { return };
        // In shown order, the pieces before each flip have their final sizes by the time that it is told.
        flips.groups.sort_by_key(|&(piece, _)| arrangement.pieces.rank(piece));
        for (piece, own) in flips.groups {
            let start = arrangement.pieces.starts(piece).shown;
            flips.waiting[own].iter().for_each(|&flip| watch.note(history, Flip { at: start + flip.at, ..flip }));
        }
        self.arrangement = Some(arrangement);
    }

    /// Takes in the marker that the tree has just been given.
    #[cold]
    pub(super) fn add_marker(&mut self) {
        match &mut self.arrangement {
            Some(arrangement) => arrangement.add_marker(&self.tree),
            None => self.arrangement = Some(Box::new(Arrangement::of(&self.tree))),
        }
    }

    /// Follows the moves that have come or gone, and stirs the gaps at the new seams.
    #[cold]
    pub(super) fn rearrange(&mut self, history: &History, watch: &mut Watch) {
        let (standings, Some(arrangement)) = (&self.standings, &mut self.arrangement) else { return };
        let in_effect = |op: crate::local::Op| standings[op.chain as usize].at(op.seq).0 == Standing::InEffect;
        let Some(order) = arrangement.arrange(history, in_effect) else { return };
        let pieces = &mut arrangement.pieces;
        let seams = order.windows(2).filter(|pair| pieces.rank(pair[0].0) + 1 != pieces.rank(pair[1].0));
        self.stirred.extend(seams.map(|pair| Slots::from(pieces.marker(pair[1].0))));
        let old = pieces.permute(order.iter().map(|&(piece, _)| piece).collect());
        if watch.is_on() {
            let blocks = blocks(pieces, &old, &order);
            self.tell_moves(history, &blocks, watch);
        }
    }

    /// Puts each block that does not stay after the one that it now follows.
    fn tell_moves(&self, history: &History, blocks: &[Block], watch: &mut Watch) {
        let mut order: Vec<usize> = (0..blocks.len()).collect();
        order.sort_unstable_by_key(|&index| blocks[index].was);
        for (index, block) in blocks.iter().enumerate().filter(|(_, block)| !block.stays) {
            let place = |order: &[usize], index| order.iter().position(|&other| other == index).expect("it is listed");
            let offset = |before: &[usize]| before.iter().fold(Size::default(), |sum, &other| sum + blocks[other].size);
            let old = place(&order, index);
            order.remove(old);
            let new = index.checked_sub(1).map_or(0, |before| place(&order, before) + 1);
            if new != old {
                let mut slots = Vec::new();
                self.view(history).each_visible(block.at.chars..(block.at + block.size).chars, |some| slots.push(some));
                watch.note_move(history, &slots, offset(&order[..old]), offset(&order[..new]));
            }
            order.insert(new, index);
        }
    }
}

/// In their new order. They follow from the two texts alone, however many markers outside this version cut them up.
fn blocks(pieces: &Pieces, old: &[u32], new: &[(u32, bool)]) -> Vec<Block> {
    let (mut old_places, has_text) = (vec![0; old.len()], |piece: u32| pieces.size(piece).chars > 0);
    (0..).zip(old.iter().filter(|&&piece| has_text(piece))).for_each(|(was, &piece)| old_places[piece as usize] = was);
    let (mut blocks, mut at, mut next) = (Vec::<Block>::new(), Size::default(), 0);
    for &(piece, stays) in new.iter().filter(|(piece, _)| has_text(*piece)) {
        let (was, size) = (old_places[piece as usize], pieces.size(piece));
        match blocks.last_mut().filter(|_| was == next) {
            Some(last) => (last.size, last.stays) = (last.size + size, last.stays || stays),
            None => blocks.push(Block { was, at, size, stays }),
        }
        (at, next) = (at + size, was + 1);
    }
    blocks
}
