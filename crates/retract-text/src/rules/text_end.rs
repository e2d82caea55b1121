//! The last line of a text may have fewer line ends than the others. Lines that move to or from there still take their own.
//!
//! The move writes the ends that the last line lacks, and deletes as many after the line that is last then. So no line is
//! parted from its ends, and a revert that leads to another last line only has to show or hide some of those.

use std::iter::repeat;

use retract_prose::{Rank, is_line_end};

use super::gaps::leaning_after;
use super::sections::{end_of_section, shown_ranks};
use super::sight::{Sight, State};
use super::splice;
use super::turns::{MOST_ENDS, hidden, is_word, starts_line};
use crate::checkout::Form;
use crate::draft::Draft;
use crate::history::History;
use crate::local::{Aside, Effect, Link, Op, Operation, Slot};
use crate::ranks::Ranks;
use crate::{Splice, Step, Unit};

/// How many hidden slots are read.
const MOST_HIDDEN: usize = 100_000;

/// The effects that tell the two operations from any other.
fn fitting() -> [Effect; 2] {
    [Aside::Upkeep.effect(), Effect::Number(Link::NextLine, 0)]
}

impl History {
    /// Whether an operation only fits the end of the text to a move. A reviewer is not shown that.
    pub(crate) fn fits_end(&self, op: Op) -> bool {
        // Its origins may come first.
        self.effects(op).windows(2).take(3).any(|pair| pair == fitting())
    }
}

/// The line ends before the first words of a text.
pub(super) fn lead(text: impl Iterator<Item = char>) -> Option<String> {
    let mut text = text.take(MOST_ENDS).peekable();
    let ends = String::from_iter(std::iter::from_fn(|| text.next_if(|&c| is_line_end(c))));
    text.next().filter(|_| !ends.is_empty()).map(|_| ends)
}

/// What is missing of some line ends at an offset, if the text ends within them.
pub(super) fn missing<'a>(sight: Sight, offset: u32, ends: &'a str) -> Option<&'a str> {
    let rest = String::from_iter(sight.shown_from(offset, true).take(MOST_ENDS).map(|(c, ..)| c));
    ends.strip_prefix(&rest).filter(|missing| !missing.is_empty() && !is_word(sight))
}

/// Writes line ends at the end of the text. If the lines from `leaving` on are to move, they follow what goes with those.
pub(super) fn pad(draft: &mut Draft, ends: &str, leaving: Option<u32>) {
    let (sight, size) = (draft.sight(), draft.view().size().chars);
    let origins = match leaving {
        Some(start) => leaning_after(sight.view, end_of_hidden_rest(sight, start), 0),
        None => splice::origins(draft, size, ends),
    };
    draft.write(&Operation { text: ends.into(), origins, ..Operation::with(fitting()) });
}

/// Deletes as many at its end.
pub(super) fn trim(draft: &mut Draft, ends: &str) {
    let (size, len) = (draft.view().size().chars as usize, ends.chars().count());
    if size >= len && draft.view().slice(size - len..size) == ends {
        let (mut operation, _) = splice::operation(draft, &Splice { at: size - len, delete: len, insert: "" });
        operation.effects.insert_many(0, fitting());
        draft.holding_spaces(|draft| _ = draft.write(&operation));
    }
}

/// Writes the first three steps as one move, if they spell out just that. Gives the rest.
pub(crate) fn write_padded_move<'a, 'b>(
    draft: &mut Draft,
    steps: &'a [Step<'b>],
    unit: Unit,
) -> Option<&'a [Step<'b>]> {
    let &[Step::Compared(added), Step::Move { at, len, to }, Step::Compared(deleted), ref rest @ ..] = steps else {
        return None;
    };
    let (size, ends) = (draft.view().size().get(unit) as usize, added.insert);
    let is_pair =
        (added.at, added.delete) == (size, 0) && (deleted.at, deleted.delete, deleted.insert) == (size, ends.len(), "");
    let are_ends = !ends.is_empty() && ends.chars().all(|c| c.is_ascii() && is_line_end(c));
    let [leaves, arrives] = [at + len, to].map(|offset| offset == size + ends.len());
    (is_pair
        && are_ends
        && if leaves { to < at } else { arrives && at + len <= size }
        && at < size
        && len > 0
        && !is_word(draft.sight()))
    .then_some(())?;
    // The text must end with such ends after the move too.
    let before = draft.view().scalar_offset(if leaves { at } else { at + len } as u32, unit)?;
    draft.view().slice((before as usize).checked_sub(ends.len())?..before as usize).eq(ends).then_some(())?;
    pad(draft, ends, leaves.then_some(before));
    let step = draft.view().in_scalars(steps[1], unit);
    super::write(draft, step, false);
    trim(draft, ends);
    Some(rest)
}

/// The last slot of the lines from an offset to the end of the text, with their hidden last words and sub-clauses.
fn end_of_hidden_rest(sight: Sight, start: u32) -> Option<Slot> {
    let size = sight.view.size().chars;
    let top = shown_ranks(sight, &Ranks::new(sight.view), start..size).min()?;
    let text = hidden(sight, sight.gap_start(size), true, MOST_HIDDEN).filter(|it| it.state != State::Dead);
    let (text, mut last) = (Vec::from_iter(text), sight.view.slot_at(size - 1).0);
    let mut is_own_line = !starts_line(sight, size);
    // Each hidden line comes with the ends before it.
    for line in text.chunk_by(|one, next| is_line_end(one.char) || !is_line_end(next.char)) {
        let words = String::from_iter(line.iter().map(|it| it.char));
        let rank = Rank::of(&words);
        let is_below = rank > top && (rank < Rank::Text || top <= Rank::Title);
        let is_rest = std::mem::take(&mut is_own_line) && !words.starts_with(is_line_end);
        if !is_below && !is_rest {
            break;
        }
        last = line[line.len() - 1].slot;
    }
    // Its own ends, if an earlier move has hidden those.
    let near = sight.walk(sight.view.point_after(last), true).flat_map(|(it, _)| it.slots.each().zip(repeat(it.form)));
    let mut near = near.take(MOST_ENDS).filter(|&(_, form)| matches!(form, Form::Text | Form::Marker)).peekable();
    let ends = std::iter::from_fn(|| near.next_if(|&(slot, _)| is_line_end(sight.view.history.char(slot)))).last();
    last = ends.filter(|_| near.next().is_some_and(|(_, form)| form == Form::Marker)).map_or(last, |(slot, _)| slot);
    let section = end_of_section(sight, &(start..size), sight.view.slot_at(size - 1).0);
    section.into_iter().chain([last]).max_by_key(|&slot| sight.view.order(sight.view.point_before(slot)))
}
