//! Which of several equal line ends an edit takes. A paragraph owns the line ends after it.
//!
//! `\nP` at the end of a line and `P\n` at the start of the next give one text, so a writer cannot tell them apart. The first
//! is *turned* into the second. Then no revert, move or race parts a paragraph from its end, or takes another's along.

use std::iter::repeat;

use retract_prose::{Grain, is_line_end};

use super::leans::{grain_of, parts_line_from_end};
use super::sight::{Sight, State, in_order};
use crate::change::Role;
use crate::checkout::{Form, Marker, Point, View};
use crate::draft::Draft;
use crate::local::Slot;
use crate::{Edges, Splice};

/// How many line ends in a row are passed.
pub(super) const MOST_ENDS: usize = 40;
/// How far a line is read, and hidden text.
pub(super) const LONGEST_LINE: usize = 2_000;
/// How much new text is passed in search of a line from the file.
const LONGEST_FLOW: usize = 20_000;

/// A splice that only inserts or only deletes, after the line ends that follow it.
struct Turned {
    at: usize,
    delete: usize,
    insert: String,
}

impl Turned {
    /// `None` if a splice is right as it is.
    fn of(sight: Sight, splice: &Splice) -> Option<Self> {
        let Splice { at, delete, insert } = *splice;
        let passed = match (delete, insert) {
            (0, _) => ends_passed(sight, at as u32, insert),
            (_, "") => ends_left(sight, at as u32, delete as u32),
            _ => String::new(),
        };
        (!passed.is_empty()).then(|| Self {
            at: at + passed.chars().count(),
            delete,
            insert: if delete == 0 { [insert, &passed].concat().split_off(passed.len()) } else { String::new() },
        })
    }
}

/// Has a splice written, turned if it is to be.
pub(super) fn write(draft: &mut Draft, splice: &Splice, write: impl FnOnce(&mut Draft, &Splice)) {
    let back = turned_back(draft.sight(), splice);
    let splice = &back.as_ref().map_or(*splice, |(at, insert)| Splice { at: *at, delete: 0, insert });
    let turned = Turned::of(draft.sight(), splice);
    let Some(Turned { at, delete, insert }) = turned else { return write(draft, splice) };
    let (start, end) = (draft.progress(), draft.view().slot_at(at as u32 - 1).0);
    draft.turned_past = (delete == 0).then_some(end);
    write(draft, &Splice { at, delete, insert: &insert });
    let written = draft.view().history.written(draft.ops_since(start));
    if draft.turned_past.take().is_some() && is_word(draft.sight()) && !written.is_empty() {
        draft.models.push((written, end));
    }
}

/// Whether another step of a comparison may need the line ends that a splice would be turned past. It does so around
/// blank lines, and in a text whose last line has no end of its own.
pub(super) fn may_share_ends(sight: Sight, splice: &Splice) -> bool {
    let from = |at: usize| sight.shown_from(at as u32, true).map(|(c, ..)| c);
    let mut text = splice.insert.chars().chain(from(splice.at).take(splice.delete));
    let last = || sight.shown_from(sight.view.size().chars, false).next().map(|(c, ..)| c);
    text.next().is_some_and(is_line_end) && (text.all(is_line_end) || !last().is_some_and(is_line_end))
}

/// Whether a key types or erases a line end before another, and so may have to be turned. So may one before hidden last lines.
pub(super) fn is_beside_line_end(sight: Sight, key: &Splice) -> bool {
    if key.insert.starts_with(is_line_end) && key.at as u32 == sight.view.size().chars {
        return sight.gap_start(key.at as u32).is_some_and(|point| sight.walk(point, true).next().is_some());
    }
    let next = sight.shown_from(key.at as u32, true).map(|(c, ..)| c);
    key.insert.chars().take(1).chain(next).take(2).take_while(|&c| is_line_end(c)).count() == 2
}

/// Each way to turn a text: the line ends that it begins with, and the text with those last.
pub(super) fn spellings(text: &str) -> impl Iterator<Item = (&str, String)> {
    let ends = text.char_indices().take(MOST_ENDS).take_while(|&(_, c)| is_line_end(c));
    let cuts = [0].into_iter().chain(ends.map(|(at, c)| at + c.len_utf8()));
    cuts.map(|at| (&text[..at], [&text[at..], &text[..at]].concat()))
}

/// There each line end has properties of its own, and the next may be in another cell or part.
pub(super) fn is_word(sight: Sight) -> bool {
    sight.view.history.attachment().is_some()
}

/// Whether a slot is one of some edges. `None` if it is not from a file.
fn is_edge(sight: Sight, slot: Slot, kind: fn(&Edges) -> &Vec<u32>) -> Option<bool> {
    let history = sight.view.history;
    let edges = history.edges.as_deref().filter(|_| history.run_of(slot.chain).opening.role == Role::Import)?;
    Some(kind(edges).binary_search(&slot.n).is_ok())
}

/// Whether a line end is equal to no other, since it ends a cell, a part or a section.
pub(super) fn is_fixed(sight: Sight, slot: Slot) -> bool {
    is_edge(sight, slot, |it| &it.sections) == Some(true) || is_edge(sight, slot, |it| &it.flows) == Some(true)
}

/// Whether the line end at an offset is the file's last of a cell or a part, or has been added after that.
pub(super) fn may_end_flow(sight: Sight, offset: u32) -> bool {
    let ends = sight.shown_from(offset + 1, false).take(LONGEST_FLOW).filter(|&(c, ..)| is_line_end(c));
    sight.view.history.edges.is_some() && { ends }.find_map(|(_, slot, _)| is_edge(sight, slot, |it| &it.flows))
        == Some(true)
}

/// Whether a Word document is known to be able to do without the line end at an offset.
pub(crate) fn is_spare_end(view: View, offset: u32) -> bool {
    let sight = Sight::of(view, 0);
    view.history.edges.is_some() && !may_end_flow(sight, offset) && !is_fixed(sight, view.slot_at(offset).0)
}

/// The line ends from an offset on that a text before it can change places with.
fn equal_ends(sight: Sight, offset: u32, text: impl Iterator<Item = char>) -> Vec<char> {
    let is_plain = |&(c, slot, _): &(char, Slot, _)| is_line_end(c) && !is_fixed(sight, slot);
    let next = sight.shown_from(offset, true).take_while(is_plain).map(|(c, ..)| c);
    let mut ends: Vec<char> = next.take(if is_word(sight) { 1 } else { MOST_ENDS }).collect();
    ends.truncate(ends.iter().zip(text.chain(ends.iter().copied())).take_while(|(a, b)| *a == b).count());
    ends
}

pub(super) fn starts_line(sight: Sight, offset: u32) -> bool {
    sight.shown_from(offset, false).next().is_none_or(|(c, ..)| is_line_end(c))
}

/// The line ends that new text goes after. Not those that lead later text, which would take them along.
pub(super) fn ends_passed(sight: Sight, at: u32, text: &str) -> String {
    if !text.starts_with(is_line_end) || (is_word(sight) && starts_line(sight, at)) {
        return String::new();
    }
    let mut ends = equal_ends(sight, at, text.chars());
    if !starts_line(sight, at) && (at..at + ends.len() as u32).any(|end| awaits_words(sight, end)) {
        return String::new();
    }
    // The words that follow an Enter must not land in an emptied line.
    if text.chars().all(is_line_end) {
        ends.truncate((1..ends.len()).find(|&passed| is_emptied(sight, at + passed as u32)).unwrap_or(ends.len()));
    }
    (at..).zip(ends).take_while(|&(at, _)| !leads(sight, at)).map(|(_, end)| end).collect()
}

/// Whether the line end at an offset is a colleague's Enter, and their last key. An Enter above that passed it would
/// leave both carets on one line.
fn awaits_words(sight: Sight, at: u32) -> bool {
    let history = sight.view.history;
    let key = history.writer(sight.view.slot_at(at).0);
    let is_enter = || history.written(key.into()).each().all(|slot| is_line_end(history.char(slot)));
    let left_empty_line =
        || starts_line(sight, at) || sight.shown_from(at + 1, true).next().is_none_or(|(c, ..)| is_line_end(c));
    // The blank line after her own words, before a line that was there, only sets the two apart.
    let ends_own_line = || {
        let is_hers = |it: &(char, Slot, _)| sight.run_of(it.1.chain) == sight.run_of(key.chain);
        let mut above = sight.shown_from(at, false).take(2).take_while(is_hers);
        above.any(|it| !is_line_end(it.0)) && sight.shown_from(at + 1, true).next().is_some_and(|it| !is_line_end(it.0))
    };
    !sight.is_own(key.chain) && sight.is_last_edit(key) && is_enter() && left_empty_line() && !ends_own_line()
}

/// Whether the line end at an offset came with the text after it, or moves without the text before it.
fn leads(sight: Sight, at: u32) -> bool {
    let (view, end) = (sight.view, sight.view.slot_at(at).0);
    let next = sight.shown_from(at, true).take(MOST_ENDS).find(|&(c, ..)| !is_line_end(c));
    let markers = view.markers_between(at.checked_sub(1).map(|left| view.slot_at(left).0), Some(end));
    // Its run has written the next words, or moved them there.
    let has_brought = |next: Slot| {
        let opens = |it: &Marker| it.bounds.is_some_and(|it| it.opens && it.applies && it.other.is_none());
        let moves = view.markers_between(Some(end), Some(next)).into_iter().filter(opens).map(|it| it.slot);
        moves.chain([next]).any(|slot| sight.run_of(slot.chain) == sight.run_of(end.chain))
    };
    markers.iter().any(|it| parts_line_from_end(sight, it, true))
        || (next.is_some_and(|(_, slot, _)| has_brought(slot)) && parts_older_line(sight, at, end))
}

/// New lines at the start of a line that is led by its ends, as they are written from the end of the line before.
fn turned_back(sight: Sight, Splice { at, delete, insert }: &Splice) -> Option<(usize, String)> {
    (*delete == 0 && insert.ends_with(is_line_end) && !insert.starts_with(is_line_end) && !is_word(sight))
        .then_some(())?;
    let count = sight.shown_from(*at as u32, false).take(MOST_ENDS).position(|(c, ..)| !is_line_end(c))?;
    let ends = sight.view.slice(at - count..*at);
    let words = insert.strip_suffix(&ends).filter(|_| (at - count..*at).any(|end| leads(sight, end as u32)))?;
    Some((at - count, ends.clone() + words))
}

/// Whether moved lines that begin with some line `ends` can go after those at an offset, and have their own last. In Word
/// they would then leave a cell that they are put at the end of.
pub(super) fn can_bring_own_end(sight: Sight, to: u32, ends: &str) -> bool {
    !ends.is_empty() && ends_passed(sight, to, ends).starts_with(ends) && !may_end_flow(sight, to)
}

/// The line ends at the start of a range that stay when it is deleted or moved, since those after it go instead.
pub(super) fn ends_left(sight: Sight, at: u32, len: u32) -> String {
    let taken = || sight.shown_from(at, true).take(len as usize).map(|(c, ..)| c);
    if !taken().next().is_some_and(is_line_end) || (is_word(sight) && starts_line(sight, at)) {
        return String::new();
    }
    let mut ends = equal_ends(sight, at + len, taken());
    if taken().all(is_line_end) {
        // The end of a line that has lost its words, or else the newest.
        let claim = |&passed: &u32| match is_emptied(sight, at + passed) {
            true => u32::MAX,
            false => sight.written_at(sight.view.slot_at(at + passed).0),
        };
        // Of equal ones at the end of the text, the last.
        let is_tail = at + len + ends.len() as u32 == sight.view.size().chars;
        let best = (0..=ends.len() as u32).rev().max_by_key(|passed| (claim(passed), is_tail.then_some(*passed)));
        ends.truncate(best.unwrap_or(0) as usize);
    } else if parts_older_line(sight, at, sight.view.slot_at(at).0) {
        ends.clear();
    }
    String::from_iter(ends)
}

/// Whether the `end` of the line before an offset was put into the text of another run, or after it. One that a move
/// has written for the last line of a text is that line's own, and so is one that a move of whole lines ends with.
pub(super) fn parts_older_line(sight: Sight, offset: u32, end: Slot) -> bool {
    if sight.view.history.fits_end(sight.view.history.writer(end)) {
        return false;
    }
    let before = sight.shown_from(offset, false).take(LONGEST_LINE).skip_while(|&(c, ..)| is_line_end(c));
    before.take_while(|&(c, ..)| !is_line_end(c)).any(|(_, slot, _)| {
        sight.run_of(slot.chain) != sight.run_of(end.chain) && sight.written_at(slot) < sight.written_at(end)
    }) && !ends_moved_lines(sight, end)
}

fn ends_moved_lines(sight: Sight, end: Slot) -> bool {
    let view = sight.view;
    let after = sight.walk(view.point_after(end), true).flat_map(|(it, _)| it.slots.each().zip(repeat(it.form)));
    let mut after = after.take(MOST_ENDS).filter(|&(_, form)| matches!(form, Form::Text | Form::Marker));
    let next = after.find(|&(slot, _)| !is_line_end(view.history.char(slot))).filter(|it| it.1 == Form::Marker);
    next.and_then(|(slot, _)| view.marker(slot)).is_some_and(|it| {
        it.bounds.is_some_and(|bounds| bounds.applies && !bounds.opens) && grain_of(view, &it) == Grain::Line
    })
}

#[derive(Clone, Copy)]
pub(super) struct Hidden {
    pub slot: Slot,
    pub char: char,
    pub state: State,
    pub is_draft: bool,
}

/// The text among so many hidden slots from a point on, nearest first.
pub(super) fn hidden(
    sight: Sight<'_>,
    from: Option<Point>,
    forward: bool,
    most: usize,
) -> impl Iterator<Item = Hidden> {
    let gap = from.into_iter().flat_map(move |from| sight.walk(from, forward)).take_while(|(it, _)| !it.visible);
    let slots = gap.flat_map(move |(stretch, _)| {
        let (state, is_text) = (sight.state(&stretch), stretch.form == Form::Text);
        let is_draft = sight.blind().passes(&stretch);
        in_order(stretch.slots, forward)
            .map(move |slot| is_text.then(|| Hidden { slot, char: sight.view.history.char(slot), state, is_draft }))
    });
    slots.take(most).flatten()
}

/// Whether the line end at an offset is all that shows of its paragraph.
fn is_emptied(sight: Sight, offset: u32) -> bool {
    let mut before = hidden(sight, sight.gap_end(offset), false, LONGEST_LINE);
    let last = before.find(|it| !is_line_end(it.char) || it.state == State::Returnable);
    starts_line(sight, offset) && last.is_some_and(|it| !is_line_end(it.char))
}
