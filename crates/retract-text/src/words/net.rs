//! What some keys add up to: the words that differ between the page without them and the page with them.

use std::ops::Range;

use retract_prose::is_letter;
use smallvec::SmallVec;

use super::page::{Glyph, Mark, Page};
use super::region::{CellIx, KeyIx, Region};
use super::spelling::{Reach, is_joined};

/// One spelling of a value, or one other character.
#[derive(Clone, Debug)]
pub(super) struct Word {
    pub cells: SmallVec<[CellIx; 10]>,
    pub is_value: bool,
    /// It ends a sentence or a line.
    pub is_stop: bool,
    /// It is on only one of the two pages.
    pub differs: bool,
}

impl Word {
    pub fn first(&self) -> CellIx {
        self.cells[0]
    }

    pub fn last(&self) -> CellIx {
        self.cells[self.cells.len() - 1]
    }

    pub fn shares_with(&self, other: &Self) -> bool {
        self.first() <= other.last() && other.first() <= self.last() && self.cells.iter().any(|it| other.cells.contains(it))
    }

    pub fn letters<'a>(&'a self, region: &'a Region) -> impl Iterator<Item = char> + 'a {
        self.cells.iter().map(|&cell| region.cell(cell).ch)
    }

    pub fn is_spelt_as(&self, other: &Self, region: &Region) -> bool {
        self.letters(region).eq(other.letters(region))
    }

    /// It bounds an edit.
    pub fn is_solid(&self) -> bool {
        self.is_value || self.is_stop
    }
}

pub(super) struct Net {
    /// The words around the keys, without them and with them.
    pub before: Vec<Word>,
    pub after: Vec<Word>,
    pub glyphs: Vec<Glyph>,
    /// In the order of their cells.
    pub marks: Vec<Mark>,
    /// The cells from the first word that differs to the last, or else those of the keys.
    pub changed: Range<CellIx>,
}

impl Net {
    /// `page` lacks the keys, of which each has marked some cells.
    pub fn of(page: Page, keys: &[KeyIx]) -> Self {
        let (reading, region) = (page.reading, page.reading.region);
        let marked = |&key: &KeyIx| reading.marked[key as usize].iter().map(move |&cell| (cell, key));
        let mut marks = Vec::from_iter(keys.iter().flat_map(marked));
        marks.sort_unstable();
        let own = marks[0].0..marks[marks.len() - 1].0 + 1;
        let reach = |cells: &mut dyn Iterator<Item = CellIx>| {
            let mut reach = Reach::of_edit();
            cells.filter(|&cell| page.is_lit(cell)).find(|&cell| {
                reach.pass(region.cell(cell).ch);
                reach.is_passed()
            })
        };
        let end = region.cells.len() as CellIx;
        let window = reach(&mut (0..own.start).rev()).unwrap_or(0)..reach(&mut (own.end..end)).map_or(end, |it| it + 1);
        let old = page.glyphs(window);

        let is_own = |key: &KeyIx| keys.binary_search(key).is_ok();
        let stays = |cell: &CellIx| !region.cell(*cell).cutters.iter().any(is_own);
        let written = marks.iter().filter(|&&(cell, key)| region.cell(cell).writer == Some(key)).map(|mark| mark.0);
        let mut glyphs = Vec::from_iter(old.iter().map(|it| it.cell).chain(written).filter(stays).map(|cell| Glyph { cell, parted: false }));
        glyphs.sort_by_key(|glyph| glyph.cell);
        // An edit writes any space that it touches, so only those between untouched neighbours are left.
        for pair in old.windows(2).filter(|pair| pair[0].parted) {
            if let Ok(at) = glyphs.binary_search_by_key(&pair[0].cell, |glyph| glyph.cell) {
                glyphs[at].parted = glyphs.get(at + 1).is_some_and(|next| next.cell == pair[1].cell);
            }
        }

        let (mut before, mut after) = (words_of(region, &old), words_of(region, &glyphs));
        let mut others = after.iter_mut().peekable();
        for word in &mut before {
            while others.next_if(|other| other.first() < word.first()).is_some() {}
            if let Some(same) = others.next_if(|other| other.cells == word.cells) {
                (word.differs, same.differs) = (false, false);
            }
        }
        let differing = || before.iter().chain(&after).filter(|word| word.differs);
        let ends = differing().map(Word::first).min().zip(differing().map(Word::last).max());
        Self { changed: ends.map_or(own, |(first, last)| first..last + 1), before, after, glyphs, marks }
    }

    pub fn old(&self) -> impl Iterator<Item = &Word> + Clone {
        self.before.iter().filter(|word| word.differs)
    }

    pub fn new_words(&self) -> impl Iterator<Item = &Word> + Clone {
        self.after.iter().filter(|word| word.differs)
    }

    /// The nearest value or stop on each side, if that is within reach.
    pub fn flanks(&self) -> [Option<&Word>; 2] {
        let solid = || self.after.iter().filter(|word| word.is_solid());
        [solid().rfind(|word| word.last() < self.changed.start), solid().find(|word| word.first() >= self.changed.end)]
    }

    /// The cells between its flanks, or as far as it has looked.
    pub fn extent(&self, region: &Region) -> Range<CellIx> {
        let [left, right] = self.flanks();
        let edge = |mut cells: &mut dyn Iterator<Item = CellIx>| {
            let mut reach = Reach::of_edit();
            (&mut cells).find(|&cell| {
                reach.pass(region.cell(cell).ch);
                reach.is_passed()
            })
        };
        let cells = || self.glyphs.iter().map(|glyph| glyph.cell);
        let start = left.map(Word::last).or_else(|| edge(&mut cells().rev().filter(|&it| it < self.changed.start)));
        let end = right.map(Word::first).or_else(|| edge(&mut cells().filter(|&it| it >= self.changed.end)));
        start.map_or(0, |cell| cell + 1)..end.unwrap_or(region.cells.len() as CellIx)
    }
}

/// Cuts a page into values and single other characters.
pub(super) fn words_of(region: &Region, glyphs: &[Glyph]) -> Vec<Word> {
    let (mut text, mut cells) = (Vec::with_capacity(glyphs.len()), Vec::with_capacity(glyphs.len()));
    for glyph in glyphs {
        text.push(region.cell(glyph.cell).ch);
        cells.push(Some(glyph.cell));
        if glyph.parted {
            text.push(' ');
            cells.push(None);
        }
    }
    let (mut words, mut start) = (Vec::with_capacity(text.len() / 2), 0);
    for end in (1..=text.len()).filter(|&at| !is_joined(&text[..at], &text[at..])) {
        let range = std::mem::replace(&mut start, end)..end;
        let follows_digit = range.start > 0 && text[range.start - 1].is_numeric();
        let is_stop = matches!(text[range.clone()], ['\n']) || matches!(text[range.clone()], ['.' | '!' | '?']) && !follows_digit;
        let is_value = text[range.clone()].iter().any(|&c| is_letter(c));
        let cells = SmallVec::from_iter(cells[range].iter().flatten().copied());
        words.extend((!cells.is_empty()).then_some(Word { cells, is_value, is_stop, differs: true }));
    }
    words
}
