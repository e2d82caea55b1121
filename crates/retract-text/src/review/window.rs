//! A stretch of the document character by character, hidden text included, and how it reads in other versions.

use std::ops::Range;

use retract_prose::{holds_sentence, is_line_end, joins, sentences, values};

use super::lens::Lens;
use super::meter::{affords, spend};
use super::scene::{Scene, Zone};
use crate::Size;
use crate::checkout::{Form, Fragment, MarkKind, MarkList, OpSet, View, would_touch};
use crate::local::{ChainIx, Op, Slot, Slots, count_step};

/// A review holds no more cells than this at a time, which take about 200 MiB.
pub(super) const MOST_CELLS: usize = if cfg!(test) { 400_000 } else { 4_000_000 };
/// Except for the choice `original` in one passage, which may be as long as a document.
pub(super) const MOST_CELLS_FOR_ORIGINAL: usize = 3 * MOST_CELLS;
/// Making a cell, and the passes over every cell, cost as much as reading it this many times.
const CELL_STEPS: usize = 4;

#[derive(Clone, Copy, Debug)]
pub(super) struct Cell {
    pub slot: Slot,
    pub writer: Op,
    pub marks: MarkList,
    pub char: char,
    /// Its offset in the present text.
    pub at: Size,
    /// Its stretch among those that the scene touched.
    part: u32,
    pub visible: bool,
    /// A soft space, which is nobody's word.
    pub soft: bool,
    /// Its marks name the same operations for every slot.
    pub like_its_neighbours: bool,
    /// The chain of the slot that it is in a row with, or `ChainIx::MAX`. No soft space shows between the two.
    follows: ChainIx,
}

impl Cell {
    pub fn part(&self) -> Option<usize> {
        (self.part != u32::MAX).then_some(self.part as usize)
    }

    pub fn end(&self) -> Size {
        self.at
            + Size {
                chars: u32::from(self.visible),
                utf16: if self.visible { self.char.len_utf16() as u32 } else { 0 },
            }
    }

    /// Whether the same operations wrote and marked the next.
    pub fn is_like(&self, next: &Self) -> bool {
        self.like_its_neighbours
            && (self.writer, self.marks, self.visible, self.soft) == (next.writer, next.marks, next.visible, next.soft)
    }

    /// The operations that wrote or marked it.
    pub fn ops(&self, view: View) -> impl Iterator<Item = Op> {
        let marks = view.marks().iter(self.marks).filter(|mark| mark.kind != MarkKind::Excuse);
        marks.map(|mark| mark.op(self.slot.n)).chain([self.writer])
    }
}

/// Indexes of cells.
pub(super) type Cells = Range<usize>;

pub(super) struct Window {
    pub cells: Vec<Cell>,
    /// For each marker among them, the cell after it and its move.
    markers: Vec<(usize, Op)>,
    end: Size,
    /// The character of the present text before it.
    before: Option<char>,
}

impl Window {
    /// A zone, without the hidden text that was dead before the edits, or that came and went after their revert.
    pub fn of_zone(scene: &Scene, zone: &Zone, most: usize) -> Option<Self> {
        // A Ctrl-Z touches text that bears no mark of it.
        let touched = OpSet::of_slots(scene.touched[zone.touched.clone()].iter().map(|one| one.stretch.slots));
        let left_out = |fragment: &Fragment| {
            let start = if scene.is_dead(fragment) { fragment.slots.start } else { scene.passing_from(fragment) };
            let idle = Slots { start, ..fragment.slots };
            (if touched.others(idle).next() == Some(idle) { start } else { idle.end })..idle.end
        };
        let mut window = Self::of(scene.view, zone.text.clone(), zone.fragments(scene.view), most, left_out)?;
        let mut parts = zone.touched.clone().peekable();
        window.number_parts(|slot| {
            let part = *parts.peek()?;
            let slots = scene.touched[part].stretch.slots;
            parts.next_if(|_| slot == slots.last());
            (slots.overlap(slot.into()) > 0).then_some(part)
        });
        Some(window)
    }

    /// Asks for each cell in turn which touched stretch it is in.
    pub fn number_parts(&mut self, mut part_of: impl FnMut(Slot) -> Option<usize>) {
        for cell in &mut self.cells {
            cell.part = part_of(cell.slot).map_or(u32::MAX, |part| part as u32);
        }
    }

    /// `left_out` gives the numbers of some slots of a hidden fragment. `None` if it would have more than the `most` cells,
    /// or the review is given up.
    pub fn new(view: View, text: Range<u32>, most: usize, left_out: impl Fn(&Fragment) -> Range<u32>) -> Option<Self> {
        Self::of(view, text.clone(), view.fragments_in(text).map(|(_, fragment)| fragment), most, left_out)
    }

    /// The same for only some `fragments` in a row, which show that text.
    pub fn of(
        view: View,
        text: Range<u32>,
        fragments: impl Iterator<Item = Fragment>,
        most: usize,
        left_out: impl Fn(&Fragment) -> Range<u32>,
    ) -> Option<Self> {
        let (mut cells, mut at) = (Vec::with_capacity(text.len().min(most)), size_at(view, text.start));
        let (mut markers, before) = (Vec::new(), view.chars_from(text.start, false).next());
        let mut idle_until = None;
        for fragment in fragments {
            let all = fragment.slots;
            let is_hidden = !fragment.visible() && fragment.form() != Form::Marker;
            let mut gap = if is_hidden { left_out(&fragment) } else { all.end..all.end };
            // Of such soft spaces in a row, one can still show.
            if fragment.form() == Form::Ready && !gap.is_empty() && idle_until != Some(cells.len()) {
                (gap, idle_until) = (all.end..all.end, Some(cells.len() + 1));
            }
            let count = all.len() as usize - gap.len();
            if !affords(1 + CELL_STEPS * count) || cells.len() + count > most {
                return None;
            }
            if count == 0 {
                continue;
            }
            count_step();
            if fragment.form() == Form::Marker {
                markers.extend(fragment.slots.each().map(|slot| (cells.len(), view.history.writer(slot))));
                continue;
            }
            let (marks, visible, soft) = (fragment.marks(), fragment.visible(), fragment.form() != Form::Text);
            let like_its_neighbours = view.marks().are_even(marks);
            let (mut writer, mut next_writer) = (Op { chain: 0, seq: 0 }, 0);
            for slot in (all.start..gap.start).chain(gap.end..all.end).map(|n| Slot { chain: all.chain, n }) {
                if slot.n >= next_writer {
                    writer = view.history.writer(slot);
                    next_writer = view.history.written(writer.into()).end;
                }
                let char = view.history.char(slot);
                let follows = match slot.n == fragment.slots.start {
                    true => view.history.row_before(slot).map_or(ChainIx::MAX, |left| left.chain),
                    false => slot.chain,
                };
                cells.push(Cell {
                    slot,
                    writer,
                    marks,
                    char,
                    at,
                    part: u32::MAX,
                    visible,
                    soft,
                    like_its_neighbours,
                    follows,
                });
                at = at + fragment.measure(u32::from(visible));
            }
        }
        Some(Self { cells, markers, end: at, before })
    }

    /// The first of each row of cells that are [alike](Cell::is_like).
    pub fn unlike(&self, cells: &Cells) -> impl Iterator<Item = &Cell> + Clone {
        self.cells[cells.clone()].chunk_by(Cell::is_like).map(|row| &row[0])
    }

    pub fn all(&self) -> Cells {
        0..self.cells.len()
    }

    /// The offset and the length of some cells in the present text.
    pub fn extent(&self, cells: &Cells) -> (Size, Size) {
        let offset = |index: usize| self.cells.get(index).map_or(self.end, |cell| cell.at);
        (offset(cells.start), offset(cells.end) - offset(cells.start))
    }

    /// The cells at some offsets, with the hidden ones at both ends.
    pub fn cells_at(&self, text: Range<u32>) -> Cells {
        let start = self.cells.partition_point(|cell| cell.at.chars < text.start);
        start..self.cells.partition_point(|cell| cell.end().chars <= text.end).max(start)
    }

    /// Some cells with `chars` of the present text on each side, as far as `within` goes.
    pub fn around(&self, cells: &Cells, chars: u32, within: &Cells) -> Cells {
        let (at, len) = self.extent(cells);
        let wide = self.cells_at(at.chars.saturating_sub(chars)..at.chars + len.chars + chars);
        wide.start.max(within.start).min(cells.start)..wide.end.min(within.end).max(cells.end)
    }

    /// Widens some cells over the soft spaces at their edges, where only some readings have one.
    pub fn with_changing_spaces(&self, cells: Cells, within: &Cells, readings: &[&Reading]) -> Cells {
        let furthest = |outwards: &mut dyn Iterator<Item = usize>| {
            let is_shown = |&cell: &usize| readings.iter().any(|it| it.has(cell));
            let spaces: Vec<usize> = outwards.filter(is_shown).take_while(|&cell| self.cells[cell].soft).collect();
            let count = |reading: &&Reading| spaces.iter().filter(|&&cell| reading.has(cell)).count();
            spaces.last().copied().filter(|_| readings.iter().any(|it| count(it) != count(&readings[0])))
        };
        let start = furthest(&mut (within.start..cells.start).rev()).unwrap_or(cells.start);
        start..furthest(&mut (cells.end..within.end)).map_or(cells.end, |last| last + 1)
    }

    pub fn read(&self, cells: &Cells, lens: &Lens) -> Reading {
        self.read_if(cells, |_, cell| lens.shows(cell).then(|| !cell.soft || lens.is_now() || lens.keeps(cell)))
    }

    /// Those between two of some cells, or at an end of the window.
    fn markers_in(&self, cells: &Cells) -> &[(usize, Op)] {
        let before = |end: usize| self.markers.partition_point(|&(cell, _)| cell < end);
        let start = before(cells.start + usize::from(cells.start > 0));
        &self.markers[start..before(cells.end + usize::from(cells.end == self.cells.len())).max(start)]
    }

    pub fn moves_in(&self, cells: &Cells) -> impl Iterator<Item = Op> {
        self.markers_in(cells).iter().map(|&(_, op)| op)
    }

    /// With a [`Reading::BREAK`] where the text goes on, and wherever a move stood otherwise then, since other text was
    /// there. So the reading's cells are not in order.
    pub fn read_as_arranged(&self, cells: &Cells, lens: &Lens) -> Reading {
        let (mut all, mut start, (at, len)) = (Reading::default(), cells.start, self.extent(cells));
        let differing = self.markers_in(cells).iter().filter(|&&(_, op)| lens.differs_on(op));
        let goes_on = [(at.chars > 0).then_some(cells.start), (at + len < lens.view().size()).then_some(cells.end)];
        let breaks = goes_on[0].into_iter().chain(differing.map(|&(cell, _)| cell)).chain(goes_on[1]);
        for end in breaks.map(Some).chain([None]) {
            let piece = self.read(&(start..end.unwrap_or(cells.end)), lens);
            all.chars.extend(piece.chars.into_iter().chain(end.map(|_| '\n')));
            all.cells.extend(piece.cells.into_iter().chain(end.map(|_| Reading::BREAK)));
            start = end.unwrap_or(start);
        }
        all
    }

    /// Whether a soft space would show between two cells.
    pub fn takes_space(&self, pair: [u32; 2]) -> bool {
        let [left, right] = pair.map(|cell| &self.cells[cell as usize]);
        would_touch(left.char, right.char) && (right.follows, right.slot.n) != (left.slot.chain, left.slot.n + 1)
    }

    /// `shows` gives `Some(false)` for a soft space that shows only if its neighbours would touch.
    pub fn read_if(&self, cells: &Cells, shows: impl Fn(usize, &Cell) -> Option<bool>) -> Reading {
        let (mut reading, mut ready) = (Reading::default(), None);
        spend(cells.len());
        for (index, cell) in cells.clone().zip(&self.cells[cells.clone()]) {
            match shows(index, cell) {
                None => {}
                Some(false) => ready = ready.or(Some(index)),
                Some(true) => {
                    let touches = |_: &usize| match reading.cells.last() {
                        Some(&left) => self.takes_space([left, index as u32]),
                        None => cells.start == 0 && self.before.is_some_and(|left| would_touch(left, cell.char)),
                    };
                    if let Some(space) = ready.take().filter(touches) {
                        reading.push(space, ' ');
                    }
                    reading.push(index, cell.char);
                }
            }
        }
        reading
    }

    /// Whether a sentence of a reading is whole, and all its characters pass a test. Soft spaces do.
    pub fn is_whole(&self, reading: &Reading, sentence: &Range<usize>, passes: impl Fn(usize) -> bool) -> bool {
        let Reading { chars, cells } = reading;
        let is_line = chars[..sentence.start].last().is_some_and(|&c| is_line_end(c))
            && chars.get(sentence.end).is_none_or(|&c| is_line_end(c));
        cells[sentence.clone()].iter().all(|&cell| self.cells[cell as usize].soft || passes(cell as usize))
            && (is_line || holds_sentence(&chars[sentence.clone()]))
    }
}

/// A scalar offset in both units.
pub(super) fn size_at(view: View, offset: u32) -> Size {
    if offset < view.size().chars { view.offset_of(view.slot_at(offset).1) } else { view.size() }
}

/// Some cells as they read in one version.
#[derive(Default)]
pub(super) struct Reading {
    pub chars: Vec<char>,
    /// The cell of each.
    pub cells: Vec<u32>,
}

impl Reading {
    /// The cell of a line end that stands for text which was not read.
    pub const BREAK: u32 = u32::MAX;

    fn push(&mut self, cell: usize, char: char) {
        self.chars.push(char);
        self.cells.push(cell as u32);
    }

    pub fn leave_out(&mut self, goes: impl Fn(usize) -> bool) {
        let all = self.chars.iter().copied().zip(self.cells.iter().copied());
        (self.chars, self.cells) = all.filter(|&(_, cell)| !goes(cell as usize)).unzip();
    }

    pub fn has(&self, cell: usize) -> bool {
        self.cells.binary_search(&(cell as u32)).is_ok()
    }

    /// Whether two cells are neighbours in it.
    pub fn has_pair(&self, pair: &[u32]) -> bool {
        self.cells.binary_search(&pair[0]).is_ok_and(|at| self.cells.get(at + 1) == Some(&pair[1]))
    }

    /// Whether some cells are a whole value in it.
    pub fn has_value(&self, cells: &[u32]) -> bool {
        let is_edge = |at: usize| !joins(&self.chars[..at], &self.chars[at..]);
        let is_value = |at: usize| self.cells[at..].starts_with(cells) && is_edge(at) && is_edge(at + cells.len());
        self.cells.binary_search(&cells[0]).is_ok_and(is_value)
    }

    /// Whether the characters on the two sides of a place would take a soft space.
    pub fn touches_at(&self, at: usize) -> bool {
        0 < at && at < self.chars.len() && would_touch(self.chars[at - 1], self.chars[at])
    }

    /// The characters that lie in some cells.
    pub fn chars_in(&self, cells: &Cells) -> Range<usize> {
        let index = |cell: usize| self.cells.partition_point(|&own| (own as usize) < cell);
        index(cells.start)..index(cells.end)
    }

    /// From the first of some characters to the last.
    pub fn cells_of(&self, chars: &Range<usize>) -> Cells {
        self.cells[chars.start] as usize..self.cells[chars.end - 1] as usize + 1
    }

    pub fn spell(&self, cells: &Cells) -> String {
        self.chars[self.chars_in(cells)].iter().collect()
    }

    pub fn sentences(&self) -> impl Iterator<Item = Range<usize>> {
        sentences(&self.chars)
    }

    pub fn values(&self) -> impl Iterator<Item = Range<usize>> {
        values(&self.chars)
    }

    /// The rows of characters without white space.
    pub fn tokens(&self) -> impl Iterator<Item = Range<usize>> {
        self.rows_between(char::is_whitespace)
    }

    pub fn lines(&self) -> impl Iterator<Item = Range<usize>> {
        self.rows_between(is_line_end)
    }

    fn rows_between(&self, parts: fn(char) -> bool) -> impl Iterator<Item = Range<usize>> {
        let mut end = 0;
        let rows = self.chars.split(move |&c| parts(c)).map(move |row| {
            end += row.len() + 1;
            end - 1 - row.len()..end - 1
        });
        rows.filter(|row| !row.is_empty())
    }
}

/// Widens some cells until neither end is inside a value in any reading.
pub(super) fn whole_values(mut cells: Cells, readings: &[&Reading]) -> Cells {
    loop {
        let before = cells.clone();
        for reading in readings {
            let is_inside = |&at: &usize| joins(&reading.chars[..at], &reading.chars[at..]);
            let Range { start, end } = reading.chars_in(&cells);
            if let Some(at) = (0..=start).rev().take_while(is_inside).last() {
                cells.start = reading.cells[at - 1] as usize;
            }
            if let Some(at) = (end..reading.chars.len()).take_while(is_inside).last() {
                cells.end = reading.cells[at] as usize + 1;
            }
        }
        if cells == before {
            return cells;
        }
    }
}
