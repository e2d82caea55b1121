//! A cut that takes older words, and leaves another run's equal ones in their place, holds those *twins*.
//!
//! Nobody can see which of two equal words a selection has. Otherwise `is not liable`, an agent's `responsible and not `
//! and a lawyer's cut of `not responsible and ` would become `is liable` when the agent is taken back.

use std::ops::Range;

use retract_prose::{is_letter, is_line_end, values};

use super::claim::{Claim, OpList};
use super::sight::{Sight, State, Touch, in_order};
use crate::change::Role;
use crate::checkout::{Form, MarkKind, Standing, Stretch};
use crate::local::{Aside, Op, Slot};

/// How much is read of a cut, in breaks, and of the words in it and beside it, in characters.
const MOST_BREAKS: u32 = 80;
const MOST_CHARS: usize = 200;

/// Some text as it is read away from a cut, or through it.
struct Words {
    slots: Vec<Slot>,
    chars: Vec<char>,
    /// Its values, and the signs that belong to none.
    tokens: Vec<Range<usize>>,
}

impl Words {
    fn new(sight: Sight, slots: impl Iterator<Item = Slot>, forward: bool) -> Self {
        let slots: Vec<Slot> = slots.take(MOST_CHARS).collect();
        let chars: Vec<char> = slots.iter().map(|&slot| sight.view.history.char(slot)).collect();
        let (len, text) = (chars.len(), if forward { chars.clone() } else { chars.iter().rev().copied().collect() });
        let (mut tokens, mut values, mut start) = (Vec::new(), values(&text).peekable(), 0);
        while start < len {
            let end = values.next_if(|value| value.start == start).map_or(start + 1, |value| value.end);
            tokens.extend(
                (!text[start].is_whitespace()).then(|| if forward { start..end } else { len - end..len - start }),
            );
            start = end;
        }
        tokens.sort_unstable_by_key(|token| token.start);
        Self { slots, chars, tokens }
    }

    fn spelt(&self) -> Vec<&[char]> {
        self.tokens.iter().map(|token| &self.chars[token.clone()]).collect()
    }

    /// The slots of some tokens, with the blanks before them, or if there are none with those after them.
    fn slots_of(&self, tokens: Range<usize>) -> &[Slot] {
        let start = if tokens.start == 0 { 0 } else { self.tokens[tokens.start].start };
        let next = self.tokens.get(tokens.end).map_or(self.slots.len(), |next| next.start);
        &self.slots[start..if start < self.tokens[tokens.start].start { self.tokens[tokens.end - 1].end } else { next }]
    }
}

/// The claims for the two sides of the cut at an edit, which has `written` a range.
pub(super) fn claims(sight: Sight, written: &Range<u32>) -> Vec<Claim> {
    let sides = [(written.start, false), (written.end, true)];
    sides.into_iter().filter_map(|(edge, forward)| claim(sight, written.start, edge, forward)).collect()
}

/// The claim for the words from `edge` on, beside the cut in the gap at `at`.
fn claim(sight: Sight, at: u32, edge: u32, forward: bool) -> Option<Claim> {
    let beside = || sight.shown_from(edge, forward).take_while(|&(c, ..)| !is_line_end(c)).map(|(_, slot, _)| slot);
    let is_blank = |slot: Slot| sight.view.history.char(slot).is_whitespace();
    let first = beside().take(MOST_CHARS).find(|&slot| !is_blank(slot))?;
    let is_run = |touch: &&Touch| touch.shows_it && sight.view.history.run(touch.run).opening.role != Role::Import;
    let touches = sight.touches(first, sight.marks_of(first));
    let theirs = *touches.iter().filter(is_run).max_by(|a, b| sight.view.history.by_age(&a.op, &b.op))?;
    let touch = |slot: Slot| sight.touch(slot, sight.marks_of(slot), theirs.run);

    // The gap is read from these words backwards.
    let from = if forward { sight.gap_end(at) } else { sight.gap_start(at) }?;
    let gap = sight.walk(from, !forward).take_while(|&(it, breaks)| !it.visible && breaks <= MOST_BREAKS);
    let gap: Vec<Stretch> = gap.map(|(it, _)| it).filter(|it| it.form == Form::Text).collect();
    let mut claim = Claim::new(Aside::Twin);
    let (time, is_cut) = (sight.turned_at(theirs.op), |it: &&Stretch| cut_at(sight, it.slots.first()).is_some());
    let older = gap.iter().filter(is_cut).filter(|it| touch(it.slots.first()).is_none());
    claim.replaces = older.clone().flat_map(|stretch| earlier_claims(sight, stretch)).collect();
    let older = older.flat_map(|it| in_order(it.slots, !forward)).take(MOST_CHARS);
    let older = older.filter(|&slot| sight.written_at(slot) < time && cut_at(sight, slot) >= Some(time));
    let older: Vec<Slot> = older.take_while(|&slot| !is_line_end(sight.view.history.char(slot))).collect();
    if older.is_empty() {
        return (!claim.replaces.is_empty()).then_some(claim);
    }

    let older = Words::new(sight, older.into_iter().rev(), forward);
    let goes = |slot: &Slot| is_blank(*slot) || touch(*slot).is_some_and(|touch| touch.shows_it);
    let left = Words::new(sight, beside().take_while(goes), forward);
    let beyond = || Words::new(sight, beside().skip(left.slots.len()), forward);
    let has = |shows_it: bool, state: fn(State) -> bool| {
        let is_such = |it: &&Stretch| touch(it.slots.first()).is_some_and(|touch| touch.shows_it == shows_it);
        gap.iter().filter(is_such).any(|it| state(sight.state(it)) && sight.chars(it.slots).any(is_letter))
    };
    let tokens = twins(&older.spelt(), &left.spelt(), beyond);
    let typed = sight.view.slice(at as usize..edge.max(at) as usize);
    let is_typed_back = |token: &[char]| typed.split_whitespace().any(|word| word.chars().eq(token.iter().copied()));
    if let Some(tokens) = tokens.filter(|tokens| !is_typed_back(older.spelt()[tokens.end - 1])) {
        let (old, new) = (older.slots_of(tokens.clone()), left.slots_of(0..tokens.len()));
        let in_text_order = |slots: &[Slot]| -> Vec<Slot> {
            if forward { slots.to_vec() } else { slots.iter().rev().copied().collect() }
        };
        if !has(false, |state| state == State::Returnable) {
            // The deleted words are kept too. That shows nothing, but the next key finds the claim by them.
            let all = in_text_order(&[old, new].concat());
            all.into_iter().for_each(|slot| claim.keep(sight, slot));
        } else if has(true, |state| state != State::Returnable) {
            // The twins would stand on the wrong side of the run's original, so the older words return with that.
            in_text_order(old).into_iter().for_each(|slot| claim.bring_back(sight, slot));
            claim.wait_for_turn(sight, theirs.op);
        }
    }
    Some(claim)
}

/// The last `older` tokens of a cut, if the first of those `left` of a run's text repeat them. Others' text goes on `beyond`.
/// That the two only begin alike says nothing, since sentences and the items of a list often do.
fn twins(older: &[&[char]], left: &[&[char]], beyond: impl FnOnce() -> Words) -> Option<Range<usize>> {
    let count = (1..=older.len().min(left.len())).rfind(|&count| older.ends_with(&left[..count]))?;
    (!beyond().spelt().starts_with(&left[..count])).then(|| older.len() - count..older.len())
}

/// When this run deleted a slot.
fn cut_at(sight: Sight, slot: Slot) -> Option<u32> {
    let is_edit = |op: &Op| sight.is_own(op.chain) && !sight.view.history.is_aside(*op);
    sight.markers(sight.marks_of(slot), slot.n, MarkKind::Delete).filter(is_edit).map(|op| sight.clock(op)).max()
}

/// This run's claims on twins of a stretch.
fn earlier_claims(sight: Sight, stretch: &Stretch) -> OpList {
    let keeps = sight.view.marks().of_kind(stretch.marks, stretch.slots.start, MarkKind::Keep);
    let own = keeps.filter(|&op| sight.is_own(op.chain) && sight.is_claim(op, Aside::Twin));
    own.filter(|&op| sight.view.standing(op) == Standing::InEffect || sight.awaited_by(op).is_some()).collect()
}
