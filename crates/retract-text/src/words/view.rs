//! What shows in one version of a region. Nothing is worked out until it is asked for.

use std::ops::Range;
use std::rc::Rc;

use rustc_hash::FxHashSet;
use smallvec::SmallVec;

use super::edits::Edit;
use super::region::{CellIx, How, KeyIx, Mark, Sight, Standing};
use super::rows::{PieceIx, Reading};
use super::spelling::is_joined;

/// What the edits of a version hold.
#[derive(Default)]
pub(super) struct Held {
    /// The marks that act otherwise than their keys.
    pub marks: FxHashSet<Mark>,
    /// The last pieces of the edits whose holds make a difference.
    pub holders: FxHashSet<PieceIx>,
}

/// A character on the page.
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub(crate) struct Glyph {
    pub cell: CellIx,
    /// A space that nobody typed follows it.
    pub parted: bool,
}

/// One version of a region.
#[derive(Clone, Copy)]
pub(super) struct View<'a> {
    pub reading: &'a Reading<'a>,
    pub sight: &'a Sight,
    pub held: &'a Held,
}

/// That a cell was typed in the place of an `old` one, which a key cut. Or that it only goes with that one's writer.
#[derive(Clone, Copy)]
pub(super) struct StandIn {
    pub new: CellIx,
    pub old: CellIx,
    pub cutter: Option<KeyIx>,
}

impl View<'_> {
    #[inline]
    pub fn standing(&self, key: KeyIx) -> Standing {
        if self.reading.region.knows(self.sight, key) { self.sight.standings[key as usize].0 } else { Standing::Absent }
    }

    #[inline]
    pub fn is_out(&self, key: KeyIx) -> bool {
        self.standing(key) == Standing::Out
    }

    #[inline]
    pub fn acts(&self, mark: Mark) -> bool {
        (self.standing(mark.0) == Standing::InEffect) != (!self.held.marks.is_empty() && self.held.marks.contains(&mark))
    }

    #[inline]
    pub fn shows(&self, cell: CellIx) -> bool {
        self.shows_if(cell, &|mark| self.acts(mark) && !self.reading.region.is_spent(mark))
    }

    /// A cell shows if its writer's mark acts and no cutter's does. A letter and its stand-in share both.
    #[inline]
    pub fn shows_if(&self, cell: CellIx, acts: &impl Fn(Mark) -> bool) -> bool {
        let own = self.reading.region.cell(cell);
        own.writer.is_none_or(|key| acts((key, cell)))
            && !own.cutters.iter().any(|&key| Some(key) != own.writer && acts((key, cell)))
            && !(own.is_soft && self.is_idle(cell))
            && (!self.reading.is_mended[cell as usize] || self.family_shows(cell, acts))
    }

    /// A soft space goes if its edit came to nothing.
    fn is_idle(&self, soft: CellIx) -> bool {
        let edit = self.reading.region.cell(soft).writer.and_then(|key| self.edit_with(key));
        edit.is_some_and(|edit| edit.changes().next().is_none())
    }

    fn stand_ins_by(&self, key: KeyIx) -> impl Iterator<Item = StandIn> {
        let edit = self.edit_with(key);
        (0..).map_while(move |index| edit.as_ref()?.stand_ins.get(index).copied())
    }

    fn stands_in(&self, cell: CellIx) -> Option<StandIn> {
        let writer = self.reading.region.cell(cell).writer.filter(|_| self.reading.is_mended[cell as usize])?;
        self.stand_ins_by(writer).find(|it| it.new == cell)
    }

    /// The first cell that this one stands in for, or else itself.
    #[inline]
    pub fn letter(&self, mut cell: CellIx) -> CellIx {
        while let Some(stand_in) = self.stands_in(cell).filter(|it| it.cutter.is_some()) {
            cell = stand_in.old;
        }
        cell
    }

    fn family_shows(&self, cell: CellIx, acts: &dyn Fn(Mark) -> bool) -> bool {
        let region = self.reading.region;
        let is_written = |cell: CellIx| region.cell(cell).writer.is_none_or(|key| acts((key, cell)));
        if self.stands_in(cell).is_some_and(|it| !is_written(self.letter(it.old))) {
            return false;
        }
        let (mut family, mut done, mut is_cut) = (SmallVec::<[CellIx; 4]>::from_slice(&[self.letter(cell)]), 0, false);
        while let Some(&member) = family.get(done) {
            for &key in region.cell(member).cutters.iter().filter(|&&key| Some(key) != region.cell(member).writer) {
                match self.stand_ins_by(key).find(|it| it.old == member && it.cutter == Some(key)) {
                    Some(stand_in) => family.push(stand_in.new),
                    None => is_cut |= acts((key, member)),
                }
            }
            done += 1;
        }
        !is_cut
    }

    /// All that shows among some cells, with the spaces that are hidden only because they follow another.
    pub fn glyphs(&self, cells: Range<CellIx>) -> Vec<Glyph> {
        let region = self.reading.region;
        let mut glyphs = Vec::from_iter(cells.filter(|&cell| self.shows(cell)).map(|cell| Glyph { cell, parted: false }));
        let (all, mut text) = (Vec::from_iter(glyphs.iter().map(|it| region.cell(it.cell).ch)), Vec::new());
        for at in 0..glyphs.len() {
            if at > 0 && self.may_part(glyphs[at - 1].cell, glyphs[at].cell) && is_joined(&text, &all[at..]) {
                let shown = |cell| self.word_of(cell).into_iter().flat_map(|it| it.0).filter(|&it| self.shows(it));
                let (left, right) = (glyphs[at - 1].cell, glyphs[at].cell);
                if shown(left).next_back().is_none_or(|it| it == left)
                    && shown(right).next().is_none_or(|it| it == right)
                    && is_joined(&text, &all[at..all.len().min(at + shown(right).count().max(1))])
                {
                    glyphs[at - 1].parted = true;
                    text.push(' ');
                }
            }
            text.push(all[at]);
        }
        glyphs
    }

    /// Letters that one key wrote side by side, or that were given so, are always of one word.
    #[inline]
    fn may_part(&self, left: CellIx, right: CellIx) -> bool {
        let [a, b] = [left, right].map(|cell| self.reading.region.cell(cell));
        let piece = |key: Option<KeyIx>| key.map(|key| self.reading.piece_of[key as usize]);
        let are_letters = a.ch.is_ascii_alphanumeric() && b.ch.is_ascii_alphanumeric();
        a.ch != ' ' && b.ch != ' ' && !(are_letters && left + 1 == right && piece(a.writer) == piece(b.writer))
    }

    /// A cell's word, which is that of the newest atom that acts and has it, and the last key of that one's edit.
    pub fn word_of(&self, cell: CellIx) -> Option<(SmallVec<[CellIx; 10]>, Option<KeyIx>)> {
        let in_edit = |edit: Rc<Edit>| {
            let atom = edit.atoms_over(cell..cell + 1).find(|atom| atom.acts(self))?;
            let word = atom.new.iter().find(|word| word.cells.contains(&cell))?;
            Some((word.cells.clone(), Some(edit.last_key)))
        };
        let newest = self.edits_among(cell..cell + 1).into_iter().rev().find_map(in_edit);
        newest.or_else(|| Some((self.reading.given_word(cell)?, None)))
    }

    /// A space after a space is hidden, unless an edit in effect left them so, or two people typed them there at once.
    pub fn is_spare_space(&self, first: CellIx, second: CellIx) -> bool {
        let (reading, [a, b]) = (self.reading, [first, second].map(|cell| self.reading.region.cell(cell)));
        if a.ch != ' ' || b.ch != ' ' {
            return false;
        }
        let is_meant = match (a.writer, b.writer) {
            (None, None) => (first + 1..second).all(|cell| reading.region.cell(cell).writer.is_some()),
            (Some(a_key), Some(b_key)) => reading.region.raced(a_key, b_key) && first + 1 == second && !b.follows_gap,
            _ => false,
        };
        let is_typed_so = |edit: &Rc<Edit>| !self.is_out(edit.last_key) && edit.doubled.contains(&[first, second]);
        !is_meant && !self.edits_among(first..second + 1).iter().any(is_typed_so)
    }

    pub fn page(&self) -> Vec<Glyph> {
        let (mut glyphs, mut last) = (self.glyphs(0..self.reading.region.end()), None);
        glyphs.retain(|glyph| !last.replace(glyph.cell).is_some_and(|last| self.is_spare_space(last, glyph.cell)));
        glyphs
    }

    /// The letters that a mend typed again stand in for those that it erased. What a change of style adds goes with
    /// the writer of the text before it.
    pub fn stand_ins(&self, edit: &Edit) -> Vec<StandIn> {
        let (reading, region) = (self.reading, self.reading.region);
        let cutter = |cell: CellIx| region.cell(cell).cutters.iter().copied().find(|&key| edit.has_key(reading, key));
        if region.key(edit.last_key).how == How::Restyled {
            let marked = || reading.marked[edit.last_key as usize].iter().copied();
            let mut cut = marked().filter(|&cell| region.cell(cell).cutters.contains(&edit.last_key));
            let pair = |new: CellIx| match cut.next() {
                Some(old) => Some(StandIn { new, old, cutter: cutter(old) }),
                None => Some(StandIn { new, old: (0..new).rfind(|&it| self.shows(it))?, cutter: None }),
            };
            let is_written = |cell: &CellIx| region.cell(*cell).writer == Some(edit.last_key) && !region.cell(*cell).is_soft;
            return marked().filter(is_written).filter_map(pair).collect();
        }
        let pairs = edit.atoms.iter().filter(|atom| atom.is_mend).flat_map(|it| it.new[0].cells.iter().zip(&it.old[0].cells));
        let typed = pairs.filter(|(new, _)| region.cell(**new).writer.is_some_and(|key| edit.has_key(reading, key)));
        typed.map(|(&new, &old)| StandIn { new, old, cutter: cutter(old) }).collect()
    }
}

impl Reading<'_> {
    /// Gives the version that the region was taken from.
    pub(super) fn with_now<T>(&self, read: impl FnOnce(View) -> T) -> T {
        read(View { reading: self, sight: &self.region.now, held: &self.holds(&self.region.now) })
    }

    /// The spaces that are hidden now only because they follow another.
    pub(crate) fn spare_spaces(&self) -> Vec<CellIx> {
        self.with_now(|view| {
            let glyphs = view.glyphs(0..self.region.end());
            glyphs.windows(2).filter(|it| view.is_spare_space(it[0].cell, it[1].cell)).map(|it| it[1].cell).collect()
        })
    }

    pub(crate) fn page_now(&self) -> Vec<Glyph> {
        self.with_now(|view| view.page())
    }
}
