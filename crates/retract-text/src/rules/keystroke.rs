//! Most keys go on typing, or erase a slip, in the middle of a run's own words. Those need no claim and no window.

use retract_prose::{is_letter, is_line_end};

use super::gaps::origins_after;
use super::replacement::beside;
use super::sight::{LONGEST_WORD, Sight, State};
use crate::Splice;
use crate::checkout::{Form, Stretch, View, would_touch};
use crate::history::Path;
use crate::local::{Effect, Operation, Slot};

/// Hidden text is taken to be typed back only while the typing is at most this much longer, or when a sentence ends.
const TYPED_BACK_SLACK: u32 = 24;
const LONGEST_TYPED_BACK: u32 = 200;

/// Such a character ties nothing to the words around it.
#[inline(always)]
fn is_plain(c: char) -> bool {
    c.is_alphabetic()
        || matches!(c, ' ' | ',' | '.' | ';' | ':' | '(' | ')' | '"' | '“' | '”' | '\'' | '’' | '-' | '?' | '!')
}

/// The one operation for a splice, if it cannot bear on any other run's text. That depends on the history alone.
#[inline]
pub(crate) fn plain_keystroke<'a>(view: View, path: &Path, splice: &Splice<'a>) -> Option<Operation<'a>> {
    let (sight, at, text) = (Sight { view, run: path.run }, splice.at as u32, splice.insert);
    if (splice.delete, text.is_empty()) != (0, false) && (splice.delete, text.is_empty()) != (1, true)
        || !text.chars().all(is_plain)
        || super::cuts::can_move(text)
    {
        return None;
    }
    let mut before = sight.shown_from(at, false);
    let (left_char, left, stretch) = before.next()?;
    let is_own = |slot: Slot, stretch: &Stretch| {
        sight.is_own(slot.chain) && stretch.form == Form::Text && sight.is_unmarked(stretch.marks, slot.n)
    };
    if !is_own(left, &stretch) || !is_plain(left_char) {
        return None;
    }
    // The word so far must be this run's alone, and no number before it can take it for a scale word.
    let mut last = left_char;
    for (c, slot, stretch) in before.take(LONGEST_WORD) {
        let own = is_own(slot, &stretch);
        match last {
            ' ' if own || is_plain(c) || c.is_whitespace() => break,
            _ if is_line_end(c) => break,
            _ if last != ' ' && (own || c == ' ') => last = c,
            _ => return None,
        }
    }
    let (mut after, mut operation) =
        (sight.shown_from(at, true), Operation { continues: true, ..Operation::default() });
    let mut parts = false;
    if splice.delete == 1 {
        let (c, slot, stretch) = after.next()?;
        parts = !is_letter(c);
        (is_own(slot, &stretch) && is_plain(c)).then(|| operation.effects.push(Effect::Delete(slot.into())))?;
    }
    let mut right = None;
    for (c, slot, stretch) in after.take(LONGEST_WORD) {
        right.get_or_insert(c);
        match c {
            _ if stretch.form != Form::Text => return None,
            ' ' | '\n' | '\r' | ',' | '.' | ';' | ':' | ')' | '"' | '”' => break,
            _ if is_own(slot, &stretch) && is_plain(c) => {}
            _ => return None,
        }
    }
    let touches = right.is_some_and(|right| {
        would_touch(text.chars().next_back().unwrap_or(left_char), right) || would_touch(left_char, right)
    });
    let is_newest = left.n + 1 == path.n && left.chain == path.chain;
    if !is_calm(sight, (at, splice.delete as u32), (left, is_newest), (text, touches, parts)) {
        return None;
    }
    if !text.is_empty() {
        (operation.text, operation.origins) = (text.into(), origins_after(view, Some(left), false));
    }
    Some(operation)
}

/// Whether the hidden slots at the caret and at the start of the typing need no judging.
#[inline]
fn is_calm(
    sight: Sight,
    (at, erased): (u32, u32),
    (left, is_newest): (Slot, bool),
    (text, touches, parts): (&str, bool, bool),
) -> bool {
    const MOST_BREAKS: u32 = 16;
    let (history, mut hidden) = (sight.view.history, 0);
    let (mut passed, mut past_space) = (0, false);
    let mut hidden_at = None;
    let mut count = |stretch: &Stretch| {
        hidden += stretch.slots.len();
        hidden_at = Some(hidden_at.unwrap_or(u32::MAX).min(sight.deleted_at(stretch).unwrap_or(0)));
    };
    for (stretch, breaks) in sight.walk(sight.view.point_after(left), true) {
        passed += if stretch.visible { stretch.slots.len() } else { 0 };
        match sight.state(&stretch) {
            // Words that were deleted with the space after them may be typed back before that space.
            State::Returnable if past_space && breaks <= MOST_BREAKS => count(&stretch),
            _ if past_space && (stretch.visible || breaks > MOST_BREAKS) => break,
            _ if past_space => {}
            _ if passed == erased + 1 && history.char(stretch.slots.last()) == ' ' => past_space = true,
            _ if passed > erased => break,
            _ if breaks > MOST_BREAKS && touches => return false,
            _ if breaks > MOST_BREAKS => break,
            _ if stretch.form == Form::Marker && !is_newest => return false,
            _ if stretch.form != Form::Text && touches => return false,
            State::Taken if erased == 0 && sight.deleted_at(&stretch) > Some(sight.written_at(left)) => return false,
            State::Returnable if (!is_newest && erased == 0) || parts => return false,
            State::Returnable => count(&stretch),
            _ => {}
        }
    }
    let writer = history.writer(left);
    let ends_sentence = text.contains(['.', '!', '?']);
    if history.chain(writer.chain).continues(writer.seq) && !ends_sentence && (hidden == 0 || is_newest) {
        return true;
    }
    let (mut own, mut letters, mut has_taken) = (0, 0, false);
    let most_own = LONGEST_TYPED_BACK + TYPED_BACK_SLACK;
    for (stretch, state) in beside(sight, at, false, most_own) {
        match state {
            // What it wrote before the text went is not that text typed back.
            State::Own if Some(sight.written_at(stretch.slots.last())) < hidden_at => {
                letters += 1;
                break;
            }
            State::Own => {
                own += stretch.slots.len();
                letters += sight.chars(stretch.slots).filter(|&c| is_letter(c)).take(2).count();
            }
            State::Returnable => hidden += stretch.slots.len(),
            State::Taken => has_taken = true,
            _ => {}
        }
    }
    let may_be_typed_back = hidden > 0 && (ends_sentence || own <= hidden.min(LONGEST_TYPED_BACK) + TYPED_BACK_SLACK);
    !may_be_typed_back && (letters > 0 || !has_taken)
}
