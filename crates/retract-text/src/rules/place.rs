//! Where new text goes among the hidden slots between two characters.
//!
//! A replacement follows what it replaces, and nothing is typed between the two. Otherwise `30`, an agent's `60` and a
//! lawyer's ` business` would become ` business30` when the agent is taken back.

use std::ops::Range;

use retract_prose::{Grain, VALUE_CONTEXT, grain_at, is_letter, is_line_end, joins};

use super::drafts::Drafts;
use super::gaps::{origins_after, origins_of, slot_before};
use super::halves::is_movable;
use super::leans::{CLOSES, Choice, Kind, among_markers, opens};
use super::moves::write_markers;
use super::replacement::is_stop;
use super::sight::{LONGEST_WORD, NOBODY, Sight, State, joined_len};
use super::window::{Cell, Focus, Window, ends_of_stretches};
use crate::AuthorKind;
use crate::checkout::{Form, MarkKind, Stretch};
use crate::draft::Draft;
use crate::local::{Aside, Op, Operation, Origins, RunIx, Slot};

/// So many characters can change sides, when a further key shows that they belong with the other one.
const LONGEST_HOP: usize = 400;
/// The end of a cut is looked for past so many breaks.
const LONGEST_CUT: u32 = 512;

/// A gap in a window, and the text that shows on its two sides.
struct Gap<'a> {
    sight: Sight<'a>,
    cells: &'a [Cell],
    range: Range<usize>,
    before: Vec<char>,
    after: Vec<char>,
    /// When this run wrote the character after the gap, if it did.
    right_written_at: Option<u32>,
    /// The last cell in the gap that this run wrote and another has deleted, and when it was written.
    overwritten: Option<(usize, u32)>,
    /// When the text to place was begun, if it is in the gap already.
    is_typed_at: Option<u32>,
    /// A revert or an undo may have taken some of the gap's text away since then.
    has_turned: bool,
}

/// The origins for `text` at an offset. Its run's operation before it is `earlier`.
pub(super) fn origins(sight: Sight, offset: u32, text: &str, earlier: Op) -> Origins {
    let mut window = Window::at(sight, offset);
    // The end of what has just been erased may lie in the part of a long gap that is left out.
    let is_long = window.cells[window.gap.clone()].iter().any(|cell| cell.elides);
    if let Some([first, _]) = is_long.then(|| sight.cut_ends(sight.edit_up_to(earlier)?)).flatten() {
        let is_here = sight.offset_of(first) == offset && !sight.shows(first);
        let from = if is_here { Some(sight.view.point_before(first)) } else { sight.gap_start(offset) };
        let gap = from.into_iter().flat_map(|point| sight.walk(point, true));
        let gap = gap.take_while(|&(stretch, breaks)| !stretch.visible && breaks <= LONGEST_CUT);
        let last = gap.filter(|(stretch, _)| sight.state(stretch) == State::Taken).last();
        let deleted = last.map(|(stretch, _)| (stretch.slots.last(), stretch.slots.last()));
        window = Window::new(sight, Focus { offset, deleted, ..Focus::default() });
    }
    let gap = Gap::new(sight, &window, window.gap.clone());
    let place = || gap.after_repeated(text).or_else(|| gap.past_cut(text)).unwrap_or_else(|| gap.place(text));
    gap.origins(if gap.range.is_empty() { gap.range.start } else { place() }, text)
}

/// The slot that a replacement follows, if it ends at an offset with the slot `last`, and its run's operation before it
/// is `earlier`. It may start a new word, or be part of an old one.
pub(super) fn end_of_replaced(sight: Sight, offset: u32, last: Slot, earlier: Op, starts_word: bool) -> Slot {
    if sight.view.stretch_after(sight.view.point_after(last), NOBODY).is_none_or(|next| next.visible) {
        return last;
    }
    let (window, earlier) = (Window::at(sight, offset), sight.edit_up_to(earlier));
    let cells = &window.cells[window.gap.clone()];
    let goes_on = |op: Op| Some(op) == earlier && sight.can_go_on(op);
    let first = cells.iter().position(|cell| own_deleter(sight, cell).is_some_and(goes_on));
    let end = end_of_cut(sight, cells, first, sight.view.history.char(last));
    let (last, rest) = end.map_or((last, cells), |end| (cells[end].slot, &cells[end + 1..]));
    let passed =
        hidden_ending(sight, last, rest).max(if starts_word { rest_of_repeated(sight, last, rest) } else { 0 });
    rest[..passed].last().map_or(last, |cell| cell.slot)
}

/// How many hidden cells after a value's last slot end another spelling of it. Text before them would part that.
fn hidden_ending(sight: Sight, last: Slot, cells: &[Cell]) -> usize {
    let text = cells.iter().enumerate().filter(|(_, it)| it.state != State::Dead || it.form == Form::Marker);
    let ending = text.take_while(|(_, it)| it.state == State::Returnable && sight.is_spelt_with(last, it.slot));
    let (indices, chars): (Vec<usize>, Vec<char>) =
        ending.map(|(index, it)| (index, it.char)).take(LONGEST_WORD).unzip();
    indices[..joined_len(&[sight.view.history.char(last)], &chars, true)].last().map_or(0, |index| index + 1)
}

/// Whether `text` goes on with another run's word at `left`, where a cut that began with `next` took the words after it.
/// It goes before that cut, or whatever others put among those words would part it from its own. So does text that takes the
/// place of a stray space after the run's own word.
pub(super) fn is_ending(sight: Sight, left: Slot, next: char, text: &str) -> bool {
    let goes_on = |is_such: fn(char) -> bool| text.starts_with(is_such) && is_such(sight.view.history.char(left));
    let is_slip = || {
        let last = sight.edit_up_to(sight.view.tip(sight.run)).map(|key| sight.view.history.written(key.into()));
        last.is_some_and(|typed| !typed.is_empty() && sight.view.history.is_row(left, typed.last()))
    };
    next == ' '
        && if sight.is_own(left.chain) {
            goes_on(char::is_alphanumeric) && is_slip()
        } else {
            goes_on(char::is_alphabetic)
        }
}

/// Whether a slot is of words that [repeat](Gap::after_repeated) the start of its run's cut, which goes on with `rest`.
pub(super) fn is_repeat(sight: Sight, slot: Slot, rest: Slot) -> bool {
    let (history, writer) = (sight.view.history, sight.view.history.writer(slot));
    let words = history.written(writer.into());
    let cuts = |it: Slot| sight.markers(sight.marks_of(it), it.n, MarkKind::Delete).filter(|op| sight.is_own(op.chain));
    let is_one_cut =
        |left| history.is_row(left, rest) && cuts(left).any(|op| op != writer && cuts(rest).any(|it| it == op));
    words.len() > 1 && origins_of(sight.view, words.first()).left.is_some_and(is_one_cut)
}

/// How many hidden cells after a slot are the rest of a cut, if another run wrote that slot to repeat the cut's start. A new
/// word in its place goes after those, or it would stand inside the sentence that returns.
fn rest_of_repeated(sight: Sight, last: Slot, cells: &[Cell]) -> usize {
    let theirs = Sight { run: sight.run_of(last.chain), ..sight };
    let rest = cells.iter().position(|cell| cell.state != State::Dead);
    let rest = rest.filter(|&rest| cells[rest].state == State::Returnable && is_repeat(theirs, last, cells[rest].slot));
    let end = rest.and_then(|rest| end_of_cut(theirs, cells, Some(rest), ' '));
    end.map_or(0, |end| if cells[end].is_cut { cells.len() } else { end + 1 })
}

fn own_deleter(sight: Sight, cell: &Cell) -> Option<Op> {
    let deleters = sight.markers(cell.marks, cell.slot.n, MarkKind::Delete).filter(|op| sight.is_own(op.chain));
    deleters.filter(|_| cell.form == Form::Text).max_by(|a, b| sight.view.history.by_age(a, b))
}

/// The last of some hidden cells that this run deleted in one go with the cell `first`. The rest of a word that it has
/// erased goes with that, or with the character `before` the cells, so that new text does not stand inside the old word.
fn end_of_cut(sight: Sight, cells: &[Cell], first: Option<usize>, before: char) -> Option<usize> {
    let (mut end, mut is_lost) = (first, false);
    let mut cut = first.and_then(|first| own_deleter(sight, &cells[first]));
    for (index, cell) in cells.iter().enumerate().skip(first.map_or(0, |first| first + 1)) {
        is_lost |= index > 0 && cells[index - 1].elides && end.is_some();
        let Some(op) = own_deleter(sight, cell) else { continue };
        let is_same_word = || {
            let between = &cells[end.map_or(0, |end| end + 1)..index];
            between.iter().all(|cell| cell.state == State::Dead && cell.form != Form::Marker)
                && joins(&[end.map_or(before, |end| cells[end].char)], &[cell.char])
                && !is_movable(sight.view, op)
        };
        if cut.is_some_and(|cut| (is_lost && sight.is_erasure(op)) || sight.are_one_cut(cut, op)) {
            (end, cut, is_lost) = (Some(index), Some(op), false);
        } else if cell.state == State::Taken && is_same_word() {
            end = Some(index);
        }
    }
    end
}

/// How many characters before an offset this run has typed in a row, each after the one before it.
pub(super) fn burst(sight: Sight, offset: u32) -> u32 {
    let mut time = u32::MAX;
    let goes_on = |&(_, slot, stretch): &(char, Slot, Stretch)| {
        let later = std::mem::replace(&mut time, sight.written_at(slot));
        sight.is_own(slot.chain)
            && stretch.form == Form::Text
            && sight.is_unmarked(stretch.marks, slot.n)
            && time <= later
    };
    sight.shown_from(offset, false).take(LONGEST_HOP).take_while(goes_on).count() as u32
}

/// Characters that have just been typed, and the place across hidden text where they belong.
pub(super) struct Hop {
    pub slots: Vec<Slot>,
    pub text: String,
    pub origins: Origins,
}

impl Hop {
    /// Finished words are moved, since others may be correcting them. The one that is being typed is written again,
    /// which leaves no markers.
    pub fn write(self, draft: &mut Draft) {
        let Self { slots, text, origins } = self;
        if text.trim().contains(char::is_whitespace) || text.ends_with(is_line_end) {
            let part = (slot_before(draft.view(), slots[0]), slots.last().copied());
            let grain = if text.ends_with(is_line_end) { Grain::Line } else { Grain::Sentence };
            let (operation, _) =
                write_markers(draft, origins, &[part], [opens(grain, slots.len() as u32), CLOSES], false);
            draft.write(&operation);
        } else {
            let mut operation = Operation { origins, text: text.into(), ..Operation::with([Aside::Upkeep.effect()]) };
            slots.into_iter().for_each(|slot| operation.delete(slot.into()));
            draft.write(&operation);
        }
    }
}

/// The characters that this run has just typed, if hidden text parts them from what they belong with.
///
/// The `a` of `at most` first makes a value with the word after it, and only the space shows that it is a new word.
pub(super) fn hop(sight: Sight, (window, focus): (&Window, Focus), edit: Op) -> Option<Hop> {
    let found = hop_in(sight, window, edit)?;
    let start = sight.offset_of(found.slots[0]);
    if ![start, focus.offset].into_iter().any(|offset| sight.has_drafts_at(offset)) {
        return Some(found);
    }
    let (wide, blind) = (sight.with(Drafts::All), sight.blind());
    let all = Window::new(wide, focus);
    let finer = hop_in(wide, &all, edit);
    if !all.cells.iter().any(|cell| cell.elides) {
        return finer;
    }
    // Drafts may have crowded standing work out of the window. That decides, as it did for the first key.
    let plain = hop_in(blind, &Window::new(blind, focus), edit);
    let firm = |left| sight.firm_after(left).filter(|&(_, shows)| !shows);
    let goal = |hop: &Option<Hop>| firm(hop.as_ref().map_or(found.slots.last().copied(), |it| it.origins.left));
    if goal(&plain) == goal(&finer) { finer.or(plain) } else { plain }
}

fn hop_in(sight: Sight, window: &Window, edit: Op) -> Option<Hop> {
    let (cells, end) = (&window.cells, window.gap.start);
    let mut near = cells[..window.gap.end].iter().rev().take_while(|cell| cell.state != State::Shown);
    near.find(|cell| matches!(cell.state, State::Returnable | State::Taken))?;
    let mut typed = typed_cells(sight, window, edit);
    if !cells[..*typed.first()?].iter().any(|cell| cell.shows() && !cell.char.is_whitespace()) && !window.starts_text {
        typed.drain(..=typed.iter().position(|&index| cells[index].char.is_whitespace())?);
    }
    let &first = typed.first()?;
    let start = window.shown_before(first).map(|left| left + 1).or(window.starts_text.then_some(0))?;
    let mut gap = Gap::new(sight, window, start..window.gap.end);
    let typed_at = sight.written_at(cells[first].slot);
    let mut hidden = ends_of_stretches(cells[gap.range.clone()].iter().filter(|cell| cell.state == State::Returnable));
    gap.has_turned = hidden.any(|cell| sight.may_have_turned_since(cell.slot, cell.marks, typed_at));
    gap.is_typed_at = Some(typed_at);
    // Typing has its place after words that a revert or an undo has taken away since it began.
    let went_since = |cell: &Cell| sight.has_turned_since(cell.slot, cell.marks, typed_at);
    let nearest = cells[start..first].iter().rfind(|cell| cell.state == State::Returnable);
    let hider = gap.last_hider().filter(|_| !nearest.is_some_and(went_since))?;
    let text: String = typed.iter().map(|&index| cells[index].char).collect();
    let mut place = gap.place(&text);
    let is_parted = |from: usize, to: usize| gap.returnable(from.min(to)..from.max(to)).next().is_some();
    let mut stays = typed.iter().take_while(|&&index| !is_parted(index, place)).count();
    if gap.joins(&text).1 {
        // Only the last word has to be with the value that it is part of for now.
        stays =
            stays.max(typed.iter().rposition(|&index| cells[index].char.is_whitespace()).map_or(0, |blank| blank + 1));
    }
    let moved = &typed[stays..];
    // Which side of a move the keys are on was decided when they were typed.
    let is_marker = |cell: &Cell| cell.form == Form::Marker;
    let hidden = gap.returnable(gap.range.clone()).chain([first, window.shown_before(end)?]);
    let (from, to) = hidden.fold((first, first), |(from, to), index| (from.min(index), to.max(index)));
    if !moved.iter().any(|&index| is_parted(index, place)) || cells[from..to].iter().any(is_marker) {
        return None;
    }
    if let Some(&last) = typed[..stays].last() {
        place = if is_parted(last, place) { place.max(end) } else { last + 1 };
    }
    let text: String = moved.iter().map(|&index| cells[index].char).collect();
    let slots = moved.iter().map(|&index| cells[index].slot).collect();
    // Only keeping a word whole is worth it.
    (text.contains(is_letter) && !gap.raced(cells[first].slot, hider)).then(|| Hop {
        slots,
        origins: gap.origins(place, &text),
        text,
    })
}

/// The cells before the gap that this run has typed since anything else happened among them or beside them.
fn typed_cells(sight: Sight, window: &Window, edit: Op) -> Vec<usize> {
    let (cells, mut typed) = (&window.cells, Vec::new());
    if window.shown_before(window.gap.start).is_none_or(|left| cells[left].state != State::Own) {
        return typed;
    }
    // A revert ends the typing, unless that was against the next word, which it has held.
    let holds_next = cells.get(window.gap.end).is_some_and(|right| sight.own_claims(right.marks).next().is_some());
    let time = |op: Op| if holds_next { sight.clock(op) } else { sight.turned_at(op) };
    let last_event = |cell: &Cell| {
        if cell.form != Form::Text {
            return 0;
        }
        let touches = sight.touches(cell.slot, cell.marks).into_iter().map(|touch| touch.op);
        let taken = sight.markers(cell.marks, cell.slot.n, MarkKind::Delete).filter(|_| cell.state == State::Taken);
        touches.chain(taken).map(time).max().unwrap_or(0)
    };
    let right = cells.get(window.gap.end).filter(|right| right.form == Form::Text);
    let mut since = cells[window.gap.clone()]
        .iter()
        .map(last_event)
        .chain(right.map(|right| sight.written_at(right.slot) + 1))
        .max();
    let mut time = u32::MAX;
    for (index, cell) in cells[..window.gap.start].iter().enumerate().rev() {
        if !cell.shows() {
            since = since.max(Some(last_event(cell)));
            continue;
        }
        let later = std::mem::replace(&mut time, sight.written_at(cell.slot));
        let is_typed =
            cell.state == State::Own && cell.form == Form::Text && sight.is_unmarked(cell.marks, cell.slot.n);
        // An earlier edit of several characters was placed knowing them all, and others may be at work on it.
        let writer = sight.view.history.writer(cell.slot);
        let is_key = || sight.view.history.written(writer.into()).len() == 1 || sight.view.history.is_aside(writer);
        if !is_typed || (writer != edit && !is_key()) || time > later || Some(time) < since {
            break;
        }
        typed.push(index);
    }
    typed.retain(|&index| Some(sight.written_at(cells[index].slot)) >= since);
    typed.reverse();
    typed
}

impl<'a> Gap<'a> {
    fn new(sight: Sight<'a>, window: &'a Window, range: Range<usize>) -> Self {
        let shown = |cells: &[Cell]| {
            let mut chars = Vec::with_capacity(cells.len());
            chars.extend(cells.iter().filter(|cell| cell.shows()).map(|cell| cell.char));
            chars
        };
        let cells = &window.cells[..];
        let right = cells.get(range.end).filter(|right| (right.state, right.form) == (State::Own, Form::Text));
        let right_written_at = right.map(|right| sight.written_at(right.slot));
        let is_overwritten =
            |&index: &usize| cells[index].state == State::Returnable && sight.is_own(cells[index].slot.chain);
        Self {
            sight,
            cells,
            overwritten: range.clone().rfind(is_overwritten).map(|index| (index, sight.written_at(cells[index].slot))),
            right_written_at,
            is_typed_at: None,
            has_turned: false,
            before: shown(&cells[..range.start]),
            after: shown(&cells[range.end..]),
            range,
        }
    }

    fn origins(&self, place: usize, text: &str) -> Origins {
        let left = place.checked_sub(1).map(|left| &self.cells[left]);
        let replaces = left.is_some_and(|cell| cell.state == State::Taken);
        let origins = origins_after(self.sight.view, left.map(|cell| cell.slot), replaces);
        let hidden =
            self.cells[self.range.start..place].iter().filter(|cell| !cell.shows() && cell.state != State::Dead);
        let before: Vec<char> = self.before.iter().copied().chain(hidden.map(|cell| cell.char)).collect();
        let sides = [self.range.start.wrapping_sub(1), self.range.end].map(|index| Some(self.cells.get(index)?.slot));
        let (kind, follows_hidden) = (Kind::of(&before, text), before.len() > self.before.len());
        // A space at the end of a line begins no sentence that follows, also after a hidden space.
        let adds_sentence = kind == Kind::Starts && text.starts_with(' ') && self.ends_line();
        let kind = if adds_sentence { Kind::Whole(Grain::Sentence) } else { kind };
        let chosen = among_markers(self.sight, Choice { origins, kind, follows_hidden, sides });
        // Whatever others add to a word at the same time sorts first: their next key, or an ending if this is none.
        let is_ending = self.joins(text).0 || self.joins(&format!("{text:.1}0")).0;
        let may_grow = |left: &&Cell| {
            let (history, writer) = (self.sight.view.history, self.sight.view.history.writer(left.slot));
            (is_letter(left.char) && !is_ending)
                || (history.written(writer.into()).last() == left.slot && self.sight.is_last_edit(writer))
                || self.cells.get(place).is_some_and(|next| self.is_fresh_slip(left, next))
        };
        // Whoever sends several characters at once has most likely finished the word that gets an ending.
        let history = self.sight.view.history;
        let is_finished = |left: &Cell| history.written(history.writer(left.slot).into()).len() > 1;
        match left.filter(|left| left.state == State::Shown && chosen == origins).filter(may_grow) {
            Some(left) if is_ending && is_finished(left) => Origins { replaces: true, ..origins },
            Some(_) => Origins { lean: 1, replaces: is_ending, ..origins },
            None => chosen,
        }
    }

    /// Whether the writer of `left` typed `next` after it, and has just erased that again.
    fn is_fresh_slip(&self, left: &Cell, next: &Cell) -> bool {
        let (sight, run) = (self.sight, self.sight.run_of(left.slot.chain));
        let mut erasers = sight.markers(next.marks, next.slot.n, MarkKind::Delete);
        sight.run_of(next.slot.chain) == run
            && erasers.any(|op| sight.run_of(op.chain) == run && sight.is_last_edit(op))
    }

    /// Whether this run deleted a cell before it wrote the words after that.
    fn went_for_later_words(&self, index: usize) -> bool {
        let (sight, Cell { marks, slot, .. }) = (self.sight, self.cells[index]);
        let is_replaced = |written_at| {
            sight
                .markers(marks, slot.n, MarkKind::Delete)
                .any(|op| sight.is_own(op.chain) && sight.clock(op) <= written_at)
        };
        let overwritten = self.overwritten.filter(|&(at, _)| at > index).map(|(_, time)| time);
        self.right_written_at.max(overwritten).is_some_and(is_replaced)
    }

    /// What this run itself replaced by the words after the gap counts too.
    fn is_returnable(&self, index: usize) -> bool {
        let (sight, Cell { state, marks, slot, .. }) = (self.sight, self.cells[index]);
        // Typing has its place among the words that a revert or an undo has taken away since it began.
        let went_since = |typed_at| sight.has_turned_since(slot, marks, typed_at);
        (state == State::Returnable && !(self.has_turned && self.is_typed_at.is_some_and(went_since)))
            || (state == State::Taken && self.went_for_later_words(index))
    }

    fn returnable(&self, range: Range<usize>) -> impl DoubleEndedIterator<Item = usize> {
        range.filter(|&index| self.is_returnable(index))
    }

    /// The last edit of another run that wrote or deleted some of the text that could return.
    fn last_hider(&self) -> Option<Op> {
        let cells = self.returnable(self.range.clone()).map(|index| &self.cells[index]);
        let touches = ends_of_stretches(cells).flat_map(|cell| self.sight.touches(cell.slot, cell.marks));
        touches.map(|touch| touch.op).max_by(|a, b| self.sight.view.history.by_age(a, b))
    }

    /// Whether a slot was typed amid text that its writer did not know to be going. It has its place in that text.
    fn raced(&self, slot: Slot, hider: Op) -> bool {
        let history = self.sight.view.history;
        history.are_concurrent(history.writer(slot), hider)
    }

    /// Whether the typing before the gap began inside a cut that it had not seen. It goes on there, and moves with that.
    fn is_inside_cut(&self, hider: Op) -> bool {
        let (sight, left) = (self.sight, self.range.start.checked_sub(1).map(|left| &self.cells[left]));
        let Some(left) = left.filter(|left| left.state == State::Own && is_movable(sight.view, hider)) else {
            return false;
        };
        let end = sight.offset_of(left.slot) + 1;
        self.raced(sight.view.slot_at(end - burst(sight, end).max(1)).0, hider)
    }

    /// Whether this run was typing the word before the gap when a colleague deleted what followed.
    fn is_overtaken(&self) -> bool {
        let (sight, history) = (self.sight, self.sight.view.history);
        let left = self.cells[..self.range.start].last().filter(|left| left.state == State::Own);
        left.zip(self.returnable(self.range.clone()).next()).is_some_and(|(left, next)| {
            let key = history.writer(left.slot);
            let row = sight.row(key, sight.offset_of(history.written(key.into()).first()));
            let is_typing = history.written(key.into()).len() == 1;
            (is_typing || !sight.is_own(self.cells[next].slot.chain)) && sight.went_during(row, &self.cells[next])
        })
    }

    /// The cell of the gap that another run has erased last, and the key, if that run has made no edit since.
    fn colleagues_backspace(&self) -> Option<(usize, Op)> {
        let sight = self.sight;
        let erasures = self.range.clone().filter(|&index| self.cells[index].form == Form::Text).flat_map(|index| {
            let keys = sight.markers(self.cells[index].marks, self.cells[index].slot.n, MarkKind::Delete);
            keys.filter(|&key| !sight.is_own(key.chain) && sight.is_erasure(key)).map(move |key| (index, key))
        });
        erasures.max_by(|a, b| sight.view.history.by_age(&a.1, &b.1)).filter(|&(_, key)| sight.is_last_edit(key))
    }

    /// The cell after the end of the word before the gap, if a colleague is erasing that. An ending would be there had it
    /// raced their keys, and they may type the same letters again.
    fn past_letters_being_erased(&self) -> Option<usize> {
        let (sight, cells, left) = (self.sight, self.cells, self.range.start.checked_sub(1)?);
        let is_row = |left: usize, right: usize| {
            [left, right].iter().all(|&it| is_letter(cells[it].char))
                && sight.view.history.is_row(cells[left].slot, cells[right].slot)
        };
        let mut text = self.range.clone().filter(|&index| cells[index].form == Form::Text);
        let first = text.next().filter(|&first| cells[left].state == State::Shown && is_row(left, first))?;
        let (_, key) = self.colleagues_backspace().filter(|&(index, _)| index == first)?;
        let is_theirs = |index: usize| {
            let mut erasers = sight.markers(cells[index].marks, cells[index].slot.n, MarkKind::Delete);
            erasers.any(|op| sight.run_of(op.chain) == sight.run_of(key.chain))
        };
        let mut last = first;
        while let Some(next) = text.next().filter(|&next| is_row(last, next) && is_theirs(next)) {
            last = next;
        }
        (!cells[last].is_cut && text.all(|index| cells[index].state != State::Taken)).then_some(last + 1)
    }

    /// Whether such a key is one of a row that began with a blank.
    fn is_erasing_through(&self, key: Op) -> bool {
        let (sight, left) = (self.sight, self.cells[..self.range.start].last());
        let mut later = key;
        let is_of_row = |cell: &&Cell| {
            let mut erasures = sight.markers(cell.marks, cell.slot.n, MarkKind::Delete);
            let own =
                erasures.find(|&op| sight.run_of(op.chain) == sight.run_of(key.chain) && sight.are_one_cut(later, op));
            own.inspect(|&op| later = op).is_some() && cell.form == Form::Text
        };
        left.is_some_and(|left| left.state == State::Shown)
            && self.cells[self.range.clone()].iter().filter(is_of_row).last().is_some_and(|last| last.char == ' ')
    }

    /// The cell after the letters that another run has erased from the end of its word before the gap. A Ctrl-Z returns them.
    fn past_erased_ending(&self) -> usize {
        let mut place = self.range.start;
        for index in self.range.clone().filter(|&index| self.cells[index].form == Form::Text) {
            let (left, cell) = (self.cells[..place].last(), &self.cells[index]);
            let is_row =
                left.is_some_and(|it| is_letter(it.char) && self.sight.view.history.is_row(it.slot, cell.slot));
            if !is_row || cell.state != State::Dead || !is_letter(cell.char) || self.sight.is_own(cell.slot.chain) {
                break;
            }
            place = index + 1;
        }
        place
    }

    /// The run that hides a cell.
    fn hider(&self, index: usize) -> Option<RunIx> {
        if self.cells[index].state == State::Taken {
            return Some(self.sight.run);
        }
        let touches = self.sight.touches(self.cells[index].slot, self.cells[index].marks);
        touches.iter().find(|touch| !touch.shows_it).map(|touch| touch.run)
    }

    fn hiding_edit(&self, index: usize) -> Option<Op> {
        let Cell { slot, marks, .. } = self.cells[index];
        let touch = self.sight.touch(slot, marks, self.hider(index)?);
        touch.map(|touch| touch.op).or_else(|| own_deleter(self.sight, &self.cells[index]))
    }

    /// Whether a cell shows because of a run.
    fn stands_for(&self, index: usize, run: Option<RunIx>) -> bool {
        let touches = self.cells.get(index).map(|cell| self.sight.touches(cell.slot, cell.marks));
        run == Some(self.sight.run)
            || touches.into_iter().flatten().any(|touch| touch.shows_it && Some(touch.run) == run)
    }

    fn head(&self, text: &str) -> Vec<char> {
        text.chars().chain(self.after.iter().copied()).take(VALUE_CONTEXT).collect()
    }

    /// Whether `text` makes one value with what is before the gap, and with what is after it.
    fn joins(&self, text: &str) -> (bool, bool) {
        let mut tail: Vec<char> =
            text.chars().rev().chain(self.before.iter().rev().copied()).take(VALUE_CONTEXT).collect();
        tail.reverse();
        (joins(&self.before, &self.head(text)), joins(&tail, &self.after))
    }

    /// When this run deleted a cell whose place new text takes, which is after it typed what is before the gap.
    fn replaced_at(&self, index: usize) -> Option<u32> {
        let (sight, cell) = (self.sight, &self.cells[index]);
        (cell.form == Form::Text && matches!(cell.state, State::Taken | State::Dead)).then_some(())?;
        let left = self.range.start.checked_sub(1).map(|left| &self.cells[left]);
        let left = left.filter(|left| (left.state, left.form) == (State::Own, Form::Text));
        let deletes = |op: Op| {
            let time = Some(sight.clock(op));
            sight.is_own(op.chain)
                && !sight.is_claim(op, Aside::Upkeep)
                && time > left.map(|left| sight.written_at(left.slot))
                && self.is_typed_at.is_none_or(|typed| time <= Some(typed))
        };
        // The run's own letters count too, unless they were only there as part of the next word or the last.
        let stood_alone = || {
            (cell.state, cell.form) == (State::Dead, Form::Text)
                && sight.is_own(cell.slot.chain)
                && is_letter(cell.char)
                && !self.went_for_later_words(index)
                && self.joins(cell.char.encode_utf8(&mut [0; 4])) == (false, false)
        };
        let counts = || (cell.state == State::Taken && !self.is_returnable(index)) || stood_alone();
        let deleters = sight.markers(cell.marks, cell.slot.n, MarkKind::Delete).filter(|&op| deletes(op));
        deleters.map(|op| sight.clock(op)).max().filter(|_| counts())
    }

    /// An agent that has cut some text may begin by writing its first words again. Those go after the words that they
    /// repeat, so that a correction of them has its place when the rest returns.
    fn after_repeated(&self, text: &str) -> Option<usize> {
        let cells = self.cells;
        text.chars().filter(|&c| is_letter(c)).nth(1)?;
        let start = self.range.clone().find(|&index| cells[index].state != State::Dead)?;
        let mut cut = (start..self.range.end).take_while(|&index| self.replaced_at(index).is_some());
        let mut last = ' ';
        for c in text.chars() {
            last = cut.next().filter(|&index| cells[index].char == c && !cells[index].elides).map(|_| c)?;
        }
        cut.next().filter(|&next| !joins(&[last], &[cells[next].char]) && cut.any(|index| is_letter(cells[index].char)))
    }

    /// The words after such a repeat go after the rest of the cut, and so does what others put among them.
    fn past_cut(&self, text: &str) -> Option<usize> {
        let cells = &self.cells[..self.range.end];
        let left = cells[..self.range.start].last().filter(|left| left.state == State::Own && !self.joins(text).0)?;
        let rest = self.range.clone().find(|&index| cells[index].state != State::Dead)?;
        (cells[rest].state == State::Taken && is_repeat(self.sight, left.slot, cells[rest].slot)).then_some(())?;
        end_of_cut(self.sight, cells, Some(rest), ' ')
            .map(|last| if cells[last].is_cut { cells.len() } else { last + 1 })
    }

    /// The cell that `text` goes before.
    fn place(&self, text: &str) -> usize {
        let Range { start, end } = self.range;
        let (head, (joins_left, joins_right)) = (self.head(text), self.joins(text));
        // A hyphen after a word is the start of a compound.
        let joins_left = joins_left || (text == "-" && self.joins("-a").0);
        // It follows the latest cut that it takes the place of, and no separate one after that.
        let latest = (start..end).filter_map(|index| Some((self.replaced_at(index)?, index))).max();
        let cut_end = latest.and_then(|(_, at)| end_of_cut(self.sight, &self.cells[..end], Some(at), ' '));
        let replaced_at = |index: usize| self.replaced_at(index).filter(|_| Some(index) <= cut_end);
        // A whole line that comes at once does not take the place of the first words of the next.
        let is_agent = self.sight.view.history.run(self.sight.run).opening.signature.kind == AuthorKind::Agent;
        let is_pasted = self.is_typed_at.is_none()
            && text.contains(is_letter)
            && self.before.last().is_none_or(|&c| is_line_end(c));
        let is_own_line = (is_agent || is_pasted)
            && text.ends_with(is_line_end)
            && self.after.first().is_some_and(|&c| !is_line_end(c));
        let ends_line = |index: usize| is_line_end(self.cells[index].char);
        let replaced_at = |index: usize| replaced_at(index).filter(|_| !is_own_line || ends_line(index));
        let taken = |range: Range<usize>| range.rev().find(|&index| replaced_at(index).is_some());
        // One backspace too many took the space before a hidden word, and now it is typed again.
        let first = (start..end).find(|&index| self.cells[index].state != State::Dead).map(|index| &self.cells[index]);
        let is_space_again = text == " " && first.is_some_and(|first| first.state == State::Taken && first.char == ' ');
        let left = start.checked_sub(1).map(|left| self.cells[left].slot);
        let cut = first.filter(|first| first.state == State::Taken);
        if cut.zip(left).is_some_and(|(cut, left)| is_ending(self.sight, left, cut.char, text)) {
            return start;
        }
        if let Some(place) = joins_left.then(|| self.past_letters_being_erased()).flatten() {
            return place;
        }
        let first_taken = || (start..end).find(|&index| replaced_at(index).is_some());
        // The word before a colleague's backspace is on its way out, and new text belongs with the next.
        let is_of_next = || {
            let (index, key) = self.colleagues_backspace()?;
            ((joins_right || first_taken() > Some(index)) && self.is_erasing_through(key)).then_some(())
        };
        let has_cut =
            || (start..end).any(|index| self.cells[index].state == State::Taken && replaced_at(index).is_some());
        let side = match self.last_hider() {
            None => start,
            Some(hider) if is_space_again || self.is_inside_cut(hider) => start,
            Some(_) if is_of_next().is_some() => end,
            Some(_) if (joins_left || (text.len() == 1 && !has_cut())) && self.is_overtaken() => start,
            Some(_) if joins_left != joins_right => {
                if joins_left {
                    start
                } else {
                    end
                }
            }
            Some(hider) => {
                let hidden_at = self.sight.clock(hider);
                let left = start.checked_sub(1).map(|left| &self.cells[left]);
                let goes_on = left.is_some_and(|left| {
                    let written_at = self.sight.written_at(left.slot);
                    left.state == State::Own
                        && Some(written_at) > self.right_written_at
                        && (written_at > hidden_at || self.raced(left.slot, hider))
                });
                let replaced = (start..end).filter_map(|index| Some((replaced_at(index)?, index)));
                // A slip that was erased before a revert has no place to give.
                let since = |index: usize| match self.cells[index].state {
                    State::Dead => self.sight.turned_at(hider).saturating_sub(1),
                    _ => hidden_at,
                };
                let replaced = replaced.filter(|&(time, index)| time > since(index).max(hidden_at));
                match replaced.max_by_key(|&(_, index)| index) {
                    Some((_, replaced)) => replaced,
                    None if goes_on => start,
                    None if text.starts_with(is_line_end) && self.ends_line() => self.after_a_word(&head),
                    None if self.follows_erased_word(text) => self.end_of_line(),
                    None if self.before.last().is_none_or(|c| c.is_whitespace()) => self.before_a_word(&head, text),
                    None => self.after_a_word(&head),
                }
            }
        };
        // Any place between the same two pieces of returnable text is as good, but for edits that are made meanwhile.
        let from = self.returnable(start..side).next_back().map_or(start, |index| index + 1);
        let to = self.returnable(side..end).next().unwrap_or(end);
        let after = |last: usize| {
            // The run's own stop goes with the words that it erased.
            let is_erased = |&next: &usize| self.cells[next].state == State::Dead && Some(next) <= cut_end;
            let last = (last + 1..to).take_while(is_erased).last().unwrap_or(last);
            let (slot, rest) = (self.cells[last].slot, &self.cells[last + 1..end]);
            let repeated = if joins_left { 0 } else { rest_of_repeated(self.sight, slot, rest) };
            last + 1 + hidden_ending(self.sight, slot, rest).max(repeated)
        };
        let free = || match (joins_left, joins_right) {
            (true, _) => from,
            (false, true) => to,
            (false, false) => from.max(self.past_erased_ending()).min(to),
        };
        let place = taken(from..to).map_or_else(free, after);
        // Where the window leaves text out, what looks like the edge of a word may be its middle.
        let is_unsure = place > start && place < end && self.cells[place - 1].is_cut && self.cells[place].is_cut;
        // A pile of soft spaces after the run's own cut is no more of a word.
        let ends_cut = || self.cells[place - 1].state == State::Taken && self.cells[place].is_soft();
        if is_unsure && !ends_cut() { end } else { self.out_of_word(place) }
    }

    /// Whether the gap is at the end of a line that has words. A new line there follows the hidden ones too.
    fn ends_line(&self) -> bool {
        self.before.last().is_some_and(|&c| !is_line_end(c)) && self.after.first().is_none_or(|&c| is_line_end(c))
    }

    /// The first hidden line end in the gap, or else the end of that.
    fn end_of_line(&self) -> usize {
        self.returnable(self.range.clone()).find(|&index| is_line_end(self.cells[index].char)).unwrap_or(self.range.end)
    }

    /// Whether `text` is a space after a space. It is then meant to follow the word that a colleague has just erased there.
    fn follows_erased_word(&self, text: &str) -> bool {
        let last = self.returnable(self.range.clone()).next_back();
        text.starts_with(' ')
            && self.before.last() == Some(&' ')
            && last.is_some_and(|last| !self.cells[last].char.is_whitespace())
    }

    /// The place itself, or the end of a changed word whose hidden letters are on both its sides.
    fn out_of_word(&self, mut place: usize) -> usize {
        let (sight, cells) = (self.sight, self.cells);
        let is_text = |index: &usize| cells[*index].state != State::Dead || cells[*index].form == Form::Marker;
        let is_of_word = |index: &usize| {
            let cell = &cells[*index];
            !cell.shows() && !cell.is_cut && cell.form == Form::Text && !cell.char.is_whitespace()
        };
        let before = (self.range.start..place).rev().filter(is_text).take_while(is_of_word).take(VALUE_CONTEXT);
        let before = Vec::from_iter(before.map(|index| cells[index].slot));
        for next in (place..self.range.end).filter(is_text).take_while(is_of_word).take(LONGEST_WORD) {
            if !before.iter().any(|&letter| sight.is_spelt_with(letter, cells[next].slot)) {
                break;
            }
            place = next + 1;
        }
        place
    }

    /// New text before a word goes with that word: after whole hidden words and lines, but before what it replaced.
    fn before_a_word(&self, head: &[char], new: &str) -> usize {
        let (start, mut place) = (self.range.start, self.range.end);
        let char_at = |index: usize| self.cells[index].char;
        while let Some(last) = self.returnable(start..place).next_back().filter(|&last| !char_at(last).is_whitespace())
        {
            let (run, is_replaced) =
                (self.hider(last), place < self.range.end || self.stands_for(self.range.end, self.hider(last)));
            let is_one_cut = |index: usize| {
                let next = self.returnable(index + 1..last).next().unwrap_or(last);
                let edits = self.hiding_edit(index).zip(self.hiding_edit(next));
                edits.is_some_and(|(left, right)| self.sight.are_one_cut(left, right))
            };
            let with_it = |&index: &usize| {
                let ends_sentence = || {
                    char_at(index) == ' '
                        && self.returnable(start..index).next_back().is_some_and(|it| is_stop(char_at(it)))
                };
                let may_part = (is_line_end(char_at(index)) || ends_sentence()) && !self.cells[index].elides;
                self.hider(index) == run && (!may_part || ((is_replaced || char_at(index) == ' ') && is_one_cut(index)))
            };
            place = self.returnable(start..last).rev().take_while(with_it).last().unwrap_or(last);
        }
        // At the start of a sentence or a line, hidden words that began it must not end up before the new ones.
        let grain =
            grain_at(&self.before, head).min(if new.contains(is_line_end) { Grain::Line } else { Grain::Sentence });
        if grain == Grain::Word {
            return place;
        }
        let hidden: Vec<usize> = self.returnable(start..place).collect();
        let text: Vec<char> = self.before.iter().copied().chain(hidden.iter().map(|&index| char_at(index))).collect();
        let ends_unit = |&count: &usize| {
            let (before, rest) = text.split_at(self.before.len() + count);
            before[before.len() - 1].is_whitespace()
                && grain_at(before, if rest.is_empty() { head } else { rest }) >= grain
        };
        (1..=hidden.len()).rfind(ends_unit).map_or(start, |count| hidden[count - 1] + 1)
    }

    /// New text after a word goes with that word, and after what replaced it or went on from it.
    fn after_a_word(&self, head: &[char]) -> usize {
        let (mut place, end) = (self.range.start, self.range.end);
        if head.first().is_some_and(|&c| is_line_end(c)) {
            return self.end_of_line();
        }
        let belongs = |&first: &usize| {
            let hidden = self.returnable(first..end).take(VALUE_CONTEXT).map(|index| self.cells[index].char);
            is_letter(self.cells[first].char)
                || joins(&self.before, &hidden.collect::<Vec<_>>())
                || self.stands_for(self.range.start - 1, self.hider(first))
        };
        while let Some(first) = self.returnable(place..end).next().filter(belongs) {
            let run = self.hider(first);
            place =
                1 + self.returnable(first..end).take_while(|&index| self.hider(index) == run).last().unwrap_or(first);
        }
        place
    }
}
