//! Text near a revert that someone should read: sentences and words that never stood, and sentences that lean on it.

use std::ops::Range;

use retract_prose::is_line_end;
use rustc_hash::FxHashMap;

use super::lens::{Edits, Lens, Past, When};
use super::merged::Sieve;
use super::meter::{is_spent, spend};
use super::survey::Survey;
use super::window::{Cell, Cells, Reading, Window};
use crate::change::Role;
use crate::checkout::{MarkKind, Standing};
use crate::local::Op;
use crate::{Size, Why};

/// A sentence is read with this much text around it, to tell where it starts and ends.
const CONTEXT: u32 = 24;
/// Of the runs that have worked on a sentence, this many of the latest are asked whether they saw it.
const MOST_WITNESSES: usize = 8;

/// An entry of `check`, before it is named.
#[derive(Clone)]
pub(super) struct Mark {
    pub why: Why,
    pub at: Size,
    pub len: Size,
    pub by: Vec<Op>,
    /// It marks text that a move or a racing deletion has left out of place. That is in no passage, but is reported as stranded.
    pub moved: bool,
}

impl Mark {
    pub fn new(why: Why, (at, len): (Size, Size), by: Vec<Op>) -> Self {
        Self { why, at, len, by, moved: false }
    }
}

/// The first and the last of some operations in each of the latest runs among them.
pub(super) fn ends_of_runs(past: &Past, ops: impl Iterator<Item = Op>) -> Vec<[Op; 2]> {
    let (history, mut runs) = (past.view.history, FxHashMap::<_, [Op; 2]>::default());
    for op in ops {
        let [first, last] = runs.entry(history.chain(op.chain).run).or_insert([op; 2]);
        let order =
            |other: &Op| if other.chain == op.chain { op.seq.cmp(&other.seq) } else { history.by_age(&op, other) };
        (*first, *last) =
            (if order(first).is_lt() { op } else { *first }, if order(last).is_gt() { op } else { *last });
    }
    let mut runs: Vec<[Op; 2]> = runs.into_values().collect();
    runs.sort_by(|a, b| history.by_age(&b[1], &a[1]));
    runs.truncate(MOST_WITNESSES);
    runs
}

/// The versions in which some text surely stood: before the first and after the last of each run's operations on it.
pub(super) fn witnesses<'a>(past: &'a Past<'a>, ops: &[Op]) -> impl Iterator<Item = Lens<'a>> {
    let history = past.view.history;
    let is_edit = |op: Op| history.chain(op.chain).edits_text;
    // Whoever settles a place has read the result, where a revert's result is what is in question.
    let settles =
        |op: Op| history.run_of(op.chain).opening.role == Role::Settle && past.view.standing(op) == Standing::InEffect;
    let ops = ops.iter().map(|&op| history.edit_of_adopted(op).unwrap_or(op));
    let runs = ends_of_runs(past, ops.filter(|&op| is_edit(op) || settles(op)));
    let one = |op| Edits::from_elem(op, 1);
    let versions = runs.into_iter().flat_map(move |[first, last]| {
        [When::After(one(last))].into_iter().chain(is_edit(first).then(|| When::Before(one(first))))
    });
    versions.map(move |when| Lens::new(past, when))
}

/// Whether a reading has a sentence, whatever the white space in it.
pub(super) fn has_sentence(reading: &Reading, sentence: &[char]) -> bool {
    fn words(text: &[char]) -> impl Iterator<Item = &[char]> {
        text.split(|c| c.is_whitespace()).filter(|word| !word.is_empty())
    }
    reading.sentences().any(|own| words(&reading.chars[own]).eq(words(sentence)))
}

impl Survey<'_> {
    pub fn marks(&self, sieve: &Sieve, window: &Window, later: &[bool]) -> Vec<Mark> {
        let (now, mut marks) = (window.read(&window.all(), &self.scene.lens(When::Now)), Vec::new());
        let sentences: Vec<Range<usize>> = now.sentences().collect();
        let mut sifted = (Vec::new(), 0);
        for (index, sentence) in sentences.iter().enumerate().take_while(|_| !is_spent()) {
            // All the cells up to the nearest character of the sentence on each side.
            let start = index.checked_sub(1).map_or(0, |before| now.cells_of(&sentences[before]).end - 1);
            let room = start..sentences.get(index + 1).map_or(window.cells.len(), |next| now.cells_of(next).start + 1);
            let (cells, has_flipped) = (now.cells_of(sentence), self.has_flipped(window, &room));
            let is_quiet = |cell: &Cell| self.scene.is_quiet(cell.slot.chain, cell.marks);
            if has_flipped && !window.cells[room.clone()].iter().all(is_quiet) {
                marks.extend(self.unread(window, &now, sentence, &room));
                marks.extend(self.formed(sieve, &mut sifted, window, &cells));
            }
            if later[cells.start]
                && window.is_whole(&now, sentence, |cell| later[cell])
                && (self.leans(window, (room.start..cells.start).rev()) || self.leans(window, cells.end..room.end))
            {
                let by: Vec<Op> = window.cells[cells.clone()]
                    .iter()
                    .filter(|it| it.visible && !it.soft)
                    .map(|it| it.writer)
                    .collect();
                if !by.iter().all(|&op| self.scene.is_aware(op)) {
                    marks.push(Mark::new(Why::Beside, window.extent(&cells), by));
                }
            }
        }
        marks
    }

    /// The sentences that a revert's edits had altered, as they left them, where others have since left nothing in their place.
    pub fn cut_sentences(&self) -> Vec<Vec<char>> {
        let mut cut = Vec::new();
        for passage in
            self.passages.iter().filter(|it| self.scene.taken && !it.rivals.is_empty() && it.is_short() && !is_spent())
        {
            let (window, [before, after]) = (self.window(passage), self.ends(passage, &passage.margin));
            let now = window.read(&passage.margin, &self.scene.lens(When::Now));
            let is_cut = |sentence: &Range<usize>| {
                let cells = after.cells_of(sentence);
                cells.start <= passage.core.end
                    && passage.core.start <= cells.end
                    && now.chars[now.chars_in(&cells)].iter().all(|c| c.is_whitespace())
                    && now.chars[now.chars_in(&passage.reach)].iter().all(|c| c.is_whitespace())
                    && !has_sentence(&before, &after.chars[sentence.clone()])
            };
            cut.extend(after.sentences().filter(is_cut).map(|sentence| after.chars[sentence].to_vec()));
        }
        cut
    }

    fn has_flipped(&self, window: &Window, cells: &Cells) -> bool {
        let mut last = None;
        let mut parts = window.cells[cells.clone()].iter().filter_map(|cell| cell.part());
        parts.any(|part| last.replace(part) != Some(part) && self.scene.has_flipped(&self.scene.touched[part]))
    }

    /// Marks a sentence that stood in no earlier version.
    fn unread(&self, window: &Window, now: &Reading, sentence: &Range<usize>, room: &Cells) -> Option<Mark> {
        let (scene, view) = (&self.scene, self.scene.view);
        let mut ops: Vec<Op> = Vec::new();
        spend(4 * room.len());
        for op in window.cells[room.clone()].iter().flat_map(|cell| cell.ops(view)) {
            if !ops.iter().rev().take(4).any(|known| *known == op) && !scene.is_old(op.chain) {
                ops.push(op);
            }
        }
        let context = window.around(room, CONTEXT, &window.all());
        let own = ops.iter().filter(|&&op| scene.scope.named.holds(op)).min_by(|a, b| view.history.by_age(a, b));
        let before = own.map(|&op| scene.lens(When::Before(Edits::from_elem(op, 1))));
        for lens in [scene.otherwise()].into_iter().chain(before).chain(witnesses(&scene.past, &ops)) {
            if has_sentence(&window.read(&context, &lens), &now.chars[sentence.clone()]) {
                return None;
            }
        }
        ops.retain(|&op| !scene.scope.owns(op) && !scene.is_choice(op) && view.standing(op) == Standing::InEffect);
        Some(Mark::new(Why::Unread, window.extent(&now.cells_of(sentence)), ops))
    }

    /// The words of a sentence that nobody wrote, where the revert has changed them or the text against them. `sifted` has
    /// the marks of the last pass and where it ended, since a row without spaces can hold many sentences.
    fn formed(&self, sieve: &Sieve, sifted: &mut (Vec<Mark>, u32), window: &Window, sentence: &Cells) -> Vec<Mark> {
        let (at, len) = window.extent(sentence);
        if sifted.1 < (at + len).chars {
            *sifted = sieve.pass(at.chars..(at + len).chars, u32::MAX);
        }
        let is_meant = |mark: &mut Mark| {
            let own = mark.at.chars..(mark.at + mark.len).chars;
            let is_in_it = own.start < (at + len).chars && at.chars < own.end;
            mark.why == Why::Merged && is_in_it && self.has_flipped(window, &window.cells_at(own))
        };
        spend(sifted.0.len());
        sifted.0.extract_if(.., is_meant).collect()
    }

    /// Whether a reviewer's choice has brought a character back.
    fn is_restored(&self, cell: &Cell) -> bool {
        let view = self.scene.view;
        let mut keeps = view.marks().of_kind(cell.marks, cell.slot.n, MarkKind::Keep);
        cell.visible && keeps.any(|op| self.scene.is_choice(op) && view.acts(MarkKind::Keep, op))
    }

    /// Whether the cells beside a sentence hold text that has gone from its line, or lead to text that has come back.
    fn leans(&self, window: &Window, outwards: impl Iterator<Item = usize>) -> bool {
        let mut same_line = true;
        for cell in outwards.map(|index| &window.cells[index]) {
            let flipped = self.touched(cell).filter(|one| self.scene.has_flipped(one));
            same_line &= !is_line_end(cell.char) || !(cell.visible || flipped.is_some());
            if (flipped.is_some() && (cell.visible || same_line)) || self.is_restored(cell) {
                return true;
            }
        }
        false
    }
}
