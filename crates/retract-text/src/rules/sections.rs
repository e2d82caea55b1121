//! Paragraphs that are hidden or moved away stay under their heading, when lines are added beside them or moved.

use std::iter::{from_fn, repeat};
use std::ops::Range;

use retract_prose::{Grain, Rank, is_line_end};

use super::drafts::Drafts;
use super::gaps::{leaning_after, origins_after, slot_before};
use super::leans::{NEXT_LINE, grain_of, lines_after};
use super::sight::{Sight, State};
use super::turns::{Hidden, LONGEST_LINE, hidden, is_word, may_end_flow, starts_line};
use crate::checkout::{Form, Marker};
use crate::draft::Draft;
use crate::local::{Origins, Slot};
use crate::ranks::Ranks;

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
fn absent_lines(sight: Sight<'_>, ranks: &Ranks, after: Slot) -> impl Iterator<Item = Absent> {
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
                ranks.first_from(view.point_after(role?.1))
            } else {
                line.push((state != State::Dead).then(|| view.history.char(end))?);
                line.ends_with(is_line_end).then(|| ranks.of(&line, Some(end).filter(|_| !line.trim().is_empty())))?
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

/// Those of the lines that show from an offset on.
pub(super) fn shown_ranks<'a>(sight: Sight<'a>, ranks: &'a Ranks, range: Range<u32>) -> impl Iterator<Item = Rank> {
    ranks.each(sight.shown_from(range.start, true).take(range.len()).map(|(_, slot, _)| slot))
}

fn rank_at(sight: Sight, ranks: &Ranks, offset: u32) -> Option<Rank> {
    shown_ranks(sight, ranks, offset..u32::MAX).next()
}

/// The end of the absent lines that travel with a range of lines, whose `last` slot they follow.
pub(super) fn end_of_section(sight: Sight, range: &Range<u32>, last: Slot) -> Option<Slot> {
    let ranks = Ranks::new(sight.view);
    let lines = Vec::from_iter(absent_lines(sight, &ranks, last));
    lines.first()?;
    let top = shown_ranks(sight, &ranks, range.clone()).min().unwrap_or(Rank::Text);
    let (below, rest) = lines.split_at(lines.iter().take_while(|it| it.rank > top).count());
    // Plain text after a numbered clause may close the whole section, unless the next clause of its rank follows.
    let next = rest.first().map(|it| it.rank).or_else(|| rank_at(sight, &ranks, range.end)).unwrap_or(Rank::Text);
    let has_text = top <= Rank::Title || (next == top && top != Rank::Item);
    let belongs = |it: &&Absent| (it.rank < Rank::Text || it.is_blank || has_text) && !it.is_past_bounds;
    let own = &below[..below.iter().take_while(belongs).count()];
    own.last().filter(|_| top <= Rank::Title || own.iter().any(|it| !it.is_blank)).map(|it| it.end)
}

/// The marker that ends a moved section or clause that new lines are part of. An Enter has no
/// rank yet, and is taken to begin a line like the one before its offset.
fn end_of_parent(sight: Sight, ranks: &Ranks, markers: &[Marker], rank: Option<Rank>, offset: u32) -> Option<Slot> {
    let view = sight.view;
    let like_last = || {
        let passing = |from: u32, ends: bool| {
            let above = sight.shown_from(from, false).take(LONGEST_LINE);
            from - above.take_while(|it| is_line_end(it.0) == ends).count() as u32
        };
        rank_at(sight, ranks, passing(passing(offset, true), false))
    };
    let is_parent = |marker: &&Marker| {
        let ends_text = marker.bounds.is_some_and(|bounds| !bounds.opens && bounds.other.is_none());
        marker.role.filter(|_| ends_text && grain_of(view, marker) == Grain::Line).is_some_and(|(_, opening)| {
            let top = ranks.first_from(view.point_after(opening));
            match top <= Rank::Title {
                true => rank.is_none_or(|rank| rank > top),
                false => rank.or_else(like_last).is_some_and(|rank| top < rank && rank < Rank::Text),
            }
        })
    };
    Some(markers.iter().find(is_parent)?.slot)
}

/// For a new line at the end of a text whose last line has only hidden ends: the place before the first of those, or before
/// the end of the last absent line that it comes after.
fn after_open_end(sight: Sight, offset: u32, text: &str) -> Option<Origins> {
    // It takes the place of lines that its run has deleted.
    let is_taken = |it: Hidden| it.state == State::Taken && !it.char.is_whitespace();
    (offset == sight.view.size().chars && !hidden(sight, sight.gap_start(offset), true, MOST_HIDDEN).any(is_taken))
        .then_some(())?;
    let (view, ranks) = (sight.view, Ranks::new(sight.view));
    let (last, words) = (view.slot_at(offset - 1).0, text.trim_start().split(is_line_end).next().unwrap_or_default());
    let (lines, markers) = (Vec::from_iter(absent_lines(sight, &ranks, last)), view.markers_between(Some(last), None));
    let (own, rank) = (lines.first().filter(|it| is_line_end(view.history.char(it.end)))?, Rank::of(words));
    let has_moved = markers.iter().any(|it| it.bounds.is_some_and(|bounds| !bounds.opens && bounds.other.is_none()));
    let parent = || end_of_parent(sight, &ranks, &markers, Some(rank).filter(|_| !words.is_empty()), offset);
    (!has_moved || parent().is_some()).then_some(())?;
    let passed = lines[1..].iter().take_while(|it| !has_moved && (it.is_blank || it.rank > rank));
    let end = passed.filter(|it| !it.is_blank).last().unwrap_or(own).end;
    let left = if is_line_end(view.history.char(end)) { slot_before(view, end) } else { Some(end) };
    Some(leaning_after(view, left, NEXT_LINE))
}

impl Draft<'_> {
    /// The origins of whole lines at an offset, where sections decide about them. They go as near as they can to the line
    /// that they were put against, without parting absent lines from their heading or going under an absent one.
    pub(super) fn origins_of_lines(&self, offset: u32, text: &str) -> Option<Origins> {
        self.origins_of_lines_before(offset, text, offset)
    }

    /// The same if the line after them begins at `next`, as it does once they are written.
    pub(super) fn origins_of_lines_before(&self, offset: u32, text: &str, next: u32) -> Option<Origins> {
        self.origins_of_lines_in(self.sight().with(Drafts::All), offset, text, next)
    }

    /// The same among the drafts that a sight has in view.
    pub(super) fn origins_of_lines_in(&self, sight: Sight, offset: u32, text: &str, next: u32) -> Option<Origins> {
        if !starts_line(sight, offset) {
            text.starts_with(is_line_end).then_some(())?;
            return after_open_end(sight, offset, text);
        }
        let end = sight.view.slot_at(offset.checked_sub(1)?).0;
        // A new last line follows its Enter, whatever is hidden beyond.
        let is_typed_on =
            offset == sight.view.size().chars && sight.edit_up_to(self.last()) == Some(sight.view.history.writer(end));
        if is_typed_on && text.trim_start().find(is_line_end).is_none() {
            let next = hidden(sight, sight.gap_start(offset), true, MOST_HIDDEN).find(|it| it.state != State::Dead);
            if next.is_some_and(|it| is_line_end(it.char)) {
                return Some(origins_after(sight.view, Some(end), false));
            }
        }
        text.ends_with(is_line_end).then_some(())?;
        let right = sight.shown_from(offset, true).next().map(|(_, slot, _)| slot);
        let ranks = Ranks::new(sight.view);
        let (lines, markers) =
            (Vec::from_iter(absent_lines(sight, &ranks, end)), sight.view.markers_between(Some(end), right));
        let rank = match lines.is_empty() && markers.is_empty() {
            true => Rank::Text,
            false => self.rank_of_new(&ranks, offset, text),
        };
        let is_untold = text.trim().is_empty() && rank == Rank::Text;
        // They take the place of like lines that their run has deleted.
        lines.iter().all(|it| !(it.is_taken && (it.rank == rank || text.trim().is_empty()))).then_some(())?;
        // After the short end of a text, each line comes with the blank one before it.
        let is_led = right.is_none() && lines.first().is_some_and(|it| it.is_blank) && !is_word(sight);
        if let Some(marker) = end_of_parent(sight, &ranks, &markers, Some(rank).filter(|_| !is_untold), offset) {
            return Some(origins_after(
                sight.view,
                if is_led { Some(end) } else { slot_before(sight.view, marker) },
                false,
            ));
        }
        let passed = match self.turned_past == Some(end) {
            true if may_end_flow(sight, offset - 1) => 0,
            true => lines.iter().take_while(|it| it.rank > rank).count(),
            false => {
                lines.first()?;
                let next = rank_at(sight, &ranks, next);
                lines.iter().position(|it| it.rank < rank && Some(it.rank) >= next)?
            }
        };
        Some(lines_after(
            sight.view,
            lines[..passed].iter().rfind(|it| !(is_led && it.is_blank)).map_or(end, |it| it.end),
            right,
        ))
    }

    /// That of the first of some lines at an offset. In Word it looks like its model, or like the line that it is split from.
    fn rank_of_new(&self, ranks: &Ranks, offset: u32, text: &str) -> Rank {
        let (sight, line) = (self.sight(), text.trim_start().split(is_line_end).next().unwrap_or_default());
        let model = sight.view.history.planned_models.iter().find(|(words, _)| words == line).map(|&(_, end)| end);
        let next_end = || sight.shown_from(offset, true).take(LONGEST_LINE).find(|it| is_line_end(it.0)).map(|it| it.1);
        ranks.of(line, is_word(sight).then(|| model.or(self.turned_past).or_else(next_end)).flatten())
    }
}
