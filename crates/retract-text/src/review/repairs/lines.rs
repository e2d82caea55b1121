//! A revert, an undo or a Ctrl-Z joins no two paragraphs, unless it reverses a split or brings back a join.
//!
//! Where only hidden line ends part two texts that were never on one line, the first of those show again.

use retract_prose::is_line_end;

use super::Repairer;
use super::strip::{Cell, Shows, cells_from, gap_start};
use crate::checkout::{Form, MarkKind, Standing, View};
use crate::local::{Aside, Effect, Op, Operation};
use crate::review::lens::{Edits, Lens, When};

/// How many slots are read on each side of a seam, and so many line ends in it.
const MOST_CELLS: usize = 20_000;
const MOST_ENDS: usize = 16;

impl Repairer<'_> {
    /// Ends the line at a seam, if nobody has put the texts on its two sides together.
    pub(super) fn part_lines(&mut self, offset: u32) {
        let view = self.view;
        let is_in_line = |forward| view.chars_from(offset, forward).next().is_some_and(|c| !is_line_end(c));
        if !(is_in_line(false) && is_in_line(true)) {
            return;
        }
        let gap = || {
            let gap = cells_from(view, gap_start(view, offset), true).take_while(|it| it.shows != Shows::Yes);
            gap.take(MOST_CELLS).filter(|it| it.form == Form::Text && !is_erased(view, it))
        };
        let ends = Vec::from_iter(gap().filter(|it| is_line_end(it.char)).take(MOST_ENDS));
        if ends.is_empty() {
            return;
        }
        let sides =
            Vec::from_iter([false, true].into_iter().filter_map(|forward| beyond_gap(view, offset, forward).next()));
        if self.witnesses(&ends, &sides).any(|when| were_on_one_line(&Lens::new(&self.past, when), offset)) {
            return;
        }
        let first = gap().skip_while(|it| !is_line_end(it.char)).take_while(|it| is_line_end(it.char));
        let first = Vec::from_iter(first.take(MOST_ENDS));
        let (mut operation, mut edits) = (Operation::with([Aside::Pin.effect()]), Vec::new());
        for cell in &first {
            self.decided.insert(cell.slot, Shows::Yes);
            let mut hiders = Vec::from_iter(hiders(view, cell).map(|(_, op)| op));
            hiders.sort_by(|a, b| view.history.by_age(a, b));
            hiders.dedup();
            operation.effects.push(Effect::Keep(cell.slot.into()));
            operation.effects.extend(hiders.into_iter().map(Effect::Excuse));
        }
        for cell in ends.iter().chain(&sides) {
            let deleters = hiders(view, cell).filter(|&(kind, _)| kind == MarkKind::Delete).map(|(_, op)| op);
            edits.extend(deleters.chain([cell.writer]).filter(|op| view.history.chain(op.chain).edits_text));
        }
        edits.sort_by(|a, b| view.history.by_age(a, b));
        edits.dedup();
        let (needs, targets) = self.conditions_of(edits, None);
        self.decide(operation, &needs, &targets);
    }

    /// The versions in which someone may have put the two sides together, or found them so.
    fn witnesses(&self, ends: &[Cell], sides: &[Cell]) -> impl Iterator<Item = When<'static>> + use<> {
        let (view, graph, one) = (self.view, &self.view.history.graph, |op: Op| Edits::from_elem(op, 1));
        let mut all = vec![When::After(graph.heads.iter().map(|&head| graph.op(head)).collect())];
        all.extend(self.turn.undone.map(|op| When::Before(one(op))));
        all.extend(sides.iter().map(|it| When::After(one(it.writer))));
        let cuts = sides.iter().flat_map(|it| hiders(view, it)).filter(|&(kind, _)| kind == MarkKind::Delete);
        all.extend(cuts.map(|(_, op)| When::Before(one(op))));
        for end in ends {
            let deleters = hiders(view, end).filter(|&(kind, op)| kind == MarkKind::Delete && view.acts(kind, op));
            // Keys that erase a whole paragraph may join it to the next on their way, so their run's end counts.
            all.extend(deleters.map(|(_, op)| When::After(one(view.tip(view.history.chain(op.chain).run)))));
            all.extend((view.standing(end.writer) != Standing::InEffect).then(|| When::Before(one(end.writer))));
        }
        all.into_iter()
    }
}

fn hiders<'v>(view: View<'v>, cell: &Cell) -> impl Iterator<Item = (MarkKind, Op)> + use<'v> {
    view.marks().hiders(cell.marks, cell.slot.n).filter(move |&(_, op)| view.standing(op) != Standing::Absent)
}

/// Whether a cell's own run has taken it out again.
fn is_erased(view: View, cell: &Cell) -> bool {
    let (run, standing) = (|op: Op| view.history.chain(op.chain).run, view.standing(cell.writer));
    let is_own = |(kind, op)| kind == MarkKind::Delete && run(op) == run(cell.writer) && view.standing(op) == standing;
    matches!(standing, Standing::Absent | Standing::Withdrawn) || hiders(view, cell).any(is_own)
}

/// The cells from the character on one side of an offset on.
fn beyond_gap(view: View<'_>, offset: u32, forward: bool) -> impl Iterator<Item = Cell> {
    cells_from(view, if forward { Some(view.slot_at(offset).1) } else { gap_start(view, offset) }, forward)
}

/// Whether a version had text of the line at an offset on both sides of that, and no line end between the two.
fn were_on_one_line(lens: &Lens, offset: u32) -> bool {
    let view = lens.view();
    let showed = |cell: &Cell| {
        let is_written = lens.standing(cell.writer) == Standing::InEffect;
        cell.form == Form::Text
            && view.marks().shows(cell.marks, cell.slot.n, is_written, |kind, op| lens.acts(kind, op))
    };
    [false, true].into_iter().all(|forward| {
        let (mut cells, mut is_past_gap) = (cells_from(view, gap_start(view, offset), forward).take(MOST_CELLS), false);
        let verdict = cells.find_map(|cell| {
            is_past_gap |= cell.shows == Shows::Yes;
            match is_line_end(cell.char) {
                true => (cell.shows == Shows::Yes || showed(&cell)).then_some(false),
                // Beyond the edge of a move that has been taken back since, the text was elsewhere.
                false if cell.form == Form::Marker => {
                    (!is_past_gap && lens.differs_on(cell.writer) && view.standing(cell.writer) != Standing::InEffect)
                        .then_some(false)
                }
                false => (is_past_gap && showed(&cell)).then_some(true),
            }
        });
        verdict.unwrap_or(!is_past_gap)
    })
}
