//! Paragraphs that are hidden or moved away stay under their heading, when lines are added beside them or moved.

use std::iter::{from_fn, repeat};
use std::ops::Range;

use retract_prose::{Grain, Rank, is_line_end};

use super::gaps::origins_after;
use super::leans::{grain_of, lines_after};
use super::sight::{Sight, State};
use super::turns::{LONGEST_LINE, hidden, may_end_flow, starts_line};
use crate::checkout::{Form, Marker};
use crate::draft::Draft;
use crate::local::{Origins, Slot};

/// How many hidden slots are read.
const MOST_HIDDEN: usize = 100_000;

/// A hidden line, or the place that a revert or an undo would move lines to.
struct Absent {
    rank: Rank,
    end: Slot,
    is_blank: bool,
    /// It has words, and this run has deleted it.
    is_taken: bool,
    /// The edge of some moved text lies before it.
    is_past_bounds: bool,
}

/// Those after a line end.
fn absent_lines(sight: Sight<'_>, after: Slot) -> impl Iterator<Item = Absent> {
    let (view, from, mut is_past_bounds) = (sight.view, sight.view.point_after(after), false);
    let next = sight.shown_from(view.offset_of(from).chars, true).next();
    let mut markers = view.markers_between(Some(after), next.map(|(_, slot, _)| slot)).into_iter();
    let gap = sight.walk(from, true).map(|(it, _)| it).take_while(|it| !it.visible);
    let mut slots = gap.flat_map(move |it| it.slots.each().zip(repeat((it.form, sight.state(&it))))).take(MOST_HIDDEN);
    from_fn(move || {
        let mut line = String::new();
        slots.find_map(|(end, (form, state))| {
            let rank = if form == Form::Marker {
                let marker @ Marker { role, bounds, .. } = markers.find(|it| it.slot == end)?;
                is_past_bounds |= bounds.is_some();
                (bounds.is_none() && grain_of(view, &marker) == Grain::Line).then_some(())?;
                let moved = sight.walk(view.point_after(role?.1), true).filter(|(it, _)| it.form == Form::Text);
                first_rank(moved.flat_map(|(it, _)| sight.chars(it.slots)))
            } else {
                line.push((state != State::Dead).then(|| view.history.char(end))?);
                line.ends_with(is_line_end).then(|| Rank::of(&line))?
            };
            let is_blank = form != Form::Marker && line.trim().is_empty();
            Some(Absent {
                rank,
                end,
                is_blank,
                is_taken: state == State::Taken && !line.trim().is_empty(),
                is_past_bounds,
            })
        })
    })
}

fn first_rank(text: impl Iterator<Item = char>) -> Rank {
    let line = text.take(LONGEST_LINE).skip_while(|c| c.is_whitespace()).take_while(|&c| !is_line_end(c));
    Rank::of(&String::from_iter(line))
}

/// The end of the absent lines that travel with a range of lines, whose `last` slot they follow.
pub(super) fn end_of_section(sight: Sight, range: &Range<u32>, last: Slot) -> Option<Slot> {
    let lines = Vec::from_iter(absent_lines(sight, last));
    lines.first()?;
    let top = sight.view.slice(range.start as usize..range.end as usize).lines().map(Rank::of).min()?;
    let (below, rest) = lines.split_at(lines.iter().take_while(|it| it.rank > top).count());
    // Plain text after a numbered clause may close the whole section, unless the next clause of its rank follows.
    let next =
        rest.first().map_or_else(|| first_rank(sight.shown_from(range.end, true).map(|(c, ..)| c)), |it| it.rank);
    let has_text = top <= Rank::Title || (next == top && top != Rank::Item);
    let belongs = |it: &&Absent| (it.rank < Rank::Text || it.is_blank || has_text) && !it.is_past_bounds;
    let own = &below[..below.iter().take_while(belongs).count()];
    own.last().filter(|_| top <= Rank::Title || own.iter().any(|it| !it.is_blank)).map(|it| it.end)
}

/// For a new line that could not be turned, after a space that ends a line: the place behind that line's hidden last words.
fn after_hidden_ending(sight: Sight, offset: u32) -> Option<Origins> {
    let [left, right] = [false, true].map(|forward| sight.shown_from(offset, forward).next().map(|(c, ..)| c));
    (left == Some(' ') && right.is_none_or(is_line_end)).then_some(())?;
    let text = hidden(sight, sight.gap_start(offset), true, MOST_HIDDEN).filter(|it| it.state == State::Returnable);
    Some(origins_after(sight.view, Some(text.take_while(|it| !is_line_end(it.char)).last()?.slot), false))
}

impl Draft<'_> {
    /// The origins of whole lines at an offset, where sections decide about them. They go as near as they can to the line
    /// that they were put against, without parting absent lines from their heading or going under an absent one.
    pub(super) fn origins_of_lines(&self, offset: u32, text: &str) -> Option<Origins> {
        self.origins_of_lines_before(offset, text, offset)
    }

    /// The same if the line after them begins at `next`, as it does once they are written.
    pub(super) fn origins_of_lines_before(&self, offset: u32, text: &str, next: u32) -> Option<Origins> {
        let sight = self.sight();
        if !starts_line(sight, offset) {
            return text.starts_with(is_line_end).then(|| after_hidden_ending(sight, offset))?;
        }
        text.ends_with(is_line_end).then_some(())?;
        let end = sight.view.slot_at(offset.checked_sub(1)?).0;
        let (lines, rank) = (Vec::from_iter(absent_lines(sight, end)), first_rank(text.chars()));
        // They take the place of like lines that their run has deleted.
        lines.iter().all(|it| !(it.is_taken && (it.rank == rank || text.trim().is_empty()))).then_some(())?;
        let right = sight.shown_from(offset, true).next().map(|(_, slot, _)| slot);
        let passed = match self.turned_past == Some(end) {
            true if may_end_flow(sight, offset - 1) => 0,
            true => lines.iter().take_while(|it| it.rank > rank).count(),
            false => {
                let next =
                    (next < sight.view.size().chars).then(|| first_rank(sight.shown_from(next, true).map(|(c, ..)| c)));
                lines.iter().position(|it| it.rank < rank && Some(it.rank) >= next)?
            }
        };
        Some(lines_after(sight.view, lines[..passed].last().map_or(end, |it| it.end), right))
    }
}
