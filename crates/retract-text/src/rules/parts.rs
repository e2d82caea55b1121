//! Where the markers around a moving range go: which hidden text travels with it, and which earlier moves.

use std::iter::repeat;
use std::ops::Range;

use retract_prose::{Grain, grain_at, is_line_end};

use super::drafts::Drafts;
use super::gaps::{origins_of, slot_before};
use super::leans::{CONTEXT, grain_of};
use super::rivals::cut_behind;
use super::sections::end_of_section;
use super::sight::{NOBODY, Sight, State, in_order};
use super::turns::starts_line;
use crate::checkout::{Form, MarkKind, Marker, Stretch, View};
use crate::local::{Link, Ops, Slot};

/// So many hidden slots are read beyond the line end before a range.
const PAST_A_LINE: usize = 4_000;

/// The slots after which a part's opening and closing markers go.
pub(super) type Part = (Option<Slot>, Option<Slot>);

/// One part for each stretch of the range that has one owner. An earlier move that the range encloses is gone around,
/// so that only its destination travels, but one of exactly the same text is gone inside. `gets_own_line` says that it goes into
/// an empty one.
pub(super) fn parts(
    sight: Sight,
    range: Range<u32>,
    ends: Option<[Slot; 2]>,
    grain: Grain,
    gets_own_line: bool,
) -> Vec<Part> {
    // Drafts travel with their text, or an undo would show them where that used to be.
    let (view, sight) = (sight.view, sight.with(Drafts::All));
    let char_at = |offset: u32| (offset < view.size().chars).then(|| view.slot_at(offset).0);
    let [before, first, last, after] =
        [range.start.wrapping_sub(1), range.start, range.end - 1, range.end].map(char_at);
    let place = |slot: &Slot| view.order(view.point_before(*slot));
    let first = first.into_iter().chain(ends.map(|ends| ends[0])).min_by_key(place);
    let last = last.into_iter().chain(ends.map(|ends| ends[1])).max_by_key(place);
    let markers = view.markers_between(before, after);
    // The markers among the range's own characters.
    let inner = view.markers_between(before, first).len()..markers.len() - view.markers_between(last, after).len();
    let mut enclosed = inner.clone();
    for (start, end) in spans(&markers) {
        if start < inner.end && end >= inner.start && (start >= inner.start || end < inner.end) {
            enclosed = enclosed.start.min(start)..enclosed.end.max(end + 1);
        }
    }
    let from = if enclosed.start < inner.start { Some(markers[enclosed.start].slot) } else { first };
    let (opening, passed) =
        start(sight, range.start, from.expect("a range is not empty"), &markers[..enclosed.start], grain);
    let closing = if enclosed.end > inner.end { Some(markers[enclosed.end - 1].slot) } else { last };
    let closing = closing.map(|last| with_replacement(view, last, |stretch| !stretch.visible));
    let hidden_rest = |last| match grain {
        Grain::Line => end_of_section(sight, &range, last),
        _ => gets_own_line.then(|| end_of_paragraph(sight, &range, last))?,
    };
    let closing = closing.and_then(hidden_rest).or(closing);

    let (mut parts, mut part) = (Vec::new(), (opening, view.owner(opening)));
    // A part of nothing but the bounds of earlier moves is left out, or each move would repeat all those before it.
    let (mut index, mut previous, mut has_text) = (enclosed.start - passed, opening, false);
    while index < enclosed.end {
        let (marker, before) = (&markers[index], slot_before(view, markers[index].slot));
        has_text |= before != previous;
        let carried = marker.bounds.filter(|bounds| bounds.opens && bounds.applies).and_then(|bounds| bounds.other);
        match carried.filter(|&end| end < enclosed.end) {
            Some(end) => (index, has_text) = (end, true),
            None if marker.owner == part.1 => has_text |= marker.role.is_some_and(|role| role.0 == Link::Destination),
            None => {
                parts.extend(std::mem::take(&mut has_text).then_some((part.0, before)));
                part = (Some(marker.slot), marker.owner);
            }
        }
        (previous, index) = (Some(markers[index].slot), index + 1);
    }
    parts.push((part.0, closing));
    parts.retain(|(opening, closing)| opening != closing);
    parts
}

/// The end of the hidden last words of a paragraph, if a range has all that shows of it but its line end.
fn end_of_paragraph(sight: Sight, range: &Range<u32>, last: Slot) -> Option<Slot> {
    starts_line(sight, range.start).then_some(())?;
    let after = sight.walk(sight.view.point_after(last), true).flat_map(|(it, _)| it.slots.each().zip(repeat(it)));
    let mut end = None;
    for (slot, stretch) in after {
        match sight.state(&stretch) {
            State::Dead if stretch.form != Form::Marker => {}
            _ if sight.blind().passes(&stretch) => end = Some(slot),
            _ if is_line_end(sight.view.history.char(slot)) => return end,
            State::Returnable => end = Some(slot),
            _ => break,
        }
    }
    None
}

/// The earlier moves that have both their ends among some markers.
fn spans(markers: &[Marker]) -> impl Iterator<Item = (usize, usize)> {
    let span = |(start, marker): (usize, &Marker)| Some((start, marker.bounds.filter(|bounds| bounds.opens)?.other?));
    markers.iter().enumerate().filter_map(span)
}

/// A hidden slot before a moving range.
#[derive(Clone, Copy)]
struct Before {
    slot: Slot,
    /// It is text that could show.
    is_text: bool,
    is_draft: bool,
    /// The range's first slot took its place.
    is_replaced: bool,
}

/// Those before a slot, nearest first, as far as they could be of its paragraph.
fn hidden_before(sight: Sight, from: Slot) -> Vec<Before> {
    let (view, writer) = (sight.view, sight.view.history.writer(from));
    let hidden = view.stretches(view.point_before(from), false, NOBODY).take_while(|stretch| !stretch.visible);
    // Scraps were on the mover's page, and left there.
    let deleters = |one: &Stretch| sight.markers(one.marks, one.slots.start, MarkKind::Delete);
    let is_scrap = |one: &Stretch| deleters(one).map(|op| cut_behind(view, op).is_some()).min() == Some(true);
    let cells = hidden.take_while(|one| !is_scrap(one)).flat_map(|stretch| {
        let (is_text, is_draft) = (sight.state(&stretch) != State::Dead, sight.blind().passes(&stretch));
        in_order(stretch.slots, false).map(move |slot| {
            let is_replaced = view.marks().of_kind(stretch.marks, slot.n, MarkKind::Delete).any(|op| op == writer);
            Before { slot, is_text, is_draft, is_replaced }
        })
    });
    let mut beyond = None;
    let is_near = |it: &Before| {
        let ends_line = it.is_text && !it.is_draft && is_line_end(view.history.char(it.slot));
        beyond = beyond.map(|count| count + 1).or(ends_line.then_some(0)).filter(|_| !it.is_replaced);
        beyond < Some(PAST_A_LINE)
    };
    cells.take_while(is_near).collect()
}

/// Goes back from a slot over the hidden text that belongs with it, to the last end of a sentence or line. Gives the
/// slot before that place, and how many of the markers before `from` it has passed.
fn start(sight: Sight, offset: u32, from: Slot, markers: &[Marker], grain: Grain) -> (Option<Slot>, usize) {
    let (view, cells, at) = (sight.view, hidden_before(sight, from), offset as usize);
    let replaced = cells.iter().rposition(|cell| cell.is_replaced).map_or(0, |furthest| furthest + 1);
    // The first cell that stays, and the markers before it, if only the `drafts` among some cells are read.
    let stop = |drafts: Range<usize>| {
        let is_text = |index: usize| cells[index].is_text && (!cells[index].is_draft || drafts.contains(&index));
        let mut text: Vec<char> = view.slice(at.saturating_sub(CONTEXT)..at).chars().collect();
        text.extend((0..cells.len()).rev().filter(|&it| is_text(it)).map(|it| view.history.char(cells[it].slot)));
        let (mut place, mut passed) = (text.len(), 0);
        text.extend(view.slice(at..at + CONTEXT).chars());
        for (index, &Before { slot, .. }) in cells.iter().enumerate() {
            let marker = markers.iter().rev().nth(passed).filter(|marker| marker.slot == slot);
            // A soft space that guards the first word goes along. After it, the marker would be no sibling of others' text.
            let guards =
                || !cells[index].is_text && view.history.char(slot) == ' ' && origins_of(view, slot).right.is_some();
            let ends_unit = || index >= replaced && !guards() && grain_at(&text[..place], &text[place..]) >= grain;
            let stays = marker.map_or_else(ends_unit, |marker| grain_of(view, marker) >= grain);
            if (stays && index >= drafts.start) || (index == drafts.end && !drafts.is_empty()) {
                return (index, passed);
            }
            (place, passed) = (place - usize::from(is_text(index)), passed + usize::from(marker.is_some()));
        }
        (cells.len(), passed)
    };
    // No draft ends a sentence or a line. Of those that lie at such an end, the words that begin the next go along.
    let (mut index, mut passed) = stop(0..0);
    let idle = cells[index..].iter().take_while(|cell| cell.is_draft || !cell.is_text).count();
    if cells[index..index + idle].iter().any(|cell| cell.is_text) {
        (index, passed) = stop(index..index + idle);
    }
    let before_all = || slot_before(view, cells.last().map_or(from, |cell| cell.slot));
    (cells.get(index).map(|cell| cell.slot).or_else(before_all), passed)
}

/// The end of the text that was written in place of a slot and follows it, as far as `travels` accepts that.
pub(super) fn with_replacement(view: View, mut last: Slot, travels: impl Fn(&Stretch) -> bool) -> Slot {
    let history = view.history;
    while let Some(own) = view.stretch_after(view.point_before(last), NOBODY)
        && let Some(next) = view.stretch_after(view.point_after(last), NOBODY)
        && next.form == Form::Text
        && origins_of(view, next.slots.first()).replaces
        && let writer = history.writer(next.slots.first())
        && view.marks().of_kind(own.marks, last.n, MarkKind::Delete).any(|op| op == writer)
    {
        let written = history.written(Ops::from(writer));
        let is_its = |stretch: &Stretch| stretch.form != Form::Marker && travels(stretch);
        let mut stretches = view.stretches(view.point_after(last), true, NOBODY).take_while(is_its);
        if !stretches.any(|stretch| stretch.slots.overlap(written.last().into()) > 0) {
            break;
        }
        last = written.last();
        // The rest of its word, if that was typed key by key.
        while let Some(next) = view.stretch_after(view.point_after(last), NOBODY).filter(is_its)
            && let (slot, origins) = (next.slots.first(), origins_of(view, next.slots.first()))
            && (next.form, slot.chain, origins.left) == (Form::Text, last.chain, Some(last))
            && [last, slot].iter().all(|&slot| !history.char(slot).is_whitespace())
        {
            last = slot;
        }
    }
    last
}
