//! Text near a revert that someone should read: sentences and words that never stood, and sentences that lean on it.

use std::ops::Range;

use retract_prose::is_line_end;
use rustc_hash::FxHashMap;

use super::lines::{Cells, Lines, Page};
use super::meter::is_spent;
use super::past::When;
use super::reader::holds;
use super::trace::{CORRECTION_MARGIN, Traced};
use super::unwritten::Sieve;
use crate::change::Role;
use crate::checkout::Standing;
use crate::local::Op;
use crate::{Size, Why};

/// A sentence is read with this much text around it, to tell where it starts and ends.
const CONTEXT: u32 = 24;
/// Of the runs that have worked on a sentence, this many of the latest are asked whether they saw it.
const MOST_WITNESSES: usize = 8;

/// An entry of `check`, before it is named.
pub(super) struct Mark {
    pub why: Why,
    pub at: Size,
    pub len: Size,
    pub by: Vec<Op>,
    /// It marks text that a move has left out of place. That is in no passage, but is reported as stranded.
    pub moved: bool,
}

impl Mark {
    pub fn new(why: Why, (at, len): (Size, Size), by: Vec<Op>) -> Self {
        Self { why, at, len, by, moved: false }
    }
}

impl Lines<'_> {
    /// `later` has the [rows](Self::later_rows) of others' text.
    pub fn marks(&self, later: &[Cells]) -> Vec<Mark> {
        let (reader, now, mut marks) = (self.reader, self.page_now(&self.all()), Vec::new());
        let (sentences, sieve, mut sifted) =
            (Vec::from_iter(now.sentences()), Sieve::new(reader.memo, reader.memo.racing()), 0);
        let has_flipped = |cells: &Cells| self.within(cells).any(|(_, strip)| reader.has_flipped(&strip));
        for (index, sentence) in sentences.iter().enumerate().take_while(|_| !is_spent()) {
            // All the cells up to the nearest character of the sentence on each side.
            let start = index.checked_sub(1).map_or(0, |before| now.cells_of(&sentences[before]).end - 1);
            let room = start..sentences.get(index + 1).map_or(self.all().end, |next| now.cells_of(next).start + 1);
            let cells = now.cells_of(sentence);
            if self.has_met(&room) && has_flipped(&room) {
                marks.extend(self.unread(&now, sentence, &room));
                // A row without spaces can hold many sentences.
                let (at, len) = self.extent(&cells);
                if sifted < (at + len).chars {
                    let mut merged;
                    (merged, sifted) = sieve.pass(at.chars..(at + len).chars, u32::MAX);
                    merged.retain(|it| has_flipped(&self.cells_at(it.at.chars..(it.at + it.len).chars)));
                    marks.extend(merged);
                }
            }
            marks.extend(self.leaning(later, &cells, &room).filter(|_| now.is_whole(sentence)));
        }
        marks
    }

    /// Marks a sentence that stood in no earlier version.
    fn unread(&self, now: &Page, sentence: &Range<usize>, room: &Cells) -> Option<Mark> {
        let (reader, view, history) = (self.reader, self.reader.view, self.reader.view.history);
        let (context, text) = (self.around(room, CONTEXT, &self.all()), &now.chars[sentence.clone()]);
        let mut ops = Vec::from_iter(self.within(room).flat_map(|(_, strip)| strip.ops(view)));
        let is_edit = |op: Op| history.chain(op.chain).edits_text;
        // Whoever settles a place has read the result, where a revert's result is what is in question.
        let has_settled = |&op: &Op| {
            history.run_of(op.chain).opening.role == Role::Settle
                && view.standing(op) == Standing::InEffect
                && ops.iter().chain(&reader.deciders).all(|&other| reader.memo.includes(op, other))
        };
        let own = ops.iter().copied().filter(|&op| reader.scope.named.holds(op)).min_by(|a, b| history.by_age(a, b));
        let has_stood = self.page_with(&context, reader.taken).has_sentence(text)
            || ops.iter().any(has_settled)
            || self.with_pages(&context, |page| {
                let stood = |when: When| page(when).has_sentence(text);
                own.is_some_and(|first| stood(When::Before(&[first])))
                    || self
                        .witnesses(&ops)
                        .any(|[first, last]| stood(When::After(&[last])) || stood(When::Before(&[first])))
            });
        ops.retain(|&op| holds(reader.since(), op) && is_edit(op) && view.standing(op) == Standing::InEffect);
        (!has_stood).then(|| Mark::new(Why::Unread, self.extent(&now.cells_of(sentence)), ops))
    }

    /// The first and the last of some operations in each of the latest runs among them.
    fn witnesses(&self, ops: &[Op]) -> impl Iterator<Item = [Op; 2]> + use<> {
        let (history, mut runs) = (self.reader.view.history, FxHashMap::<_, [Op; 2]>::default());
        let is_recent = |op: Op| self.reader.scope.named.holds(op) || holds(self.reader.since(), op);
        for &op in ops.iter().filter(|&&op| history.chain(op.chain).edits_text && is_recent(op)) {
            let [first, last] = runs.entry(history.chain(op.chain).run).or_insert([op; 2]);
            let order =
                |other: &Op| if other.chain == op.chain { op.seq.cmp(&other.seq) } else { history.by_age(&op, other) };
            (*first, *last) =
                (if order(first).is_lt() { op } else { *first }, if order(last).is_gt() { op } else { *last });
        }
        let mut runs = Vec::from_iter(runs.into_values());
        runs.sort_by(|a, b| history.by_age(&b[1], &a[1]));
        runs.into_iter().take(MOST_WITNESSES)
    }

    /// Marks a sentence of others, if the cells beside it hold text that has gone from its line, or lead to text that
    /// has come back.
    fn leaning(&self, later: &[Cells], cells: &Cells, room: &Cells) -> Option<Mark> {
        let (reader, view) = (self.reader, self.reader.view);
        let is_later = |own: &Cells| {
            later.get(later.partition_point(|row| row.end < own.end)).is_some_and(|row| row.start <= own.start)
        };
        let leans = |forward: bool| {
            let mut is_same_line = true;
            self.beside(cells, room, forward).any(|(_, strip)| {
                // A choice has brought back what shows although someone has deleted it.
                let is_restored = strip.shows() && !strip.deleted && strip.cutters(view).next().is_some();
                let (has_flipped, mut chars) = (reader.has_flipped(&strip), strip.chars(view.history));
                let next = if forward { chars.next() } else { chars.next_back() };
                is_same_line &= !((strip.shows() || has_flipped) && next.is_some_and(is_line_end));
                let leans = has_flipped && (strip.shows() || is_same_line) || is_restored;
                is_same_line &= !(strip.shows() && chars.any(is_line_end));
                leans
            })
        };
        let shown = || self.within(cells).filter(|it| it.1.shows() && !it.1.is_soft);
        (is_later(&(cells.start..cells.start + 1))
            && shown().all(|it| is_later(&it.0))
            && (leans(false) || leans(true)))
        .then_some(())?;
        let by = Vec::from_iter(shown().flat_map(|(_, strip)| strip.writers(view.history)));
        (!by.iter().all(|&op| reader.is_aware(op))).then(|| Mark::new(Why::Beside, self.extent(cells), by))
    }

    /// The sentences that a passage had altered, as it left them, where others have since left nothing in their place.
    pub fn cut_sentences(&self, passage: &Traced) -> Vec<Vec<char>> {
        let is_blank = |cells: &Cells| self.page_now(cells).chars.iter().all(|c| c.is_whitespace());
        if !self.reader.taken || passage.rivals.is_empty() || !passage.is_short() || !is_blank(&passage.reach) {
            return Vec::new();
        }
        let [before, after] = self.ends(passage, &self.around(&passage.core, CORRECTION_MARGIN, &self.all()));
        let is_cut = |sentence: &Range<usize>| {
            let cells = after.cells_of(sentence);
            cells.start <= passage.core.end
                && passage.core.start <= cells.end
                && is_blank(&cells)
                && !before.has_sentence(&after.chars[sentence.clone()])
        };
        after.sentences().filter(is_cut).map(|sentence| after.chars[sentence].to_vec()).collect()
    }
}
