//! Two paragraphs are on one line only if someone has joined them, or a revert has reversed the split between them.
//!
//! Where only hidden line ends part two texts that were never on one line, the first of those show again.

use std::cell::LazyCell;
use std::cmp::{max_by_key, min_by_key};
use std::collections::BTreeMap;
use std::ops::Range;

use retract_prose::is_line_end;

use super::Repairer;
use super::strip::{Cell, Shows, cells_from, gap_start};
use crate::checkout::{Form, MarkKind, Standing, View};
use crate::local::{Aside, Effect, Op, Operation};
use crate::review::lens::{Edits, Lens, Past, When};
use crate::rules::{line_markers, moves_lines};

/// How many slots are read on each side of a seam, and so many line ends and spaces in it.
pub(super) const MOST_CELLS: usize = 20_000;
pub(super) const MOST_ENDS: usize = 16;

impl Repairer<'_> {
    /// Ends the line at a seam with at most a `gap` of ends, if nobody has put the texts on its two sides together.
    pub(super) fn part_lines(&mut self, offset: u32, gap: Option<usize>) {
        let Some(mut joint) = Joint::at(self.view, offset, |op| self.turned.holds(op)) else { return };
        self.past.note_reading_lines(offset);
        joint.in_a_row = joint.in_a_row.min(gap.unwrap_or(MOST_ENDS));
        let graph = &self.view.history.graph;
        let found = When::After(graph.heads.iter().map(|&head| graph.op(head)).collect());
        let witnesses = [found].into_iter().chain(self.turn.undone.map(|op| When::Before(one(op))));
        if self.decided.contains_key(&joint.ends[0].slot) || joint.was_one_line(&self.past, witnesses) {
            return;
        }
        self.decided.extend(joint.first_ends().iter().map(|cell| (cell.slot, Shows::Yes)));
        self.decided.extend(joint.joining_spaces().map(|cell| (cell.slot, Shows::No)));
        let (needs, targets) = self.conditions_of(joint.edits(), None);
        self.decide(joint.parting(), &needs, &targets);
    }
}

/// A place in a line that has hidden line ends, and shows at most spaces.
pub(super) struct Joint<'v> {
    view: View<'v>,
    spaces: Range<u32>,
    ends: Vec<Cell>,
    /// How many of those come first in a row.
    in_a_row: usize,
    pub sides: [Cell; 2],
}

/// The spaces around an offset, and the character beyond them on each side.
pub(super) fn spaces_at(view: View, offset: u32) -> (Range<u32>, [Option<char>; 2]) {
    let [before, after] = [false, true].map(|forward| {
        let mut passed = 0;
        let next = view.chars_from(offset, forward).take(MOST_ENDS).inspect(|&c| passed += u32::from(c == ' '));
        ({ next }.find(|&c| c != ' '), passed)
    });
    (offset - before.1..offset + after.1, [before.0, after.0])
}

/// How many line ends show in a row from an offset on.
pub(super) fn ends_from(view: View, offset: u32, forward: bool) -> u32 {
    view.chars_from(offset, forward).take(MOST_ENDS).take_while(|&c| is_line_end(c)).count() as u32
}

/// The cells of some spaces, with the hidden ones among and around them.
pub(super) fn cells_among(view: View<'_>, spaces: Range<u32>) -> impl Iterator<Item = Cell> {
    cells_from(view, gap_start(view, spaces.start), true).take_while(|it| !is_side(it)).take(MOST_CELLS)
}

fn is_side(cell: &Cell) -> bool {
    cell.shows == Shows::Yes && cell.char != ' '
}

impl<'v> Joint<'v> {
    /// Its spaces, if there can be one at an offset.
    pub fn room_at(view: View, offset: u32) -> Option<Range<u32>> {
        let (spaces, sides) = spaces_at(view, offset);
        sides.iter().all(|side| side.is_some_and(|c| !is_line_end(c))).then_some(spaces)
    }

    /// An end that stands taken back counts if it `is_turning`, was on the page of whoever wrote a side, or is all there is.
    pub fn at(view: View<'v>, offset: u32, is_turning: impl Fn(Op) -> bool) -> Option<Self> {
        let spaces = Self::room_at(view, offset)?;
        let typists =
            LazyCell::new(|| [spaces.start - 1, spaces.end].map(|at| view.history.writer(view.slot_at(at).0)));
        let pages = LazyCell::new(|| Past::new(view));
        let pages = LazyCell::new(|| typists.map(|typist| Lens::new(&pages, When::After(one(typist)))));
        let is_draft = |it: &Cell| {
            (is_line_end(it.char) && view.standing(it.writer) == Standing::Reverted)
                && !(is_turning(it.writer) || pages.iter().any(|page| showed(page, it)))
                && !view.marks().of_kind(it.marks, it.slot.n, MarkKind::Keep).any(|op| view.acts(MarkKind::Keep, op))
        };
        let stood =
            |it: &Cell| !is_erased(view, it) || typists.iter().any(|&typist| was_erased_under(view, it, typist));
        let all = Vec::from_iter(cells_among(view, spaces.clone()).filter(|it| is_line_end(it.char) && stood(it)));
        let has_others = all.iter().any(|it| !is_draft(it));
        let counts = |it: &Cell| stood(it) && !(has_others && is_draft(it));
        let gap = || cells_among(view, spaces.clone()).filter(|it| it.form == Form::Text && counts(it));
        let ends = Vec::from_iter(all.into_iter().filter(counts).take(MOST_ENDS));
        ends.first()?;
        let row = gap().filter(|it| it.shows == Shows::No).skip_while(|it| !is_line_end(it.char));
        let in_a_row = row.take_while(|it| is_line_end(it.char)).take(MOST_ENDS).count();
        let left = cells_from(view, gap_start(view, spaces.start), false).next()?;
        let right = cells_from(view, Some(view.slot_at(spaces.end).1), true).next()?;
        Some(Self { view, spaces: spaces.clone(), ends, in_a_row, sides: [left, right] })
    }

    fn first_ends(&self) -> &[Cell] {
        &self.ends[..self.in_a_row]
    }

    /// The deletions that hide its line ends.
    fn cuts(&self) -> impl Iterator<Item = Op> {
        self.ends.iter().flat_map(|end| deleters(self.view, end)).filter(|&op| self.view.acts(MarkKind::Delete, op))
    }

    /// The spaces that were written in the place of its line ends.
    fn joining_spaces(&self) -> impl Iterator<Item = Cell> {
        let run = |op: Op| self.view.history.chain(op.chain).run;
        let shown = cells_among(self.view, self.spaces.clone()).filter(|it| it.shows == Shows::Yes);
        shown.filter(move |it| self.cuts().any(|cut| run(cut) == run(it.writer) && cut.seq <= it.writer.seq))
    }

    /// The operation that ends the line there.
    pub fn parting(&self) -> Operation<'static> {
        let mut operation = keeping(self.view, self.first_ends());
        operation.effects.extend(self.joining_spaces().map(|cell| Effect::Cover(cell.slot.into())));
        operation
    }

    /// The edits that wrote or deleted its line ends and its sides, and of each run that has deleted or moved what lay
    /// between those, the first and the last.
    pub fn edits(&self) -> Vec<Op> {
        let (view, mut by_run) = (self.view, BTreeMap::new());
        for cell in cells_among(view, self.spaces.clone()).filter(|it| !is_erased(view, it)) {
            let all = deleters(view, &cell).chain((cell.form == Form::Marker).then_some(cell.writer));
            for op in
                all.filter(|&op| view.history.chain(op.chain).edits_text && view.standing(op) == Standing::InEffect)
            {
                let ends = by_run.entry(view.history.chain(op.chain).run).or_insert([op; 2]);
                *ends = [min_by_key(ends[0], op, |it| it.seq), max_by_key(ends[1], op, |it| it.seq)];
            }
        }
        let own = edits_of(view, self.ends.iter().chain(&self.sides));
        by_age(view, own.into_iter().chain(by_run.into_values().flatten()))
    }

    /// Whether someone has put the two sides together, or found them so: in some versions, or at an edit there.
    pub fn was_one_line(&self, past: &Past, versions: impl Iterator<Item = When<'static>>) -> bool {
        let (view, mut all) = (self.view, Vec::from_iter(versions));
        let run = |op: Op| view.history.chain(op.chain).run;
        // Whoever types a line in front of the next has the two on one line until the last key.
        let finished = |key: Op| {
            let later = self.ends.iter().map(|end| end.writer).filter(|&it| run(it) == run(key) && it.seq > key.seq);
            later.min_by_key(|it| it.seq).unwrap_or(key)
        };
        all.extend([finished(self.sides[0].writer), self.sides[1].writer].map(|op| When::After(one(op))));
        // Keys that erase a line may join it to the next on their way. Only where they end counts.
        let has_cut_end =
            |op: &Op| self.ends.iter().flat_map(|end| deleters(view, end)).any(|cut| run(cut) == run(*op));
        // One that stands taken back may have found them joined by work that does too.
        let erasures = self.sides.iter().flat_map(|it| deleters(view, it));
        let erasures = erasures.filter(|&op| view.standing(op) != Standing::Reverted);
        all.extend(erasures.filter(|op| !has_cut_end(op)).map(|op| When::Before(one(op))));
        let unwritten = self.ends.iter().filter(|end| view.standing(end.writer) != Standing::InEffect);
        let ends_own_line = |end: &Cell| {
            let lens = Lens::new(past, When::Before(one(end.writer)));
            let before = cells_from(view, Some(view.point_before(end.slot)), false).take(MOST_CELLS);
            let mut line = before.filter(|it| showed(&lens, it)).take_while(|it| !is_line_end(it.char));
            line.all(|it| run(it.writer) == run(end.writer) && view.standing(it.writer) != Standing::InEffect)
        };
        all.extend(unwritten.filter(|end| !ends_own_line(end)).map(|end| When::Before(one(end.writer))));
        let after_cuts = self.cuts().map(|cut| When::After(one(self.last_deletion_with(cut))));
        all.into_iter().chain(after_cuts).any(|when| self.is_one_line(&Lens::new(past, when)))
    }

    /// The last that a cut's run has made in this line. Keys that erase a paragraph may join it to the next on their way.
    fn last_deletion_with(&self, cut: Op) -> Op {
        let (view, start) = (self.view, gap_start(self.view, self.spaces.start));
        let is_in_line = |it: &Cell| it.shows != Shows::Yes || !is_line_end(it.char);
        let side = |forward| cells_from(view, start, forward).take(MOST_CELLS).take_while(is_in_line);
        let all = side(false).chain(side(true)).flat_map(|cell| deleters(view, &cell));
        let run = |op: Op| view.history.chain(op.chain).run;
        all.filter(|&op| run(op) == run(cut) && view.acts(MarkKind::Delete, op)).max_by_key(|op| op.seq).unwrap_or(cut)
    }

    /// Whether a version had text of this line on both sides, and no line end between the two.
    fn is_one_line(&self, lens: &Lens) -> bool {
        let (view, start) = (self.view, gap_start(self.view, self.spaces.start));
        let of_lines = line_markers(view, self.sides.each_ref().map(|it| it.slot));
        // Beyond the edge of a move that has been taken back since, or of lines that have moved, the text was elsewhere.
        let was_elsewhere = |marker: &Cell| {
            lens.differs_on(marker.writer)
                && (view.standing(marker.writer) != Standing::InEffect || of_lines.contains(&marker.slot))
        };
        let bounds_lines = |marker: &Cell| {
            let role = lens.differs_on(marker.writer).then(|| view.marker(marker.slot)?.role).flatten();
            role.is_some_and(|(_, opening)| moves_lines(view, opening))
        };
        [false, true].into_iter().all(|forward| {
            let (mut cells, mut is_past_gap) = (cells_from(view, start, forward).take(MOST_CELLS), false);
            let verdict = cells.find_map(|cell| {
                is_past_gap |= is_side(&cell);
                match is_line_end(cell.char) {
                    true => (cell.shows == Shows::Yes || showed(lens, &cell)).then_some(false),
                    false if cell.form == Form::Marker => {
                        if is_past_gap { bounds_lines(&cell) } else { was_elsewhere(&cell) }.then_some(false)
                    }
                    false => (is_past_gap && cell.char != ' ' && showed(lens, &cell)).then_some(true),
                }
            });
            verdict.unwrap_or(!is_past_gap)
        })
    }
}

/// The operation that shows some line ends, whoever hides them.
pub(super) fn keeping<'c>(view: View, ends: impl IntoIterator<Item = &'c Cell>) -> Operation<'static> {
    let mut operation = Operation::with([Aside::Pin.effect()]);
    for cell in ends {
        operation.effects.push(Effect::Keep(cell.slot.into()));
        operation.effects.extend(by_age(view, hiders(view, cell).map(|(_, op)| op)).into_iter().map(Effect::Excuse));
    }
    operation
}

/// The operation that hides some cells.
pub(super) fn covering<'c>(cells: impl IntoIterator<Item = &'c Cell>) -> Operation<'static> {
    Operation::with([Aside::Pin.effect()].into_iter().chain(cells.into_iter().map(|it| Effect::Cover(it.slot.into()))))
}

pub(super) fn one(op: Op) -> Edits {
    Edits::from_elem(op, 1)
}

pub(super) fn showed(lens: &Lens, cell: &Cell) -> bool {
    let is_written = lens.standing(cell.writer) == Standing::InEffect;
    cell.form == Form::Text
        && lens.view().marks().shows(cell.marks, cell.slot.n, is_written, |kind, op| lens.acts(kind, op))
}

/// The edits that wrote or deleted some cells.
pub(super) fn edits_of<'c>(view: View, cells: impl Iterator<Item = &'c Cell>) -> Vec<Op> {
    let all = cells.flat_map(|cell| deleters(view, cell).chain([cell.writer]));
    by_age(view, all.filter(|op| view.history.chain(op.chain).edits_text))
}

pub(super) fn by_age(view: View, ops: impl Iterator<Item = Op>) -> Vec<Op> {
    let mut ops = Vec::from_iter(ops);
    ops.sort_by(|a, b| view.history.by_age(a, b));
    ops.dedup();
    ops
}

pub(super) fn hiders<'v>(view: View<'v>, cell: &Cell) -> impl Iterator<Item = (MarkKind, Op)> + use<'v> {
    view.marks().hiders(cell.marks, cell.slot.n).filter(move |&(_, op)| view.standing(op) != Standing::Absent)
}

pub(super) fn deleters<'v>(view: View<'v>, cell: &Cell) -> impl Iterator<Item = Op> + use<'v> {
    hiders(view, cell).filter(|&(kind, _)| kind == MarkKind::Delete).map(|(_, op)| op)
}

/// Whether a cell's own run has taken it out again.
pub(super) fn is_erased(view: View, cell: &Cell) -> bool {
    let (run, standing) = (|op: Op| view.history.chain(op.chain).run, view.standing(cell.writer));
    let is_own = |op| run(op) == run(cell.writer) && view.standing(op) == standing;
    matches!(standing, Standing::Absent | Standing::Withdrawn) || deleters(view, cell).any(is_own)
}

/// Whether another run's edit was made with such a cell in view, and its erasure was made without that edit.
fn was_erased_under(view: View, cell: &Cell, edit: Op) -> bool {
    let history = view.history;
    history.chain(edit.chain).run != history.chain(cell.writer.chain).run
        && history.clock(cell.writer) < history.clock(edit)
        && deleters(view, cell).any(|erasure| history.are_concurrent(erasure, edit))
        && !history.are_concurrent(cell.writer, edit)
}
