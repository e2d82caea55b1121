//! The commonest splices, which are one operation, and whose place is plain without reading their gap.
//!
//! Nothing is decided here: tests check that each answer is the one that [`place`] gives.

use std::ops::Range;

use retract_prose::is_line_end;
use retract_prose::placing::{Lean, is_stop};

use super::hidden::NOBODY;
use super::leans::origins;
use super::place::{Placed, place};
use super::write::NEAR;
use crate::Splice;
use crate::checkout::{Form, Point, Stretch, View};
use crate::local::{Op, Operation, Slot};

/// So many stretches are looked at on each side of a key.
const MOST_STRETCHES: usize = 24;
/// A key can change how so many characters before it are read.
const SWAY: usize = 14;
/// A longer splice may be half a move, several lines or a paste over sentences.
const LONGEST: usize = 48;

/// The one operation that a splice is, unless it needs more, or could be part of a move. `last` is its run's latest.
#[inline]
pub(crate) fn plain_key<'a>(view: View, last: Op, splice: &Splice<'a>) -> Option<Operation<'a>> {
    let (cut, mut chars) = (splice.at as u32..(splice.at + splice.delete) as u32, splice.insert.chars());
    let (key, is_one) = (chars.next(), chars.next().is_none());
    let is_key = is_one && splice.delete + usize::from(key.is_some()) == 1;
    let is_within_words = || {
        splice.delete.max(splice.insert.len()) <= LONGEST
            && !splice.insert.chars().chain(view.chars_from(cut.start, true).take(splice.delete)).any(is_stop)
    };
    (view.is_regular_at(cut.start.saturating_sub(NEAR)..cut.end + NEAR) && (is_key || is_within_words()))
        .then_some(())?;
    let mut operation = Operation { text: splice.insert.into(), continues: is_key, ..Operation::default() };
    view.each_visible(cut.clone(), |slots| operation.delete(slots));
    let plainly = if is_key { place_key(view, last, cut.clone(), key) } else { None };
    let plainly = plainly.or_else(|| replace_words(view, cut.clone(), splice.insert).map(Some));
    #[cfg(test)]
    crate::tests::uncounted(|| {
        assert!(plainly.is_none() || plainly == in_one_part(view, last, cut.clone(), splice.insert))
    });
    if let Some((left, lean)) = plainly.or_else(|| in_one_part(view, last, cut, splice.insert))? {
        operation.origins = origins(view, left, lean);
    }
    Some(operation)
}

/// The slot that a splice's text follows and its lean, if it has any text.
type Place = Option<(Option<Slot>, Lean)>;

#[inline(never)]
fn in_one_part(view: View, last: Op, cut: Range<u32>, text: &str) -> Option<Place> {
    let Placed { erased, mended, parts } = place(view, last, cut, text, None);
    (erased.is_empty() && mended.is_empty() && parts.len() < 2).then(|| parts.first().map(|it| (it.after, it.lean)))
}

/// Whether a hidden stretch is text that its own writer has erased.
#[inline]
fn is_erased(view: View, stretch: &Stretch) -> bool {
    let mut cutters = view.cutters(stretch.marks, stretch.slots.start);
    stretch.form == Form::Text
        && cutters.next().is_some_and(|op| op.chain == stretch.slots.chain)
        && cutters.next().is_none()
}

/// A key that types on in its row, or erases in it, leaves the row's letters where they are: if no text that could return
/// is hidden among its last words, or if it has typed a space and touches no word on its right.
#[inline]
fn place_key(view: View, last: Op, cut: Range<u32>, key: Option<char>) -> Option<Place> {
    let Some((left, point)) = cut.start.checked_sub(1).map(|at| view.slot_at(at)) else {
        return key.is_none().then_some(None);
    };
    let (chain, from) = (view.history.chain(left.chain), Point { n: point.n + 1, ..point });
    match key {
        None if !view.are_one_run(left.chain, last.chain) => return Some(None),
        Some(key) if is_line_end(key) || (Slot { n: left.n + 1, ..left }) != view.next_slot(last) => return None,
        _ => {}
    }
    let (answer, own) = (key.map(|_| (Some(left), Lean::Free)), view.fragment(point.at));
    (own.marks() == 0 && !view.history.is_soft(own.slots)).then_some(())?;
    let mut right = view.stretches(from, true, NOBODY).take(MOST_STRETCHES);
    let mut passed = 0;
    let right = right.find(|it| {
        passed += if it.visible { it.slots.len() } else { 0 };
        passed > cut.end - cut.start || !it.visible && !is_erased(view, it)
    });
    let is_clear = right.is_some_and(|it| it.visible);
    // No key ties a space after a letter into a word.
    let is_firm = |n: u32| chain.char(n) == ' ' && matches!(chain.char(n - 1), 'a'..='z' | 'A'..='Z' | ',' | '.' | ' ');
    if (own.slots.start + 1..=left.n).rev().take(2 * SWAY).any(is_firm) {
        return (is_clear
            || view.chars_from(cut.end, true).next().is_none_or(|it| parts_from(chain.char(left.n), key, it)))
        .then_some(answer);
    }
    let mut typed = 0;
    for stretch in view.stretches(from, false, NOBODY).take(if is_clear { MOST_STRETCHES } else { 0 }) {
        let is_in_row = stretch.slots.chain == left.chain && stretch.slots.end <= left.n + 1;
        typed += if stretch.visible { stretch.slots.len() } else { 0 };
        match stretch.visible {
            true if typed > 32
                || !is_in_row
                    && (stretch.slots.chain == left.chain || !view.are_one_run(stretch.slots.chain, left.chain)) =>
            {
                return Some(answer);
            }
            false if !is_erased(view, &stretch) => return None,
            _ => {}
        }
    }
    None
}

/// Whether a character is no part of one word with a key or the letter `left` of that, whatever is around them.
#[inline]
fn parts_from(left: char, key: Option<char>, right: char) -> bool {
    let is_plain = |c: char| c.is_ascii() && !c.is_ascii_digit() && c != '$';
    matches!(right, '\n' | ')' | ';' | ':' | '"' | ']') || right == ' ' && is_plain(left) && key.is_some_and(is_plain)
}

/// Whole words without a stop go before the ones that they replace.
#[inline]
fn replace_words(view: View, cut: Range<u32>, text: &str) -> Place {
    let mut new = text.chars();
    let first = new.next().filter(|_| !cut.is_empty())?;
    let [(old, start), (old_end, _)] = [cut.start, cut.end - 1].map(|at| view.slot_at(at));
    let ends = [view.history.char(old), view.history.char(old_end), first, new.next_back().unwrap_or(first)];
    let (mut left, mut right) = (view.chars_from(cut.start, false), view.chars_from(cut.end, true));
    // A space can be inside a number: `2 million`, `$ 2`.
    let is_plain = |c: Option<char>| c.is_none_or(|c| c.is_ascii() && !c.is_ascii_digit() && c != '$');
    let starts_word = left.next().is_none_or(|c| c == '\n' || c == ' ' && is_plain(left.next()));
    let ends_word = match right.next() {
        Some('.' | ',') => right.next().is_none_or(char::is_whitespace),
        Some(' ') if ends[1].is_ascii_digit() || ends[3].is_ascii_digit() => {
            let after: [char; SWAY] =
                std::array::from_fn(|at| if at == 0 { ' ' } else { right.next().unwrap_or('\n') });
            !retract_prose::joins(&['0'], &after)
        }
        next => next.is_none_or(|c| c == ' ' || c == '\n'),
    };
    (starts_word && ends_word && ends.iter().all(char::is_ascii_alphanumeric))
        .then(|| (view.stretch_before(start, NOBODY).map(|it| it.slots.last()), Lean::Replaces))
}
