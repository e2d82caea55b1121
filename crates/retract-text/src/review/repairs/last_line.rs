//! The last line of a text may have fewer line ends than the others. If a revert or an undo makes another line the last, each
//! still gets as many as its place has.

use retract_prose::is_line_end;

use super::Repairer;
use super::lines::{MOST_CELLS, deleters, edits_of, ends_from, is_erased, keeping, one, showed};
use super::strip::{Cell, Shows, cells_from, gap_start};
use crate::checkout::{Form, View};
use crate::local::{Aside, Effect, Operation};
use crate::review::check::ends_of_runs;
use crate::review::lens::{Lens, When};

/// How many line ends a text has after its last line, and before it.
#[derive(Clone, Copy)]
pub(super) struct ShortEnd {
    tail: usize,
    gap: usize,
}

impl ShortEnd {
    /// `None` unless there are fewer after it.
    pub fn of(view: View) -> Option<Self> {
        let (size, tail) = (view.size().chars, ends_from(view, view.size().chars, false));
        let line = view.chars_from(size - tail, false).take(MOST_CELLS).position(is_line_end)?;
        let gap = ends_from(view, size - tail - line as u32, false);
        (tail < gap && view.history.attachment().is_none()).then_some(Self { tail: tail as usize, gap: gap as usize })
    }
}

impl Repairer<'_> {
    /// Shows or hides line ends at a seam, unless someone has had the line before it end so.
    pub(super) fn fit_line_ends(&mut self, offset: u32, ShortEnd { tail, gap }: ShortEnd) -> Option<()> {
        let view = self.view;
        let (start, end) = (offset - ends_from(view, offset, false), offset + ends_from(view, offset, true));
        let (is_last, count) = (end == view.size().chars, (end - start) as usize);
        let due = if is_last { tail } else { gap };
        (start > 0 && count != due && (count > 0 || is_last)).then_some(())?;
        let is_between = |it: &Cell| it.shows != Shows::Yes || is_line_end(it.char);
        let cells = cells_from(view, gap_start(view, start), true).take(MOST_CELLS).take_while(is_between);
        let cells = Vec::from_iter(cells.filter(|it| it.form == Form::Marker || it.form == Form::Text));
        let (shown, hidden): (Vec<&Cell>, Vec<&Cell>) =
            cells.iter().filter(|it| is_line_end(it.char)).partition(|it| it.shows == Shows::Yes);
        let (graph, all) = (&view.history.graph, edits_of(view, cells.iter()));
        let found = When::After(graph.heads.iter().map(|&head| graph.op(head)).collect());
        let after = |op| When::After(one(graph.op(graph.change_of(view.history.lv(op)).end - 1)));
        let turned = || all.iter().copied().filter(|&op| self.turned.holds(op));
        let runs = ends_of_runs(&self.past, all.iter().copied());
        let mut witnesses = [found]
            .into_iter()
            .chain(self.turn.undone.into_iter().chain(turned().next()).map(|op| When::Before(one(op))))
            .chain(turned().next_back().into_iter().chain(runs.iter().map(|&[_, last]| last)).map(after));
        let is_decided = cells.iter().any(|cell| self.decided.contains_key(&cell.slot));
        (!is_decided
            && !witnesses.any(|when| ended_so(&Lens::new(&self.past, when), start, count, [is_last, count == tail])))
        .then_some(())?;
        let (changed, operation) = if count > due {
            let covers = shown.get(due..)?.iter().map(|cell| Effect::Cover(cell.slot.into()));
            (shown[due..].to_vec(), Operation::with([Aside::Pin.effect()].into_iter().chain(covers)))
        } else {
            let spare = hidden
                .into_iter()
                .filter(|it| !is_erased(view, it) || deleters(view, it).any(|op| view.history.fits_end(op)));
            let spare = Some(Vec::from_iter(spare.take(due - count))).filter(|it| it.len() == due - count)?;
            (spare.clone(), keeping(view, spare))
        };
        self.decided.extend(changed.iter().map(|cell| (cell.slot, if count > due { Shows::No } else { Shows::Yes })));
        let edits = edits_of(view, cells.iter().filter(|it| it.form == Form::Marker || is_line_end(it.char)));
        let (needs, targets) = self.conditions_of(edits, None);
        self.decide(operation, &needs, &targets);
        Some(())
    }
}

/// Whether a version had so many line ends after the words before an offset, and then the end of the text or else more words.
///
/// Beyond the edge of a move its order is not known. If the count is that of a last line, it may have been the last.
fn ended_so(lens: &Lens, offset: u32, count: usize, [is_last, is_short]: [bool; 2]) -> bool {
    let (view, mut ends) = (lens.view(), 0);
    let start = gap_start(view, offset);
    let has_moved = |cell: &Cell| cell.form == Form::Marker && lens.differs_on(cell.writer);
    let next = cells_from(view, start, true).take(MOST_CELLS).find(|cell| {
        let is_end = is_line_end(cell.char) && showed(lens, cell);
        ends += usize::from(is_end);
        has_moved(cell) || (!is_end && ends > 0 && showed(lens, cell))
    });
    ends == count && next.map_or(is_last, |next| !is_last && (next.form != Form::Marker || !is_short))
}
