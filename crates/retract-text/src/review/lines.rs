//! Some lines with their hidden text, and how they read in any version.
//!
//! Each character has a number here, its *cell*, but only strips are stored, so hidden text takes no room by its length.

use std::cell::OnceCell;
use std::ops::Range;

use retract_prose::{holds_sentence, is_line_end, joins, sentences};

use super::meter::{affords, spend};
use super::reader::Reader;
use super::scope::Strip;
use crate::Size;
use crate::checkout::{Form, Point, Standing, Stretch, View};
use crate::local::Slot;
use crate::words::spelling::is_picture;

/// Making a strip costs as much as reading this many characters.
const CUTTING_STEPS: usize = 4;

pub(super) type Cells = Range<usize>;

pub(super) struct Lines<'r> {
    pub reader: &'r Reader<'r>,
    strips: Vec<Strip>,
    /// The first cell of each strip, and then the number of cells.
    firsts: Vec<usize>,
    end: Size,
    by_slot: OnceCell<Vec<(Slot, usize)>>,
    met: OnceCell<Vec<Cells>>,
}

impl<'r> Lines<'r> {
    /// Some of the present text, with the hidden text in it and at its ends. `None` if the review is given up.
    pub fn new(reader: &'r Reader<'r>, text: Range<u32>) -> Option<Self> {
        let (view, mut strips, mut end) = (reader.view, Vec::<Strip>::new(), None);
        for (cursor, fragment) in view.fragments_in(text) {
            spend(1);
            let (mut rest, start) = (reader.slots_to_read(&fragment), Point { at: cursor, n: fragment.slots.start });
            let at = end.get_or_insert_with(|| view.offset_of(start));
            while !rest.is_empty() && fragment.form() != Form::Marker {
                let strip = affords(CUTTING_STEPS).then(|| reader.scope.strip(view, cursor, rest, *at))?;
                (rest.start, *at) = (strip.stretch.slots.end, *at + strip.len);
                strips.extend((strip.stretch.writer != Standing::Absent).then_some(strip));
            }
            if let Some(space) = fragment.space() {
                strips.push(Strip { is_soft: true, at: *at, len: space.size(), ..Strip::unplaced(cursor, space) });
                *at = *at + space.size();
            }
        }
        let mut firsts = vec![0];
        strips.iter().for_each(|strip| firsts.push(firsts[firsts.len() - 1] + strip.stretch.slots.len() as usize));
        Some(Self {
            reader,
            strips,
            firsts,
            end: end.unwrap_or_default(),
            by_slot: OnceCell::new(),
            met: OnceCell::new(),
        })
    }

    pub fn all(&self) -> Cells {
        0..self.firsts[self.strips.len()]
    }

    fn strip_of(&self, cell: usize) -> usize {
        self.firsts.partition_point(|&first| first <= cell) - 1
    }

    /// The strips of some cells, cut to them, each with its cells.
    pub fn within(&self, cells: &Cells) -> impl DoubleEndedIterator<Item = (Cells, Strip)> + Clone + use<'_, 'r> {
        let (Range { start, end }, first) = (cells.clone(), self.strip_of(cells.start));
        (first..if start < end { self.strip_of(end - 1) + 1 } else { first }).map(move |index| {
            let (strip, first) = (&self.strips[index], self.firsts[index]);
            let own = first.max(start)..self.firsts[index + 1].min(end);
            let number = |cell: usize| strip.stretch.slots.start + (cell - first) as u32;
            spend(1);
            (own.clone(), strip.part(number(own.start), number(own.end)))
        })
    }

    /// The same from the edge of some cells outwards, as far as `room` goes.
    pub fn beside(
        &self,
        cells: &Cells,
        room: &Cells,
        forward: bool,
    ) -> impl Iterator<Item = (Cells, Strip)> + use<'_, 'r> {
        let mut all = self.within(&if forward { cells.end..room.end } else { room.start..cells.start });
        std::iter::from_fn(move || if forward { all.next() } else { all.next_back() })
    }

    /// Whether someone who had not seen the review has [met](Reader::is_met) one of some cells.
    pub fn has_met(&self, cells: &Cells) -> bool {
        let met_in = |cells: &Cells| self.within(cells).filter(|it| self.reader.is_met(&it.1)).map(|it| it.0);
        let all = self.met.get_or_init(|| met_in(&self.all()).collect());
        let mut near =
            all[all.partition_point(|it| it.end <= cells.start)..].iter().take_while(|it| it.start < cells.end);
        near.any(|it| met_in(&(it.start.max(cells.start)..it.end.min(cells.end))).next().is_some())
    }

    /// From one of its slots to another.
    pub fn cells_between(&self, first: Slot, last: Slot) -> Cells {
        let by_slot = self.by_slot.get_or_init(|| {
            let mut all =
                Vec::from_iter(self.strips.iter().map(|it| it.stretch.slots.first()).zip(self.firsts.iter().copied()));
            all.sort();
            all
        });
        let cell = |slot: Slot| {
            let (start, first) = by_slot[by_slot.partition_point(|it| it.0 <= slot) - 1];
            first + (slot.n - start.n) as usize
        };
        cell(first)..cell(last) + 1
    }

    /// The offset and the length of some cells in the present text.
    pub fn extent(&self, cells: &Cells) -> (Size, Size) {
        let offset = |cell: usize| self.within(&(cell..self.all().end)).next().map_or(self.end, |it| it.1.at);
        let start = offset(cells.start);
        (start, offset(cells.end) - start)
    }

    /// The cells at some offsets, with the hidden ones at both ends.
    pub fn cells_at(&self, text: Range<u32>) -> Cells {
        // The cell that shows at an offset.
        let shown = |offset: u32| {
            let index = self.strips.partition_point(|strip| strip.end() <= offset);
            self.firsts[index] + self.strips.get(index).map_or(0, |it| offset.saturating_sub(it.at.chars) as usize)
        };
        let is_first = self.strips.first().is_none_or(|strip| text.start <= strip.at.chars);
        let start = if is_first { 0 } else { self.all().end.min(shown(text.start - 1) + 1) };
        start..shown(text.end).max(start)
    }

    /// Some cells with `chars` of the present text on each side, as far as `room` goes.
    pub fn around(&self, cells: &Cells, chars: u32, room: &Cells) -> Cells {
        let (at, len) = self.extent(cells);
        let [left, right] = [(at.chars, false), (at.chars + len.chars, true)]
            .map(|(from, forward)| margin_of(self.reader.view.chars_from(from, forward), chars));
        let wide = self.cells_at(at.chars.saturating_sub(left)..at.chars + len.chars + right);
        wide.start.max(room.start).min(cells.start)..wide.end.min(room.end).max(cells.end)
    }

    pub fn page_if(&self, cells: &Cells, shows: impl Fn(&Strip) -> bool) -> Page {
        let mut page = Page::default();
        self.within(cells).filter(|it| shows(&it.1)).for_each(|(own, strip)| page.push(self.reader.view, own, strip));
        page
    }

    pub fn page_now(&self, cells: &Cells) -> Page {
        self.page_if(cells, Strip::shows)
    }

    /// The present as it would be if the edits were in effect, or if they were not.
    pub fn page_with(&self, cells: &Cells, in_effect: bool) -> Page {
        self.page_if(
            cells,
            |strip @ &Strip { wrote, deleted, stretch: Stretch { visible, .. }, .. }| {
                if wrote == deleted { visible } else { wrote == in_effect && !self.reader.is_lost(strip) }
            },
        )
    }
}

/// How much of a margin a character uses up. A picture is a fence, so it counts as several words.
pub(super) fn width(c: char) -> u32 {
    if is_picture(c) { 24 } else { 1 }
}

/// How many characters a margin has, given those beyond its start.
fn margin_of(beyond: impl Iterator<Item = char>, most: u32) -> u32 {
    let mut used = 0;
    let mut lens = (1..).zip(beyond).take(most as usize);
    lens.find(|&(_, c)| {
        used += width(c);
        used >= most
    })
    .map_or(most, |it| it.0)
}

/// A scalar offset in both units.
pub(super) fn size_at(view: View, offset: u32) -> Size {
    if offset < view.size().chars { view.offset_of(view.slot_at(offset).1) } else { view.size() }
}

/// Some cells as they read in one version.
#[derive(Default)]
pub(super) struct Page {
    pub chars: Vec<char>,
    /// The cell of each. A space that only this version derives has the cell of the letter before it.
    pub cells: Vec<usize>,
}

impl Page {
    pub fn push(&mut self, view: View, cells: Cells, strip: Strip) {
        spend(cells.len());
        self.chars.extend(strip.chars(view.history));
        self.cells.extend(cells);
    }

    /// The characters that lie in some cells. A derived space after the last lies outside them.
    pub fn chars_in(&self, cells: &Cells) -> Range<usize> {
        let [start, end] = [cells.start, cells.end].map(|cell| self.cells.partition_point(|&own| own < cell));
        start..end - usize::from(start + 1 < end && self.cells[end - 1] == self.cells[end - 2])
    }

    /// From the first of some characters to the last.
    pub fn cells_of(&self, chars: &Range<usize>) -> Cells {
        self.cells[chars.start]..self.cells[chars.end - 1] + 1
    }

    pub fn spell(&self, cells: &Cells) -> String {
        self.chars[self.chars_in(cells)].iter().collect()
    }

    pub fn sentences(&self) -> impl Iterator<Item = Range<usize>> {
        sentences(&self.chars)
    }

    /// Whether one of those is a whole sentence or line by itself.
    pub fn is_whole(&self, sentence: &Range<usize>) -> bool {
        let is_line = self.chars[..sentence.start].last().is_some_and(|&c| is_line_end(c))
            && self.chars.get(sentence.end).is_none_or(|&c| is_line_end(c));
        is_line || holds_sentence(&self.chars[sentence.clone()])
    }

    /// Whether it has a sentence, whatever the white space in that.
    pub fn has_sentence(&self, sentence: &[char]) -> bool {
        fn words(text: &[char]) -> impl Iterator<Item = &[char]> {
            text.split(|c| c.is_whitespace()).filter(|word| !word.is_empty())
        }
        self.sentences().any(|own| words(&self.chars[own]).eq(words(sentence)))
    }
}

/// Widens some cells until neither end is inside a value on any page.
pub(super) fn whole_values(mut cells: Cells, pages: &[&Page]) -> Cells {
    loop {
        let before = cells.clone();
        for page in pages {
            let is_inside = |&at: &usize| joins(&page.chars[..at], &page.chars[at..]);
            let Range { start, end } = page.chars_in(&cells);
            if let Some(at) = (0..=start).rev().take_while(is_inside).last() {
                cells.start = page.cells[at - 1];
            }
            if let Some(at) = (end..page.chars.len()).take_while(is_inside).last() {
                cells.end = page.cells[at] + 1;
            }
        }
        if cells == before {
            return cells;
        }
    }
}
