//! Parts the stretches that some edits touched into passages: whole edits, near each other, in one clause.

use std::ops::Range;

use retract_prose::{clause_number, is_line_end};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::lens::{Edits, When};
use super::scene::{Scene, Touched};
use super::window::MOST_CELLS;
use crate::Size;
use crate::checkout::{Form, MarkKind, OpSet, Standing, Stretch};
use crate::local::{Op, Ops, Slot, Slots};
use crate::rules::deleted;

/// Changes on one line with no more than this many older characters between them read as one.
const LONGEST_BRIDGE: usize = 12;
/// The same inside one word.
const LONGEST_WORD: usize = 40;
/// A line's number is looked for in this many of its characters.
const NUMBER_REACH: usize = 48;
/// Whether a line starts a clause is told from this many characters, from the line end before it.
const CLAUSE_REACH: usize = 2 * NUMBER_REACH;
/// Each takes about 300 bytes while passages are parted.
const MOST_CLAUSES: usize = MOST_CELLS / 4;

/// A passage before its text is read.
#[derive(Clone)]
pub(super) struct Group {
    pub parts: Range<usize>,
    /// Normalized.
    pub edits: SmallVec<[Ops; 1]>,
    /// The edit that it is read from, if those before came to nothing.
    pub start: Option<Op>,
}

/// The number of the clause that a text starts, if it does so. That of a plain heading is empty.
fn clause_start(text: impl Iterator<Item = char>) -> Option<Vec<char>> {
    let line: Vec<char> = text.skip_while(|c| c.is_whitespace()).take(NUMBER_REACH).collect();
    clause_number(&line).map(|number| line[number].to_vec()).or((line.first() == Some(&'#')).then(Vec::new))
}

/// The first edit of some stretches that counts, if it follows others that only erased their own letters again. Whatever
/// colleagues did between the two is older than the passage.
fn after_slips(touched: &[Touched], edits: &[SmallVec<[Ops; 2]>]) -> Option<Op> {
    let chain = edits.first()?.first()?.chain;
    let is_idle = |one: &Touched| one.wrote && one.deleted && !one.stretch.visible;
    (touched.iter().any(is_idle) && edits.iter().flatten().all(|ops| ops.chain == chain)).then_some(())?;
    let span = |(one, edits): (_, &SmallVec<[Ops; 2]>)| {
        Some((edits.iter().map(|ops| ops.start).min()?, edits.iter().map(|ops| ops.end).max()?, is_idle(one)))
    };
    let mut spans = Vec::from_iter(touched.iter().zip(edits).filter_map(span));
    spans.sort_unstable();
    let (mut seq, mut end) = (0, 0);
    for (start, own_end, is_idle) in spans {
        (seq, end) = (if end <= start { start } else { seq }, end.max(own_end));
        if !is_idle {
            return Some(Op { chain, seq });
        }
    }
    None
}

impl Scene<'_> {
    /// The passages, and for each touched stretch whether only others' later text parts it from the one before.
    /// `is_long` says that a stretch for each line could take too much room.
    pub fn group(&mut self, is_long: bool) -> (Vec<Group>, Vec<bool>) {
        let hopped = self.trim(is_long);
        let (history, touched) = (self.view.history, &self.touched);
        let whole = |one| self.scope.edits_behind(self.view, one).into_iter().map(|ops| history.whole_edits(ops));
        let edits: Vec<SmallVec<[Ops; 2]>> = touched.iter().map(|one| whole(one).collect()).collect();
        // An edit belongs to one passage, so a passage runs to the last stretch that one of its edits touched.
        let ends = |ops: &Ops| [ops.start, ops.end - 1].map(|seq| Op { chain: ops.chain, seq });
        let mut last_touched = FxHashMap::default();
        for (index, edits) in edits.iter().enumerate() {
            last_touched.extend(edits.iter().flat_map(ends).map(|op| (op, index)));
        }
        let (mut groups, mut joined, mut first, mut reach) = (Vec::new(), vec![false; touched.len()], 0, 0);
        let mut has_words = false;
        for index in 0..touched.len() {
            reach = edits[index].iter().flat_map(ends).map(|op| last_touched[&op]).fold(reach, usize::max);
            has_words = has_words || !self.chars(index).all(char::is_whitespace);
            if index + 1 < touched.len() {
                let gap = self.bridge(index, [&edits[index], &edits[index + 1]]);
                joined[index + 1] = index < reach || gap.is_some();
                let is_tied = edits[index + 1].iter().flat_map(ends).any(|op| last_touched[&op] > index + 1);
                // Keys make the same passages as a splice, which ties a line end to the line after it.
                let is_tied = is_tied || (gap > Some(0) && self.is_followed(index + 1));
                if index < reach || gap.is_some_and(|gap| !has_words || !self.ends_clause(first, index, gap, is_tied)) {
                    continue;
                }
            }
            let ops = Ops::normalize(edits[first..=index].iter().flatten().copied());
            let start = after_slips(&touched[first..=index], &edits[first..=index]);
            groups.push(Group { parts: first..index + 1, edits: ops, start });
            (first, has_words) = (index + 1, false);
        }
        self.add_idle_keys(&mut groups, &hopped);
        (groups, joined)
    }

    /// Makes the stretches fit for passages. Returns as [`Self::take_hopped_keys`].
    pub(super) fn trim(&mut self, is_long: bool) -> Vec<(Op, Ops)> {
        let hopped = self.take_hopped_keys();
        self.cut_at_line_ends(is_long);
        self.trimmed = Some(is_long);
        hopped
    }

    /// Whether the edits did the same to a stretch as to one directly after it.
    fn is_followed(&self, part: usize) -> bool {
        let one = &self.touched[part];
        self.touched.get(part + 1).is_some_and(|next| next.at.chars == one.end() && next.wrote == one.wrote)
    }

    fn chars(&self, part: usize) -> impl DoubleEndedIterator<Item = char> {
        self.touched[part].stretch.slots.each().map(|slot| self.view.history.char(slot))
    }

    /// The numbers of the slots of each row of line ends in a stretch.
    fn line_ends(&self, part: usize) -> impl Iterator<Item = Range<u32>> {
        let Slots { chain, mut start, end } = self.touched[part].stretch.slots;
        let breaks = move |n: &u32| is_line_end(self.view.history.chain(chain).char(*n));
        std::iter::from_fn(move || {
            let first = (start..end).find(breaks)?;
            start = (first..end).find(|n| !breaks(n)).unwrap_or(end);
            Some(first..start)
        })
    }

    /// Whether a passage could end at the line end in slot `n` of a stretch. It cannot inside one edit, nor before a line
    /// that starts no clause.
    fn may_end_at(&self, part: usize, n: u32) -> bool {
        let (view, one) = (self.view, &self.touched[part]);
        let own = Slots { start: n, ..one.stretch.slots }.each().map(|slot| (one, slot));
        let later =
            self.touched[part + 1..].iter().flat_map(|one| one.stretch.slots.each().map(move |slot| (one, slot)));
        let ahead: SmallVec<[_; CLAUSE_REACH]> = own.chain(later).take(CLAUSE_REACH).collect();
        let edit = |&(one, slot): &(&Touched, Slot)| match self.scope.named.wrote(slot) {
            true => Some(view.history.writer(slot)),
            false => {
                view.marks().of_kind(one.stretch.marks, slot.n, MarkKind::Delete).find(|&op| self.scope.edits.holds(op))
            }
        };
        let before = match n > one.stretch.slots.start {
            true => Some((one, Slot { n: n - 1, ..one.stretch.slots.first() })),
            false => self.touched[..part].last().map(|last| (last, last.stretch.slots.last())),
        };
        let chars = || ahead.iter().map(|&(_, slot)| view.history.char(slot));
        let after = chars().position(|c| !is_line_end(c)).and_then(|at| edit(&ahead[at]));
        // What follows an erased draft is read in its place.
        let is_unsure = || (one.wrote && one.deleted) || chars().take(NUMBER_REACH).all(char::is_whitespace);
        (after.is_none() || after != before.as_ref().and_then(edit)) && (is_unsure() || clause_start(chars()).is_some())
    }

    /// All replicas count the same.
    pub fn has_too_many_clauses(&self) -> bool {
        let goes_on = |part: usize, n: u32| {
            n == self.touched[part].stretch.slots.start
                && part.checked_sub(1).and_then(|before| self.chars(before).next_back()).is_some_and(is_line_end)
        };
        let rows = (0..self.touched.len()).flat_map(|part| self.line_ends(part).map(move |row| (part, row.start)));
        rows.filter(|&(part, n)| !goes_on(part, n) && self.may_end_at(part, n)).nth(MOST_CLAUSES).is_some()
    }

    /// Gives each row of line ends a stretch of its own. Of long edits, only each at which a passage could end.
    fn cut_at_line_ends(&mut self, is_long: bool) {
        let (view, mut cut) = (self.view, Vec::with_capacity(self.touched.len()));
        for (part, one) in self.touched.iter().enumerate() {
            let (all, mut at) = (one.stretch.slots, one.at);
            let is_inner = |row: &Range<u32>| all.start < row.start && row.end + CLAUSE_REACH as u32 <= all.end;
            let rows =
                self.line_ends(part).filter(|row| !(is_long && is_inner(row)) || self.may_end_at(part, row.start));
            let edges = rows.flat_map(|row| [row.start, row.end]).filter(|&n| all.start < n && n < all.end);
            let mut start = all.start;
            for end in edges.chain([all.end]) {
                let stretch = Stretch { slots: Slots { start, end, ..all }, ..one.stretch };
                let len =
                    if stretch.visible { view.fragment(stretch.at).measure(end - start) } else { Size::default() };
                cut.push(Touched { stretch, at, len, ..*one });
                (start, at) = (end, at + len);
            }
        }
        self.touched = cut;
    }

    /// How many older characters lie between a stretch and the next, if they read as one change. What others have
    /// typed there since does not count, so it renames no passage.
    fn bridge(&self, index: usize, edits: [&[Ops]; 2]) -> Option<usize> {
        let (view, [left, right]) = (self.view, [&self.touched[index], &self.touched[index + 1]]);
        if left.end() == right.at.chars {
            return Some(0);
        }
        // Of a row of keystrokes, those next to the gap.
        let makers = |one: &Touched, slot, edits: &[Ops]| {
            let deleters = view.marks().hiders(one.stretch.marks, slot).map(|(_, op)| op);
            let own = deleters.chain([view.history.writer(Slot { n: slot, ..one.stretch.slots.first() })]);
            let first = edits.first().map(|ops| Op { chain: ops.chain, seq: ops.start });
            own.filter(|&op| self.scope.edits.holds(op)).min_by(|a, b| view.history.by_age(a, b)).or(first)
        };
        let sides =
            [makers(left, left.stretch.slots.end - 1, edits[0]), makers(right, right.stretch.slots.start, edits[1])];
        let is_older = |writer| sides.iter().flatten().all(|&op| self.past.saw(op, writer));
        // A row of backspaces passes over hidden text, which may have come back since.
        let row = self.later_erasure(sides).map(|key| self.lens(When::Before(Edits::from_elem(key, 1))));
        let was_hidden = |slot: Slot, marks| {
            row.as_ref().is_some_and(|then| {
                let is_written = then.standing(view.history.writer(slot)) == Standing::InEffect;
                !view.marks().shows(marks, slot.n, is_written, |kind, op| then.acts(kind, op))
            })
        };
        let (mut count, mut spaced, none) = (0, false, OpSet::EMPTY);
        for stretch in view.stretches(left.stretch.end(), true, &none) {
            let is_last = stretch.slots.overlap(right.stretch.slots) > 0;
            let slots =
                Slots { end: if is_last { right.stretch.slots.start } else { stretch.slots.end }, ..stretch.slots };
            let shown = slots.each().take(if stretch.visible && stretch.form == Form::Text { usize::MAX } else { 0 });
            for slot in shown.take_while(|&slot| is_older(view.history.writer(slot))) {
                let c = view.history.char(slot);
                if is_line_end(c) || !was_hidden(slot, stretch.marks) {
                    (count, spaced) = (count + 1, spaced || c.is_whitespace());
                }
                if is_line_end(c) || count > if spaced { LONGEST_BRIDGE } else { LONGEST_WORD } {
                    return None;
                }
            }
            if is_last {
                break;
            }
        }
        Some(count)
    }

    /// The later of two edits, if each erased one character and no edit came between them.
    fn later_erasure(&self, edits: [Option<Op>; 2]) -> Option<Op> {
        let (history, [a, b]) = (self.view.history, [edits[0]?, edits[1]?]);
        let follows = |key: Op, op: Op| {
            history.prev(key).is_some_and(|it| history.whole_edits(it.into()).start == op.seq && it.chain == op.chain)
        };
        let is_erasure = |op: Op| {
            let mut erased = 0;
            history
                .chain(op.chain)
                .each_effect(op.seq..op.seq + 1, |_, it| erased += deleted(&it).map_or(0, Slots::len));
            erased == 1 && history.written(op.into()).is_empty()
        };
        [(a, b), (b, a)]
            .into_iter()
            .find(|&(key, op)| follows(key, op) && is_erasure(a) && is_erasure(b))
            .map(|it| it.0)
    }

    /// Whether the passage that began with stretch `first` ends after `index`, because its clause does. `is_tied` says that
    /// the next stretch cannot be parted from the one after it.
    fn ends_clause(&self, first: usize, index: usize, gap: usize, is_tied: bool) -> bool {
        let breaks = |part| self.chars(part).next().is_some_and(is_line_end);
        // Lines that were put at the end of a line come after their line ends, and all others before, if their edits allow.
        if !if breaks(index + 1) { is_tied || (breaks(first) && !breaks(index)) } else { breaks(index) } {
            return false;
        }
        let (left, right) = (&self.touched[index], &self.touched[index + 1]);
        if gap > 0 || (left.wrote && !right.wrote) {
            return true;
        }
        let adjacent = |&part: &usize| self.touched[part].at.chars == self.touched[part - 1].end() || part == index + 1;
        let row: Vec<usize> = (index + 1..self.touched.len()).take_while(adjacent).take(2 * NUMBER_REACH).collect();
        let alike =
            |part: &&usize| self.touched[**part].wrote == right.wrote && !(right.wrote && self.touched[**part].deleted);
        let rest = self.view.chars_from(self.touched[row[row.len() - 1]].end(), true);
        let next = clause_start(row.iter().filter(alike).flat_map(|&part| self.chars(part)).chain(rest));
        // A clause that is written in place of one with its number replaces it.
        let deleted = (first..=index).filter(|&part| !self.touched[part].wrote).flat_map(|part| self.chars(part));
        next.is_some() && (left.wrote == right.wrote || next != clause_start(deleted))
    }
}
