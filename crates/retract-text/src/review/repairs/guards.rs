//! Soft spaces that do not show yet. They part the words of a revert or an undo from those of a change that races it.

use retract_prose::{is_letter, is_line_end};

use super::strip::{Cell, Shows, Strip};
use crate::checkout::{Form, MarkKind, OpSet, Standing, takes_space_after, takes_space_before, would_touch};
use crate::local::{Aside, Op};

pub(super) struct Guard {
    /// The cell that it follows.
    pub after: usize,
    /// It is for the word after it.
    pub leads: bool,
    /// The turned edit that it serves.
    pub edit: Op,
}

/// One at each end of the words that the turned edits bring back, and at each blank that they hide at an end of a gap.
pub(super) fn missing(strip: &Strip, turned: &OpSet) -> Vec<Guard> {
    let (cells, history, mut guards) = (&strip.cells, strip.view.history, Vec::new());
    // The turned edit because of which a cell shows, or does not.
    let turner = |index: usize| {
        let cell = &cells[index];
        let acts = |op: &Op| strip.view.standing(*op) == Standing::InEffect;
        let wrote = Some(cell.writer).filter(|op| acts(op) == (cell.shows == Shows::Yes));
        let deleted = strip.marking(cell, MarkKind::Delete).filter(|op| acts(op) != (cell.shows == Shows::Yes));
        deleted.chain(wrote).filter(|&op| turned.holds(op)).min_by(|a, b| history.by_age(a, b))
    };
    let mover = |cell: &Cell| Some(cell.writer).filter(|&op| cell.form == Form::Marker && turned.holds(op));
    // Letters that are hidden now may belong to it.
    let is_changed = |cell: &Cell| {
        strip.marking(cell, MarkKind::Keep).any(|op| history.is_claim(op, Aside::Value) && !turned.holds(op))
    };
    let is_ready = |cell: &Cell| cell.shows == Shows::IfNeeded;
    let is_soft = |cell: &&Cell| matches!(cell.form, Form::Soft | Form::Ready);
    let has_one = |after: usize| {
        let (before, beyond) = cells.split_at(after + 1);
        before.iter().rev().take_while(is_soft).chain(beyond.iter().take_while(is_soft)).any(is_ready)
    };
    let shown = (0..cells.len()).filter(|&index| cells[index].shows == Shows::Yes).map(Some);
    let sides: Vec<Option<usize>> = [None].into_iter().chain(shown).chain([None]).collect();
    for pair in sides.windows(2) {
        let (left, right) = (pair[0], pair[1]);
        let gap = left.map_or(0, |left| left + 1)..right.unwrap_or(cells.len());
        let is_joined = left.zip(right).is_some_and(|(left, right)| {
            let is_row = gap.is_empty() && turner(left).is_some() && turner(right).is_some();
            is_row
                || strip.joins(left, right)
                || (would_touch(cells[left].char, cells[right].char) && !cells[gap.clone()].iter().any(is_ready))
        });
        if is_joined || gap.start < strip.focus.start || strip.focus.end < gap.end {
            continue;
        }
        let word = |index: usize, marker: Option<&Cell>| {
            let goes_on = |&at: &usize| cells[at].shows != Shows::Yes || is_letter(cells[at].char);
            let letters = (0..index).rev().take_while(goes_on).chain((index..cells.len()).take_while(goes_on));
            // Other letters may take the place of some that have returned to a word.
            let is_whole = letters.filter(|&at| cells[at].shows == Shows::Yes).all(|at| turner(at).is_some());
            let edit = marker.and_then(mover).or_else(|| turner(index).filter(|_| is_whole));
            edit.filter(|_| cells[index].form == Form::Text && !is_changed(&cells[index]))
        };
        let mut solid = cells[gap.clone()].iter().filter(|cell| !is_soft(cell));
        let (first, last) = (solid.clone().next(), solid.next_back());
        let ending = left.filter(|&left| takes_space_after(cells[left].char));
        guards.extend(ending.and_then(|after| Some(Guard { after, leads: false, edit: word(after, first)? })));
        // Someone may be joining the words at a blank further in.
        let mut text = gap.clone().filter(|&index| cells[index].form == Form::Text);
        let blanks = [text.next(), text.next_back()].into_iter().flatten().filter(|&it| cells[it].char.is_whitespace());
        guards.extend(blanks.filter_map(|after| Some(Guard { after, leads: false, edit: turner(after)? })));
        // A line end that stays for someone's word goes when that is taken back too.
        let is_held = |cell: &Cell| {
            is_line_end(cell.char)
                && turned.holds(cell.writer)
                && strip.view.standing(cell.writer) == Standing::Reverted
        };
        let held = right.filter(|&right| is_held(&cells[right]));
        guards.extend(held.map(|after| Guard { after, leads: false, edit: cells[after].writer }));
        let starting = right.filter(|&right| right > 0 && takes_space_before(cells[right].char));
        guards
            .extend(starting.and_then(|right| Some(Guard { after: right - 1, leads: true, edit: word(right, last)? })));
    }
    guards.retain(|guard| !has_one(guard.after) && !cells[guard.after].elides);
    guards
}
