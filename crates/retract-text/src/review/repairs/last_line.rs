//! The last line of a text may have fewer line ends than the others. If a revert or an undo makes another line the last, each
//! still gets as many as its place has.

use retract_prose::is_line_end;

use super::Repairer;
use super::lines::{MOST_CELLS, by_age, covering, deleters, edits_of, ends_from, is_erased, keeping, one, showed};
use super::strip::{Cell, Shows, cells_from, gap_start};
use crate::checkout::{Form, View};
use crate::review::lens::{Lens, When};

/// How many line ends a text has after its last line, and before it.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct ShortEnd {
    tail: usize,
    pub gap: usize,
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
    /// Shows or hides line ends at a seam, unless someone has had the line before it end so. It `is_repaired` if a
    /// line has just been hidden or ended there.
    pub(super) fn fit_line_ends(
        &mut self,
        offset: u32,
        ShortEnd { tail, gap }: ShortEnd,
        is_repaired: bool,
    ) -> Option<()> {
        let view = self.view;
        let is_uneven = |count: usize, is_last: bool| if is_last { count != tail } else { count != gap && count > 0 };
        let [before, after] = [false, true].map(|forward| ends_from(view, offset, forward));
        (is_repaired || is_uneven((before + after) as usize, offset + after == view.size().chars)).then_some(())?;
        let shows = |it: &Cell| self.decided.get(&it.slot).copied().unwrap_or(it.shows) == Shows::Yes;
        let is_word = |it: &Cell| shows(it) && !is_line_end(it.char);
        let last = cells_from(view, gap_start(view, offset), false).take(MOST_CELLS).find(is_word)?;
        let (mut cells, mut is_last) = (Vec::new(), true);
        for (passed, cell) in cells_from(view, Some(view.point_after(last.slot)), true).enumerate() {
            is_last = !is_word(&cell);
            if !is_last {
                break;
            }
            (passed < MOST_CELLS).then_some(())?;
            cells.extend(matches!(cell.form, Form::Marker | Form::Text).then_some(cell));
        }
        let (shown, hidden): (Vec<&Cell>, Vec<&Cell>) =
            cells.iter().filter(|it| is_line_end(it.char)).partition(|it| shows(it));
        let (count, due) = (shown.len(), if is_last { tail } else { gap });
        is_uneven(count, is_last).then_some(())?;
        let (graph, all) = (&view.history.graph, edits_of(view, cells.iter()));
        let found = When::After(graph.heads.iter().map(|&head| graph.op(head)).collect());
        let after = |op| When::After(one(graph.op(graph.change_of(view.history.lv(op)).end - 1)));
        let turned = || all.iter().copied().filter(|&op| self.turned.holds(op));
        let runs = by_age(view, all.iter().map(|op| view.tip(view.history.chain(op.chain).run)));
        let mut witnesses = [found]
            .into_iter()
            .chain(self.turn.undone.into_iter().chain(turned().next()).map(|op| When::Before(one(op))))
            .chain(turned().next_back().into_iter().chain(runs).map(after));
        let had_it_so = |when| ended_so(&Lens::new(&self.past, when), &last, count, [is_last, count == tail]);
        (!witnesses.any(had_it_so)).then_some(())?;
        let is_open = |it: &&Cell| !self.decided.contains_key(&it.slot);
        let can_return = |it: &&Cell| !is_erased(view, it) || deleters(view, it).any(|op| view.history.fits_end(op));
        let changed = match count > due {
            true => Vec::from_iter(shown.into_iter().rev().filter(is_open).take(count - due)),
            false => Vec::from_iter(hidden.into_iter().filter(is_open).filter(can_return).take(due - count)),
        };
        (changed.len() == count.abs_diff(due)).then_some(())?;
        let operation = if count > due { covering(changed.clone()) } else { keeping(view, changed.clone()) };
        self.decided.extend(changed.iter().map(|cell| (cell.slot, if count > due { Shows::No } else { Shows::Yes })));
        let edits = edits_of(view, cells.iter().filter(|it| it.form == Form::Marker || is_line_end(it.char)));
        let (needs, targets) = self.conditions_of(edits, None);
        self.decide(operation, &needs, &targets);
        Some(())
    }
}

/// Whether a version had so many line ends after the words that end with the cell `last`, and then the end of the text or else more words.
///
/// Beyond the edge of a move its order is not known. If the count is that of a last line, it may have been the last.
fn ended_so(lens: &Lens, last: &Cell, count: usize, [is_last, is_short]: [bool; 2]) -> bool {
    let (view, mut ends) = (lens.view(), 0);
    let start = Some(view.point_after(last.slot));
    let line = cells_from(view, start, false).take(MOST_CELLS);
    if !line.take_while(|it| it.shows != Shows::Yes || !is_line_end(it.char)).any(|it| showed(lens, &it)) {
        return false;
    }
    let has_moved = |cell: &Cell| cell.form == Form::Marker && lens.differs_on(cell.writer);
    let next = cells_from(view, start, true).take(MOST_CELLS).find(|cell| {
        let is_end = is_line_end(cell.char) && showed(lens, cell);
        ends += usize::from(is_end);
        has_moved(cell) || (!is_end && ends > 0 && showed(lens, cell))
    });
    ends == count && next.map_or(is_last, |next| !is_last && (next.form != Form::Marker || !is_short))
}
