//! The choice `original` joins no two paragraphs. Words that it brings back or leaves keep a line that they had to themselves.

use std::iter::successors;

use retract_prose::is_line_end;

use super::lens::Lens;
use super::meter::affords;
use super::window::{Cell, Cells, Window};
use crate::checkout::MarkKind;

/// A window under a rewrite that is being planned.
pub(super) struct Lines<'a> {
    pub window: &'a Window,
    pub shows: &'a [usize],
    pub hides: &'a [usize],
    /// The text before the run, the present with it, and what the rewrite is made on.
    pub then: &'a Lens<'a>,
    pub with: &'a Lens<'a>,
    pub standing: &'a Lens<'a>,
}

impl Lines<'_> {
    /// The line ends that must show besides, in order.
    pub fn missing_ends(&self, reach: &Cells) -> Vec<usize> {
        let mut words = self.shows.iter().copied().filter(|&it| self.window.cells[it].char != ' ');
        let edges = [(words.clone().next(), false), (words.next_back(), true)].into_iter();
        let mut all =
            Vec::from_iter(edges.filter_map(|(edge, forward)| self.of_deleted_line(edge?, forward)).flatten());
        // Others' words may stand against the passage.
        let beside = |from, forward| self.beyond(from, forward).find(|&it| self.will_show(it));
        let outer = (!reach.is_empty()).then(|| [beside(reach.start, false), beside(reach.end - 1, true)]);
        let near = reach.clone().chain(outer.into_iter().flatten().flatten());
        for cell in near.filter(|&it| self.window.cells[it].char != ' ' && self.will_show(it) && self.is_new(it)) {
            all.extend(
                [false, true]
                    .into_iter()
                    .filter_map(|forward| self.of_new_line(cell, forward))
                    .flatten()
                    .filter(|it| reach.contains(it)),
            );
        }
        all.sort_unstable();
        all.dedup();
        all
    }

    /// For old words whose whole line someone has deleted. Not the ends that were deleted to join two lines.
    fn of_deleted_line(&self, edge: usize, forward: bool) -> Option<Vec<usize>> {
        let ends = self.hidden_ends(edge, forward, self.then)?;
        let (view, cells, last) = (self.with.view(), &self.window.cells, *ends.last()?);
        // Whoever deleted the line has not joined to the next what was written in it meanwhile.
        let raced = |cell: &Cell| {
            let cuts = view.marks().of_kind(cells[last].marks, cells[last].slot.n, MarkKind::Delete);
            cuts.filter(|&op| view.acts(MarkKind::Delete, op)).any(|op| view.history.are_concurrent(op, cell.writer))
        };
        let inner = self.beyond(last, !forward).find(|&it| self.with.shows(&cells[it]) && !raced(&cells[it]));
        inner.is_none_or(|it| self.is_end(it)).then_some(ends)
    }

    /// For others' words that stay in a line which the run had added. Not the ends by which it had split an old one.
    fn of_new_line(&self, edge: usize, forward: bool) -> Option<Vec<usize>> {
        let ends = self.hidden_ends(edge, forward, self.with)?;
        let inner = self.beyond(edge, !forward).find(|&it| self.will_show(it) && (self.is_end(it) || !self.is_new(it)));
        inner.is_none_or(|it| self.is_end(it)).then_some(ends)
    }

    /// The first line ends that a version has between a letter and the words that will show next to it.
    fn hidden_ends(&self, edge: usize, forward: bool, version: &Lens) -> Option<Vec<usize>> {
        let hidden = self.beyond(edge, forward).take_while(|&it| !self.is_end(edge) && !self.will_show(it));
        let shown = hidden.filter(|&it| version.shows(&self.window.cells[it]));
        let ends = Vec::from_iter(shown.skip_while(|&it| !self.is_end(it)).take_while(|&it| self.is_end(it)));
        let rest = || self.beyond(ends[ends.len() - 1], forward);
        let next = ends.last().map(|_| rest().find(|&it| self.will_show(it)))?;
        // Beyond the edge of a move that goes back, other text will stand.
        let far = next.unwrap_or(ends[ends.len() - 1]);
        let passed = edge.min(far)..edge.max(far) + 1;
        self.window.moves_in(&passed).all(|op| self.with.standing(op) == self.standing.standing(op)).then_some(())?;
        // They may make a blank line with the end that shows there.
        let goes_on = |end: usize| {
            rest().find(|&it| version.shows(&self.window.cells[it])) == Some(end)
                && ends.iter().all(|&it| self.standing.shows(&self.window.cells[it]))
        };
        next.map_or(forward, |it| !self.is_end(it) || goes_on(it)).then_some(ends)
    }

    /// The cells on one side of one, but for spaces.
    fn beyond(&self, from: usize, forward: bool) -> impl Iterator<Item = usize> {
        let (cells, next) =
            (&self.window.cells, move |&it: &usize| if forward { Some(it + 1) } else { it.checked_sub(1) });
        let all = successors(next(&from), next).take_while(|&it| it < cells.len() && affords(1));
        all.filter(|&it| cells[it].char != ' ')
    }

    fn will_show(&self, cell: usize) -> bool {
        self.shows.binary_search(&cell).is_ok()
            || (self.standing.shows(&self.window.cells[cell]) && self.hides.binary_search(&cell).is_err())
    }

    fn is_new(&self, cell: usize) -> bool {
        !self.then.shows(&self.window.cells[cell])
    }

    fn is_end(&self, cell: usize) -> bool {
        is_line_end(self.window.cells[cell].char)
    }
}
