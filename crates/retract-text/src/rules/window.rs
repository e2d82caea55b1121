//! The slots around an edit, one by one and hidden ones included: a few words on each side.

use std::ops::{Range, RangeInclusive};

use retract_prose::{VALUE_CONTEXT, is_currency, is_line_end};
use smallvec::SmallVec;

use super::sight::{Sight, State, in_order};
use crate::checkout::{Form, MarkList, Point, Stretch};
use crate::local::Slot;

/// How far a window reaches on each side, in blanks or else in characters that show.
const BLANKS: u32 = 3;
const SHOWN: u32 = 80;
/// Of a longer gap than twice this, the middle is left out. A small cut bears only on the nearest words.
const HIDDEN: usize = 64;
const HIDDEN_AT_A_KEY: usize = 20;

#[derive(Clone, Copy, Debug)]
pub(super) struct Cell {
    pub slot: Slot,
    pub char: char,
    pub state: State,
    pub form: Form,
    pub marks: MarkList,
    /// Neighbours with the same number are of one stretch.
    pub stretch: u16,
    /// Hidden slots between this one and the next are left out.
    pub elides: bool,
    /// It is in a hidden word that borders on those.
    pub is_cut: bool,
}

type Indices = SmallVec<[usize; 64]>;

impl Cell {
    #[inline]
    pub fn shows(&self) -> bool {
        self.state.shows()
    }

    #[inline]
    pub fn is_soft(&self) -> bool {
        matches!(self.form, Form::Soft | Form::Ready)
    }
}

/// What a window is around.
#[derive(Clone, Copy, Default)]
pub(super) struct Focus {
    pub offset: u32,
    /// It reaches so many characters further on the left.
    pub behind: u32,
    /// The first and the last slot that an edit has deleted. The middle of a long gap is not left out near those.
    pub deleted: Option<(Slot, Slot)>,
    pub cut_len: usize,
}

#[derive(Clone)]
pub(super) struct Window {
    pub cells: Vec<Cell>,
    /// The hidden cells at the offset that the window is around.
    pub gap: Range<usize>,
    /// It reaches the start of the text.
    pub starts_text: bool,
    /// No value goes on across the place before this cell.
    pub parted_at: Option<usize>,
}

/// Some of a window's cells, read as a text.
#[derive(Default)]
pub(super) struct Reading {
    chars: SmallVec<[char; 64]>,
    cells: Indices,
}

impl Reading {
    /// The cells of each value.
    pub fn values(&self) -> SmallVec<[&[usize]; 8]> {
        retract_prose::values(&self.chars).map(|value| &self.cells[value]).collect()
    }
}

impl Window {
    pub fn at(sight: Sight, offset: u32) -> Self {
        Self::new(sight, Focus { offset, ..Focus::default() })
    }

    pub fn new(sight: Sight, focus: Focus) -> Self {
        let offset = focus.offset;
        let mut cells = Vec::with_capacity(128);
        let Some(start) = sight.gap_start(offset) else {
            return Self { cells, gap: 0..0, starts_text: true, parted_at: None };
        };
        let starts_text = read(sight, start, focus, false, &mut cells);
        cells.reverse();
        let first = cells.len();
        read(sight, start, focus, true, &mut cells);
        let hidden = cells[first..].iter().take_while(|cell| !cell.shows()).count();
        // `60 $` is one value, but not while a colleague is typing or erasing an amount from that sign.
        let is_sign = |&at: &usize| {
            let follows_blank = || cells[..at].iter().rfind(|it| it.shows()).is_some_and(|it| it.char == ' ');
            is_currency(cells[at].char) && cells[at].shows() && follows_blank() && sight.has_caret_after(&cells[at..])
        };
        let parted_at = (0..cells.len()).find(is_sign);
        Self { cells, gap: first..first + hidden, starts_text, parted_at }
    }

    /// The cells that `shows` accepts, from `around` outwards as far as they can have a say in a value there.
    pub fn read(&self, around: &RangeInclusive<usize>, shows: impl Fn(&Cell) -> bool) -> Reading {
        let (cells, mut reading) = (&self.cells, Reading::default());
        let end = (around.end() + 1).min(cells.len());
        let may_tie = |index: &usize| !cells[*index].char.is_alphabetic() && !cells[*index].char.is_whitespace();
        // Adds the cells that show, until those beyond have no say.
        let add = |indices: Range<usize>, forward: bool, list: &mut Indices| {
            let mut blanks = 0;
            for step in 0..indices.len() {
                let index = if forward { indices.start + step } else { indices.end - 1 - step };
                if shows(&cells[index]) {
                    list.push(index);
                    blanks += u32::from(cells[index].char.is_whitespace());
                    if blanks >= 2 && !list.iter().rev().take(VALUE_CONTEXT).any(may_tie) {
                        break;
                    }
                }
            }
        };
        add(0..*around.start(), false, &mut reading.cells);
        reading.cells.reverse();
        (*around.start()..end).filter(|&index| shows(&cells[index])).for_each(|index| reading.cells.push(index));
        add(end..cells.len(), true, &mut reading.cells);
        // A hidden word that borders on what the window leaves out may be cut short, so it reads as a blank.
        reading.chars.extend(reading.cells.iter().map(|&at| if cells[at].is_cut { ' ' } else { cells[at].char }));
        if let Some(cell) = self.parted_at {
            let at = reading.cells.partition_point(|&index| index < cell);
            reading.cells.insert(at, cell);
            reading.chars.insert(at, '\n');
        }
        reading
    }

    /// The cells that show, as far as the sentence at the gap goes.
    pub fn words_beside(&self) -> impl Iterator<Item = &Cell> {
        let is_end = |index: &usize| {
            let (cell, next) = (&self.cells[*index], || self.shown_from(index + 1).map(|next| self.cells[next].char));
            cell.shows() && (is_line_end(cell.char) || (matches!(cell.char, '.' | '!' | '?') && next() == Some(' ')))
        };
        let first = (0..self.gap.start.saturating_sub(2)).rfind(is_end).unwrap_or(0);
        let end = (self.gap.end..self.cells.len()).find(is_end).map_or(self.cells.len(), |end| end + 1);
        self.cells[first..end].iter().filter(|cell| cell.shows())
    }

    /// The nearest cell that shows before `index`.
    pub fn shown_before(&self, index: usize) -> Option<usize> {
        self.cells[..index].iter().rposition(Cell::shows)
    }

    /// The nearest cell that shows from `index` on.
    pub fn shown_from(&self, index: usize) -> Option<usize> {
        self.cells[index..].iter().position(Cell::shows).map(|passed| index + passed)
    }
}

/// `number` tells them from those of the stretches beside it.
#[inline(always)]
fn cells_of(sight: Sight<'_>, stretch: Stretch, forward: bool, number: u16) -> impl Iterator<Item = Cell> {
    let (state, Stretch { form, marks, .. }) = (sight.state(&stretch), stretch);
    let chain = sight.view.history.chain(stretch.slots.chain);
    in_order(stretch.slots, forward).map(move |slot| Cell {
        slot,
        char: chain.char(slot.n),
        state,
        form,
        marks,
        stretch: number,
        elides: false,
        is_cut: false,
    })
}

/// Adds one side's cells, nearest first. Returns whether the slots ran out.
fn read(sight: Sight, mut point: Point, focus: Focus, forward: bool, cells: &mut Vec<Cell>) -> bool {
    let (mut offset, mut free) = (focus.offset, if forward { 0 } else { focus.behind });
    let ends = focus.deleted.into_iter().flat_map(|(first, last)| if forward { [first, last] } else { [last, first] });
    let mut unseen: SmallVec<[Slot; 2]> = ends.collect();
    let most = if focus.cut_len == 0 { HIDDEN } else { HIDDEN.min(HIDDEN_AT_A_KEY + 2 * focus.cut_len) };
    let (mut blanks, mut shown) = (0, 0);
    let (mut hidden, mut number) = (0, if forward { u16::MAX / 2 } else { 0 });
    let mut next = |point, forward| {
        number = number.wrapping_add(1);
        let stretch = sight.next_stretch(point, forward)?;
        Some((if forward { stretch.end() } else { stretch.start() }, stretch, number))
    };
    while let Some((beyond, stretch, number)) = next(point, forward) {
        point = beyond;
        if stretch.visible {
            for cell in cells_of(sight, stretch, forward, number) {
                cells.push(cell);
                (hidden, offset) = (0, if forward { offset + 1 } else { offset - 1 });
                if free > 0 {
                    free -= 1;
                    continue;
                }
                (blanks, shown) = (blanks + u32::from(cell.char.is_whitespace()), shown + 1);
                if blanks == BLANKS || shown == SHOWN {
                    return false;
                }
            }
            continue;
        }
        let is_long = cells_of(sight, stretch, forward, number).any(|cell| {
            cells.push(cell);
            hidden += 1;
            if unseen.contains(&cell.slot) {
                unseen.retain(|slot| *slot != cell.slot);
                hidden = 0;
            }
            hidden > 2 * most
        });
        if !is_long {
            continue;
        }
        let is_in_gap = |slot: &&Slot| sight.offset_of(**slot) == offset && !sight.shows(**slot);
        let end = match (unseen.iter().find(is_in_gap), forward) {
            (Some(&slot), true) => Some(sight.view.point_before(slot)),
            (Some(&slot), false) => Some(sight.view.point_after(slot)),
            (None, true) => sight.gap_end(offset),
            (None, false) => sight.gap_start(offset),
        };
        let Some(end) = end else { return true };
        let (near, mut back) = (cells.len() - hidden + most, end);
        cells.truncate(near);
        while let Some((beyond, stretch, number)) = (cells.len() < near + most).then(|| next(back, !forward)).flatten()
        {
            cells.extend(cells_of(sight, stretch, !forward, number).take(near + most - cells.len()));
            back = beyond;
        }
        cells[near..].reverse();
        cells[near - usize::from(forward)].elides = true;
        let is_in_word = |cell: &&mut Cell| !(cell.shows() || (cell.form == Form::Text && cell.char.is_whitespace()));
        let (nearer, further) = cells.split_at_mut(near);
        let words = nearer.iter_mut().rev().take_while(is_in_word).chain(further.iter_mut().take_while(is_in_word));
        words.for_each(|cell| cell.is_cut = true);
        (point, hidden) = (end, 0);
    }
    true
}

/// The first and the last cell of each stretch among some. What is newest or oldest in a stretch is at one of its ends.
pub(super) fn ends_of_stretches<'a>(cells: impl Iterator<Item = &'a Cell>) -> impl Iterator<Item = &'a Cell> {
    let (mut cells, mut last) = (cells.peekable(), None);
    std::iter::from_fn(move || {
        if last.is_some() {
            return last.take();
        }
        let first = cells.next()?;
        while let Some(next) = cells.next_if(|it| it.stretch == first.stretch) {
            last = Some(next);
        }
        Some(first)
    })
}
