//! Most keys only carry on a word, or erase a slip. Those can change no claim and no soft space, and skip the rules.

use retract_prose::{VALUE_CONTEXT, is_letter, is_line_end, joins};
use smallvec::SmallVec;

use super::bearing::beside;
use super::drafts::{Drafts, Watched};
use super::gaps::origins_after;
use super::place::is_repeat;
use super::replacement::parts_items;
use super::retyping::Retyping;
use super::sight::{NOBODY, Sight, State, in_order};
use crate::Splice;
use crate::checkout::{Form, MarkKind, Point, Stretch, View, takes_space_after, would_touch};
use crate::history::Path;
use crate::local::{Aside, Effect, Op, Operation, Slot, Slots};

/// Longer text is pasted or streamed, in bytes.
const LONGEST_KEY: usize = 16;
/// Hidden text is taken to be typed back only while the typing is at most this much longer, or when a sentence ends.
const TYPED_BACK_SLACK: u32 = 24;
const LONGEST_TYPED_BACK: u32 = 200;
/// How much hidden text after the caret is looked at.
const MOST_BREAKS: u32 = 32;
/// An edit seldom has more asides than this.
const MOST_ASIDES: usize = 6;

/// Ending a sentence or a line can make it one that was typed back, or that belongs elsewhere among hidden text.
#[inline(always)]
fn ends_sentence(c: char) -> bool {
    matches!(c, '.' | '!' | '?') || is_line_end(c)
}

/// The one operation for a splice, if it cannot bear on any other run's text. That depends on the history alone.
///
/// `is_next` says that the base is the run's last change and nothing more.
#[inline]
pub(crate) fn plain_keystroke<'a>(
    view: View,
    path: &Path,
    is_next: bool,
    splice: &Splice<'a>,
) -> Option<Operation<'a>> {
    let (watched, at, text) = (Watched::default(), splice.at as u32, splice.insert);
    let sight = Sight::of(view, path.run).with(Drafts::Watched(&watched));
    if splice.delete != usize::from(text.is_empty()) || text.len() > LONGEST_KEY || super::cuts::can_move(text) {
        return None;
    }
    let (left, point) = view.slot_at(at.checked_sub(1)?);
    let (chain, mut operation) =
        (view.history.chain(left.chain), Operation { continues: true, ..Operation::default() });
    let point = Point { n: point.n + 1, ..point };
    // The key before this one wrote `left`, and found nothing near it that further typing could bear on.
    let was_calm = is_next
        && left.n + 1 == path.n
        && path.prev.is_some_and(|prev| view.history.writer(left) == prev && chain.continues(prev.seq));
    let carries_word = chain.char(left.n).is_alphabetic() && text.chars().all(char::is_alphabetic);
    let ends_alike = || text.chars().next_back().map(takes_space_after) == Some(takes_space_after(chain.char(left.n)));
    if !(was_calm && carries_word && ends_alike()) {
        (!super::turns::is_beside_line_end(sight, splice)).then_some(())?;
        (text != "\n" || super::late_turns::typed_after_absent(sight, at).is_none()).then_some(())?;
        let caret = Caret { sight, path, at, left, point, text };
        match (is_next && text.is_empty()).then(|| caret.erases_on()).flatten() {
            Some(slot) => operation.delete(slot.into()),
            None => caret.judge(was_calm, &mut operation)?,
        }
        (!caret.stirs_soft_space()).then_some(())?;
        let key = text.chars().next().filter(|c| c.len_utf8() == text.len() && is_letter(chain.char(left.n)));
        if let Some(retyping) = key.zip(path.prev).and_then(|(key, last)| Retyping::up_to(sight, last, Some(key))) {
            (!retyping.is_complete()).then_some(())?;
            operation.continues = false;
        }
    }
    if !text.is_empty() {
        (operation.text, operation.origins) = (text.into(), origins_after(view, Some(left), false));
    }
    Some(operation)
}

/// Where a key types `text`, or if that is empty, erases the next character.
struct Caret<'a> {
    sight: Sight<'a>,
    path: &'a Path,
    at: u32,
    left: Slot,
    /// Just after `left`.
    point: Point,
    text: &'a str,
}

/// The characters that show on one side of the caret, nearest first, as far as they can have a say in a value there.
#[derive(Default)]
struct Side {
    chars: SmallVec<[char; 32]>,
    /// How many of the nearest are this run's alone.
    own: usize,
    first: Option<Slot>,
}

impl Caret<'_> {
    /// Whether a soft space could come or go with the key. It would then need a pin.
    fn stirs_soft_space(&self) -> bool {
        let (view, erased) = (self.sight.view, usize::from(self.text.is_empty()));
        let ahead: SmallVec<[_; 2]> = self.sight.shown_from(self.at, true).take(1 + erased).collect();
        let left = view.stretch_before(self.point, NOBODY);
        if ahead.iter().map(|(.., stretch)| stretch).chain(&left).any(|stretch| stretch.form == Form::Ready) {
            return true;
        }
        let last = self.text.chars().next_back().unwrap_or_else(|| view.history.char(self.left));
        let has_ready = |slot: Slot| {
            let Point { at, n } = view.point_after(slot);
            n == view.fragment(at).slots.end && view.first_ready(at).is_some()
        };
        ahead.get(erased).is_some_and(|&(right, ..)| would_touch(last, right))
            && (has_ready(self.left) || ahead[..erased].iter().any(|&(_, slot, _)| has_ready(slot)))
    }

    /// The slot that a backspace erases, if the one before it took the next letter and the word is claimed already.
    fn erases_on(&self) -> Option<Slot> {
        let (sight, view, history) = (self.sight, self.sight.view, self.sight.view.history);
        let [letters, erased] = [view.stretch_before(self.point, NOBODY)?, view.stretch_after(self.point, NOBODY)?];
        let slot = erased.slots.first();
        let next = view.stretch_after(Point { n: slot.n + 1, ..erased.start() }, NOBODY)?;
        let row = [self.left, slot, next.slots.first()];
        let is_word = erased.visible
            && row.windows(2).all(|pair| history.follows(Slots::from(pair[0]), pair[1].into()))
            && row.iter().all(|&slot| history.char(slot).is_alphabetic());
        let claim = |stretch: &Stretch| {
            let mut claims = sight.own_claims(stretch.marks).filter(|&op| sight.is_claim(op, Aside::Value));
            claims.next().filter(|_| claims.next().is_none())
        };
        let claim_here = is_word.then(|| claim(&letters))?.filter(|&op| claim(&erased) == Some(op))?;
        let last = self.last_edit();
        let went_last = sight.markers(next.marks, next.slots.start, MarkKind::Delete).any(|op| Some(op) == last);
        (went_last && claim(&next) == Some(claim_here)).then_some(slot)
    }

    fn last_edit(&self) -> Option<Op> {
        let history = self.sight.view.history;
        let ops = std::iter::successors(self.path.prev, |&op| history.prev(op));
        ops.take(MOST_ASIDES).find(|&op| !history.is_aside(op))
    }

    /// Whether the last edit has left a space that may turn soft, which this key may make needless.
    fn has_just_softened(&self) -> bool {
        let history = self.sight.view.history;
        let ops = std::iter::successors(self.path.prev, |&op| history.prev(op)).take(MOST_ASIDES);
        ops.take_while(|&op| history.is_aside(op)).any(|op| history.softens(op))
    }

    /// `None` unless the key is plain. Otherwise it adds the erasure, and says whether more letters will be plain too.
    fn judge(&self, was_calm: bool, operation: &mut Operation) -> Option<()> {
        let (left, right, erases) = (self.side(false)?, self.side(true)?, self.text.is_empty());
        if left.own == 0 || (erases && right.own == 0) || self.has_just_softened() {
            return None;
        }
        if self.text.contains(char::is_whitespace) && self.sight.types_claimed_word(self.path.prev?) {
            return None;
        }
        let typed: SmallVec<[char; LONGEST_KEY]> = self.text.chars().collect();
        let (key, skipped) = if erases { (&right.chars[..1], 1) } else { (&typed[..], 0) };
        let ahead = &right.chars[skipped..];
        let spell = |key: &[char]| -> SmallVec<[char; 64]> {
            left.chars.iter().rev().chain(key).chain(ahead).copied().collect()
        };
        let (without, with, caret) = (spell(&[]), spell(key), left.chars.len());
        let joint = |text: &[char], at: usize| {
            (joins(&text[..at], &text[at..]), at > 0 && at < text.len() && would_touch(text[at - 1], text[at]))
        };
        let differs = |at: usize| joint(&without, at) != joint(&with, at + if at < caret { 0 } else { key.len() });
        // Only a number ties characters together at a distance.
        let has_number = with.iter().any(|c| c.is_numeric());
        let reach = if has_number { VALUE_CONTEXT } else { 1 };
        let (first_own, last_own) = (caret - left.own, caret + right.own - skipped);
        let mut others = (caret.saturating_sub(reach)..=first_own).chain(last_own..=caret + reach);
        if others.any(|at| at > 0 && at < without.len() && differs(at)) {
            return None;
        }
        // The first word of a line may need a soft space before the line end that follows it.
        if is_line_end(left.chars[0]) && last_own == caret && !ahead.is_empty() {
            return None;
        }
        let changes_value = (first_own > 0 && (first_own..caret).all(|at| joint(&with, at).0))
            || (last_own < without.len() && (caret..=last_own).all(|at| joint(&without, at).0));
        let writer = self.sight.view.history.writer(self.left);
        let is_latest = !erases && self.last_edit() == Some(writer);
        if changes_value && !is_latest {
            return None;
        }
        // Nothing near the start of the typing was left to watch when the character before the caret was typed.
        let is_settled = self.sight.view.history.chain(writer.chain).continues(writer.seq);
        // A sentence takes two words, and its stop may be there already, or turn out to be a decimal point.
        let begins_word = left.chars[0] == ' ' && ahead[..last_own - caret].iter().any(|&c| ends_sentence(c));
        let goes_on = left.chars[0] == '.' && is_letter(key[0]);
        let ends_sentence = (begins_word && !is_settled) || goes_on || key.iter().any(|&c| ends_sentence(c));
        let parts = erases && !is_letter(key[0]);
        let bearing = Bearing { is_latest, changes_value, rejoins: differs(caret), parts, ends_sentence };
        if !was_calm || ends_sentence || bearing.rejoins {
            let hidden = self.hidden(bearing)?;
            let is_far = is_settled && !ends_sentence && (hidden.len == 0 || was_calm);
            if !is_far || bearing.rejoins || changes_value {
                let ends = (is_latest || erases).then_some([&without[..caret], &with[..caret + key.len()]]);
                operation.continues = !self.watch(hidden, bearing, ends, is_far)? || erases;
            }
        }
        operation.effects.extend(right.first.filter(|_| erases).map(|slot| Effect::Delete(slot.into())));
        // The next letter may make a scale word.
        operation.continues &= erases || !has_number || (first_own == 0 && last_own == without.len());
        Some(())
    }

    /// `None` if a soft space shows there.
    #[inline(always)]
    fn side(&self, forward: bool) -> Option<Side> {
        let (sight, mut side, mut blanks) = (self.sight, Side::default(), 0);
        for stretch in sight.shown_stretches(Some(self.point), self.at, forward) {
            (stretch.form == Form::Text).then_some(())?;
            let chain = sight.view.history.chain(stretch.slots.chain);
            let is_own = chain.run == sight.run && sight.is_unmarked(stretch.marks, stretch.slots.start);
            for slot in in_order(stretch.slots, forward) {
                let c = chain.char(slot.n);
                side.own += usize::from(is_own && side.own == side.chars.len());
                side.first.get_or_insert(slot);
                side.chars.push(c);
                let is_past_word = blanks > 0 && side.chars.len() > 2 && c.is_alphabetic() && !forward;
                if side.chars.len() > VALUE_CONTEXT + 2 || is_past_word {
                    return Some(side);
                }
                blanks += u32::from(c.is_whitespace());
            }
        }
        Some(side)
    }

    /// The text after the caret that could return, unless the hidden slots there need judging.
    fn hidden(&self, Bearing { is_latest, changes_value, rejoins, parts, .. }: Bearing) -> Option<Hidden> {
        let (sight, erased) = (self.sight, u32::from(self.text.is_empty()));
        let (mut passed, mut past_space, mut hidden) = (0, false, Hidden::default());
        let begins_word = erased == 0 && !is_latest && sight.view.history.char(self.left).is_whitespace();
        for (stretch, breaks, goes_on) in sight.walk_on(self.point, true) {
            passed += if stretch.visible { stretch.slots.len() } else { 0 };
            let is_gap = || {
                let mut ahead = sight.chars(stretch.slots).rev().take((passed - erased) as usize);
                ahead.all(|c| c == ' ' || parts_items(c))
            };
            match sight.state(&stretch) {
                // Words that were deleted with the space or the comma after them may be typed back before that.
                _ if stretch.visible && (erased + 1..=erased + 2).contains(&passed) && is_gap() => past_space = true,
                State::Returnable if past_space && breaks <= MOST_BREAKS => hidden.add(sight, &stretch, goes_on, true),
                _ if past_space && (stretch.visible || breaks > MOST_BREAKS) => break,
                _ if past_space => {}
                _ if passed > erased => break,
                _ if stretch.visible => {}
                _ if breaks > MOST_BREAKS && rejoins => return None,
                _ if breaks > MOST_BREAKS => break,
                _ if stretch.form == Form::Marker && !is_latest => return None,
                // A new word goes after the one that it takes the place of.
                State::Dead if begins_word && stretch.form == Form::Text => return None,
                State::Dead if stretch.form == Form::Text => {}
                _ if rejoins => return None,
                State::Taken if changes_value => return None,
                State::Taken if erased == 0 && is_repeat(sight, self.left, stretch.slots.first()) => return None,
                State::Taken if erased == 0 && !is_latest && !goes_on => {
                    (sight.deleted_at(&stretch) <= Some(sight.written_at(self.left))).then_some(())?;
                }
                State::Returnable if (!is_latest && erased == 0) || parts => return None,
                State::Returnable => hidden.add(sight, &stretch, goes_on, true),
                _ => {}
            }
        }
        Some(hidden)
    }

    /// Looks at the start of the typing. `None` if the key may begin its first word, mend or move a word, or type hidden
    /// text back. Otherwise whether a later one may. `ends` is the text without the key and with it, if that ends the typing.
    /// If the start `is_far`, only the last word is looked at.
    fn watch(&self, mut hidden: Hidden, key: Bearing, ends: Option<[&[char]; 2]>, is_far: bool) -> Option<bool> {
        let (sight, mut own, mut letters, mut has_taken, mut is_one_word) = (self.sight, 0, 0, false, true);
        for (stretch, state, goes_on) in
            beside(sight, self.at, false, (LONGEST_TYPED_BACK + TYPED_BACK_SLACK, usize::MAX))
        {
            match state {
                // What it wrote before the text went is not that text typed back.
                State::Own
                    if !goes_on && !key.changes_value && hidden.went_after(sight.written_at(stretch.slots.last())) =>
                {
                    letters += usize::from(!has_taken);
                    break;
                }
                State::Own => {
                    own += stretch.slots.len();
                    letters += sight.chars(stretch.slots).filter(|&c| is_letter(c) && !has_taken).take(2).count();
                    is_one_word = is_one_word && !sight.chars(stretch.slots).any(char::is_whitespace);
                    if is_far && !is_one_word {
                        return Some(false);
                    }
                }
                State::Returnable | State::Taken if is_one_word && key.rejoins => return None,
                State::Taken if is_one_word && key.changes_value => return None,
                State::Returnable => hidden.add(sight, &stretch, goes_on, false),
                State::Taken => has_taken = true,
                _ => {}
            }
        }
        let is_watched = hidden.len > 0 && own <= hidden.len.min(LONGEST_TYPED_BACK) + TYPED_BACK_SLACK;
        let may_flip = is_watched && ends.is_none_or(|ends| ends.iter().any(|typed| hidden.ends_like(typed)));
        let is_first = letters == 0 && (has_taken || hidden.len > 0);
        (!(may_flip || is_first || (key.ends_sentence && hidden.len > 0))).then_some(is_watched)
    }
}

/// What a key does to the text that shows.
#[derive(Clone, Copy)]
struct Bearing {
    /// It follows the run's last edit.
    is_latest: bool,
    /// It is in a value that has another run's characters.
    changes_value: bool,
    /// It changes whether the next character touches the one before it.
    rejoins: bool,
    /// It erases a separator.
    parts: bool,
    ends_sentence: bool,
}

/// The text beside the typing that could return.
#[derive(Default)]
struct Hidden {
    len: u32,
    /// When the start of each piece was deleted, and its last characters, last first.
    pieces: SmallVec<[(u32, SmallVec<[char; VALUE_CONTEXT]>); 4]>,
}

impl Hidden {
    fn add(&mut self, sight: Sight, stretch: &Stretch, goes_on: bool, forward: bool) {
        let (went, chars) = (sight.deleted_at(stretch).unwrap_or(0), sight.chars(stretch.slots).rev());
        self.len += stretch.slots.len();
        let piece = match goes_on.then(|| self.pieces.pop()).flatten() {
            None => (went, chars.take(VALUE_CONTEXT).collect()),
            Some((first_went, start)) if forward => (first_went, chars.chain(start).take(VALUE_CONTEXT).collect()),
            Some((_, end)) => (went, end.into_iter().chain(chars).take(VALUE_CONTEXT).collect()),
        };
        self.pieces.push(piece);
    }

    /// Whether there is some, and all of it was deleted after a time.
    fn went_after(&self, time: u32) -> bool {
        self.len > 0 && self.pieces.iter().all(|&(went, _)| time < went)
    }

    /// Whether a text's last word may be the last word of some of this.
    fn ends_like(&self, text: &[char]) -> bool {
        let last = last_letters(text.iter().rev().copied());
        let mut tails = self.pieces.iter().map(|(_, end)| last_letters(end.iter().copied()));
        tails.any(|tail| !tail.is_empty() && last.starts_with(&tail))
    }
}

fn last_letters(backwards: impl Iterator<Item = char>) -> SmallVec<[char; 3]> {
    backwards.take(VALUE_CONTEXT).skip_while(|&c| !is_letter(c)).take_while(|&c| is_letter(c)).take(3).collect()
}
