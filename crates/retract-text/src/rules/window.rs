//! The slots around an edit, one by one and hidden ones included: a few words on each side.

use std::ops::Range;

use super::sight::{NOBODY, Sight, State, in_order};
use crate::checkout::{Form, MarkList, Point, Stretch};
use crate::local::Slot;

/// How far a window reaches on each side, in blanks or else in characters that show.
const BLANKS: u32 = 3;
const SHOWN: u32 = 80;
/// Of a longer gap than twice this, the middle is left out.
const HIDDEN: usize = 64;

#[derive(Clone, Copy, Debug)]
pub(super) struct Cell {
    pub slot: Slot,
    pub char: char,
    pub state: State,
    pub form: Form,
    pub marks: MarkList,
    /// Hidden slots between this one and the next are left out.
    pub elides: bool,
}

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

pub(super) struct Window {
    pub cells: Vec<Cell>,
    /// The hidden cells at the offset that the window is around.
    pub gap: Range<usize>,
    /// It reaches the start of the text, or its end.
    pub starts_text: bool,
    pub ends_text: bool,
}

/// Some of a window's cells, read as a text.
#[derive(Default)]
pub(super) struct Reading {
    pub chars: Vec<char>,
    pub cells: Vec<usize>,
}

impl Reading {
    /// The cells of each value.
    pub fn values(&self) -> Vec<&[usize]> {
        retract_prose::values(&self.chars).map(|value| &self.cells[value]).collect()
    }
}

impl Window {
    /// The window around an offset. It reaches `behind` characters further on the left.
    pub fn new(sight: Sight, offset: u32, behind: u32) -> Self {
        let mut cells = Vec::with_capacity(96);
        let Some(start) = sight.gap_start(offset) else {
            return Self { cells, gap: 0..0, starts_text: true, ends_text: true };
        };
        let starts_text = read(sight, (start, offset), false, behind, &mut cells);
        cells.reverse();
        let first = cells.len();
        let ends_text = read(sight, (start, offset), true, 0, &mut cells);
        let hidden = cells[first..].iter().take_while(|cell| !cell.shows()).count();
        Self { cells, gap: first..first + hidden, starts_text, ends_text }
    }

    pub fn read(&self, mut shows: impl FnMut(&Cell) -> bool) -> Reading {
        let mut reading =
            Reading { chars: Vec::with_capacity(self.cells.len()), cells: Vec::with_capacity(self.cells.len()) };
        // A hidden word that borders on what the window leaves out may be cut short, so it reads as a blank.
        let (mut is_cut, mut blank) = (false, 0);
        for (index, cell) in self.cells.iter().enumerate() {
            if cell.shows() || (cell.form == Form::Text && cell.char.is_whitespace()) {
                (is_cut, blank) = (false, index);
            }
            if shows(cell) {
                reading.chars.push(if is_cut { ' ' } else { cell.char });
                reading.cells.push(index);
            }
            if cell.elides {
                let last = reading.chars.iter_mut().zip(&reading.cells).rev();
                last.take_while(|&(_, &at)| at > blank).for_each(|(c, _)| *c = ' ');
                is_cut = true;
            }
        }
        reading
    }

    /// The nearest cell that shows before `index`.
    pub fn shown_before(&self, index: usize) -> Option<usize> {
        self.cells[..index].iter().rposition(Cell::shows)
    }

    /// The nearest cell that shows from `index` on.
    pub fn shown_from(&self, index: usize) -> Option<usize> {
        self.cells[index..].iter().position(Cell::shows).map(|passed| index + passed)
    }

    /// The stretches between two cells, those that the window leaves out too.
    pub fn between<'a>(&self, sight: Sight<'a>, first: usize, last: usize) -> impl Iterator<Item = Stretch> + 'a {
        let (from, to) = (sight.view.point_after(self.cells[first].slot), self.cells[last].slot);
        let stretches = sight.view.stretches(from, true, NOBODY);
        stretches.take_while(move |stretch| stretch.slots.overlap(to.into()) == 0)
    }
}

fn cells_from(sight: Sight<'_>, point: Point, forward: bool) -> impl Iterator<Item = Cell> {
    sight.view.stretches(point, forward, NOBODY).flat_map(move |stretch| {
        let (state, Stretch { form, marks, .. }, chain) =
            (sight.state(&stretch), stretch, sight.view.history.chain(stretch.slots.chain));
        in_order(stretch.slots, forward).map(move |slot| Cell {
            slot,
            char: chain.char(slot.n),
            state,
            form,
            marks,
            elides: false,
        })
    })
}

/// Adds one side's cells, nearest first. The first `free` that show do not count towards the reach.
/// Returns whether the slots ran out.
fn read(
    sight: Sight,
    (mut point, mut offset): (Point, u32),
    forward: bool,
    mut free: u32,
    cells: &mut Vec<Cell>,
) -> bool {
    let (mut blanks, mut shown) = (0, 0);
    'jumps: loop {
        let mut hidden = 0;
        for cell in cells_from(sight, point, forward) {
            cells.push(cell);
            if cell.shows() {
                (hidden, offset) = (0, if forward { offset + 1 } else { offset - 1 });
                if free > 0 {
                    free -= 1;
                    continue;
                }
                (blanks, shown) = (blanks + u32::from(cell.char.is_whitespace()), shown + 1);
                if blanks == BLANKS || shown == SHOWN {
                    return false;
                }
                continue;
            }
            hidden += 1;
            if hidden > 2 * HIDDEN {
                let Some(end) = (if forward { sight.gap_end(offset) } else { sight.gap_start(offset) }) else {
                    return true;
                };
                let near = cells.len() - hidden + HIDDEN;
                cells.truncate(near);
                cells.extend(cells_from(sight, end, !forward).take(HIDDEN));
                cells[near..].reverse();
                cells[near - usize::from(forward)].elides = true;
                point = end;
                continue 'jumps;
            }
        }
        return true;
    }
}
