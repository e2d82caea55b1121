//! Retype: a burst that adds up to nothing takes itself back.
//!
//! Otherwise one backspace too many, typed again, would save an agent's word from the revert.

use std::ops::Range;

use super::Burst;
use super::window::{State, Window};
use crate::Document;
use crate::local::{Effect, Slot};
use crate::state::{MarkKind, Standing};

/// Whether `text` finishes typing exactly what the burst deleted, and taking the burst back would show just that.
pub(super) fn retypes(window: &Window, text: &str) -> bool {
    let (burst, core) = (window.burst, window.core.clone());
    let spelled = |range, state| {
        window.pieces(range).filter(move |piece| piece.state == state).flat_map(|piece| window.chars(piece))
    };
    let gone = || spelled(core.clone(), State::Taken);
    let touched_by_others = || {
        let mut typed = window.pieces(core.clone()).filter(|piece| piece.stretch.written);
        typed.any(|piece| {
            let mut markers = window.document.marks.iter(piece.stretch.marks).map(|mark| mark.op(piece.slots().start));
            markers.any(|op| !burst.set.holds(op) && window.document.standing(op) != Standing::Absent)
        })
    };
    spelled(core.start..0, State::Typed).chain(text.chars()).eq(gone())
        && gone().count() == burst.deleted as usize
        && window
            .pieces(core.clone())
            .filter(|piece| piece.stretch.written)
            .map(|piece| piece.slots().len())
            .sum::<u32>()
            == burst.typed
        && !touched_by_others()
        && nothing_leans_on(window.document, burst)
}

/// Whether, without the burst, what it deleted would show and what it covered or kept would stay as it is.
fn nothing_leans_on(document: &Document, burst: &Burst) -> bool {
    let marks = |slot| document.tree.get(document.tree.find(slot)).marks();
    let shows =
        |slot: Slot| document.shows_if(slot, marks(slot), |kind, op| !burst.set.holds(op) && document.acts(kind, op));
    let deleted =
        |slot: Slot| document.marks.of_kind(marks(slot), slot.n, MarkKind::Delete).any(|op| burst.set.holds(op));
    let unchanged = |slot: Slot| deleted(slot) || shows(slot) == document.tree.get(document.tree.find(slot)).visible();
    let mut free = true;
    for ops in &burst.set.ops {
        free &= document.standings_of(*ops).all(|(standing, _)| standing == Standing::InEffect);
        document.history.chain(ops.chain).each_effect(ops.start..ops.end, |seq, effect| {
            free &= match effect {
                Effect::Delete(slots) => slots.each().all(|slot| burst.set.wrote(slot) || shows(slot)),
                Effect::Cover(slots) | Effect::Keep(slots) => slots.each().all(unchanged),
                Effect::Inherit(from) => {
                    document.standing(from) == Standing::InEffect || document.marks.heirs(from).len() > 1
                }
                _ => true,
            } && document.marks.heirs(crate::local::Op { chain: ops.chain, seq }).is_empty();
        });
    }
    free
}

/// The text that the burst just retyped, if typing `text` at `at` goes on from it: `60` retyped, on to `600`.
pub(super) fn carried_on(document: &Document, burst: &Burst, at: u32, text: &str) -> Option<Range<u32>> {
    let range = at.checked_sub(burst.deleted)?..at;
    let mut same = text.starts_with(char::is_alphanumeric);
    document.each_visible(if same { range.clone() } else { 0..0 }, |slots| {
        let marks = document.tree.get(document.tree.find(slots.first())).marks();
        same &= slots
            .each()
            .all(|slot| document.marks.of_kind(marks, slot.n, MarkKind::Delete).any(|op| burst.set.holds(op)));
    });
    same.then_some(range)
}
