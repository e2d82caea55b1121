//! Retype: a burst that adds up to less than its keystrokes takes itself back, and says again what it adds up to.
//!
//! Otherwise one backspace too many, typed again, would save an agent's word from the revert, and so would a slip
//! that was typed over it and erased.

use std::ops::Range;

use super::window::{Piece, State, Window};
use super::{Burst, LONGEST_WORD, Plan};
use crate::Document;
use crate::local::{Effect, Op, Ops, RunIx};
use crate::state::{MarkKind, OpSet, Standing, Stretch};
use crate::words::{inside_word, is_separator};

/// A longer deletion is restated only if it is typed again whole. Each restatement deletes the rest once more, which
/// can be afforded further at the pace of keys than at that of an agent's tokens.
const LONGEST_RESTATED_BY_KEY: u32 = 2_048;
const LONGEST_RESTATED: u32 = 256;
/// Words and spaces each count. Past these, a burst that goes on retyping is taken back only if it retypes everything.
const MOST_RESTATEMENTS: u32 = 8;

/// Whether typing `text`, or erasing so many of the burst's own characters, could call for a restatement.
#[inline]
pub(super) fn is_possible(burst: &Burst, erased: u32, text: &str) -> bool {
    if burst.deleted == 0 {
        return false;
    }
    // A revert can bring back what the burst erased, which may then be erased a second time.
    let left = (burst.typed + text.chars().count() as u32).saturating_sub(burst.erased + erased);
    let ends_first_word = || !burst.spaced && (text.contains(is_separator) || burst.echoes_with(text));
    let longest = if text.chars().nth(1).is_none() { LONGEST_RESTATED_BY_KEY } else { LONGEST_RESTATED };
    let affordable = burst.deleted <= longest && burst.restated < MOST_RESTATEMENTS;
    left == burst.deleted || (affordable && if left == 0 { burst.pins } else { ends_first_word() })
}

/// What the burst adds up to once `text` is typed at offset `at`, if that is less than it has claimed: its text is
/// gone, or starts with whole words of what it deleted.
pub(super) fn restate<'a>(window: &Window, at: u32, text: &str) -> Option<Plan<'a>> {
    let (burst, core) = (window.burst, window.core.clone());
    let (old, new) = (
        || window.spelled(core.clone(), State::Taken),
        || window.spelled(core.start..0, State::Typed).chain(text.chars()),
    );
    let shared = old().zip(new()).take_while(|(old, new)| old == new).map(|(old, _)| old);
    let words = shared.enumerate().filter(|(_, c)| is_separator(*c)).last().map_or(0, |(index, _)| index + 1);
    let typed = new().count();
    let ends_word = || old().take(typed).eq(new()) && !inside_word(new().rev(), old().skip(typed));
    let lead = if ends_word() { typed } else { words } as u32;
    // Text that someone wrote into the burst's own would be left without it, and no report could say why.
    let clock = |op| window.document.history.clock(op);
    let began = burst.set.ops.first().map(|ops| clock(Op { chain: ops.chain, seq: ops.start }));
    let older = |slot| Some(clock(window.document.history.writer(slot))) < began;
    let own = || window.pieces(core.clone()).filter(|piece| piece.stretch.written);
    let untouched = |piece: &Piece| {
        let mut markers = window.document.marks.iter(piece.stretch.marks).map(|mark| mark.op(piece.slots().start));
        markers.all(|op| burst.set.holds(op) || window.document.standing(op) == Standing::Absent)
    };
    let taken = || window.pieces(core.clone()).filter(|piece| piece.state == State::Taken);
    let whole = (lead > 0 || typed == 0)
        && taken().map(|piece| piece.slots().len()).sum::<u32>() == burst.deleted
        && own().map(|piece| piece.slots().len()).sum::<u32>() == burst.typed
        && window.spelled(0..core.end, State::Typed).next().is_none()
        && own().all(untouched);
    if !whole {
        return None;
    }
    if let Some(tail) = (lead as usize == typed && lead > 0).then(|| backspaces_behind(window, lead)).flatten() {
        let free = taken().flat_map(|piece| piece.slots().each()).take(typed).all(older)
            && nothing_leans_on(window.document, &tail);
        return free.then_some(Plan::Rewind(tail.ops));
    }
    let start = at - window.spelled(core.start..0, State::Typed).count() as u32;
    let free = taken().all(|piece| older(piece.slots().last())) && nothing_leans_on(window.document, &burst.set);
    let (range, text) = (start + lead..start + burst.deleted, new().skip(lead as usize).collect::<String>());
    free.then(|| {
        if range.is_empty() && text.is_empty() {
            Plan::Rewind(burst.set.ops.clone())
        } else {
            Plan::Restate { range, text }
        }
    })
}

/// The end of the burst, if it deleted just the first `lead` characters of all that is gone and then did all the typing.
/// Taking only that back costs a word, where restating would delete the rest again.
fn backspaces_behind(window: &Window, lead: u32) -> Option<OpSet> {
    let (burst, history) = (window.burst, &window.document.history);
    let taken = window.pieces(window.core.clone()).filter(|piece| piece.state == State::Taken);
    let slots = taken.flat_map(|piece| piece.slots().each().map(move |slot| (piece, slot.n))).take(lead as usize);
    let deleters = slots.flat_map(|(piece, n)| window.document.marks.of_kind(piece.stretch.marks, n, MarkKind::Delete));
    let from = deleters.filter(|&op| burst.set.holds(op)).map(|op| op.seq).min()?;
    let tail = OpSet::new(history, burst.set.ops.iter().map(|&ops| Ops { start: ops.start.max(from), ..ops }));
    let typed: u32 = tail.written.iter().map(|slots| slots.len()).sum();
    (burst.found_and_deleted_by(history, &tail.ops) == lead && typed == burst.typed).then_some(tail)
}

/// Whether, without some edits, what they deleted would show and what they covered or kept would stay as it is.
fn nothing_leans_on(document: &Document, edits: &OpSet) -> bool {
    let acts = |kind, op| !edits.holds(op) && document.acts(kind, op);
    let shows = |stretch: &Stretch| {
        document.marks.shows(stretch.marks, stretch.slots.start, stretch.writer == Standing::InEffect, acts)
    };
    let unchanged =
        |stretch: Stretch| document.marked_by(&stretch, MarkKind::Delete, edits) || shows(&stretch) == stretch.visible;
    let mut free = true;
    for ops in &edits.ops {
        free &= document.standings_of(*ops).all(|(standing, _)| standing == Standing::InEffect);
        document.history.chain(ops.chain).each_effect(ops.start..ops.end, |seq, effect| {
            free &= match effect {
                Effect::Delete(slots) => {
                    document.stretches_in(slots, edits).all(|stretch| stretch.written || shows(&stretch))
                }
                Effect::Cover(slots) | Effect::Keep(slots) => document.stretches_in(slots, edits).all(unchanged),
                Effect::Inherit(from) => {
                    document.standing(from) == Standing::InEffect || document.marks.heirs(from).len() > 1
                }
                _ => true,
            } && document.marks.heirs(Op { chain: ops.chain, seq }).is_empty();
        });
    }
    free
}

/// The word that the run just retyped, if typing `text` at `at` goes on from it: `60` retyped, on to `600`.
pub(super) fn carried_on(document: &Document, run: RunIx, at: u32, text: &str) -> Option<Range<u32>> {
    let withdrawn =
        |op: Op| document.history.chain(op.chain).run == run && document.standing(op) == Standing::Withdrawn;
    let reach = if text.starts_with(char::is_alphanumeric) { LONGEST_WORD as u32 } else { 0 };
    let mut len = 0;
    document.each_visible(at.saturating_sub(reach)..at, |slots| {
        let marks = document.tree.get(document.tree.find(slots.first())).marks();
        for slot in slots.each() {
            let retyped = document.marks.of_kind(marks, slot.n, MarkKind::Delete).any(withdrawn);
            len = if retyped && !is_separator(document.history.char(slot)) { len + 1 } else { 0 };
        }
    });
    (len > 0).then(|| at - len..at)
}
