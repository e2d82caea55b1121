//! Edits that race at the end of a text leave each line as many ends as its place has.
//!
//! The last line may have fewer than the others. So its deletion takes the ends before it, and a line that is added after it
//! brings ends of its own. If the two race, one gap has too many or too few, and a server that holds both evens that out.

use retract_prose::is_line_end;

use super::lines::{
    MOST_CELLS, MOST_ENDS, by_age, covering, deleters, edits_of, ends_from, hiders, keeping, one, showed,
};
use super::raced_lines::{MOST_STRETCHES, RacedLine};
use super::strip::{Cell, Shows, cells_from, gap_start};
use crate::change::Role;
use crate::checkout::{Form, MarkKind, OpSet, Stretch, View};
use crate::local::Op;
use crate::review::lens::{Lens, Past, When};

impl View<'_> {
    /// The hidden line ends among the shown ones at an offset, and the first character of the next line.
    pub(super) fn short_gap(self, offset: u32) -> Option<(Vec<Cell>, Cell)> {
        let [before, after] = [false, true].map(|forward| ends_from(self, offset, forward));
        (before + after > 0 && offset + after < self.size().chars).then_some(())?;
        // The line's last words may be hidden.
        let first = self.slot_at(offset - before).1;
        let row = |forward| {
            let near = cells_from(self, Some(first), forward).take(MOST_ENDS).filter(|it| it.form == Form::Text);
            near.take_while(|it| is_line_end(it.char))
        };
        let ends = Vec::from_iter(row(false)).into_iter().rev().chain(row(true));
        let hidden = Some(Vec::from_iter(ends.filter(|it| it.shows == Shows::No))).filter(|it| !it.is_empty())?;
        Some((hidden, cells_from(self, Some(self.slot_at(offset + after).1), true).next()?))
    }

    /// What shows those, if they went with a last line while someone added a line beside them.
    pub(super) fn widened_gap(self, racer: Op, offset: u32) -> Option<RacedLine> {
        let (history, past, (mut ends, next)) = (self.history, Past::new(self), self.short_gap(offset)?);
        let lens = Lens::new(&past, When::After(one(next.writer)));
        let before = cells_from(self, Some(self.point_before(next.slot)), false).take(MOST_CELLS);
        let row = before.skip_while(|it| !showed(&lens, it)).take_while(|it| it.form != Form::Marker);
        let due = row.filter(|it| showed(&lens, it)).take_while(|it| is_line_end(it.char)).count();
        ends.retain(|end| showed(&lens, end));
        ends.truncate(
            due.saturating_sub(ends_from(self, self.offset_of(self.point_before(next.slot)).chars, false) as usize),
        );
        let acting = hiders(self, ends.first()?).filter(|&(kind, op)| self.acts(kind, op));
        let cut = by_age(self, acting.map(|(_, op)| op)).pop();
        let rest = self.size().chars - offset;
        let mut is_new = rest as usize <= MOST_CELLS;
        self.each_visible(offset..offset + if is_new { rest } else { 0 }, |slots| {
            let is_blank = || slots.each().all(|slot| history.char(slot).is_whitespace());
            is_new &= !past.includes(cut.unwrap_or(racer), history.writer(slots.first())) || is_blank();
        });
        let edits = edits_of(self, ends.iter().chain([&next]));
        // Or the new line is the one above them.
        let above = cells_from(self, gap_start(self, offset - ends_from(self, offset, false)), false).next()?;
        let ends_its_line = |cut: Op| {
            let first = cells_from(self, Some(self.point_after(above.slot)), true).find(|it| it.shows == Shows::Yes);
            first.is_some_and(|end| history.are_concurrent(cut, end.writer))
        };
        is_new |= cut.is_some_and(|cut| history.are_concurrent(cut, above.writer) && ends_its_line(cut));
        is_new.then(|| self.while_they_stand(keeping(self, &ends), &edits, offset, next.writer, racer))?
    }

    /// The first character after the line ends at an offset, and a cut that raced it and took the line before those.
    pub(super) fn below_raced_cut(self, offset: u32) -> Option<(Cell, Op)> {
        let [before, after] = [false, true].map(|forward| ends_from(self, offset, forward));
        (before + after > 1 && offset + after < self.size().chars).then_some(())?;
        let start = Some(self.slot_at(offset + after).1);
        let mut above = cells_from(self, start, false).take(2 * MOST_ENDS);
        let is_word = |it: &Cell| !it.char.is_whitespace() && it.form == Form::Text;
        let (last, next) =
            (above.find(is_word).filter(|it| it.shows == Shows::No)?, cells_from(self, start, true).next()?);
        let has_raced = |&op: &Op| self.acts(MarkKind::Delete, op) && self.history.are_concurrent(op, next.writer);
        by_age(self, deleters(self, &last).filter(has_raced)).pop().map(|cut| (next, cut))
    }

    /// What hides the ends which that line has brought, if it has more before it than either writer saw there.
    pub(super) fn narrowed_gap(self, racer: Op, offset: u32) -> Option<RacedLine> {
        let ((next, cut), past) = (self.below_raced_cut(offset)?, Past::new(self));
        let above = cells_from(self, Some(self.point_before(next.slot)), false).take(MOST_CELLS);
        let gap = Vec::from_iter(above.take_while(|it| it.shows != Shows::Yes || is_line_end(it.char)));
        let seen = |op: Op| {
            let lens = Lens::new(&past, When::After(one(op)));
            gap.iter().filter(|it| showed(&lens, it)).take_while(|it| is_line_end(it.char)).count()
        };
        let due = seen(next.writer).max(seen(self.tip(self.history.chain(cut.chain).run)));
        let shown = Vec::from_iter(gap.iter().filter(|it| it.shows == Shows::Yes));
        let surplus = shown.get(..shown.len().checked_sub(due)?).filter(|it| due > 0 && !it.is_empty())?;
        surplus.iter().all(|end| self.history.are_concurrent(cut, end.writer)).then_some(())?;
        let edits = by_age(self, edits_of(self, shown.iter().copied().chain([&next])).into_iter().chain([cut]));
        self.while_they_stand(covering(surplus.iter().copied()), &edits, offset, next.writer, racer)
    }

    /// What hides line ends at the end of the text, if the last lines raced a cut that took the ends before them.
    /// The text then ends as that cut left it.
    pub(super) fn long_tail(self, racer: Op) -> Option<RacedLine> {
        let (history, past, none) = (self.history, Past::new(self), OpSet::EMPTY);
        let (size, tail) = (self.size().chars, ends_from(self, self.size().chars, false));
        let is_imported = |it: &Stretch| history.run_of(it.slots.chain).opening.role == Role::Import;
        let is_kept = |it: &Stretch| self.is_kept_by_server(it.marks, it.slots.last());
        let back = self.stretches(gap_start(self, size - tail)?, false, &none).take(MOST_STRETCHES);
        let kept = back.filter(|it| it.visible).find(|it| is_kept(it) || is_imported(it)).filter(is_kept)?;
        let is_word = |it: &Cell| it.shows == Shows::Yes && !is_line_end(it.char);
        let above = cells_from(self, Some(kept.start()), false).take(MOST_CELLS).find(is_word)?;
        let rest = Vec::from_iter(cells_from(self, Some(self.point_after(above.slot)), true).take(MOST_CELLS));
        let cuts = |cell| deleters(self, cell).filter(|&op| self.acts(MarkKind::Delete, op));
        let cut = by_age(self, cuts(rest.iter().find(|it| it.slot == kept.slots.last())?)).pop()?;
        let run = |op: &Op| history.chain(op.chain).run;
        let last_cut = rest.iter().flat_map(cuts).filter(|op| run(op) == run(&cut)).max_by_key(|op| op.seq)?;
        let lens = Lens::new(&past, When::After(one(last_cut)));
        let left = Vec::from_iter(rest.iter().filter(|it| showed(&lens, it)));
        (showed(&lens, &above) && rest.len() < MOST_CELLS && left.iter().all(|it| is_line_end(it.char)))
            .then_some(())?;
        let last_word = rest.iter().rposition(is_word)?;
        let ends = rest[last_word..].iter().filter(|it| it.shows == Shows::Yes && is_line_end(it.char));
        // Ends that were typed with the cut in view are meant.
        let ends = Vec::from_iter(ends.filter(|it| !past.saw(it.writer, cut)));
        // If more have come since a repair, a further line is on its way in front of the last.
        let is_repair = |(kind, op)| self.is_of_server(op) && self.acts(kind, op);
        let goes_on = rest[last_word..].iter().any(|it| hiders(self, it).any(is_repair));
        let count = ends.len().checked_sub(left.len()).filter(|&count| count > 0)?;
        let surplus = if goes_on { &ends[..count] } else { &ends[left.len()..] };
        let edits = edits_of(self, surplus.iter().copied().chain([&rest[last_word]]));
        let edits = by_age(self, edits.into_iter().chain([cut, last_cut]));
        self.while_they_stand(covering(surplus.iter().copied()), &edits, size, rest[last_word].writer, racer)
    }
}
