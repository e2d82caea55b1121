//! What a replacement stands for. A separate cut beside it is no part of that.

use std::ops::Range;

use super::sight::{Sight, in_order};
use super::site::{Part, Site};
use crate::local::{Op, Slot, Slots};

impl Site<'_> {
    pub fn original(&self) -> Vec<Slots> {
        let (history, mut original) = (self.sight.view.history, Vec::new());
        let ends_spot = |a: &Part, b: &Part| {
            a.bridges || (a.touch.is_some_and(|touch| touch.wrote) && b.touch.is_some_and(|touch| !touch.wrote))
        };
        let relevant: Vec<&Part> = self.parts.iter().filter(|part| part.touch.is_some() || part.bridges).collect();
        for spot in relevant.chunk_by(|a, b| !ends_spot(a, b)) {
            let old: Vec<&Part> = spot.iter().copied().filter(|part| part.is_old()).collect();
            let written_at = spot.iter().filter(|part| part.is_new()).filter_map(|part| part.touch);
            let written_at = written_at.map(|touch| self.sight.clock(touch.op)).min();
            // A row of erasures is one part, so both its ends are listed.
            let hider = |slot: Slot| {
                self.sight.touch(slot, self.sight.marks_of(slot), self.run).expect("the run hides its old parts").op
            };
            let ends = old.iter().flat_map(|part| [part.stretch.slots.first(), part.stretch.slots.last()]);
            let ends = replaced(self.sight, &ends.map(hider).collect::<Vec<_>>(), written_at);
            let (first, end) = (ends.start / 2, ends.end.div_ceil(2));
            // An original is whole words, also if some of their letters were erased one by one.
            let is_word = |slot: &Slot| !history.char(*slot).is_whitespace();
            let rest_of_word = |parts: &mut dyn Iterator<Item = &&Part>, forward| -> Vec<Slot> {
                parts.flat_map(|part| in_order(part.stretch.slots, forward)).take_while(is_word).collect()
            };
            let starts_inside = old.get(first).is_some_and(|part| is_word(&part.stretch.slots.first()));
            let ends_inside = end > 0 && is_word(&old[end - 1].stretch.slots.last());
            let before = rest_of_word(&mut old[..first].iter().rev().filter(|_| starts_inside), false);
            let after = rest_of_word(&mut old[end..].iter().filter(|_| ends_inside), true);
            original.extend(before.into_iter().rev().map(Slots::from));
            original.extend(old[first..end].iter().map(|part| part.stretch.slots));
            original.extend(after.into_iter().map(Slots::from));
        }
        original
    }
}

/// Among the edits that hid a spot's pieces, in document order, those that made room for its words: the splices, or
/// else the last deletion before the writing, with the keys that led up to it.
fn replaced(sight: Sight, edits: &[Op], written_at: Option<u32>) -> Range<usize> {
    let history = sight.view.history;
    let is_splice = |op: &Op| !history.written((*op).into()).is_empty();
    if let Some((first, last)) = edits.iter().position(is_splice).zip(edits.iter().rposition(is_splice)) {
        return first..last + 1;
    }
    let time = |index: usize| sight.clock(edits[index]);
    let Some(latest) =
        (0..edits.len()).filter(|&index| Some(time(index)) <= written_at).max_by_key(|&index| time(index))
    else {
        return 0..edits.len();
    };
    let leads_to = |earlier: usize, later: usize| {
        edits[earlier] == edits[later]
            || (time(earlier) < time(later) && sight.is_erasure(edits[earlier]) && sight.is_erasure(edits[later]))
    };
    let end = (latest + 1..edits.len()).find(|&index| !leads_to(index, index - 1)).unwrap_or(edits.len());
    let is_backwards = edits[end - 1] != edits[latest];
    let first = (0..latest).rfind(|&index| is_backwards || !leads_to(index, index + 1)).map_or(0, |index| index + 1);
    first..end
}
