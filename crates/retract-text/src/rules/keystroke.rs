//! Most keys go on typing, or erase a slip, in the middle of a run's own words. Those need no claim and no window.

use retract_prose::{is_letter, is_line_end};

use super::gaps::origins_after;
use super::replacement::beside;
use super::sight::{LONGEST_WORD, NOBODY, Sight, State, in_order};
use crate::Splice;
use crate::checkout::{Form, MarkKind, Point, Stretch, View, takes_space_before};
use crate::history::Path;
use crate::local::{Aside, Effect, Op, Operation, Slot};

/// Longer text is pasted or streamed, in bytes.
const LONGEST_KEY: usize = 16;
/// Hidden text is taken to be typed back only while the typing is at most this much longer, or when a sentence ends.
const TYPED_BACK_SLACK: u32 = 24;
const LONGEST_TYPED_BACK: u32 = 200;

/// Such a character ties nothing to the words around it.
#[inline(always)]
fn is_plain(c: char) -> bool {
    c.is_alphabetic()
        || matches!(c, ' ' | ',' | '.' | ';' | ':' | '(' | ')' | '"' | '“' | '”' | '\'' | '’' | '-' | '?' | '!')
}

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
    let (sight, at, text) = (Sight { view, run: path.run }, splice.at as u32, splice.insert);
    if splice.delete != usize::from(text.is_empty()) || text.len() > LONGEST_KEY || super::cuts::can_move(text) {
        return None;
    }
    let (left, point) = view.slot_at(at.checked_sub(1)?);
    let (chain, mut operation) =
        (view.history.chain(left.chain), Operation { continues: true, ..Operation::default() });
    let is_newest = left.n + 1 == path.n && left.chain == path.chain;
    let is_simple = text.chars().all(is_plain) && is_plain(chain.char(left.n));
    // Nothing has changed since the key before was found calm, and this one only carries it on.
    let goes_on = is_next && is_newest && is_simple && !text.is_empty() && !text.contains(ends_sentence);
    if !(goes_on && chain.writer(left.n) + 1 == path.seq && chain.continues(path.seq - 1)) {
        let caret = Caret { sight, at, left, point: Point { n: point.n + 1, ..point }, is_newest, text };
        let erased = (is_next && text.is_empty()).then(|| caret.erases_on(path)).flatten();
        operation
            .effects
            .extend(erased.map(Some).or_else(|| caret.judge(is_simple))?.map(|slot| Effect::Delete(slot.into())));
    }
    if !text.is_empty() {
        (operation.text, operation.origins) = (text.into(), origins_after(view, Some(left), false));
    }
    Some(operation)
}

/// Where a key types `text`, or if that is empty, erases the next character.
struct Caret<'a> {
    sight: Sight<'a>,
    at: u32,
    left: Slot,
    /// Just after `left`.
    point: Point,
    is_newest: bool,
    text: &'a str,
}

impl Caret<'_> {
    /// The slot that a backspace erases, if the one before it took the next letter and the word is claimed already.
    fn erases_on(&self, path: &Path) -> Option<Slot> {
        let (sight, view) = (self.sight, self.sight.view);
        let [letters, erased] = [view.stretch_before(self.point, NOBODY)?, view.stretch_after(self.point, NOBODY)?];
        let (slot, chain) = (erased.slots.first(), view.history.chain(self.left.chain));
        let follows = slot.chain == self.left.chain && slot.n == self.left.n + 1 && slot.n + 1 < chain.next_char();
        let is_word = follows && erased.visible && (self.left.n..slot.n + 2).all(|n| chain.char(n).is_alphabetic());
        let claim = |stretch: &Stretch| {
            let mut claims = sight.own_claims(stretch.marks);
            claims.next().filter(|&op| sight.is_claim(op, Aside::Value) && claims.next().is_none())
        };
        let claim_here = claim(&letters).filter(|&op| is_word && claim(&erased) == Some(op))?;
        let next = view.stretch_after(Point { n: slot.n + 1, ..erased.start() }, NOBODY)?;
        let is_last = |op: Op| op.chain == path.chain && (op.seq + 1 == path.seq || op.seq + 1 == claim_here.seq);
        let went_last = sight.markers(next.marks, next.slots.start, MarkKind::Delete).any(is_last);
        (went_last && next.slots.first() == Slot { n: slot.n + 1, ..slot } && claim(&next) == Some(claim_here))
            .then_some(slot)
    }

    /// `None` unless the key is plain. Otherwise the slot that it erases, if any.
    fn judge(&self, mut is_simple: bool) -> Option<Option<Slot>> {
        let (mut erased, mut right, mut blanks) = (None, None, 0);
        self.read(true, |c, slot, is_own| {
            if self.text.is_empty() && erased.is_none() {
                (erased, is_simple) = (Some((slot, c)), is_simple && is_plain(c));
                return (!is_own).then_some(false);
            }
            // The first word of a line may need a soft space before the line end that follows it.
            if right.replace(right.unwrap_or(c)).is_none()
                && !is_own
                && is_line_end(self.sight.view.history.char(self.left))
            {
                return Some(false);
            }
            blanks += u32::from(c == ' ');
            let ends_word = matches!(c, ' ' | ',' | '.' | ';' | ':' | ')' | '"' | '”');
            is_simple &= ends_word || is_plain(c) || is_line_end(c);
            let is_enough = is_line_end(c) || if is_simple { ends_word } else { blanks == 2 };
            (is_enough || !is_own).then_some(is_enough)
        })?;
        // The word so far must be this run's alone, and no number before it can take it for a scale word.
        let (mut last, mut blanks) = (None, 0);
        self.read(false, |c, _, is_own| {
            blanks += u32::from(c == ' ');
            match last.replace(c) {
                None if !is_own => Some(false),
                _ if is_line_end(c) => Some(true),
                Some(' ') if is_simple => Some(is_own || is_plain(c) || c.is_whitespace()),
                _ if !is_simple && blanks == 3 => Some(true),
                _ => (!(is_own || is_simple && c == ' ')).then_some(false),
            }
        })?;
        let parts = erased.is_some_and(|(_, c)| !is_letter(c));
        self.is_calm(right.is_some_and(takes_space_before), parts).then_some(erased.map(|(slot, _)| slot))
    }

    /// Shows `decide` the characters on one side, each with whether it is this run's alone, until it says yes or no.
    #[inline(always)]
    fn read(&self, forward: bool, mut decide: impl FnMut(char, Slot, bool) -> Option<bool>) -> Option<()> {
        let (sight, mut left) = (self.sight, LONGEST_WORD);
        for stretch in sight.shown_stretches(Some(self.point), self.at, forward) {
            (stretch.form == Form::Text).then_some(())?;
            let chain = sight.view.history.chain(stretch.slots.chain);
            let is_own = chain.run == sight.run && sight.is_unmarked(stretch.marks, stretch.slots.start);
            for slot in in_order(stretch.slots, forward) {
                left -= 1;
                if let Some(verdict) = decide(chain.char(slot.n), slot, is_own).or((left == 0).then_some(true)) {
                    return verdict.then_some(());
                }
            }
        }
        Some(())
    }

    /// Whether the hidden slots at the caret and at the start of the typing need no judging. The next character
    /// `touches` any word before it, and the key `parts` words if it erases a separator.
    fn is_calm(&self, touches: bool, parts: bool) -> bool {
        let &Self { sight, at, left, is_newest, text, .. } = self;
        let erased = u32::from(text.is_empty());
        const MOST_BREAKS: u32 = 16;
        let (history, mut hidden) = (sight.view.history, 0);
        let (mut passed, mut past_space) = (0, false);
        let mut hidden_at = None;
        let mut count = |stretch: &Stretch| {
            hidden += stretch.slots.len();
            hidden_at = Some(hidden_at.unwrap_or(u32::MAX).min(sight.deleted_at(stretch).unwrap_or(0)));
        };
        for (stretch, breaks) in sight.walk(self.point, true) {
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
                State::Taken if erased == 0 && sight.deleted_at(&stretch) > Some(sight.written_at(left)) => {
                    return false;
                }
                State::Returnable if (!is_newest && erased == 0) || parts => return false,
                State::Returnable => count(&stretch),
                _ => {}
            }
        }
        let writer = history.writer(left);
        let ends_sentence = text.contains(ends_sentence);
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
        let may_be_typed_back =
            hidden > 0 && (ends_sentence || own <= hidden.min(LONGEST_TYPED_BACK) + TYPED_BACK_SLACK);
        !may_be_typed_back && (letters > 0 || !has_taken)
    }
}
