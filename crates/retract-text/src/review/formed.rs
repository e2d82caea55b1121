//! Tells a word that nobody wrote. Somebody wrote it if it stood after a burst of their keys, and not before.
//!
//! That needs no account of how races, reverts, undos and moves came to form it. Whoever only worked beside such a word
//! has not made it theirs. Neither has one who passed through its spelling on the way to another, or who met a colleague's
//! half-typed word, or whose keys raced a colleague's and went on.

use std::cell::LazyCell;
use std::ops::Range;

use retract_prose::{VALUE_CONTEXT, is_letter, joins};
use rustc_hash::FxHashSet;

use super::check::{Mark, ends_of_runs, has_sentence, witnesses};
use super::lens::{Edits, Lens, Past, When};
use super::meter::{affords, is_spent, spend};
use super::repairs::written_at;
use super::window::{Cell, Cells, MOST_CELLS, Reading, Window};
use crate::Why;
use crate::change::Role;
use crate::checkout::{Fragment, MarkKind, MarkList, OpSet, Standing, View, would_touch};
use crate::local::{Op, Slot, Slots};
use crate::rules::{deleted, key_before};

/// A token is read with this much text around it, and again with a sentence's if that does not clear it.
pub(super) const CONTEXT: u32 = 24;
pub(super) const SENTENCE_CONTEXT: u32 = 400;
/// An edit this many characters from a word can have parted it from another, or from its number.
const PARTING: u32 = 2;
/// Of the bursts at a word, this many are asked: first those that wrote some of it, then the latest.
const MOST_BURSTS: usize = 16;
/// Of the edits that forked runs made at a word, this many of the latest can end a burst.
const MOST_NEWS: usize = 64;

/// A row is followed back for so many operations, and so many characters.
const MOST_KEYS: usize = 128;

/// Of a long hidden text, only this many characters at each end can bear on a word beside it.
const HIDDEN_ENDS: u32 = 2 * SENTENCE_CONTEXT;

/// Something on the page that somebody must have written.
enum Unit {
    Value(Range<usize>),
    /// A token, and the place in it at which a value stands against something else, as in `5%Failure`, or a hyphen or a
    /// number's sign hangs loose.
    Seam(Range<usize>, usize),
}

/// Some of the text, with the text around it.
pub(super) struct Trial<'a> {
    past: &'a Past<'a>,
    window: Window,
    now: Reading,
    cells: Cells,
    context: u32,
}

/// What has to be accounted for in some characters.
fn units(now: &Reading, chars: Range<usize>) -> Vec<Unit> {
    let overlaps = |other: &Range<usize>| other.start < chars.end && chars.start < other.end;
    let (values, mut units): (Vec<_>, _) = (now.values().filter(overlaps).collect(), Vec::new());
    for token in now.tokens().filter(overlaps) {
        let is_loose = |at: usize| now.chars[at] == '-' && !joins(&now.chars[..=at], &now.chars[at + 1..]);
        let hyphens = token.clone().filter(|&at| token.len() > 1 && is_loose(at)).flat_map(|at| [at, at + 1]);
        units.extend(hyphens.map(|at| Unit::Seam(token.clone(), at)));
        let is_bare = token.clone().all(|at| !is_letter(now.chars[at]));
        let signs = token.clone().filter(|&at| is_bare && is_sign_of_number(now.chars[at]));
        units.extend(signs.map(|at| Unit::Seam(token.clone(), at + usize::from(now.chars[at] != '%'))));
        let from = values.partition_point(|value| value.end <= token.start);
        let edges = values[from..].iter().take_while(|it| it.start < token.end).flat_map(|it| [it.start, it.end]);
        let is_seam = |&at: &usize| token.start < at && at < token.end && now.touches_at(at);
        units.extend(edges.filter(is_seam).map(|at| Unit::Seam(token.clone(), at)));
    }
    units.extend(values.into_iter().map(Unit::Value));
    units
}

/// Whether a character is part of a value beside a digit, as `$` and `%` are.
fn is_sign_of_number(c: char) -> bool {
    !c.is_whitespace() && !matches!(c, '-' | '+' | '\u{2212}') && (joins(&[c], &['0']) || joins(&['0'], &[c]))
}

/// The edits that cover a slot which is otherwise as it was written, such as a space that they have turned soft.
pub(super) fn lone_covers(view: View<'_>, slot: Slot, marks: MarkList) -> impl Iterator<Item = Op> {
    let marking = move |kind| view.marks().of_kind(marks, slot.n, kind);
    let is_plain = move || {
        marking(MarkKind::Delete).next().is_none() && view.standing(view.history.writer(slot)) == Standing::InEffect
    };
    let acts = move |&op: &Op| view.history.chain(op.chain).edits_text && view.acts(MarkKind::Cover, op);
    marking(MarkKind::Cover).take_while(move |_| is_plain()).filter(acts)
}

/// Whether two neighbours touch, and the typist of the newer was at work there already when the older came. They may have
/// seen it by then, and gone on without reading it.
pub(super) fn have_run_together(past: &Past, pair: [Slot; 2]) -> bool {
    let (view, history) = (past.view, past.view.history);
    let [left, right] = pair.map(|slot| history.chain(slot.chain).run);
    if left == right || !would_touch(history.char(pair[0]), history.char(pair[1])) {
        return false;
    }
    let mut writers = pair.map(|slot| history.writer(slot));
    writers.sort_by(|a, b| history.by_age(a, b));
    let [older, newer] = writers;
    let earlier = std::iter::successors(Some(newer), |&op| history.prev(op).filter(|it| it.seq > 0));
    let last_unaware = earlier.take(MOST_KEYS).take_while(|_| affords(1)).find(|&op| !past.saw(op, older));
    let offset = |slot| view.offset_of(view.point_before(slot)).chars;
    last_unaware.is_some_and(|op| {
        past.note_reading((offset(pair[0]), offset(pair[0])), MOST_KEYS as u32 + 1);
        let edit = history.edit_of(op);
        let cut = || history.effects(edit).iter().find_map(deleted);
        let place = Some(history.written(edit.into())).filter(|slots| !slots.is_empty()).or_else(cut);
        place.is_some_and(|slots| offset(slots.first()).abs_diff(offset(pair[0])) as usize <= MOST_KEYS)
    })
}

impl<'a> Trial<'a> {
    /// It leaves out each hidden fragment `from` some slot on. `None` if there is too much to read.
    pub fn new(past: &'a Past<'a>, text: Range<u32>, context: u32, from: impl Fn(&Fragment) -> u32) -> Option<Self> {
        past.note_reading((text.start, text.end), context + 1);
        let around = text.start.saturating_sub(context)..(text.end + context).min(past.view.size().chars);
        let left_out = |fragment: &Fragment| {
            let (Slots { start, end, .. }, from) = (fragment.slots, from(fragment));
            if from - start > 2 * HIDDEN_ENDS { start + HIDDEN_ENDS..from - HIDDEN_ENDS } else { from..end }
        };
        let window = Window::new(past.view, around, MOST_CELLS, left_out)?;
        let (now, cells) = (window.read(&window.all(), &Lens::new(past, When::Now)), window.cells_at(text));
        Some(Self { past, window, now, cells, context })
    }

    /// The marks for a row of characters without white space. It has none unless edits raced there, or are among those
    /// that were `stirred` by a revert or a Ctrl-Z.
    pub fn formed(&self, stirred: &OpSet) -> Vec<Mark> {
        let (Self { window, now, cells, .. }, view) = (self, self.past.view);
        // A soft space stands for nobody's blank, so what lies beyond it is at the token too.
        let is_firm = |&cell: &usize| window.cells[cell].visible && !window.cells[cell].soft;
        let end = (cells.end..window.cells.len()).find(is_firm).map_or(window.cells.len(), |cell| cell + 1);
        let with_blanks = (0..cells.start).rev().find(is_firm).unwrap_or(0)..end;
        if self.is_as_written(&with_blanks) {
            return Vec::new();
        }
        let edits = self.edits(&with_blanks);
        let mut by = self.racers(&edits);
        if by.is_empty() {
            // A soft space that shows may be there for a race just beyond the token.
            let spaces = window.cells[with_blanks.clone()].iter().filter(|cell| cell.visible && cell.soft);
            let mut all = Vec::from_iter(spaces.map(|cell| cell.writer).chain(edits.iter().copied()));
            all.sort_by(|a, b| view.history.by_age(a, b));
            by = self.racers(&all);
        }
        if by.is_empty() {
            by = self.run_together(&with_blanks);
        }
        if by.is_empty() {
            let hidden = window.cells[with_blanks.clone()].iter().filter(|cell| !cell.visible && !cell.soft);
            by.extend(hidden.flat_map(|cell| lone_covers(view, cell.slot, cell.marks)));
        }
        if by.is_empty() {
            // A reviewer's choice counts only while it stands, so that its undo leaves no trace.
            let is_stirred = |op: Op| match view.history.chain(op.chain).edits_text {
                true => stirred.holds(op),
                false => view.standing(op) == Standing::InEffect,
            };
            let ops = window.cells[with_blanks.clone()].iter().flat_map(|cell| cell.ops(view));
            if !ops.chain(window.moves_in(&with_blanks)).any(is_stirred) {
                return Vec::new();
            }
            let is_import = |op: &Op| view.history.run_of(op.chain).opening.role == Role::Import;
            by = if edits.iter().all(is_import) {
                edits
            } else {
                edits.into_iter().filter(|op| !is_import(op)).collect()
            };
        }
        let units = units(now, now.chars_in(cells)).into_iter().take_while(|_| affords(VALUE_CONTEXT));
        let unwritten = units.filter(|unit| !self.was_written(unit));
        let mut words: Vec<_> = unwritten.map(|(Unit::Value(it) | Unit::Seam(it, _))| it).collect();
        words.sort_by_key(|it| (it.start, usize::MAX - it.end));
        words.dedup_by(|next, last| next.end <= last.end);
        let by = view.earliest(by);
        words.iter().map(|it| Mark::new(Why::Merged, window.extent(&now.cells_of(it)), by.clone())).collect()
    }

    /// Whether a token and its blanks were written in a row, and nothing has come between them. If one operation wrote them,
    /// hidden text may have, unless it is a number, which may have lost what followed it beyond the blank.
    fn is_as_written(&self, cells: &Cells) -> bool {
        let (all, history) = (&self.window.cells[cells.clone()], self.past.view.history);
        let shown: Vec<&Cell> = all.iter().filter(|cell| cell.visible).collect();
        let name = |cell: &Cell| (history.chain(cell.slot.chain).run, cell.slot.n);
        let is_row = shown.windows(2).all(|pair| name(pair[1]) == (name(pair[0]).0, pair[0].slot.n + 1));
        let is_one = |first: &Cell, last: &Cell| {
            first.writer == last.writer
                && first.char.is_whitespace()
                && last.char.is_whitespace()
                && shown.iter().all(|cell| !cell.char.is_numeric())
        };
        is_row
            && self.window.moves_in(cells).next().is_none()
            && (all.iter().all(|cell| cell.visible || cell.soft)
                || matches!(shown[..], [first, .., last] if is_one(first, last)))
    }

    /// Those who wrote what shows of some cells, deleted the rest or moved it, oldest first.
    fn edits(&self, cells: &Cells) -> Vec<Op> {
        let mut edits = self.edits_among(cells, |_| true);
        edits.sort_unstable();
        edits.dedup();
        edits.sort_by(|a, b| self.past.view.history.by_age(a, b));
        edits
    }

    /// Those of them that are `wanted`, in any order.
    fn edits_among(&self, cells: &Cells, wanted: impl Fn(&Op) -> bool + Copy) -> Vec<Op> {
        let (view, mut edits) = (self.past.view, Vec::new());
        spend(cells.len());
        let acts = |&op: &Op| view.standing(op) == Standing::InEffect;
        for cell in self.window.unlike(cells).filter(|cell| !cell.soft) {
            let deleters = view.marks().of_kind(cell.marks, cell.slot.n, MarkKind::Delete);
            edits
                .extend(deleters.filter(wanted).filter(acts).chain(cell.visible.then_some(cell.writer).filter(wanted)));
        }
        edits.extend(self.window.moves_in(cells).filter(wanted).filter(acts));
        edits.retain(|&op| view.history.chain(op.chain).edits_text);
        edits
    }

    /// The pairs among some edits of which the later had not seen the earlier.
    fn racers(&self, edits: &[Op]) -> Vec<Op> {
        edits.windows(2).filter(|pair| !self.past.includes(pair[1], pair[0])).flatten().copied().collect()
    }

    /// The writers of two neighbours among some cells that [`have_run_together`].
    fn run_together(&self, cells: &Cells) -> Vec<Op> {
        let shown = self.now.cells[self.now.chars_in(cells)].windows(2);
        let pairs = shown.map(|pair| [pair[0], pair[1]].map(|cell| &self.window.cells[cell as usize]));
        let raced = pairs.filter(|[left, right]| have_run_together(self.past, [left.slot, right.slot]));
        raced.flatten().map(|cell| cell.writer).collect()
    }

    /// Each unbroken row of edits in some `context` that comes near its `cells`, with the latest edit first. They are those
    /// that `wrote` some of what shows there, or else the others.
    fn bursts(&self, cells: &Cells, context: &Cells, wrote: bool) -> Vec<Vec<Op>> {
        let (view, history) = (self.past.view, self.past.view.history);
        let edit = |op: Op| history.edit_of(op);
        let shown = || self.window.cells[cells.clone()].iter().filter(|cell| cell.visible && !cell.soft);
        let writers: FxHashSet<Op> = shown().map(|cell| edit(cell.writer)).collect();
        let mut runs = Vec::from_iter(writers.iter().map(|op| history.chain(op.chain).run));
        runs.dedup();
        // Letters that a claim holds against a Ctrl-Z are a word only if that is all which was typed.
        let is_withdrawn = |op: Op| view.standing(op) == Standing::Withdrawn;
        let is_held = self.window.cells[cells.clone()].iter().any(|cell| cell.visible && is_withdrawn(cell.writer));
        let counts = |&op: &Op| is_held || !is_withdrawn(op);
        let may_be = |op: &Op| !wrote || runs.contains(&history.chain(op.chain).run);
        let edits_at = |cells: &Cells| {
            let writers = self.window.unlike(cells).filter(|cell| !cell.soft).map(|cell| cell.writer);
            let all = self.edits_among(cells, may_be).into_iter().chain(writers.filter(may_be).filter(counts));
            all.map(edit).collect::<FxHashSet<Op>>()
        };
        let close = self.window.around(cells, PARTING, context);
        let (mut edits, near) = (edits_at(context), LazyCell::new(|| edits_at(&close)));
        // A paste brings a cut word back without writing it, unless the word spans an end of what was moved.
        let spanned: Vec<Op> = self.window.moves_in(cells).collect();
        self.window.moves_in(context).filter(|op| !spanned.contains(op)).for_each(|op| _ = edits.remove(&edit(op)));
        // A deletion of what still shows has been overruled. It ends a burst that wrote that, and is part of any other.
        let overruled = shown().flat_map(|cell| view.marks().of_kind(cell.marks, cell.slot.n, MarkKind::Delete));
        let overruled: FxHashSet<Op> = overruled.filter(|op| history.chain(op.chain).edits_text).map(edit).collect();
        edits.retain(|op| !overruled.contains(op));
        let news = LazyCell::new(|| Vec::from_iter(self.news(&close).into_iter().chain(overruled.iter().copied())));
        let interrupted: FxHashSet<Op> =
            overruled.iter().copied().filter(counts).filter_map(|op| history.prev(op).map(edit)).collect();
        edits.extend(&writers);

        let has_news = |op: Op, before: Op| {
            let mut others = news.iter().filter(|other| history.chain(other.chain).run != history.chain(op.chain).run);
            others.any(|&other| self.past.saw(op, other) && !self.past.saw(before, other))
        };
        let before = |&op: &Op| history.prev(op).map(edit).filter(|&it| edits.contains(&it) && !has_news(op, it));
        let followed: FxHashSet<Op> = edits.iter().filter_map(before).collect();
        let burst = |&last: &Op| {
            let keys: Vec<Op> = std::iter::successors(Some(last), before).collect();
            let is_near = || keys.iter().any(|key| near.contains(key)) && !interrupted.contains(&last);
            (keys.iter().any(|key| writers.contains(key)) == wrote && (wrote || is_near())).then_some(keys)
        };
        let mut bursts: Vec<_> = edits.difference(&followed).filter_map(burst).collect();
        bursts.sort_by(|a, b| history.by_age(&b[0], &a[0]));
        bursts
    }

    /// The work at some cells, and the reverts and undos of it. A burst ends where its author sees someone else's.
    fn news(&self, cells: &Cells) -> Vec<Op> {
        let (view, history) = (self.past.view, self.past.view.history);
        let ops = self.window.unlike(cells).flat_map(|cell| cell.ops(view));
        let mut ops: Vec<Op> = ops.filter(|op| history.chain(op.chain).edits_text).collect();
        let runs = ends_of_runs(self.past, ops.iter().copied());
        // Where a run has forked, its first and last edit do not tell when the others were seen.
        let is_forked = |op: &Op| {
            let run = history.chain(op.chain).run;
            history.run(run).chains.len() > 1 && runs.iter().any(|[first, _]| history.chain(first.chain).run == run)
        };
        ops.retain(is_forked);
        ops.sort_by(|a, b| history.by_age(b, a));
        ops.dedup();
        ops.truncate(MOST_NEWS);
        let targets = runs.iter().flat_map(|[first, _]| &history.run_of(first.chain).targets);
        let decisions = targets.flat_map(|&target| history.deciders_of(target));
        runs.iter().flatten().copied().chain(ops).chain(decisions).collect()
    }

    fn was_written(&self, unit: &Unit) -> bool {
        let own = self.now.cells_of(&match unit {
            Unit::Value(chars) => chars.clone(),
            Unit::Seam(_, at) => at.saturating_sub(1)..self.now.chars.len().min(at + 1),
        });
        // Most values in a long row without spaces are far from any edit.
        if self.cells.len() > CONTEXT as usize
            && self.is_as_written(&self.window.around(&own, VALUE_CONTEXT as u32, &self.window.all()))
        {
            return true;
        }
        let context = self.window.around(&own, self.context, &self.window.all());
        let stands = |edit: Op, after: bool| {
            let when = if after { When::After } else { When::Before }(Edits::from_elem(edit, 1));
            self.is_in(unit, &self.window.read_as_arranged(&context, &Lens::new(self.past, when)), after)
        };
        let kinds = [true, false].into_iter().take_while(|_| affords(4 * context.len()));
        let bursts = kinds.flat_map(|wrote| self.bursts(&own, &context, wrote)).take(MOST_BURSTS);
        let is_meant = LazyCell::new(|| self.is_meant(unit));
        let is_plain = |keys: &[Op]| {
            !self.meets_a_row(keys, &self.window.around(&own, VALUE_CONTEXT as u32, &context))
                && self.run_together(&own).is_empty()
        };
        let wrote = |keys: Vec<Op>| {
            stands(keys[0], true) && !stands(keys[keys.len() - 1], false) && (is_plain(&keys) || *is_meant)
        };
        bursts.take_while(|_| !is_spent()).any(wrote)
    }

    /// Whether a burst began in the middle of its row, or other keys among some cells came during it or went on with a row
    /// that was under way. Then its writer's page had unfinished work on it.
    fn meets_a_row(&self, burst: &[Op], cells: &Cells) -> bool {
        let (Self { past, window, .. }, view, history) = (self, self.past.view, self.past.view.history);
        let (first, last, run) = (burst[burst.len() - 1], burst[0], |op: Op| history.chain(op.chain).run);
        if history.run_of(last.chain).opening.role == Role::Import {
            return false;
        }
        let near = window.cells[cells.clone()].iter().filter(|cell| !cell.soft);
        let marking = |cell: &Cell| view.marks().of_kind(cell.marks, cell.slot.n, MarkKind::Delete);
        let mut edits = Vec::from_iter(near.flat_map(|cell| marking(cell).chain([cell.writer])));
        edits.dedup();
        spend(edits.len());
        let is_unseen = |&op: &Op| {
            history.chain(op.chain).edits_text && !past.includes(if run(op) == run(last) { last } else { first }, op)
        };
        let goes_on = |op: Op| {
            let (before, written) = (history.prev(history.edit_of(op)), history.written(op.into()));
            before.is_some_and(|it| it.seq > 0 && past.includes(last, it))
                && (written.len() <= 1 || history.row_before(written.first()).is_some())
        };
        edits.into_iter().filter(is_unseen).any(|op| !past.saw(op, last) || goes_on(op))
            || key_before(view, first).is_some()
    }

    /// Whether someone's row of keys would have left it, had nobody else worked meanwhile.
    fn is_meant(&self, unit: &Unit) -> bool {
        let (Self { past, window, now, .. }, history) = (self, self.past.view.history);
        let chars = match unit {
            Unit::Value(chars) => chars.clone(),
            Unit::Seam(token, at) => at.saturating_sub(1).max(token.start)..token.end.min(at + 1),
        };
        let slots = Vec::from_iter(now.cells[chars.clone()].iter().map(|&cell| window.cells[cell as usize].slot));
        let Some(written) = written_at(past, slots[0], slots[slots.len() - 1]) else { return false };
        let is_loose = |at: usize| now.chars[at] == '-' || is_sign_of_number(now.chars[at]);
        match (unit, &slots[..]) {
            (Unit::Value(_), _) => written.has_word(history, &slots),
            (Unit::Seam(_, at), &[left, right]) if now.touches_at(*at) => written.has_pair([left, right]),
            _ => chars.zip(&slots).all(|(at, &slot)| !is_loose(at) || written.has_word(history, &[slot])),
        }
    }

    /// `after` an edit its spelling at that place will do. Before one it takes the very characters, since an edit may
    /// write a word over its like.
    fn is_in(&self, unit: &Unit, then: &Reading, after: bool) -> bool {
        let Self { window, now, .. } = self;
        let matches = |chars: &Range<usize>, other: Range<usize>| {
            let (place, cells) = (window.around(&now.cells_of(chars), 0, &window.all()), then.cells_of(&other));
            let is_there = after && cells.start < place.end && place.start < cells.end;
            then.chars[other.clone()] == now.chars[chars.clone()]
                && (is_there || then.cells[other.clone()] == now.cells[chars.clone()])
                && !(after && self.is_cut_off(then, &other))
        };
        match unit {
            Unit::Value(chars) => then.values().any(|other| matches(chars, other)),
            Unit::Seam(token, at) => {
                let pair = at.checked_sub(1).and_then(|before| now.cells.get(before..=*at));
                then.cells.windows(2).any(|other| Some(other) == pair)
                    || then.tokens().any(|other| matches(token, other))
            }
        }
    }

    /// Whether a word at an edge of what was read may have gone on beyond it. A wide reading goes by how it was typed.
    fn is_cut_off(&self, then: &Reading, word: &Range<usize>) -> bool {
        let history = self.past.view.history;
        let is_edge = |at: usize| then.cells.get(at) == Some(&Reading::BREAK);
        let is_typed_on = || {
            let slot = self.window.cells[then.cells[word.start] as usize].slot;
            let origins = history.chain(slot.chain).origins(slot.chain, slot.n);
            origins.left.filter(|_| !origins.replaces).is_some_and(|left| {
                (left.n + 1, history.chain(left.chain).run) == (slot.n, history.chain(slot.chain).run)
                    && joins(&[history.char(left)], &[history.char(slot)])
            })
        };
        let left_of = |at: usize| {
            let slot = self.window.cells[then.cells[at] as usize].slot;
            history.chain(slot.chain).origins(slot.chain, slot.n).left
        };
        let is_digit = |slot| history.char(slot).is_numeric();
        let starts_at_edge = is_edge(word.start.wrapping_sub(1));
        // A number beyond the edge may have had it as its scale word, or as more digits.
        let may_end_number = || {
            let before = word.start.wrapping_sub(1);
            is_edge(before.wrapping_sub(1)) && joins(&['0'], &then.chars[before..word.end])
        };
        if self.context == CONTEXT {
            starts_at_edge || is_edge(word.end) || may_end_number()
        } else {
            (starts_at_edge && is_typed_on()) || (may_end_number() && left_of(word.start - 1).is_some_and(is_digit))
        }
    }

    /// The mark for the two words at a soft space, if their writers overwrote one word at the same time.
    pub fn rivals(&self) -> Option<Mark> {
        let (Self { past, window, now, cells, .. }, view) = (self, self.past.view);
        let (chars, cell) = (now.chars_in(cells), |at: usize| now.cells[at] as usize);
        let space = (chars.start + 1..chars.end.saturating_sub(1)).find(|&at| window.cells[cell(at)].soft)?;
        let writers @ [left, right] = [space - 1, space + 1].map(|at| window.cells[cell(at)].writer);
        let is_overwritten = |old: &Cell| {
            let run = |op: Op| view.history.chain(op.chain).run;
            let deleters = || view.marks().of_kind(old.marks, old.slot.n, MarkKind::Delete);
            let deleted = |writer| deleters().any(|op| run(op) == run(writer) && view.acts(MarkKind::Delete, op));
            writers.into_iter().all(deleted)
        };
        let start = window.cells[..cell(chars.start)].iter().rposition(|it| it.visible).unwrap_or(0);
        let have_raced = !past.includes(left, right) && !past.includes(right, left);
        (have_raced && window.cells[start..cell(space + 1)].iter().any(is_overwritten))
            .then(|| Mark::new(Why::Merged, window.extent(&now.cells_of(&chars)), view.earliest(writers)))
    }

    /// The sentences in which a soft space shows between concurrent edits, unless someone has typed there since.
    pub fn unread(&self) -> Vec<Mark> {
        let (Self { past, window, now, cells, .. }, racers) = (self, self.racers(&self.edits(&self.cells)));
        let Some(last_race) = racers.last_chunk::<2>() else { return Vec::new() };
        let is_aware = |op: Op| last_race.iter().all(|&racer| past.saw(op, racer));
        let own = window.cells[cells.clone()].iter().filter(|cell| !cell.soft);
        let ops: Vec<Op> = own.flat_map(|cell| cell.ops(past.view)).filter(|&op| !is_aware(op)).collect();
        let stood: Vec<_> = witnesses(past, &ops).map(|lens| window.read(&window.all(), &lens)).collect();
        let chars = now.chars_in(cells);
        let is_unread = |it: &Range<usize>| {
            it.start < chars.end
                && chars.start < it.end
                && !now.cells[it.clone()].iter().any(|&cell| is_aware(window.cells[cell as usize].writer))
                && !stood.iter().any(|reading| has_sentence(reading, &now.chars[it.clone()]))
        };
        let mark = |it| Mark::new(Why::Unread, window.extent(&now.cells_of(&it)), racers.clone());
        now.sentences().filter(is_unread).map(mark).collect()
    }
}
