//! A revert or an undo leaves no empty paragraph, unless someone has had it empty.
//!
//! Its words and its line end can belong to different runs, as after a paste into a new line. In Word it would keep its number.

use std::ops::Range;

use retract_prose::is_line_end;

use super::Repairer;
use super::lines::{
    MOST_CELLS, MOST_ENDS, by_age, cells_among, covering, edits_of, ends_from, is_erased, one, showed, spaces_at,
};
use super::strip::{Cell, Shows, cells_from};
use crate::change::Role;
use crate::checkout::{Form, Standing, View};
use crate::local::Op;
use crate::review::lens::{Lens, Past, When};
use crate::rules::is_spare_end;

impl Repairer<'_> {
    /// Hides the line at a seam, if it shows at most spaces and has had words for everyone so far. If the turn is written
    /// already, `raced` has its step and an edit that it had not seen.
    pub(super) fn drop_empty_line(&mut self, offset: u32, raced: Option<[Op; 2]>) {
        let view = self.view;
        // Ctrl-Z and redo pass through the empty lines that their author typed.
        let is_own = self.turn.held.iter().chain(self.turn.lifted).all(|target| target.own);
        let Some(line) = (!is_own).then(|| EmptyLine::at(view, offset)).flatten() else { return };
        let (graph, edits) = (&view.history.graph, line.edits(view));
        let mut witnesses = match raced {
            Some(both) => Vec::from(both.map(|op| When::After(one(op)))),
            None => vec![When::After(graph.heads.iter().map(|&head| graph.op(head)).collect())],
        };
        witnesses.extend(self.turn.undone.map(|op| When::Before(one(op))));
        // A part of a run leads to what that run had before it, or after it.
        witnesses.extend(edits.iter().find(|&&op| self.turned.holds(op)).map(|&op| When::Before(one(op))));
        witnesses.extend(edits.iter().rfind(|&&op| self.turned.holds(op)).map(|&op| When::After(one(op))));
        let is_decided = line.shown.iter().chain(&line.hidden).any(|cell| self.decided.contains_key(&cell.slot));
        if is_decided || line.has_been_empty(&self.past, &edits, witnesses) {
            return;
        }
        self.decided.extend(line.shown.iter().map(|cell| (cell.slot, Shows::No)));
        // If someone has split the line above, these ends are that line's again once the split goes.
        let above = spaces_at(view, offset).0.start.checked_sub(1).map(|end| view.history.writer(view.slot_at(end).0));
        let above = above.filter(|op| view.history.run_of(op.chain).opening.role == Role::Edits);
        let (needs, targets) = self.conditions_of(by_age(view, edits.into_iter().chain(above)), None);
        self.decide(covering(&line.shown), &needs, &targets);
    }
}

struct EmptyLine {
    /// Its spaces and its line ends.
    shown: Vec<Cell>,
    /// The index of the first of those ends, or of the last space if it has none.
    end: usize,
    /// The words and the markers in it.
    hidden: Vec<Cell>,
}

impl EmptyLine {
    fn at(view: View, offset: u32) -> Option<Self> {
        let (spaces @ Range { start, end }, [before, after]) = spaces_at(view, offset);
        (before.is_none_or(is_line_end) && after.map_or(start < end, is_line_end)).then_some(())?;
        let (mut shown, mut hidden): (Vec<_>, Vec<_>) =
            cells_among(view, spaces).partition(|it| it.shows == Shows::Yes);
        hidden.retain(|it| it.form == Form::Marker || (it.form == Form::Text && !is_erased(view, it)));
        // Whole hidden lines have ends of their own.
        hidden.iter().rfind(|it| it.form == Form::Text && it.char != ' ').filter(|it| !is_line_end(it.char))?;
        let ends = |from, forward| ends_from(view, from, forward) as usize;
        let most = match view.history.attachment() {
            Some(_) => (after.is_some() && is_spare_end(view, end)).then_some(1)?,
            None if start == 0 => MOST_ENDS,
            None => ends(start, false),
        };
        let cell_at = |offset| cells_from(view, Some(view.slot_at(offset).1), true).next();
        let first_end = shown.len();
        shown.extend((end..).take(ends(end, true).min(most)).filter_map(cell_at));
        Some(Self { end: first_end.min(shown.len().checked_sub(1)?), shown, hidden })
    }

    fn edits(&self, view: View) -> Vec<Op> {
        edits_of(view, self.shown.iter().chain(&self.hidden))
    }

    /// Whether it was empty in one of some versions, or as a run of its `edits` found or left it.
    fn has_been_empty(&self, past: &Past, edits: &[Op], mut versions: Vec<When<'static>>) -> bool {
        let (view, mut runs) = (past.view, Vec::new());
        for &edit in edits {
            let run = view.history.chain(edit.chain).run;
            if !runs.contains(&run) {
                runs.push(run);
                versions.extend([When::Before(one(edit)), When::After(one(view.tip(run)))]);
            }
        }
        versions.into_iter().any(|when| self.was_empty(&Lens::new(past, when)))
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
