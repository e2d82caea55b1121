//! The commonest splices, which are one operation, and whose place is plain without reading their gap.
//!
//! Nothing is decided here: tests check that each answer is the one that [`place`] gives.

use std::ops::Range;

use retract_prose::is_line_end;
use retract_prose::placing::{Lean, is_stop, most_typed};

use super::hidden::NOBODY;
use super::leans::origins;
use super::moves::may_change_a_copy;
use super::place::{Placed, place};
use super::row::Row;
use super::write::near;
use crate::checkout::View;
use crate::local::{Effect, Link, Op, Operation, Slot, Slots};
use crate::words::How;
use crate::{Edit, Splice};

/// So many fragments are looked at on each side of a key.
const MOST_FRAGMENTS: usize = 48;
/// A key can change how so many characters before it are read.
const SWAY: usize = 14;
/// A longer splice may be half a move, several lines or a paste over sentences.
const LONGEST: usize = 48;

/// The one operation that a step is, if it is also sure to change the text by its splice alone.
#[inline]
pub(crate) fn plain_key<'a>(view: View, last: Op, edit: &Edit<'a>) -> Option<Operation<'a>> {
    let splice = view.only_splice(edit)?;
    view.is_regular_at(near(&splice)).then(|| one_operation(view, last, &splice, super::how(&edit.steps[0])))?
}

/// The one operation that a splice is, unless it needs more, or could be part of a move. `last` is its run's latest.
/// No space near it is derived or spare.
#[inline(always)]
pub(super) fn one_operation<'a>(view: View, last: Op, splice: &Splice<'a>, how: How) -> Option<Operation<'a>> {
    let (cut, mut chars) = (splice.at as u32..(splice.at + splice.delete) as u32, splice.insert.chars());
    let (key, is_one) = (chars.next(), chars.next().is_none());
    let is_key = is_one && splice.delete + usize::from(key.is_some()) == 1;
    let is_within_words = || {
        splice.delete.max(splice.insert.len()) <= LONGEST
            && !splice.insert.chars().chain(view.chars_from(cut.start, true).take(splice.delete)).any(is_stop)
    };
    (is_key || is_within_words()).then_some(())?;
    let mut operation = Operation { text: splice.insert.into(), continues: is_key, ..Operation::default() };
    view.each_visible(cut.clone(), |slots| operation.delete(slots));
    if how != How::Typed {
        operation.effects.push(Effect::Number(Link::Soft, how as u32));
    }
    let plainly = if is_key { place_key(view, last, cut.clone(), key) } else { None };
    let types_on = key.is_some() && plainly.is_some();
    (types_on || !may_change_a_copy(view, last, splice)).then_some(())?;
    let plainly = plainly.or_else(|| replace_words(view, cut.clone(), splice.insert).map(Some));
    #[cfg(test)]
    crate::tests::uncounted(|| {
        let near = || view.slice(splice.at.saturating_sub(40)..splice.at + 10);
        let in_full = plainly.and_then(|_| in_one_part(view, last, cut.clone(), splice.insert));
        assert_eq!(plainly, in_full, "{splice:?} in {:?}", near());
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

/// A key that types on in its row, or erases in it, leaves the row's letters where they are, unless it changes which words
/// they are in and text that could return is hidden among them.
#[inline]
fn place_key(view: View, last: Op, cut: Range<u32>, key: Option<char>) -> Option<Place> {
    let erased = key.is_none().then(|| view.slot_at(cut.start).0);
    if erased.is_some_and(|it| cut.start == 0 || !view.are_one_run(it.chain, last.chain)) {
        return Some(None);
    }
    let (left, point) = view.slot_at(cut.start.checked_sub(1)?);
    let (chain, own) = (view.history.chain(left.chain), view.fragment(point.at));
    let pair = [chain.char(left.n), key.or(erased.map(|it| view.history.char(it)))?];
    if key.is_some() && (pair.into_iter().any(is_line_end) || !view.are_one_run(left.chain, last.chain)) {
        return None;
    }
    // After a space that no key can tie into a number, only the word on the right can draw letters away.
    let answer = key.map(|_| (Some(left), Lean::Free));
    let mut earlier = (own.slots.start..=left.n).rev().take(2 * SWAY).map(|n| chain.char(n));
    let types_on = || Some(view.history.written(last.into())).is_some_and(|it| !it.is_empty() && it.last() == left);
    let is_settled = (key.is_none() || types_on())
        && earlier.any(|c| c == ' ')
        && earlier.next().is_some_and(is_plain)
        && !view.history.is_soft(own.slots);
    let is_apart = |c: char| matches!(c, '\n' | ')' | ';' | ':' | '"') || c == ' ' && pair.into_iter().all(is_plain);
    if is_settled
        && (pair.iter().all(char::is_ascii_lowercase) || view.chars_from(cut.end, true).next().is_none_or(is_apart))
    {
        return Some(answer);
    }
    let row = Row::before(view, last, (cut.start, true), erased.map(Slots::from).as_slice(), most_typed(""));
    let is_clear = |forward: bool, mut shown: u32, mut passed: u32| {
        let mut at = point.at;
        for _ in 0..MOST_FRAGMENTS {
            let next = || if forward { view.next(at) } else { view.prev(at) };
            let Some(next) = (passed <= shown).then(next).flatten() else { return true };
            let fragment = view.fragment(next);
            if !fragment.visible() && !row.ignores(view, fragment) {
                break;
            }
            (at, shown, passed) = (next, shown - passed, fragment.size().chars);
        }
        false
    };
    let is_plain = erased.is_some_and(|it| row.typed == 0 || !row.wrote(view, it))
        || row.typed > 0
            && is_clear(true, cut.end - cut.start, own.slots.end - left.n - 1)
            && is_clear(false, row.typed, left.n + 1 - own.slots.start);
    is_plain.then_some(answer)
}

/// Whether a space beside a character is sure to part two words. One can be inside a number: `2 million`, `$ 2`.
#[inline]
fn is_plain(c: char) -> bool {
    c.is_ascii() && !c.is_ascii_digit() && c != '$'
}

/// Whole words without a stop go before the ones that they replace.
#[inline]
fn replace_words(view: View, cut: Range<u32>, text: &str) -> Place {
    let mut new = text.chars();
    let first = new.next().filter(|_| !cut.is_empty())?;
    let [(old, start), (old_end, _)] = [cut.start, cut.end - 1].map(|at| view.slot_at(at));
    let ends = [view.history.char(old), view.history.char(old_end), first, new.next_back().unwrap_or(first)];
    let (mut left, mut right) = (view.chars_from(cut.start, false), view.chars_from(cut.end, true));
    let starts_word = left.next().is_none_or(|c| c == '\n' || c == ' ' && left.next().is_none_or(is_plain));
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
