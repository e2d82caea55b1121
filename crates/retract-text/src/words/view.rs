//! What shows in one version of a region. Nothing is worked out until it is asked for.

use std::ops::Range;
use std::rc::Rc;

use rustc_hash::FxHashSet;
use smallvec::SmallVec;

use super::edits::Edit;
use super::region::{CellIx, KeyIx, Mark, Sight, Standing};
use super::rows::{PieceIx, Reading};
use super::spelling::is_joined;

/// What the edits of a version hold.
#[derive(Default)]
pub(super) struct Held {
    /// The marks that act otherwise than their keys.
    pub marks: FxHashSet<Mark>,
    /// The last pieces of the edits whose holds make a difference.
    pub holders: FxHashSet<PieceIx>,
    /// The edits that are out but held, as their holders saw them.
    pub counted: Vec<Rc<Edit>>,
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

impl View<'_> {
    #[inline]
    pub fn standing(&self, key: KeyIx) -> Standing {
        if self.reading.region.knows(self.sight, key) { self.sight.standings[key as usize].0 } else { Standing::Absent }
    }

    #[inline]
    pub fn is_out(&self, key: KeyIx) -> bool {
        matches!(self.standing(key), Standing::Withdrawn | Standing::Reverted)
    }

    #[inline]
    pub fn acts(&self, mark: Mark) -> bool {
        (self.standing(mark.0) == Standing::InEffect)
            != (!self.held.marks.is_empty() && self.held.marks.contains(&mark))
    }

    #[inline]
    pub fn shows(&self, cell: CellIx) -> bool {
        self.shows_if(cell, &|mark| self.acts(mark) && !self.reading.region.is_spent(mark))
    }

    /// A cell shows if its writer's mark acts, and no cutter's does. Another style of one also goes with that one's writer.
    #[inline]
    pub fn shows_if(&self, cell: CellIx, acts: &impl Fn(Mark) -> bool) -> bool {
        let (reading, own) = (self.reading, self.reading.region.cell(cell));
        let is_written = |cell: CellIx| reading.region.cell(cell).writer.is_none_or(|key| acts((key, cell)));
        is_written(cell)
            && self.cutters_if(cell, acts).next().is_none()
            && !(own.is_soft && self.is_idle(cell))
            && self.sight.legacy.as_ref().map_or(!own.is_guard(), |it| it.lets_show(cell, own.is_guard()))
            && (reading.styles.is_empty() || reading.styles.get(&cell).is_none_or(|&old| is_written(old)))
    }

    /// The keys whose cut of a cell acts, and is not mended.
    #[inline]
    pub fn cutters_if(&self, cell: CellIx, acts: &impl Fn(Mark) -> bool) -> impl Iterator<Item = KeyIx> {
        let own = self.reading.region.cell(cell);
        let is_mended = move |key: KeyIx| own.menders.iter().any(|it| it[1] == key && acts((it[0], cell)));
        own.cutters.iter().copied().filter(move |&key| Some(key) != own.writer && acts((key, cell)) && !is_mended(key))
    }

    /// A soft space goes if its edit came to nothing.
    fn is_idle(&self, soft: CellIx) -> bool {
        let edit = self.reading.region.cell(soft).writer.and_then(|key| self.edit_with(key));
        edit.is_some_and(|edit| edit.atoms.is_empty())
    }

    /// All that shows among some cells, with the spaces that are hidden only because they follow another.
    pub fn glyphs(&self, cells: Range<CellIx>) -> Vec<Glyph> {
        let region = self.reading.region;
        let mut glyphs =
            Vec::from_iter(cells.filter(|&cell| self.shows(cell)).map(|cell| Glyph { cell, parted: false }));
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
        a.ch != ' '
            && b.ch != ' '
            && !self.stood_together(left, right)
            && !(are_letters && left + 1 == right && piece(a.writer) == piece(b.writer))
    }

    #[inline]
    fn stood_together(&self, left: CellIx, right: CellIx) -> bool {
        self.sight.legacy.as_ref().is_some_and(|legacy| legacy.stood_together(left, right))
    }

    /// A cell's word, which is that of the newest atom that acts and has it, and the last key of that one's edit.
    pub fn word_of(&self, cell: CellIx) -> Option<(SmallVec<[CellIx; 10]>, Option<KeyIx>)> {
        let in_edit = |edit: Rc<Edit>| {
            let atoms = edit.atoms_over(cell..cell + 1).filter(|atom| atom.acts(self));
            let word = atoms.flat_map(|atom| &atom.new).find(|word| word.cells.contains(&cell))?;
            Some((word.cells.clone(), Some(edit.last_key)))
        };
        let all = self.edits_among(cell..cell + 1).into_iter().chain(self.held.counted.iter().cloned());
        let newest = all.filter_map(in_edit).max_by_key(|it| it.1);
        newest.or_else(|| Some((self.reading.given_word(cell)?, None)))
    }

    /// A space after a space is hidden, unless an edit in effect left them so, or two people typed them there at once.
    pub fn is_spare_space(&self, first: CellIx, second: CellIx) -> bool {
        let (reading, [a, b]) = (self.reading, [first, second].map(|cell| self.reading.region.cell(cell)));
        if a.ch != ' ' || b.ch != ' ' || self.stood_together(first, second) {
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
