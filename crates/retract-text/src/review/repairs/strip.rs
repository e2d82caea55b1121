//! A few words around one place, slot by slot, and how they read now and in earlier versions.

use std::ops::{Range, RangeInclusive};

use retract_prose::{VALUE_CONTEXT, joins, values};
use smallvec::SmallVec;

use crate::checkout::{Form, MarkKind, MarkList, OpSet, Point, Standing, Stretch, View, would_touch};
use crate::local::{Op, Slot, count_step};
use crate::review::lens::{Edits, Lens, Past, When};

static NOBODY: &OpSet = &{ OpSet::EMPTY };

/// A longer row of letters is no word.
pub(super) const LONGEST_TOKEN: usize = 64;
/// So many characters on each side show that a place is in text without words.
const WORDLESS: usize = 8;
/// How many blanks a strip passes beyond the words at its place.
const CONTEXT_BLANKS: usize = 3;
/// Of a longer gap than twice this, the middle is left out: at a first look, and before a repair is written.
pub(super) const GLANCE: usize = 96;
pub(super) const CLOSE_LOOK: usize = 32_768;
/// A strip around some slots has at most so many cells on each side of them, and twice as many among them.
const AROUND_SLOTS: usize = 384;
/// There, so many blanks that were not on their writer's page count as one.
const UNSURE_BLANKS: usize = 5;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Shows {
    No,
    /// A soft space that is ready.
    IfNeeded,
    Yes,
}

pub(super) struct Cell {
    pub slot: Slot,
    pub writer: Op,
    pub marks: MarkList,
    pub char: char,
    pub form: Form,
    pub shows: Shows,
    /// Hidden slots between this one and the next are left out.
    pub elides: bool,
    /// Its marks name the same operations for every slot.
    like_its_neighbours: bool,
}

impl Cell {
    fn shows_through(&self, lens: &Lens) -> Shows {
        let marks = lens.view().marks();
        let is_kept = || marks.of_kind(self.marks, 0, MarkKind::Keep).any(|op| lens.acts(MarkKind::Keep, op));
        match lens.shows_slot(self.slot.n, (self.writer, self.marks), self.like_its_neighbours) {
            false => Shows::No,
            true if self.form == Form::Text || is_kept() => Shows::Yes,
            true => Shows::IfNeeded,
        }
    }
}

/// Something on a page that somebody must have written, by its cells.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Unit {
    /// A value, or a sign that belongs to none.
    Word(SmallVec<[usize; 12]>),
    /// Two words that touch where a space could stand, as in `2(a)`.
    Seam([usize; 2]),
}

impl Unit {
    pub fn cells(&self) -> &[usize] {
        match self {
            Self::Word(cells) => cells,
            Self::Seam(cells) => cells,
        }
    }

    pub fn span(&self) -> RangeInclusive<usize> {
        self.cells()[0]..=self.cells()[self.cells().len() - 1]
    }
}

pub(super) struct Strip<'v> {
    pub view: View<'v>,
    pub cells: Vec<Cell>,
    /// The cells of the words at its place, with the hidden ones and the blank on each side.
    pub focus: Range<usize>,
    /// Whether the text goes on before it, and after it.
    pub goes_on: [bool; 2],
}

/// The offsets of the words on the two sides of a place, and of the blanks around them.
pub(super) fn words_at(view: View, offset: u32) -> Range<u32> {
    words_edge(view, offset, false)..words_edge(view, offset, true)
}

/// One end of those.
pub(super) fn words_edge(view: View, offset: u32, forward: bool) -> u32 {
    let mut chars = view.chars_from(offset, forward).take(LONGEST_TOKEN).enumerate();
    let mut passed = 0;
    chars.find(|&(at, c)| {
        passed += 1;
        at > 0 && c.is_whitespace()
    });
    if forward { offset + passed } else { offset - passed }
}

/// Whether the text around a place has neither blanks nor letters that join into words, as in Chinese.
pub(super) fn is_wordless(view: View, offset: u32) -> bool {
    [false, true].into_iter().all(|forward| {
        view.chars_from(offset, forward)
            .take(WORDLESS)
            .all(|c| !c.is_whitespace() && !c.is_ascii() && !would_touch(c, c))
    }) && view.size().chars as usize > WORDLESS
}

/// Whether an operation is a reviewer's, such as a choice or a repair, and no longer in effect.
pub(super) fn is_undone(view: View, op: Op) -> bool {
    !view.history.chain(op.chain).edits_text && view.standing(op) != Standing::InEffect
}

/// The place after the character before an offset.
pub(super) fn gap_start(view: View, offset: u32) -> Option<Point> {
    offset.checked_sub(1).map(|left| view.point_after(view.slot_at(left).0)).or_else(|| view.start())
}

pub(super) fn cells_from(view: View<'_>, point: Option<Point>, forward: bool) -> impl Iterator<Item = Cell> {
    let stretches = point.into_iter().flat_map(move |point| view.stretches(point, forward, NOBODY));
    stretches.flat_map(move |stretch| cells_of(view, stretch, forward))
}

#[inline]
fn cells_of(view: View<'_>, stretch: Stretch, forward: bool) -> impl Iterator<Item = Cell> {
    let Stretch { slots, marks, form, visible, .. } = stretch;
    let shows = match (form, visible) {
        (Form::Ready, _) => Shows::IfNeeded,
        (_, true) => Shows::Yes,
        (_, false) => Shows::No,
    };
    let (like_its_neighbours, chain) = (view.marks().are_even(marks), view.history.chain(slots.chain));
    let (mut seq, mut written) = (0, 0..0);
    (0..slots.len()).map(move |step| {
        count_step();
        let n = if forward { slots.start + step } else { slots.end - 1 - step };
        if !written.contains(&n) {
            seq = chain.writer(n);
            written = if step + 1 < slots.len() { chain.chars_of(seq) } else { 0..0 };
        }
        let (slot, writer) = (Slot { chain: slots.chain, n }, Op { chain: slots.chain, seq });
        Cell { slot, writer, marks, char: chain.char(n), form, shows, elides: false, like_its_neighbours }
    })
}

/// Adds the hidden cells on one side of a point, up to the `most`. Returns the stretch that shows beyond them, if it comes
/// to that.
fn push_gap(view: View, from: Option<Point>, forward: bool, most: usize, cells: &mut Vec<Cell>) -> Option<Stretch> {
    let end = cells.len() + most;
    for stretch in view.stretches(from?, forward, NOBODY) {
        if stretch.visible || cells.len() == end {
            return Some(stretch).filter(|it| it.visible);
        }
        cells.extend(cells_of(view, stretch, forward).take(end - cells.len()));
    }
    None
}

impl<'v> Strip<'v> {
    pub fn around(past: &Past<'v>, words: Range<u32>, hidden: usize) -> Self {
        let view = past.view;
        let context = |offset, forward| {
            let mut blanks = 0;
            let is_near = |c: &char| {
                let passed = blanks;
                blanks += usize::from(c.is_whitespace());
                passed < CONTEXT_BLANKS
            };
            view.chars_from(offset, forward).take(LONGEST_TOKEN).take_while(is_near).count() as u32
        };
        let (text, len) =
            (words.start - context(words.start, false)..words.end + context(words.end, true), view.size().chars);
        past.note_reading((text.start, text.end), 1);
        let (mut cells, mut focus, mut from) = (Vec::<Cell>::with_capacity(256), 0..0, gap_start(view, text.start));
        for offset in text.start..=text.end {
            if offset == words.start {
                focus.start = cells.len();
            }
            let first = cells.len();
            let mut shown = push_gap(view, from, true, 2 * hidden + 1, &mut cells);
            if cells.len() - first > 2 * hidden {
                let end = if offset < len { Some(view.slot_at(offset).1) } else { view.end() };
                shown = end.filter(|_| offset < len).and_then(|end| view.stretch_after(end, NOBODY));
                cells.truncate(first + hidden);
                cells[first + hidden - 1].elides = true;
                push_gap(view, end, false, hidden, &mut cells);
                cells[first + hidden..].reverse();
            }
            if offset == words.end {
                focus.end = cells.len();
            }
            if let Some(shown) = shown.filter(|_| offset < text.end) {
                cells.extend(cells_of(view, shown, true).take(1));
                from = Some(Point { at: shown.at, n: shown.slots.start + 1 });
            }
        }
        Self { view, cells, focus, goes_on: [text.start > 0, text.end < len] }
    }

    /// From one slot to another, with some words on each side, hidden or not. `None` if the second does not soon follow.
    /// One that `is_wide` counts only blanks that show now as well.
    pub fn around_slots(past: &Past<'v>, first: Slot, last: Slot, is_wide: bool) -> Option<Self> {
        let (view, writer) = (past.view, past.view.history.writer(last));
        let run = |op: Op| view.history.chain(op.chain).run;
        let page = Lens::new(past, When::After(Edits::from_elem(writer, 1)));
        let counts = |cell: &Cell| cell.shows != Shows::No || !is_undone(view, cell.writer);
        let side = |from: Point, forward| {
            let (mut all, mut cells, mut blanks) = (cells_from(view, Some(from), forward), Vec::new(), 0);
            while blanks < CONTEXT_BLANKS * UNSURE_BLANKS && cells.len() < AROUND_SLOTS {
                let Some(cell) = all.next() else { break };
                // One that was not on its writer's page may lie inside the word.
                let is_sure = || {
                    cell.shows_through(&page) == Shows::Yes
                        || (run(cell.writer) == run(writer) && cell.writer.seq > writer.seq)
                };
                if cell.form == Form::Text && cell.char.is_whitespace() && counts(&cell) {
                    let is_sure = (!is_wide || cell.shows == Shows::Yes) && is_sure();
                    blanks += if is_sure { UNSURE_BLANKS } else { usize::from(!is_wide) };
                }
                cells.push(cell);
            }
            let beyond = all.take(AROUND_SLOTS).find(counts);
            let furthest = beyond.as_ref().or(cells.last()).map_or(from, |cell| view.point_before(cell.slot));
            past.note_reading((view.offset_of(furthest).chars, view.offset_of(furthest).chars), 2);
            (cells, beyond.is_some())
        };
        let mut own = Vec::new();
        cells_from(view, Some(view.point_before(first)), true).take(2 * AROUND_SLOTS).find_map(|cell| {
            let is_last = cell.slot == last;
            own.push(cell);
            is_last.then_some(())
        })?;
        let ((mut cells, has_before), (mut after, has_after)) =
            (side(view.point_before(first), false), side(view.point_after(last), true));
        // What an undo has left behind is part of the place only if someone has edited there while it stood.
        let edits = [&cells, &own, &after]
            .into_iter()
            .flatten()
            .flat_map(|cell| view.marks().of_kind(cell.marks, cell.slot.n, MarkKind::Delete).chain([cell.writer]));
        let mut edits = Vec::from_iter(edits.filter(|op| view.history.chain(op.chain).edits_text));
        edits.dedup();
        let was_seen =
            |op: Op| edits.iter().any(|&it| view.history.clock(it) > view.history.clock(op) && past.saw(it, op));
        for part in [&mut cells, &mut own, &mut after] {
            part.retain(|cell| counts(cell) || [first, last].contains(&cell.slot) || was_seen(cell.writer));
        }
        cells.reverse();
        let focus = cells.len()..cells.len() + own.len();
        cells.extend(own.into_iter().chain(after));
        Some(Self { view, cells, focus, goes_on: [has_before, has_after] })
    }

    pub fn elides(&self) -> bool {
        self.cells.iter().any(|cell| cell.elides)
    }

    /// The operations of this version that mark a cell in one way.
    pub fn marking(&self, cell: &Cell, kind: MarkKind) -> impl Iterator<Item = Op> + use<'v> {
        let view = self.view;
        view.marks().of_kind(cell.marks, cell.slot.n, kind).filter(move |&op| view.standing(op) != Standing::Absent)
    }

    /// Those that wrote, deleted or moved some cells, oldest first. Upkeep of soft spaces is not among them.
    pub fn edits(&self, cells: impl Iterator<Item = usize>) -> Vec<Op> {
        let (history, mut edits) = (self.view.history, Vec::new());
        for cell in cells.map(|index| &self.cells[index]) {
            let is_soft = matches!(cell.form, Form::Soft | Form::Ready);
            edits.extend((!is_soft).then_some(cell.writer));
            edits.extend(self.marking(cell, MarkKind::Delete).filter(|&op| !is_soft || !history.is_aside(op)));
        }
        edits.sort_unstable();
        edits.dedup();
        edits.sort_by_cached_key(|&op| history.clock(op));
        edits
            .chunk_by_mut(|a, b| history.clock(*a) == history.clock(*b))
            .for_each(|tie| tie.sort_by(|a, b| history.by_age(a, b)));
        edits
    }

    /// Some cells with the hidden ones on both sides of them.
    pub fn with_gaps(&self, cells: RangeInclusive<usize>) -> Range<usize> {
        let shows = |cell: &Cell| cell.shows == Shows::Yes;
        let (start, end) = (*cells.start(), cells.end() + 1);
        let after = self.cells[end..].iter().position(shows).map_or(self.cells.len(), |passed| end + passed);
        self.cells[..start].iter().rposition(shows).map_or(0, |left| left + 1)..after
    }

    /// Whether a soft space would show between two cells.
    pub fn takes_space(&self, pair: [usize; 2]) -> bool {
        let [left, right] = pair.map(|index| &self.cells[index]);
        would_touch(left.char, right.char) && !self.view.history.is_row(left.slot, right.slot)
    }

    /// Whether two cells that show are in one value.
    pub fn joins(&self, left: usize, right: usize) -> bool {
        let shown = |cell: &Cell| (cell.shows == Shows::Yes).then_some(cell.char);
        let mut before: Vec<char> = self.cells[..=left].iter().rev().filter_map(shown).take(VALUE_CONTEXT).collect();
        before.reverse();
        let after: Vec<char> = self.cells[right..].iter().filter_map(shown).take(VALUE_CONTEXT).collect();
        let is_spaced = self.cells[left..right].iter().any(|cell| cell.shows == Shows::IfNeeded);
        joins(&before, &after) && !(is_spaced && self.takes_space([left, right]))
    }

    pub fn now(&self) -> Vec<Unit> {
        self.read(|_, cell| cell.shows, |_| false)
    }

    /// Where a move stood otherwise then, other text was there.
    pub fn then(&self, lens: &Lens) -> Vec<Unit> {
        self.read(|_, cell| self.shows_then(cell, lens), |marker| lens.differs_on(marker.writer))
    }

    /// With each cell shown as given, and other text at the markers that `part` it.
    pub fn as_shown(&self, shows: &[Shows], parts: impl Fn(&Cell) -> bool) -> Vec<Unit> {
        self.read(|index, _| shows[index], parts)
    }

    pub fn shows_then(&self, cell: &Cell, lens: &Lens) -> Shows {
        cell.shows_through(lens)
    }

    /// The units in order, but for those that may go on in what the strip leaves out.
    fn read(&self, shows: impl Fn(usize, &Cell) -> Shows, parts: impl Fn(&Cell) -> bool) -> Vec<Unit> {
        const CUT: usize = usize::MAX;
        const BREAK: usize = usize::MAX - 1;
        let (mut shown, mut ready, mut after_elision) = (Vec::<usize>::new(), None, false);
        // Whether a word could go on beyond the strip. Past a blank it is taken not to, although that is hidden.
        let (mut cut_before, mut cut_after) = (self.goes_on[0], false);
        for (index, cell) in self.cells.iter().enumerate() {
            let how = if cell.form == Form::Marker { Shows::No } else { shows(index, cell) };
            shown.extend((cell.form == Form::Marker && parts(cell)).then_some(BREAK));
            shown.extend(((cut_before || after_elision) && how == Shows::Yes).then_some(CUT));
            match how {
                Shows::No => {}
                Shows::IfNeeded => ready = ready.or(Some(index)),
                Shows::Yes => {
                    // A marker may have been left inside a word.
                    let left = shown.iter().rposition(|&at| at != BREAK).filter(|&at| shown[at] != CUT);
                    let is_row = |at: &usize| self.view.history.is_row(self.cells[shown[*at]].slot, cell.slot);
                    let left = left.filter(|at| at + 1 < shown.len() && is_row(at));
                    shown.truncate(left.map_or(shown.len(), |at| at + 1));
                    let touches = |&left: &usize| left < BREAK && self.takes_space([left, index]);
                    shown.extend(ready.take().filter(|_| shown.last().is_some_and(touches)));
                    shown.push(index);
                    (cut_before, cut_after) = (false, true);
                }
            }
            if cell.form == Form::Text && cell.char.is_whitespace() {
                (cut_before, cut_after) = (false, false);
            }
            shown.extend((cell.elides && how == Shows::Yes).then_some(CUT));
            after_elision = cell.elides;
        }
        shown.extend((self.goes_on[1] && cut_after).then_some(CUT));
        let chars: Vec<char> = shown.iter().map(|&at| self.cells.get(at).map_or('\n', |cell| cell.char)).collect();
        let (mut units, mut values, mut start) = (Vec::new(), values(&chars).peekable(), 0);
        while start < chars.len() {
            let end = values.next_if(|value| value.start == start).map_or(start + 1, |value| value.end);
            if !chars[start].is_whitespace() {
                if start > 0 && would_touch(chars[start - 1], chars[start]) {
                    units.push(Unit::Seam([shown[start - 1], shown[start]]));
                }
                let is_cut = [start.wrapping_sub(1), end].iter().any(|&at| shown.get(at) == Some(&CUT));
                units.extend((!is_cut && end - start <= LONGEST_TOKEN).then(|| Unit::Word(shown[start..end].into())));
            }
            start = end;
        }
        units
    }
}
