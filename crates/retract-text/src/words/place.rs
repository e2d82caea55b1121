//! Where new text goes among the hidden slots at its caret.

use std::ops::Range;

use retract_prose::is_letter;

use crate::checkout::{MarkKind, OpSet, View};
use crate::local::{Op, Origins, Slot};
use crate::rules::gaps::origins_after;

pub(super) fn origins(view: View, last: Op, cut: Range<u32>, _text: &str) -> Origins {
    let history = view.history;
    if !cut.is_empty() {
        return origins_after(view, Some(view.slot_at(cut.end - 1).0), true);
    }
    let left = cut.start.checked_sub(1).map(|at| view.slot_at(at).0);
    if left.is_some_and(|left| left.chain == last.chain && left.n + 1 == history.chain(last.chain).chars_before(last.seq + 1)) {
        return origins_after(view, left, false);
    }
    let (none, start) = (OpSet::EMPTY, left.map_or_else(|| view.start(), |left| Some(view.point_after(left))));
    let gap = start.into_iter().flat_map(|start| view.stretches(start, true, &none)).take_while(|one| !one.visible);
    let hidden = Vec::from_iter(gap.flat_map(|one| one.slots.each().map(move |slot| (slot, one.marks))).take(4096));
    let is_cut = |&(slot, marks): &(Slot, _)| view.marks().of_kind(marks, slot.n, MarkKind::Delete).any(|op| op.chain == last.chain && op.seq + 64 > last.seq);
    if let Some(cut) = hidden.iter().rfind(|it| is_cut(it)) {
        return origins_after(view, Some(cut.0), true);
    }
    let in_word = left.is_some_and(|left| is_letter(history.char(left)));
    let rest = hidden.iter().take_while(|it| in_word && is_letter(history.char(it.0))).last();
    origins_after(view, rest.map(|it| it.0).or(left), in_word)
}
