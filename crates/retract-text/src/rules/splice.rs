//! One splice, and then the claims and soft spaces that the text around it needs.
//!
//! The state is judged, not the keys: each edit works out what its run should claim there now, and writes the
//! difference. So a slip, a backspace and a Ctrl-Z need no rule of their own.

use std::ops::Range;

use retract_prose::{VALUE_CONTEXT, is_line_end};

use super::claim::Claim;
use super::gaps::origins_after;
use super::sight::{LONGEST_WORD, joined_len};
use super::window::{Cell, Window};
use super::{place, replacement, spaces, value};
use crate::Splice;
use crate::draft::Draft;
use crate::local::{Aside, Effect, Link, Op, Operation, Slot};

/// One window holds both ends of an insertion up to this long.
const SHORT_TEXT: u32 = 48;
/// A splice of more lines is not written line by line.
const MOST_LINES: usize = 2_000;

/// Writes a splice. Lines that it only inserts, or only deletes, are an operation each, so that a reviewer can take
/// back one clause of several.
pub(super) fn write(draft: &mut Draft, splice: &Splice) {
    let splice = without_mended_letters(draft, splice);
    let deleted = if splice.insert.is_empty() && splice.delete > 1 {
        draft.view().slice(splice.at..splice.at + splice.delete)
    } else {
        String::new()
    };
    let text = if splice.delete == 0 { splice.insert } else { &deleted };
    let starts_line = || splice.at == 0 || draft.view().slice(splice.at - 1..splice.at).ends_with(is_line_end);
    let lines = if text.contains(is_line_end) { lines(text, starts_line()) } else { Vec::new() };
    if !(2..=MOST_LINES).contains(&lines.len()) {
        return write_one(draft, &splice, None);
    }
    let mut at = splice.at;
    for (index, line) in lines.into_iter().enumerate() {
        let len = line.chars().count();
        let part = if splice.delete == 0 {
            Splice { at, delete: 0, insert: line }
        } else {
            Splice { at, delete: len, insert: "" }
        };
        write_one(draft, &part, (index > 0).then_some(Effect::Number(Link::NextLine, 0)));
        at += len - part.delete;
    }
}

/// Each line with the blank lines after it, or if the text does not start a line, with those before it.
pub(super) fn lines(text: &str, starts_line: bool) -> Vec<&str> {
    let (mut lines, mut start, mut words_end, mut line_start) = (Vec::new(), 0, None, None);
    for (at, c) in text.char_indices() {
        if is_line_end(c) {
            line_start = Some(at + c.len_utf8());
        } else if !c.is_whitespace() {
            if let Some((words_end, line_start)) = words_end.zip(line_start.take()) {
                let end = if starts_line { line_start } else { words_end };
                lines.push(&text[std::mem::replace(&mut start, end)..end]);
            }
            (words_end, line_start) = (Some(at + c.len_utf8()), None);
        }
    }
    lines.push(&text[start..]);
    lines
}

/// Leaves out the rest of a word that a replacement begins or ends in, if it is spelt as before.
fn without_mended_letters<'a>(draft: &Draft, splice: &Splice<'a>) -> Splice<'a> {
    let Splice { mut at, mut delete, mut insert } = *splice;
    for forward in [true, false] {
        if delete == 0 || insert.is_empty() {
            break;
        }
        // Everything is read inwards from this edge of the splice.
        let (sight, edge) = (draft.sight(), if forward { at } else { at + delete } as u32);
        let inwards = |offset, forward, most| sight.shown_from(offset, forward).take(most).map(|(c, ..)| c);
        let outside: Vec<char> = inwards(edge, !forward, VALUE_CONTEXT).collect();
        let rest_of_word = |inside: Vec<char>| inside[..joined_len(&outside, &inside, forward)].to_vec();
        let old = rest_of_word(inwards(edge, forward, LONGEST_WORD).collect());
        if old.is_empty() || old.len() > delete {
            continue;
        }
        let typed: Vec<char> = if forward {
            insert.chars().take(LONGEST_WORD).collect()
        } else {
            insert.chars().rev().take(LONGEST_WORD).collect()
        };
        let beyond = inwards(if forward { at + delete } else { at } as u32, forward, VALUE_CONTEXT);
        if typed.starts_with(&old) && old == rest_of_word(typed.into_iter().chain(beyond).collect()) {
            let bytes: usize = old.iter().map(|c| c.len_utf8()).sum();
            delete -= old.len();
            (at, insert) =
                if forward { (at + old.len(), &insert[bytes..]) } else { (at, &insert[..insert.len() - bytes]) };
        }
    }
    Splice { at, delete, insert }
}

/// The operation that a splice is, and the first and the last slot that it deletes.
pub(super) fn operation<'a>(draft: &Draft, splice: &Splice<'a>) -> (Operation<'a>, Option<(Slot, Slot)>) {
    let (sight, at, mut ends) = (draft.sight(), splice.at as u32, None);
    // Rows of erasures are stored as one.
    let mut operation =
        Operation { text: splice.insert.into(), continues: splice.insert.is_empty(), ..Operation::default() };
    sight.view.each_visible(at..at + splice.delete as u32, |slots| {
        ends = Some((ends.map_or(slots.first(), |(first, _)| first), slots.last()));
        operation.delete(slots);
    });
    if !splice.insert.is_empty() {
        operation.origins = match ends {
            Some((_, last)) => origins_after(sight.view, Some(last), true),
            None => place::origins(sight, &Window::new(sight, at, 0), splice.insert),
        };
    }
    (operation, ends)
}

fn write_one(draft: &mut Draft, splice: &Splice, note: Option<Effect>) {
    let (mut operation, deleted) = operation(draft, splice);
    operation.effects.extend(note);
    draft.holding_spaces(|draft| {
        let (edit, written) = draft.write(&operation);
        if !written.is_empty() || deleted.is_some() {
            judge(draft, edit, splice.at as u32..splice.at as u32 + written.len(), deleted);
        }
    });
}

/// Brings this run's claims up to date around `range`, which `edit` has written.
fn judge(draft: &mut Draft, edit: Op, range: Range<u32>, deleted: Option<(Slot, Slot)>) {
    let len = range.len() as u32;
    let edges =
        if len <= SHORT_TEXT { [Some((range.end, len)), None] } else { [Some((range.start, 0)), Some((range.end, 0))] };
    let mut windows = edges.map(|edge| edge.map(|(offset, behind)| judge_values(draft, edit, offset, behind)));
    let is_claimed = |cell: &&Cell| {
        let holds = |op| draft.sight().is_claim(op, Aside::Replacement);
        cell.marks != 0 && cell.shows() && draft.sight().own_claims(cell.marks).any(holds)
    };
    let cells = windows.iter().flatten().flat_map(|window| &window.cells);
    let claimed: Vec<Slot> = cells.filter(is_claimed).map(|cell| cell.slot).collect();
    let claims = replacement::claims(draft.sight(), range.clone(), deleted, &claimed);
    let mut held: Vec<Slot> = claims.iter().flat_map(|claim| claim.ends(draft.sight())).collect();
    let may_need_less = claims.len() > 1 && claims.iter().any(Claim::has_needs);
    if draft.claim(claims) {
        windows = [None, None];
        // One of these claims may have made sure of what another needed a third run for.
        if may_need_less {
            draft.claim(replacement::claims(draft.sight(), range, deleted, &claimed));
        }
    } else {
        held.clear();
    }
    held.dedup();
    for (window, (offset, behind)) in windows.into_iter().zip(edges).filter_map(|(window, edge)| Some((window, edge?)))
    {
        if set_apart(draft, window, offset, behind) {
            // The other window's cells are out of date, and reading it again gives the same result.
            edges.into_iter().flatten().for_each(|(offset, behind)| _ = set_apart(draft, None, offset, behind));
            break;
        }
    }
    for slot in held {
        let offset = draft.sight().offset_of(slot);
        set_apart(draft, None, offset, 0);
    }
}

/// Returns the window as it is afterwards.
fn judge_values(draft: &mut Draft, edit: Op, offset: u32, behind: u32) -> Window {
    let read = |draft: &Draft| Window::new(draft.sight(), offset, behind);
    let edited = |window: &Window| {
        let first = (0..=behind).try_fold(window.gap.start, |index, _| window.shown_before(index));
        first.unwrap_or(0)..=window.gap.end
    };
    let mut window = read(draft);
    // A line that has just been ended may belong before hidden sentences that its first words did not.
    let ends_line =
        behind > 0 && window.shown_before(window.gap.start).is_some_and(|last| is_line_end(window.cells[last].char));
    let whole_line = ends_line.then(|| Window::new(draft.sight(), offset, place::burst(draft.sight(), offset)));
    let spots = value::spots(draft.sight(), &window, edited(&window), edit);
    let claims_of = |spots: &[value::Spot]| spots.iter().flat_map(value::Spot::claims).collect::<Vec<_>>();
    // Writing characters again outlives a racing deletion of them, which only keeping a word whole is worth.
    let is_worth_it = |hop: &Operation| hop.text.chars().any(retract_prose::is_letter);
    let hop = || place::hop(draft.sight(), whole_line.as_ref().unwrap_or(&window)).filter(is_worth_it);
    let mending = spots.iter().find_map(value::Spot::mending).map(|(edits, operation)| (Some(edits), operation));
    let claims = match mending.or_else(|| Some((None, hop()?))) {
        None => claims_of(&spots),
        Some((restated, mut operation)) => {
            operation.effects.extend(restated.map(|edits| Effect::Target(Link::Restates, draft.intern(edits))));
            draft.write(&operation);
            window = read(draft);
            claims_of(&value::spots(draft.sight(), &window, edited(&window), edit))
        }
    };
    if draft.claim(claims) { read(draft) } else { window }
}

/// Writes the soft spaces and pins that are missing around an offset. Returns whether there were any.
pub(super) fn set_apart(draft: &mut Draft, window: Option<Window>, offset: u32, behind: u32) -> bool {
    let window = window.unwrap_or_else(|| Window::new(draft.sight(), offset, behind));
    let (missing, pins) = (spaces::missing(draft.sight(), &window), spaces::pins(draft.sight(), &window));
    let pinned = draft.claim(pins);
    for space in &missing {
        draft.write(&space.operation(draft.sight()));
    }
    pinned || !missing.is_empty()
}

/// Writes only the pins that are missing around an offset.
pub(super) fn pin(draft: &mut Draft, offset: u32, behind: u32) {
    let pins = spaces::pins(draft.sight(), &Window::new(draft.sight(), offset, behind));
    draft.claim(pins);
}
