//! What keys add up to. Only the page before them and the page after them are read, so the way of typing cannot matter.

use std::cell::OnceCell;
use std::ops::Range;
use std::rc::Rc;

use retract_prose::is_letter;
use smallvec::SmallVec;

use super::holds::Hold;
use super::region::{CellIx, How, KeyIx, Mark, Region, Standing};
use super::rows::{PieceIx, Pieces, Reading};
use super::spelling::{Reach, is_stop, split};
use super::view::{Glyph, View};

pub(super) type Span = Range<CellIx>;

pub(super) fn overlap(one: &Span, other: &Span) -> bool {
    one.start < other.end && other.start < one.end
}

/// A value, or one other character.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct Word {
    pub cells: SmallVec<[CellIx; 10]>,
    pub is_value: bool,
    pub is_stop: bool,
}

impl Word {
    pub fn span(&self) -> Span {
        self.cells[0]..self.cells[self.cells.len() - 1] + 1
    }

    pub fn text<'a>(&'a self, region: &'a Region) -> impl Iterator<Item = char> + 'a {
        self.cells.iter().map(|&cell| region.cell(cell).ch)
    }

    pub fn is_spelt_as(&self, other: &Self, region: &Region) -> bool {
        self.text(region).eq(other.text(region))
    }
}

/// Old and new words of one edit that share letters, with the spaces and marks between them; or else one word.
/// An atom comes and goes whole.
pub(super) struct Atom {
    pub old: SmallVec<[Word; 1]>,
    pub new: SmallVec<[Word; 1]>,
    pub marks: SmallVec<[Mark; 6]>,
    pub span: Span,
    /// Where the spans of it and the atoms before it end.
    furthest: CellIx,
    /// The last piece that wrote or cut in it or against it.
    pub date: PieceIx,
}

impl Atom {
    pub fn side(&self, new: bool) -> &[Word] {
        if new { &self.new } else { &self.old }
    }

    pub fn cells(&self) -> impl Iterator<Item = CellIx> {
        self.old.iter().chain(&self.new).flat_map(|word| &word.cells).copied()
    }

    pub fn as_in(&self, view: &View) -> Vec<(Mark, bool)> {
        self.marks.iter().map(|&mark| (mark, view.acts(mark))).collect()
    }

    pub fn acts(&self, view: &View) -> bool {
        self.marks.iter().all(|&mark| view.acts(mark))
    }
}

/// The net change of some keys of one run, as if they had been made at once, at the last of them.
pub(super) struct Edit {
    pub pieces: Pieces,
    pub last_key: KeyIx,
    pub run: u32,
    pub atoms: Vec<Atom>,
    /// The words within reach on the page without it.
    pub before: Vec<Word>,
    /// The spaces that it put side by side.
    pub doubled: Vec<[CellIx; 2]>,
    /// It pasted the same text in another style. That holds nothing.
    is_restyling: bool,
    /// The cells that were read, and those from its first change to its last.
    pub window: Span,
    pub span: Option<Span>,
    pub holds: OnceCell<Vec<Hold>>,
}

impl Edit {
    pub fn last(&self) -> PieceIx {
        self.pieces[self.pieces.len() - 1]
    }

    pub fn has_key(&self, reading: &Reading, key: KeyIx) -> bool {
        self.pieces.binary_search(&reading.piece_of[key as usize]).is_ok()
    }

    pub fn changes(&self) -> impl DoubleEndedIterator<Item = &Atom> + Clone {
        self.atoms.iter().filter(|_| !self.is_restyling)
    }

    /// Its atoms that overlap some cells.
    pub fn atoms_over(&self, cells: Span) -> impl Iterator<Item = &Atom> {
        let from = self.atoms.partition_point(|atom| atom.furthest <= cells.start);
        let near = self.atoms[from..].iter().take_while(move |atom| atom.span.start < cells.end);
        near.filter(move |atom| cells.start < atom.span.end)
    }

    /// The change that ends a word, or that begins it.
    pub fn change_with(&self, new: bool, word: &Word) -> Option<&Atom> {
        self.atoms_over(word.span()).find(|atom| !self.is_restyling && atom.side(new).contains(word))
    }

    /// Whether a word was on the page without it.
    pub fn saw(&self, word: &Word) -> bool {
        self.before.binary_search_by_key(&word.cells[0], |it| it.cells[0]).is_ok_and(|at| self.before[at] == *word)
    }

    /// Its new words, or its old ones.
    pub fn side(&self, new: bool) -> impl DoubleEndedIterator<Item = &Word> + Clone {
        self.changes().flat_map(move |atom| atom.side(new))
    }

    pub fn values(&self, new: bool) -> impl Iterator<Item = &Word> + Clone {
        self.side(new).filter(|word| word.is_value)
    }

    pub fn has_values(&self, new: bool) -> bool {
        self.values(new).next().is_some()
    }

    /// The nearest value or stop on each side that it left as it was.
    pub fn flanks(&self) -> [Option<&Word>; 2] {
        let Some(span) = &self.span else { return [None; 2] };
        let mut solid = self.before.iter().filter(|word| word.is_value || word.is_stop);
        [solid.clone().rfind(|word| word.span().end <= span.start), solid.find(|word| word.span().start >= span.end)]
    }

    /// All that lies between its flanks.
    pub fn reach(&self) -> Span {
        let [left, right] = self.flanks().map(|word| Some(word?.span()));
        left.map_or(self.window.start, |it| it.end)..right.map_or(self.window.end, |it| it.start)
    }

    /// The same with the flanks.
    pub fn surroundings(&self) -> Span {
        let [left, right] = self.flanks().map(|word| Some(word?.span()));
        left.map_or(self.window.start, |it| it.start)..right.map_or(self.window.end, |it| it.end)
    }
}

impl View<'_> {
    pub fn words(&self, glyphs: &[Glyph]) -> Vec<Word> {
        let region = self.reading.region;
        let (mut text, mut cells) = (Vec::with_capacity(glyphs.len()), Vec::with_capacity(glyphs.len()));
        for glyph in glyphs {
            text.push(region.cell(glyph.cell).ch);
            cells.push(Some(glyph.cell));
            if glyph.parted {
                text.push(' ');
                cells.push(None);
            }
        }
        let word = |cells: &[Option<CellIx>]| {
            let cells = SmallVec::<[CellIx; 10]>::from_iter(cells.iter().flatten().copied());
            let text = || cells.iter().map(|&cell| region.cell(cell).ch);
            let (is_value, is_stop) = (text().any(is_letter), text().all(is_stop));
            (!cells.is_empty()).then_some(Word { cells, is_value, is_stop })
        };
        // A derived space always parts two words.
        let mut words = Vec::with_capacity(text.len() / 2);
        split(&text)
            .flat_map(|piece| cells[piece].split(Option::is_none))
            .filter_map(word)
            .for_each(|it| words.push(it));
        words
    }

    /// Reads some pieces here, where the last of them may be still to come. All else stays as it is,
    /// but for the pieces that are `ignored`.
    pub fn read(&self, pieces: &[PieceIx], ignored: &[PieceIx]) -> Edit {
        let (reading, region, last) = (self.reading, self.reading.region, pieces[pieces.len() - 1]);
        let is_own = |key: KeyIx| pieces.binary_search(&reading.piece_of[key as usize]).is_ok();
        let is_own_soft = |(key, cell): Mark| region.cell(cell).is_soft && region.cell(cell).writer == Some(key);
        let acts = |with: bool, mark: Mark| match is_own(mark.0) {
            true if is_own_soft(mark) => !(with && region.is_spent(mark)),
            true => with && !region.is_spent(mark) && (self.standing(mark.0) == Standing::Absent || self.acts(mark)),
            false if ignored.contains(&reading.piece_of[mark.0 as usize]) => {
                is_own_soft(mark) && self.standing(mark.0) != Standing::Absent
            }
            false => self.acts(mark) && !region.is_spent(mark),
        };
        let marked = || pieces.iter().map(|&piece| &reading.piece(piece).marked);
        let own = marked().map(|it| it.start).min().unwrap_or(0)..marked().map(|it| it.end).max().unwrap_or(0);
        let edge = |cells: &mut dyn Iterator<Item = CellIx>| {
            let mut reach = Reach::of_edit();
            cells.filter(|&cell| self.shows(cell)).find(|&cell| {
                reach.pass(region.cell(cell).ch);
                reach.is_passed()
            })
        };
        let window = edge(&mut (0..own.start).rev()).unwrap_or(0)
            ..edge(&mut (own.end..region.end())).map_or(region.end(), |cell| cell + 1);

        let seen = self.glyphs(window.clone());
        let is_written = |cell: CellIx| {
            region.cell(cell).is_soft
                && region.cell(cell).writer.is_some_and(|key| reading.piece_of[key as usize] == last && !self.has(last))
        };
        let parted = seen.windows(2).filter(|it| it[0].parted && !(it[0].cell..it[1].cell).any(is_written));
        let parted = Vec::from_iter(parted.map(|it| [it[0].cell, it[1].cell]));
        let pages = [false, true].map(|with| {
            let cells = window.clone().filter(|&cell| self.shows_if(cell, &|mark| acts(with, mark)));
            let mut glyphs = Vec::from_iter(cells.map(|cell| Glyph { cell, parted: false }));
            for at in (1..glyphs.len()).filter(|_| !parted.is_empty()) {
                glyphs[at - 1].parted = parted.binary_search(&[glyphs[at - 1].cell, glyphs[at].cell]).is_ok();
            }
            glyphs
        });
        let [before, after] = pages.each_ref().map(|glyphs| self.words(glyphs));
        let [was, mut doubled] = pages.each_ref().map(|glyphs| {
            let pairs = glyphs.windows(2).filter(|pair| pair.iter().all(|glyph| region.cell(glyph.cell).ch == ' '));
            Vec::from_iter(pairs.map(|pair| [pair[0].cell, pair[1].cell]))
        });
        let was_hidden = |&[first, second]: &[CellIx; 2]| {
            seen.windows(2).any(|it| [it[0].cell, it[1].cell] == [first, second]) && self.is_spare_space(first, second)
        };
        doubled.retain(|pair| was.binary_search(pair).is_err() && !was_hidden(pair));

        let (atoms, last_key) = (reading.atoms(pieces, [&before, &after]), reading.piece(last).keys.end - 1);
        let (run, is_restyling) = (region.key(last_key).run, region.key(last_key).how == How::Restyled);
        let ends = atoms.first().zip(atoms.last()).filter(|_| !is_restyling);
        let (span, pieces, holds) =
            (ends.map(|(first, last)| first.span.start..last.furthest), pieces.into(), OnceCell::new());
        Edit { pieces, last_key, run, atoms, before, doubled, is_restyling, window, span, holds }
    }

    /// Whether a piece is read here at all.
    pub fn has(&self, piece: PieceIx) -> bool {
        !matches!(self.standing_of(piece), Standing::Absent | Standing::Restated)
    }

    pub fn standing_of(&self, piece: PieceIx) -> Standing {
        self.standing(self.reading.piece(piece).keys.start)
    }

    /// The edit that a key is part of. Edits are parted where their keys differ in standing.
    pub fn edit_with(&self, key: KeyIx) -> Option<Rc<Edit>> {
        let piece = self.reading.piece_of[key as usize];
        self.reading.edit_among(piece, &|piece| self.has(piece).then(|| self.standing_of(piece)))
    }

    /// The edits that have touched some cells, and perhaps more, oldest first.
    pub fn edits_among(&self, cells: Span) -> Vec<Rc<Edit>> {
        self.reading.edits_among(cells, &|piece| self.has(piece).then(|| self.standing_of(piece)))
    }
}

/// The words that are on only one of two pages, in order, each with whether that is the second.
fn differing([mut before, mut after]: [&[Word]; 2]) -> Vec<(&Word, bool)> {
    let mut words = Vec::new();
    loop {
        match (before.first(), after.first()) {
            (Some(old), Some(new)) if old.cells == new.cells => (before, after) = (&before[1..], &after[1..]),
            (Some(old), new) if new.is_none_or(|new| old.cells[0] <= new.cells[0]) => {
                words.push((old, false));
                before = &before[1..];
            }
            (_, Some(new)) => {
                words.push((new, true));
                after = &after[1..];
            }
            (_, None) => return words,
        }
    }
}

impl Reading<'_> {
    fn atoms(&self, pieces: &[PieceIx], pages: [&[Word]; 2]) -> Vec<Atom> {
        let own = |mark: Mark| Some(self.piece_of[mark.0 as usize]).filter(|piece| pieces.binary_search(piece).is_ok());
        let is_on = |page: &[Word], cell: CellIx| {
            page[..page.partition_point(|word| word.cells[0] <= cell)]
                .last()
                .is_some_and(|word| word.cells.contains(&cell))
        };
        let (mut atoms, mut open) = (Vec::<Atom>::new(), None);
        for (word, is_new) in differing(pages) {
            let is_apart = word.is_value && !word.cells.iter().any(|&cell| is_on(pages[usize::from(!is_new)], cell));
            let at =
                open.filter(|&at: &usize| !is_apart && overlap(&atoms[at].span, &word.span())).unwrap_or_else(|| {
                    let (old, new, marks) = Default::default();
                    atoms.push(Atom { old, new, marks, span: word.span(), furthest: 0, date: pieces[0] });
                    atoms.len() - 1
                });
            open = if is_apart { open } else { Some(at) };
            let atom = &mut atoms[at];
            atom.span.end = atom.span.end.max(word.span().end);
            if is_new { &mut atom.new } else { &mut atom.old }.push(word.clone());
            atom.marks.extend(
                word.cells.iter().flat_map(|&cell| self.region.marks(cell)).filter(|&mark| own(mark).is_some()),
            );
        }
        // A word that only its neighbour has changed the reading of is no part of the edit.
        atoms.retain(|atom| !atom.marks.is_empty());
        let (after, mut furthest) = (pages[1], 0);
        for atom in &mut atoms {
            furthest = atom.span.end.max(furthest);
            atom.furthest = furthest;
            if pieces.len() > 1 {
                let start = after[..after.partition_point(|it| it.span().end <= atom.span.start)]
                    .last()
                    .map_or(0, |it| it.span().end);
                let end = after
                    .get(after.partition_point(|it| it.cells[0] < atom.span.end))
                    .map_or(self.region.end(), |it| it.cells[0]);
                atom.date =
                    (start..end).flat_map(|cell| self.region.marks(cell)).filter_map(own).max().unwrap_or(pieces[0]);
            }
        }
        atoms
    }

    /// The edit that a piece is in, among the pieces that have a `standing`. It is parted where they differ in that.
    pub(super) fn edit_among<S: PartialEq>(
        &self,
        piece: PieceIx,
        standing: &impl Fn(PieceIx) -> Option<S>,
    ) -> Option<Rc<Edit>> {
        self.pieces.get(piece as usize)?.edit.get()?;
        standing(piece)?;
        Some(self.edit_ending(self.last_of(piece, standing), standing))
    }

    fn last_of<S: PartialEq>(&self, piece: PieceIx, standing: &impl Fn(PieceIx) -> Option<S>) -> PieceIx {
        let (own, mut later) = (standing(piece), self.piece(piece).member_of.iter().rev().copied());
        later.find(|&later| standing(later) == own && self.last_of(later, standing) == later).unwrap_or(piece)
    }

    fn edit_ending<S: PartialEq>(&self, last: PieceIx, standing: &impl Fn(PieceIx) -> Option<S>) -> Rc<Edit> {
        let (whole, own) = (self.piece(last).edit.get().expect("it has been read"), standing(last));
        if whole.pieces.iter().all(|&member| standing(member) == own) {
            return whole.clone();
        }
        let members = Pieces::from_iter(whole.pieces.iter().copied().filter(|&member| standing(member) == own));
        let known = self.parts.borrow().get(&members).cloned();
        known.unwrap_or_else(|| {
            let edit = Rc::new(self.seen_by(last).read(&members, &[]));
            self.parts.borrow_mut().insert(members, edit.clone());
            edit
        })
    }

    pub(super) fn edits_among<S: PartialEq>(
        &self,
        cells: Span,
        standing: &impl Fn(PieceIx) -> Option<S>,
    ) -> Vec<Rc<Edit>> {
        self.edits_of(self.pieces_among(cells), standing)
    }

    /// Oldest first.
    pub(super) fn edits_of<S: PartialEq>(
        &self,
        pieces: impl Iterator<Item = PieceIx>,
        standing: &impl Fn(PieceIx) -> Option<S>,
    ) -> Vec<Rc<Edit>> {
        let pieces = pieces.filter(|&piece| standing(piece).is_some());
        let mut lasts = SmallVec::<[PieceIx; 8]>::from_iter(pieces.map(|piece| self.last_of(piece, standing)));
        lasts.sort_unstable();
        lasts.dedup();
        lasts.into_iter().map(|last| self.edit_ending(last, standing)).collect()
    }
}
