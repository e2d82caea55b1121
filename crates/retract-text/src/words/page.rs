//! What shows in one version of a region.

use std::ops::Range;

use rustc_hash::FxHashMap;

use super::edits::{AtomIx, EditIx, Reading};
use super::region::{CellIx, KeyIx, Sight};
use super::spelling::is_joined;
use crate::checkout::would_touch;

/// That a key wrote a cell, or cut it.
pub(super) type Mark = (CellIx, KeyIx);

/// The marks that some edit holds, and whether they then act.
pub(super) type Held = FxHashMap<Mark, bool>;

/// A character on the page.
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub(crate) struct Glyph {
    pub cell: CellIx,
    /// A space that nobody typed follows it.
    pub parted: bool,
}

/// How an edit left one side of a cell.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Bond {
    /// Its word goes on there.
    Inside,
    Beside(CellIx),
    Apart,
}

/// One version of a region.
#[derive(Clone, Copy)]
pub(super) struct Page<'a> {
    pub reading: &'a Reading<'a>,
    pub sight: &'a Sight,
    /// Keys that count as unknown, in order.
    pub without: &'a [KeyIx],
    pub held: &'a Held,
}

impl Page<'_> {
    #[inline]
    pub fn knows(&self, key: KeyIx) -> bool {
        let is_left_out = self.without.first().is_some_and(|&first| first <= key);
        self.reading.region.knows(self.sight, key) && !(is_left_out && self.without.binary_search(&key).is_ok())
    }

    #[inline]
    pub fn acts(&self, mark: Mark) -> bool {
        let held = || (!self.held.is_empty()).then(|| self.held.get(&mark).copied()).flatten();
        self.knows(mark.1) && held().unwrap_or(!self.sight.out[mark.1 as usize])
    }

    /// Whether an edit is what its keys add up to here. A row that goes on becomes a new edit, as does a merge.
    pub fn has(&self, edit: EditIx) -> bool {
        let is_latest = |edit: EditIx| {
            let (own, last) = (self.reading.edit(edit), |edit| self.reading.edit(edit).last());
            self.knows(own.last()) && !own.next.is_some_and(|next| self.knows(last(next)))
        };
        let mut merges = self.reading.edit(edit).merged_into.iter();
        is_latest(edit) && !merges.any(|&merge| is_latest(merge))
    }

    pub fn atom_acts(&self, atom: AtomIx) -> bool {
        let atom = self.reading.atom(atom);
        let last = || self.reading.edit(atom.edit).last();
        atom.marks.first().map_or_else(|| !self.sight.out[last() as usize], |&mark| self.acts(mark))
    }

    pub fn counts(&self, atom: AtomIx) -> bool {
        self.has(self.reading.atom(atom).edit) && self.atom_acts(atom)
    }

    /// Whether its marks let a cell show.
    #[inline]
    pub fn is_lit(&self, cell: CellIx) -> bool {
        self.is_written(cell) && !self.is_cut(cell, &[]) && (self.reading.mends.is_empty() || self.follows_mends(cell))
    }

    #[inline]
    fn is_written(&self, cell: CellIx) -> bool {
        self.reading.region.cell(cell).writer.is_none_or(|key| self.acts((cell, key)))
    }

    #[inline]
    fn is_cut(&self, cell: CellIx, but_by: &[KeyIx]) -> bool {
        self.reading.region.cell(cell).cutters.iter().any(|&key| self.acts((cell, key)) && !but_by.contains(&key))
    }

    /// A letter that was typed again stands for the old one. So each goes when the other would.
    fn follows_mends(&self, cell: CellIx) -> bool {
        [true, false].into_iter().all(|back| {
            let mut todo = vec![cell];
            while let Some(cell) = todo.pop() {
                for mend in self.reading.mends.get(&cell).into_iter().flatten() {
                    let (own, other) = if back { (mend.new, mend.old) } else { (mend.old, mend.new) };
                    if own != cell || !self.has(mend.edit) {
                        continue;
                    }
                    let by_mend = |mend: &super::edits::Mend| &self.reading.edit(mend.edit).keys;
                    let mends = self.reading.mends[&other].iter().filter(|it| it.old == other && self.has(it.edit));
                    let menders = Vec::from_iter(mends.flat_map(by_mend).copied());
                    let is_first = !self.reading.mends[&other].iter().any(|it| it.new == other && self.has(it.edit));
                    if self.is_cut(other, &menders) || back && is_first && !self.is_written(other) {
                        return false;
                    }
                    todo.push(other);
                }
            }
            true
        })
    }

    /// The characters that show among some cells.
    pub fn glyphs(&self, cells: Range<CellIx>) -> Vec<Glyph> {
        let region = self.reading.region;
        let lit = Vec::from_iter(cells.filter(|&cell| self.is_lit(cell)));
        let mut glyphs = Vec::<Glyph>::with_capacity(lit.len());
        for (index, &cell) in lit.iter().enumerate() {
            let left = glyphs.last().map(|glyph| glyph.cell);
            if region.cell(cell).is_soft && self.is_needless(left, cell, lit.get(index + 1).copied()) {
                continue;
            }
            if let Some(last) = glyphs.last_mut() {
                last.parted = self.is_parted(last.cell, cell);
            }
            glyphs.push(Glyph { cell, parted: false });
        }
        glyphs
    }

    /// A soft space goes if it would stand beside a blank that no edit left it beside.
    fn is_needless(&self, left: Option<CellIx>, soft: CellIx, right: Option<CellIx>) -> bool {
        let is_blank = |cell: CellIx| self.reading.region.cell(cell).ch.is_whitespace();
        let is_strange = |left, right| self.bond(left, true) != Bond::Beside(right) && self.bond(right, false) != Bond::Beside(left);
        left.is_some_and(|left| is_blank(left) && is_strange(left, soft))
            || right.is_some_and(|right| is_blank(right) && is_strange(soft, right))
    }

    /// Two characters that would touch are parted, if one ends a word, the other begins one, and no edit left them so.
    fn is_parted(&self, left: CellIx, right: CellIx) -> bool {
        let region = self.reading.region;
        let is_apart = |bond, other| bond != Bond::Inside && bond != Bond::Beside(other);
        let is_untouched = |cell: CellIx| self.reading.bonds[cell as usize].is_empty();
        would_touch(region.cell(left).ch, region.cell(right).ch)
            && !(left + 1 == right && is_untouched(left) && is_untouched(right))
            && is_apart(self.bond(left, true), right)
            && is_apart(self.bond(right, false), left)
    }

    /// As the latest edit that counts has left a cell's right or left side, or else as it is in the given text.
    fn bond(&self, cell: CellIx, right: bool) -> Bond {
        let mut all = self.reading.bonds[cell as usize].iter().rev();
        let latest = all.find(|&&(atom, side, _)| side == right && self.counts(atom));
        latest.map_or_else(|| self.given_bond(cell, right), |it| it.2)
    }

    fn given_bond(&self, cell: CellIx, right: bool) -> Bond {
        let given = &self.reading.given;
        let Ok(place) = given.cells.binary_search(&cell) else {
            // It was written by part of an edit, or is a soft space.
            return if self.reading.region.cell(cell).is_soft { Bond::Apart } else { Bond::Inside };
        };
        let (before, after) = given.text.split_at(place + usize::from(right));
        let neighbour = given.cells.get(if right { place + 1 } else { place.wrapping_sub(1) });
        if is_joined(before, after) { Bond::Inside } else { neighbour.map_or(Bond::Apart, |&it| Bond::Beside(it)) }
    }
}

impl Reading<'_> {
    /// What the edits of a version hold. A held edit counts as in effect, so holds chain. Of two, the newer wins.
    pub(super) fn held_in(&self, sight: &Sight, without: &[KeyIx]) -> Held {
        /// Holds point back in time, so one round settles them unless two rows raced and each came to hold the other.
        const ROUNDS: usize = 16;
        let (none, mut held) = (Held::default(), Held::default());
        let page = Page { reading: self, sight, without, held: &none };
        let holders = Vec::from_iter(self.holders.iter().rev().copied().filter(|&edit| page.has(edit)));
        let holds = || holders.iter().flat_map(|&edit| &self.edit(edit).holds);
        if holds().flat_map(|hold| &hold.marks).all(|&(mark, acts)| page.acts(mark) == acts) {
            return held;
        }
        for _ in 0..ROUNDS {
            let mut decided = Held::default();
            let last = held.clone();
            for hold in holds() {
                if hold.when.iter().all(|&atom| Page { held: &held, ..page }.atom_acts(atom)) {
                    for &(mark, acts) in &hold.marks {
                        held.insert(mark, *decided.entry(mark).or_insert(acts));
                    }
                }
            }
            held = decided;
            held.retain(|&mark, acts| page.acts(mark) != *acts);
            if held == last {
                break;
            }
        }
        held
    }

    pub(crate) fn page_now(&self) -> Vec<Glyph> {
        let (region, held) = (self.region, self.held_in(&self.region.now, &[]));
        Page { reading: self, sight: &region.now, without: &[], held: &held }.glyphs(0..region.cells.len() as CellIx)
    }
}
