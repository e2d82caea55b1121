//! Place: where new text goes among the hidden slots between two visible ones.
//!
//! A replacement follows what it replaces, and nothing is typed between the two. Otherwise `30`, an agent's `60` and a
//! lawyer's ` business` would become ` business30` when the agent is taken back.

use super::window::{State, Window};
use crate::Document;
use crate::local::{Origins, Slot};
use crate::state::{Fragment, MarkKind, OpSet, Point};

/// The origins of text that goes directly after a slot, or at the very start.
#[inline]
pub(super) fn origins_after(document: &Document, left: Option<(Point, Slot)>, replaces: bool) -> Origins {
    let tree = &document.tree;
    let childless = left.is_some_and(|(point, _)| {
        let fragment = tree.get(point.at);
        point.n == fragment.slots.end && !fragment.has(Fragment::HAS_RIGHT)
    });
    let start = || tree.first().map(|at| Point { at, n: tree.get(at).slots.start });
    let point = left.map(|(point, _)| point).or_else(start).filter(|_| !childless);
    let left = left.map(|(_, slot)| slot);
    let next = point.and_then(|point| document.stretch_after(point, &OpSet::EMPTY)).map(|next| next.slots.first());
    // At an older version, the children that `left` has by now may all be absent.
    let descends = |next: &Slot| {
        document.cuts.is_empty() || document.history.chain(next.chain).origins(next.chain, next.n).left == left
    };
    Origins { left, right: next.filter(descends), replaces }
}

/// `visible_left` is the character before the edit.
pub(super) fn place(window: &mut Window, visible_left: Option<Slot>) -> Origins {
    let document = window.document;
    let gap = window.span_around(|piece| !piece.on_page());
    let replaced = gap.clone().rfind(|&index| window[index].state == State::Taken);
    let before = match replaced {
        Some(index) => index + 1,
        None => place_in_gap(window, gap.clone(), visible_left),
    };
    let left = if before == gap.start {
        visible_left.map(|slot| (document.point_after(slot), slot))
    } else {
        Some((window[before - 1].stretch.end(), window[before - 1].slots().last()))
    };
    origins_after(document, left, replaced.is_some())
}

/// The piece that text goes before, when the burst has deleted nothing in the gap.
fn place_in_gap(window: &mut Window, gap: std::ops::Range<isize>, visible_left: Option<Slot>) -> isize {
    let (document, mut start) = (window.document, gap.start);
    if gap.is_empty() || visible_left.is_some_and(|left| window.burst.set.wrote(left)) {
        return start;
    }
    if let Some(left) = visible_left {
        // Restored text keeps its hidden replacement beside it.
        let marks = document.tree.get(document.tree.find(left)).marks();
        let restored_from = |run| {
            run != window.run_of(left.chain)
                && window.lifted_hiders(marks, left.n).any(|op| window.run_of(op.chain) == run)
        };
        let replacement = gap.clone().rfind(|&index| restored_from(window.run_of(window[index].slots().chain)));
        start = replacement.map_or(start, |index| index + 1);
        if !document.history.char(left).is_whitespace() {
            return start;
        }
    }
    // The text begins a word, so it goes with what is on its right, and before whatever that replaced.
    let Some(right) = window.get(gap.end).copied() else { return gap.end };
    let replaced = |index: &isize| window.hidden_by(&window[*index], |run| window.stands_for(&right, run));
    let Some(mut before) = (start..gap.end).find(replaced) else { return gap.end };
    let inherited = |(kind, op)| kind == MarkKind::Cover && !document.marks.heirs(op).is_empty();
    while before > start && window.hiders(&window[before - 1]).any(inherited) {
        before -= 1;
    }
    before
}
