//! The rows of keys at a word. What stood only while one of them was under way, or where two raced, nobody wrote.

use retract_prose::VALUE_CONTEXT;

use super::lens::{Edits, Past};
use super::meter::affords;
use super::window::{Cell, Cells, Window};
use crate::checkout::{MarkKind, Standing};
use crate::local::Op;
use crate::rules::key_before;

/// A row is followed for so many keys, each at this cost.
const MOST_KEYS: usize = 128;
const KEY_STEPS: usize = 8;

pub(super) struct Typists<'a> {
    past: &'a Past<'a>,
    /// The cells before the word, its own, and all in which rows are followed.
    before: &'a [Cell],
    word: &'a [Cell],
    near: &'a [Cell],
}

/// A key that goes on with a row.
struct Key {
    op: Op,
    before: Op,
    types_blank: bool,
}

impl<'a> Typists<'a> {
    pub fn new(past: &'a Past<'a>, window: &'a Window, word: &Cells, within: &Cells) -> Self {
        let (cells, near) = (&window.cells, window.around(word, VALUE_CONTEXT as u32, within));
        Self { past, before: &cells[..word.start], word: &cells[word.clone()], near: &cells[near] }
    }

    /// An edit, and the last keys of the words that colleagues were typing or erasing when it was made. If it is taken back
    /// together with the rest of its own row, that counts too.
    pub fn finishing(&self, edit: Op) -> Edits {
        let (past, is_reverted) = (self.past, |op: Op| self.past.view.standing(op) == Standing::Reverted);
        let counts =
            |op: Op| !past.includes(edit, op) && (self.are_of_two(edit, op) || is_reverted(edit) && is_reverted(op));
        let mut ends = Edits::from_elem(edit, 1);
        for Key { op, before, .. } in self.rest_of_words(counts, |before| past.includes(edit, before)) {
            ends.retain(|it| *it != before || *it == edit);
            ends.push(op);
        }
        ends
    }

    /// Whether the row up to a `last` key raced a colleague's keys in the word, or its blank raced the edits `beside` that.
    /// Its typist went on without reading what they made.
    pub fn runs_into(&self, last: Op, beside: impl Fn() -> Vec<Op>) -> bool {
        let shown = self.word.iter().filter(|cell| cell.visible && !cell.soft).map(|cell| cell.writer);
        let (mut others, own): (Vec<Op>, Vec<Op>) = shown.partition(|&op| self.are_of_two(last, op));
        if others.is_empty() {
            return false;
        }
        // The rest of their word may have ended up beyond this one.
        let rest = self.rest_of_words(|op| !others.contains(&op), |before| others.contains(&before));
        others.extend(rest.into_iter().filter(|key| !key.types_blank).map(|key| key.op));

        // The row may have gone on to other words.
        let letter = own.into_iter().rfind(|&op| self.past.includes(last, op));
        let last = letter
            .filter(|_| self.word.iter().all(|cell| cell.ops(self.past.view).all(|op| op != last)))
            .unwrap_or(last);
        // Hidden text may lie between a word and the blank that was typed before it.
        let blank = self.before.iter().rfind(|cell| cell.visible).map(|cell| cell.writer);
        let before =
            |key: Op| key_before(self.past.view, key).or(blank.filter(|&it| self.edit_before(key) == Some(it)));
        let row = std::iter::successors(Some(last), |&key| before(key));
        let raced =
            |key: Op, ops: &[Op]| ops.iter().any(|&op| !self.past.includes(key, op) && !self.past.includes(op, key));
        let row = Vec::from_iter(row.take(MOST_KEYS).take_while(|_| affords(KEY_STEPS)));
        row.iter().any(|&key| raced(key, &others))
            || row.iter().find(|&&key| self.types_blank(key)).is_some_and(|&blank| raced(blank, &beside()))
    }

    /// The keys that count and go on from a `start`, oldest first, each row up to the blank that ends its word.
    fn rest_of_words(&self, counts: impl Fn(Op) -> bool, is_start: impl Fn(Op) -> bool) -> Vec<Key> {
        let (history, mut keys) = (self.past.view.history, Vec::new());
        for cell in self.near.iter().filter(|cell| !cell.soft) {
            // Whoever erases a blank begins on another word, unless that was their own slip.
            let counts = |&op: &Op| !cell.char.is_whitespace() || self.edit_before(op) == Some(cell.writer);
            keys.extend(self.erasers(cell).filter(counts).chain([cell.writer]));
        }
        keys.retain(|&op| history.chain(op.chain).edits_text && !history.is_aside(op) && counts(op));
        keys.sort_by(|a, b| history.by_age(a, b));
        keys.dedup();
        let mut rest = Vec::<Key>::new();
        for op in keys.into_iter().take(MOST_KEYS) {
            let goes_on = |&before: &Op| is_start(before) || rest.iter().any(|it| it.op == before && !it.types_blank);
            let is_row = |&before: &Op| affords(KEY_STEPS) && self.are_in_a_row(before, op);
            let before = self.edit_before(op).filter(goes_on).filter(is_row);
            rest.extend(before.map(|before| Key { op, before, types_blank: self.types_blank(op) }));
        }
        rest
    }

    /// Two backspaces near the word are, also if others' letters have since parted what they erased.
    fn are_in_a_row(&self, before: Op, key: Op) -> bool {
        let erases_one = |key: Op| {
            let erased = self.near.iter().filter(|cell| self.erasers(cell).any(|op| op == key));
            affords(self.near.len()) && erased.count() == 1
        };
        key_before(self.past.view, key).is_some() || (erases_one(key) && erases_one(before))
    }

    fn erasers(&self, cell: &Cell) -> impl Iterator<Item = Op> {
        self.past.view.marks().of_kind(cell.marks, cell.slot.n, MarkKind::Delete)
    }

    fn edit_before(&self, edit: Op) -> Option<Op> {
        let history = self.past.view.history;
        history.prev(edit).map(|op| Op { seq: history.whole_edits(op.into()).start, ..op })
    }

    fn types_blank(&self, key: Op) -> bool {
        let history = self.past.view.history;
        history.written(key.into()).each().next_back().is_some_and(|slot| history.char(slot).is_whitespace())
    }

    fn are_of_two(&self, one: Op, other: Op) -> bool {
        let history = self.past.view.history;
        history.chain(one.chain).run != history.chain(other.chain).run
    }
}
