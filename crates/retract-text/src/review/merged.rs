//! Words that concurrent edits formed with no revert. Nothing lists where edits met, so this passes over the text.

use std::ops::Range;

use super::check::{Mark, formed, has_sentence, witnesses};
use super::lens::{Lens, Past, When};
use super::window::Window;
use crate::Why;
use crate::checkout::{Form, Fragment, MarkKind, Standing, View};
use crate::local::{Op, Slots};

/// A token is read with this much text around it.
const CONTEXT: u32 = 24;
const SENTENCE_CONTEXT: u32 = 400;

/// A row of characters without white space, as it is being passed.
#[derive(Default)]
struct Token {
    start: u32,
    /// The parts of the fragments in it and at its ends.
    parts: Vec<Fragment>,
    has_soft_space: bool,
}

impl View<'_> {
    /// Costs in proportion to the document's fragments, if any edits were concurrent.
    pub(super) fn merged(self) -> Vec<Mark> {
        let (past, mut marks, mut token, mut at) = (Past::new(self), Vec::new(), Token::default(), 0);
        let mut racing = vec![false; self.history.chains.len()];
        self.history.graph.racing_chains().for_each(|chain| racing[chain as usize] = true);
        if !racing.contains(&true) {
            return marks;
        }
        let may_race = |part: &Fragment| {
            racing[part.slots.chain as usize] || self.marks().iter(part.marks()).any(|mark| racing[mark.chain as usize])
        };
        let mut finish = |token: &mut Token, end: u32| {
            if token.parts.len() > 1 && token.start < end && token.parts.iter().any(may_race) {
                marks.extend(judge(&past, token, token.start..end));
            }
            token.parts.clear();
            token.has_soft_space = false;
        };
        for (_, fragment) in self.fragments_in(0..self.size().chars).filter(|(_, it)| it.form() != Form::Marker) {
            let (slots, is_blank) = (fragment.slots, |slot| self.history.char(slot).is_whitespace());
            let part =
                |start, end| (start < end).then_some(Fragment { slots: Slots { start, end, ..slots }, ..fragment });
            let parts_text = fragment.visible() && fragment.form() != Form::Ready;
            match parts_text.then(|| slots.each().position(is_blank)).flatten() {
                None if fragment.form() == Form::Text => token.parts.push(fragment),
                None => token.has_soft_space |= fragment.visible(),
                Some(head) => {
                    let tail = slots.each().rev().position(is_blank).unwrap_or(0) as u32;
                    token.parts.extend(part(slots.start, slots.start + head as u32));
                    finish(&mut token, at + head as u32);
                    token.start = at + slots.len() - tail;
                    token.parts.extend(part(slots.end - tail, slots.end));
                }
            }
            at += fragment.size().chars;
        }
        finish(&mut token, at);
        marks
    }
}

/// Whether some rows of operations, each given by its ends, are not each in view of the next.
fn are_unordered(past: &Past, mut rows: Vec<[Op; 2]>) -> bool {
    let history = past.view.history;
    rows.sort_by_cached_key(|row| row.map(|op| history.clock(op)));
    rows.dedup();
    rows.windows(2).any(|pair| !past.includes(pair[1][0], pair[0][1]))
}

/// A quick test by whole fragments, which lets some through that [`judge`] finds in order.
fn may_be_raced(past: &Past, token: &Token) -> bool {
    let (view, chain) = (past.view, token.parts[0].slots.chain);
    let is_alone =
        |part: &Fragment| part.slots.chain == chain && view.marks().iter(part.marks()).all(|it| it.chain == chain);
    if token.parts.iter().all(is_alone) {
        return false;
    }
    let mut rows = Vec::new();
    for part in &token.parts {
        let ends = [part.slots.first(), part.slots.last()];
        let deletions = view.marks().iter(part.marks()).filter(|mark| mark.kind == MarkKind::Delete);
        rows.extend(deletions.map(|mark| ends.map(|slot| mark.op(slot.n))).map(|[a, b]| [a.min(b), a.max(b)]));
        rows.extend(part.visible().then(|| ends.map(|slot| view.history.writer(slot))));
    }
    are_unordered(past, rows)
}

fn judge(past: &Past, token: &Token, text: Range<u32>) -> Vec<Mark> {
    if !may_be_raced(past, token) {
        return Vec::new();
    }
    let (view, context) = (past.view, if token.has_soft_space { SENTENCE_CONTEXT } else { CONTEXT });
    let around = text.start.saturating_sub(context)..(text.end + context).min(view.size().chars);
    let window = Window::new(view, around, |_| false);
    let (now, cells) = (window.read(&window.all(), &Lens::new(past, When::Now)), window.cells_at(text));

    let (text, mut edits) = (window.cells[cells.clone()].iter().filter(|cell| !cell.soft), Vec::new());
    for cell in text.clone() {
        let deleters = view.marks().of_kind(cell.marks, cell.slot.n, MarkKind::Delete);
        edits.extend(
            deleters.filter(|&op| view.standing(op) == Standing::InEffect).chain(cell.visible.then_some(cell.writer)),
        );
    }
    edits.retain(|&op| view.history.chain(op.chain).edits_text);
    edits.sort_by(|a, b| view.history.by_age(a, b));
    let races: Vec<&[Op]> = edits.windows(2).filter(|pair| !past.includes(pair[1], pair[0])).collect();
    let Some(last_race) = races.last() else { return Vec::new() };
    let by = view.earliest(races.iter().copied().flatten().copied());
    // Whoever worked beside the word afterwards has not made it theirs, but whoever typed into it has.
    let is_aware = |op: Op| last_race.iter().all(|&racer| past.saw(op, racer));
    let is_adopted =
        |word: &Range<usize>| now.cells[word.clone()].iter().any(|&cell| is_aware(window.cells[cell as usize].writer));
    let ops: Vec<Op> = text.flat_map(|cell| cell.ops(view)).filter(|&op| !is_aware(op)).collect();
    let stood: Vec<_> = witnesses(past, &ops).map(|lens| window.read(&window.all(), &lens)).collect();
    let (chars, mark) =
        (now.chars_in(&cells), |why, chars| Mark::new(why, window.extent(&now.cells_of(&chars)), by.clone()));
    let overlaps = |other: &Range<usize>| other.start < chars.end && chars.start < other.end;
    let words = formed(&now, &(0..now.chars.len()), &stood).into_iter().filter(|it| overlaps(it) && !is_adopted(it));
    let is_unread = |it: &Range<usize>| !stood.iter().any(|reading| has_sentence(reading, &now.chars[it.clone()]));
    let sentences =
        now.sentences().filter(|it| token.has_soft_space && overlaps(it) && is_unread(it) && !is_adopted(it));
    words.map(|word| mark(Why::Merged, word)).chain(sentences.map(|it| mark(Why::Unread, it))).collect()
}
