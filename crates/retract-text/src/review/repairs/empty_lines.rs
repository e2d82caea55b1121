//! A revert or an undo leaves no empty paragraph, unless someone has had it empty.
//!
//! Its words and its line end can belong to different runs, as after a paste into a new line. In Word it would keep its number.

use std::ops::Range;

use retract_prose::is_line_end;

use super::Repairer;
use super::lines::{MOST_CELLS, MOST_ENDS, cells_among, edits_of, ends_from, is_erased, one, showed, spaces_at};
use super::strip::{Cell, Shows, cells_from};
use crate::checkout::{Form, Standing, View};
use crate::local::{Aside, Effect, Operation};
use crate::review::lens::{Lens, When};
use crate::rules::is_spare_end;

impl Repairer<'_> {
    /// Hides the line at a seam, if it shows at most spaces and has had words for everyone so far.
    pub(super) fn drop_empty_line(&mut self, offset: u32) {
        let view = self.view;
        // Ctrl-Z and redo pass through the empty lines that their author typed.
        let is_own = self.turn.held.iter().chain(self.turn.lifted).all(|target| target.own);
        let Some(line) = (!is_own).then(|| EmptyLine::at(view, offset)).flatten() else { return };
        let graph = &view.history.graph;
        let found = When::After(graph.heads.iter().map(|&head| graph.op(head)).collect());
        let edits = edits_of(view, line.shown.iter().chain(&line.hidden));
        let mut witnesses = Vec::from_iter([found].into_iter().chain(self.turn.undone.map(|op| When::Before(one(op)))));
        let mut runs = Vec::new();
        for &edit in &edits {
            let run = view.history.chain(edit.chain).run;
            if !runs.contains(&run) {
                runs.push(run);
                witnesses.extend([When::Before(one(edit)), When::After(one(view.tip(run)))]);
            }
        }
        // A part of a run leads to what that run had before it, or after it.
        witnesses.extend(edits.iter().find(|&&op| self.turned.holds(op)).map(|&op| When::Before(one(op))));
        witnesses.extend(edits.iter().rfind(|&&op| self.turned.holds(op)).map(|&op| When::After(one(op))));
        let is_decided = line.shown.iter().chain(&line.hidden).any(|cell| self.decided.contains_key(&cell.slot));
        if is_decided || witnesses.into_iter().any(|when| line.was_empty(&Lens::new(&self.past, when))) {
            return;
        }
        self.decided.extend(line.shown.iter().map(|cell| (cell.slot, Shows::No)));
        let covers = line.shown.iter().map(|cell| Effect::Cover(cell.slot.into()));
        let (needs, targets) = self.conditions_of(edits, None);
        self.decide(Operation::with([Aside::Pin.effect()].into_iter().chain(covers)), &needs, &targets);
    }
}

struct EmptyLine {
    /// Its spaces and its line ends.
    shown: Vec<Cell>,
    /// The index of the first of those ends.
    end: usize,
    /// The words and the markers in it.
    hidden: Vec<Cell>,
}

impl EmptyLine {
    fn at(view: View, offset: u32) -> Option<Self> {
        let (spaces @ Range { start, end }, [before, after]) = spaces_at(view, offset);
        (before.is_none_or(is_line_end) && after.is_some_and(is_line_end)).then_some(())?;
        let (mut shown, mut hidden): (Vec<_>, Vec<_>) =
            cells_among(view, spaces).partition(|it| it.shows == Shows::Yes);
        hidden.retain(|it| it.form == Form::Marker || (it.form == Form::Text && !is_erased(view, it)));
        // Whole hidden lines have ends of their own.
        hidden.iter().rfind(|it| it.form == Form::Text && it.char != ' ').filter(|it| !is_line_end(it.char))?;
        let ends = |from, forward| ends_from(view, from, forward) as usize;
        let most = match view.history.attachment() {
            Some(_) => is_spare_end(view, end).then_some(1)?,
            None if start == 0 => MOST_ENDS,
            None => ends(start, false),
        };
        let cell_at = |offset| cells_from(view, Some(view.slot_at(offset).1), true).next();
        let first_end = shown.len();
        shown.extend((end..).take(ends(end, true).min(most)).filter_map(cell_at));
        Some(Self { shown, end: first_end, hidden })
    }

    /// Whether a version had its end with no words before it.
    fn was_empty(&self, lens: &Lens) -> bool {
        let (view, end) = (lens.view(), &self.shown[self.end]);
        let before = cells_from(view, Some(view.point_before(end.slot)), false).take(MOST_CELLS);
        // Words that a later move has brought were not there.
        let has_come = |it: &Cell| {
            it.form == Form::Marker && lens.differs_on(it.writer) && view.standing(it.writer) == Standing::InEffect
        };
        showed(lens, end) && { before }
            .find(|it| has_come(it) || (it.char != ' ' && showed(lens, it)))
            .is_none_or(|it| it.form == Form::Marker || is_line_end(it.char))
    }
}
