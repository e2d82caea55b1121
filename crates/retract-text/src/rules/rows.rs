//! A run's keys in a row at one caret are one edit, whatever a colleague or a reviewer does between them.
//!
//! The `n` of `net ` makes one value with the `days` that it is typed before, and claims that. So does a colleague's key in
//! `ndays`. Those claims are *passing*: the key that parts the two words ends them.

use std::ops::{Range, RangeInclusive};

use retract_prose::{VALUE_CONTEXT, is_letter, joins};
use smallvec::SmallVec;

use super::claim::{Claim, OpList, in_agreed_order};
use super::cuts::can_move;
use super::gaps::{origins_after, origins_of, slot_before};
use super::halves::{deleted, is_movable};
use super::sight::{NOBODY, Sight, State, in_order};
use super::window::{Cell, Window};
use crate::AuthorKind;
use crate::change::Role;
use crate::checkout::{Form, MarkKind, Standing, View, would_touch};
use crate::draft::Draft;
use crate::local::{Aside, Effect, Link, Op, Operation, Slot};

/// A row is followed back for so many keys.
const MOST_KEYS: usize = 96;

/// The keys of a row since the last blank that it typed.
#[derive(Clone, Copy)]
pub(super) struct Row {
    pub first: Op,
    /// The offset at which their letters start.
    pub start: u32,
    /// The first of them since one parted a value. Colleagues know the caret by it.
    name: Op,
    /// When that blank was typed, if there is one.
    pub parted_at: u32,
}

/// Where another run's last key has left its caret.
#[derive(Clone, Copy)]
pub(super) struct Caret {
    /// The cell that it is before.
    pub cell: usize,
    /// The key that parts the value there vetoes this one.
    pub name: Op,
}

impl Sight<'_> {
    /// The first and the last slot that an edit deleted.
    pub fn cut_ends(&self, edit: Op) -> Option<[Slot; 2]> {
        let mut ends = None::<[Slot; 2]>;
        self.view.history.chain(edit.chain).each_effect(edit.seq..edit.seq + 1, |_, effect| {
            ends = deleted(&effect).map(|slots| [ends.map_or(slots.first(), |it| it[0]), slots.last()]).or(ends);
        });
        ends
    }

    /// Where an edit's text stands now, or if it has none, what it deleted.
    fn place_of(&self, edit: Op) -> Option<Range<u32>> {
        let written = self.view.history.written(edit.into());
        if written.len() == 1 {
            let point = self.view.point_before(written.first());
            let (fragment, at) = (self.view.fragment(point.at), || self.view.offset_of(point).chars);
            if fragment.marks() == 0 {
                return Some(at()).map(|at| at..at + u32::from(fragment.visible()));
            }
        }
        let [first, last] = match written.is_empty() {
            true => self.cut_ends(edit)?,
            false => [written.first(), written.last()].map(|slot| self.view.after_hops(slot)),
        };
        Some(self.offset_of(first)..self.offset_of(last) + u32::from(self.shows(last)))
    }

    /// The row that an edit is the last of. That starts at the offset `start`.
    pub fn row(&self, edit: Op, start: u32) -> Row {
        let (history, mut row, mut caret) =
            (self.view.history, Row { first: edit, start, name: edit, parted_at: 0 }, start);
        let (mut has_parted, end) = (false, start + history.written(edit.into()).len());
        caret = if history.is_aside(edit) { end } else { caret };
        for _ in 0..MOST_KEYS {
            let Some(key) = self.edit_before(row.first) else { break };
            // A slip lies after the keys that were typed in its place.
            let goes_on =
                |place: &Range<u32>| (row.start..=if place.is_empty() { end } else { caret }).contains(&place.end);
            let Some(place) = self.place_of(key).filter(goes_on) else { break };
            let mut asides = self.ops_back(row.first, key).skip(1).flat_map(|op| history.effects(op));
            let parts =
                asides.any(|effect| matches!(effect, Effect::Op(Link::Vetoes, name) if self.is_own(name.chain)));
            if !place.is_empty() && history.char(self.view.slot_at(place.end - 1).0).is_whitespace() {
                row.parted_at = self.clock(key);
                break;
            }
            let written = history.written(key.into());
            let is_changed = |slot: Slot| {
                self.markers(self.marks_of(slot), slot.n, MarkKind::Delete).any(|op| !self.is_own(op.chain))
            };
            // Whoever erases what has been written since their last key begins anew.
            let is_news = |slot: Slot| !self.is_own(slot.chain) && self.written_at(slot) > self.clock(key);
            if self.view.standing(key) != Standing::InEffect
                || self.has_lost_its_word(key)
                || self.has_lost_its_sides(key)
                || written.each().rev().take(MOST_KEYS).any(is_changed)
                || self.deletes_any(row.first, is_news)
                || self.were_apart(key, row.first)
            {
                break;
            }
            // The keys before a hop end among the letters that it wrote for them.
            if !place.is_empty() {
                caret = if history.is_aside(key) { place.end } else { place.start };
            }
            has_parted |= parts;
            if has_parted && self.cut_ends(key).is_some_and(|[slot, _]| !self.is_own(slot.chain)) {
                break;
            }
            let name = if has_parted || history.is_aside(key) { row.name } else { key };
            row = Row { first: key, start: row.start.min(place.start), name, ..row };
        }
        row
    }

    /// Whether an edit has deleted a stretch that starts or ends with such a slot.
    fn deletes_any(&self, edit: Op, is_such: impl Fn(Slot) -> bool) -> bool {
        let mut found = false;
        self.view.history.chain(edit.chain).each_effect(edit.seq..edit.seq + 1, |_, effect| {
            found = found || deleted(&effect).is_some_and(|slots| is_such(slots.first()) || is_such(slots.last()));
        });
        found
    }

    /// Whether text stood between a `key` and what the `next` erased, and only later backspaces have made the two meet.
    fn were_apart(&self, key: Op, next: Op) -> bool {
        let (history, written) = (self.view.history, self.view.history.written(key.into()));
        let Some([erased, _]) = self.is_erasure(next).then(|| self.cut_ends(next)).flatten() else { return false };
        let end = if written.is_empty() { self.cut_ends(key).map(|[_, last]| last) } else { Some(written.last()) };
        let Some(end) = end.filter(|&end| end != erased && !history.is_row(erased, end)) else { return false };
        let went_later = |slot: Slot| {
            let mut erasures = self.markers(self.marks_of(slot), slot.n, MarkKind::Delete);
            erasures.any(|op| self.is_own(op.chain) && self.clock(op) > self.clock(next))
        };
        let gap = || {
            let hidden = self.stretches(self.view.point_after(end), true).take_while(|it| !it.visible);
            hidden.flat_map(|it| it.slots.each()).take(MOST_KEYS)
        };
        gap().position(|slot| slot == erased).is_some_and(|between| gap().take(between).any(went_later))
    }

    /// Whether a key erased inside a word that someone else has since replaced. Its caret is gone with that.
    fn has_lost_its_word(&self, key: Op) -> bool {
        let history = self.view.history;
        let is_others = |op: Op| !self.is_own(op.chain) && self.clock(op) > self.clock(key) && !self.is_erasure(op);
        let left = self.cut_ends(key).and_then(|[first, _]| {
            slot_before(self.view, first).filter(|&it| history.is_row(it, first) && !history.char(it).is_whitespace())
        });
        left.is_some_and(|left| self.markers(self.marks_of(left), left.n, MarkKind::Delete).any(is_others))
    }

    /// Whether others have since deleted what stood on both sides of a cut. Its caret is gone with that too.
    fn has_lost_its_sides(&self, key: Op) -> bool {
        let Some([first, last]) = self.cut_ends(key) else { return false };
        let is_later = |op: Op| !self.is_own(op.chain) && self.clock(op) > self.clock(key);
        let went = |slot: Slot| self.markers(self.marks_of(slot), slot.n, MarkKind::Delete).any(is_later);
        let is_lost = |from, forward| {
            let near = self.stretches(from, forward).filter(|it| it.form == Form::Text);
            let mut near = near.flat_map(|it| in_order(it.slots, forward).map(move |slot| (slot, it.visible)));
            near.by_ref().take(MOST_KEYS).find(|&(slot, shows)| shows || went(slot)).is_some_and(|(_, shows)| !shows)
        };
        is_lost(self.view.point_before(first), false) && is_lost(self.view.point_after(last), true)
    }

    /// A run's operations from one back to an earlier one.
    pub fn ops_back(&self, last: Op, first: Op) -> impl Iterator<Item = Op> + Clone {
        std::iter::successors(Some(last), move |&op| self.view.history.prev(op).filter(|_| op != first))
    }

    /// Whether a row has erased nothing but its own slips, up to an `edit`.
    fn only_types(&self, edit: Op, row: Row) -> bool {
        let is_slip = |slot: Slot| self.is_own(slot.chain) && self.written_at(slot) >= self.clock(row.first);
        let mut keys = self.ops_back(edit, row.first).filter(|&op| !self.view.history.is_aside(op));
        keys.all(|key| self.cut_ends(key).is_none_or(|ends| ends.into_iter().all(is_slip)))
    }

    /// A row's name, unless a veto of that would speak of a cut or a copy.
    fn name_of(&self, row: Row) -> Option<Op> {
        let text: String = self.chars(self.view.history.written(row.name.into())).take(MOST_KEYS).collect();
        let is_key = text.len() < MOST_KEYS && !can_move(&text) && !is_movable(self.view, row.name);
        (is_key && !self.view.is_vetoed(self.view.history, row.name)).then_some(row.name)
    }

    /// Ends the soft spaces and pins of a row whose last `edit` has erased all that it typed.
    pub fn leftovers(&self, edit: Op, row: Row, caret: u32) -> Option<Claim> {
        (row.start == caret && self.is_erasure(edit) && self.only_types(edit, row)).then_some(())?;
        let is_soft = |op: &Op| self.view.history.effects(*op).contains(&Effect::Number(Link::Soft, 1));
        let spaces = self.ops_back(edit, row.first).filter(|op| is_soft(op) || self.is_claim(*op, Aside::Pin));
        let mut claim = Claim::new(Aside::Pin);
        claim.replaces = spaces.filter(|&op| self.view.standing(op) == Standing::InEffect).collect();
        Some(claim)
    }

    /// The time from which the row of an `edit` is judged as one: its start for a key, and else its first claim on a value.
    pub fn judged_since(&self, edit: Op, row: Row) -> u32 {
        let history = self.view.history;
        let first = match history.written(edit.into()).len() == 1 || self.is_erasure(edit) {
            true => row.first,
            false => {
                self.ops_back(edit, row.first).filter(|&op| self.is_claim(op, Aside::Value)).last().unwrap_or(edit)
            }
        };
        self.clock(history.edit_of(first))
    }

    /// When this run finished the word that it was typing or erasing in a window at some `time`, before its present `row`.
    pub fn end_of_word(&self, window: &Window, mut time: u32, row: Row) -> u32 {
        let since = time + 1..self.clock(row.first);
        let (history, mut keys) = (self.view.history, SmallVec::<[(Op, bool, bool); 64]>::new());
        for cell in window.cells.iter().filter(|cell| cell.form == Form::Text && !since.is_empty()) {
            for mark in self.view.marks().live(cell.marks) {
                let key = mark.op(cell.slot.n);
                if mark.kind == MarkKind::Delete && self.is_own(key.chain) && self.view.acts(mark.kind, key) {
                    keys.push((key, false, cell.char.is_whitespace()));
                }
            }
            if self.is_own(cell.slot.chain) {
                keys.push((history.writer(cell.slot), true, cell.char.is_whitespace()));
            }
        }
        // Within a chain, the order of age is that of the numbers.
        keys.sort_by(|(a, ..), (b, ..)| if a.chain == b.chain { a.seq.cmp(&b.seq) } else { history.by_age(a, b) });
        let keys = &keys[keys.partition_point(|it| self.clock(it.0) < since.start)..];
        let keys = keys.iter().take_while(|it| self.clock(it.0) < since.end);
        for &(key, types, is_blank) in keys.filter(|it| !history.is_aside(it.0)) {
            if (is_blank && !types) || key_before(self.view, key).is_none_or(|before| self.clock(before) > time) {
                break;
            }
            time = self.clock(key);
            if is_blank {
                break;
            }
        }
        time
    }

    /// The first of the keys in a row up to an `edit`, if they began directly before a word: after a blank, or by erasing one.
    fn first_key_before_word(&self, edit: Op) -> Option<Op> {
        let history = self.view.history;
        let keys = std::iter::successors(key_before(self.view, edit), |&key| key_before(self.view, key));
        let (_, first) = keys.take(MOST_KEYS + 1).enumerate().last().filter(|&(count, _)| count < MOST_KEYS)?;
        let (start, typed) = (self.place_of(first)?.start, history.written(first.into()));
        let is_before_word = match self.cut_ends(first) {
            Some([erased, _]) => typed.is_empty() && history.char(erased) == ' ' && self.is_erasure(edit),
            None => history.char(typed.first()) != ' ' && self.follows_blank(start),
        };
        is_before_word.then_some(first)
    }

    fn follows_blank(&self, offset: u32) -> bool {
        self.shown_from(offset, false).next().is_none_or(|(c, ..)| c.is_whitespace())
    }

    /// Whether this run has been typing a word up to its operation `last`, and a claim speaks of those keys.
    pub fn types_claimed_word(&self, last: Op) -> bool {
        let (history, mut is_claimed) = (self.view.history, false);
        for op in std::iter::successors(Some(last), |&op| history.prev(op)).take(MOST_KEYS) {
            let written = history.written(op.into());
            if history.is_aside(op) {
                is_claimed |= self.is_claim(op, Aside::Value) && self.view.standing(op) == Standing::InEffect;
            } else if self.is_erasure(op) || (written.len() == 1 && self.is_slip(written.first())) {
                continue;
            } else if written.len() != 1 || history.char(written.first()).is_whitespace() {
                return false;
            } else if is_claimed || self.markers(self.marks_of(written.first()), 0, MarkKind::Keep).next().is_some() {
                return true;
            }
        }
        false
    }

    /// Whether this run has erased a slot that it wrote.
    fn is_slip(&self, slot: Slot) -> bool {
        self.markers(self.marks_of(slot), slot.n, MarkKind::Delete)
            .any(|op| self.is_own(op.chain) && self.is_erasure(op))
    }

    /// Whether a cell was there when a row began, and others have deleted it since.
    pub fn went_during(&self, row: Row, cell: &Cell) -> bool {
        let (history, mut erasures) =
            (self.view.history, self.markers(cell.marks, cell.slot.n, MarkKind::Delete).peekable());
        let is_later = |op: Op| self.clock(op) >= self.clock(row.first) || history.are_concurrent(op, row.first);
        self.written_at(cell.slot) < self.clock(row.first) && erasures.peek().is_some() && erasures.all(is_later)
    }

    /// Whether the text before one offset would make a value with the text after another.
    fn join(&self, before: u32, after: u32) -> bool {
        let mut left = self.read(before, false, VALUE_CONTEXT);
        left.reverse();
        joins(&left, &self.read(after, true, VALUE_CONTEXT))
    }

    /// Whether an edit is its run's last, so that the next key may be on its way.
    pub fn is_last_edit(&self, edit: Op) -> bool {
        let run = self.run_of(edit.chain);
        self.view.history.run(run).opening.role == Role::Edits && self.edit_up_to(self.view.tip(run)) == Some(edit)
    }

    /// The key that typed a slot, if it is another person's last and did nothing else.
    pub fn possible_slip(&self, slot: Slot) -> Option<Op> {
        let (history, key) = (self.view.history, self.view.history.writer(slot));
        let is_key = history.written(key.into()).len() == 1 && !history.is_aside(key) && !self.deletes(key);
        let is_colleagues =
            !self.is_own(key.chain) && history.run_of(key.chain).opening.signature.kind != AuthorKind::Agent;
        (is_key && is_colleagues && self.is_last_edit(key) && !self.view.is_vetoed(history, key)).then_some(key)
    }

    /// Whether another run's last key typed the first of some cells, or erased the text after that.
    pub fn has_caret_after(&self, cells: &[Cell]) -> bool {
        let history = self.view.history;
        let typed = Some(history.writer(cells[0].slot)).filter(|&key| history.written(key.into()).len() == 1);
        let next = cells[1..].iter().find(|it| it.form == Form::Text).into_iter();
        let erased = next.flat_map(|it| self.markers(it.marks, it.slot.n, MarkKind::Delete));
        let mut keys = erased.filter(|&key| self.is_erasure(key)).chain(typed);
        keys.any(|key| !self.is_own(key.chain) && self.is_last_edit(key))
    }

    /// The caret of another run among some cells. Of several, one inside a value, and then that of the latest key.
    pub fn caret_among(&self, window: &Window, cells: RangeInclusive<usize>) -> Option<Caret> {
        let history = self.view.history;
        let keys = cells.filter(|&index| window.cells[index].form == Form::Text).flat_map(|index| {
            let Cell { slot, marks, state, .. } = window.cells[index];
            let is_last = |&key: &Op| history.written(key.into()).last() == slot;
            let typed = (state == State::Shown).then(|| history.writer(slot)).filter(is_last);
            let erased = self.markers(marks, slot.n, MarkKind::Delete).filter(|&key| self.is_erasure(key));
            erased.chain(typed).filter(|key| !self.is_own(key.chain)).map(move |key| (key, index + 1))
        });
        let carets = keys.filter_map(|(key, cell)| {
            let theirs = Sight { run: self.run_of(key.chain), ..*self };
            let place = self.is_last_edit(key).then(|| theirs.place_of(key))??;
            let name = theirs.name_of(theirs.row(key, place.start))?;
            let is_inside = self.join(place.end, place.end);
            Some((is_inside, key, Caret { cell, name }))
        });
        carets.max_by(|a, b| a.0.cmp(&b.0).then_with(|| history.by_age(&a.1, &b.1))).map(|(.., caret)| caret)
    }
}

/// Whether an `edit` that has just `written` a range has parted a value, or erased the last of one side of it.
pub(super) fn parts_value(sight: Sight, window: &Window, edit: Op, written: &Range<u32>) -> bool {
    let (cells, own) = (&window.cells, sight.view.history.written(edit.into()));
    let erased = sight.cut_ends(edit).map(|[first, _]| first);
    let key = cells.iter().position(|cell| cell.slot == erased.unwrap_or(own.first()));
    let Some(key) = key.filter(|_| erased.is_none() || sight.is_erasure(edit)) else { return false };
    let (before, after) = cells.split_at(key + usize::from(erased.is_some()));
    let is_older = |cell: &&Cell| own.overlap(cell.slot.into()) == 0;
    let spell = |cells: &mut dyn Iterator<Item = &Cell>| {
        let text = cells.filter(|it| it.shows() || Some(it.slot) == erased).filter(is_older);
        SmallVec::<[char; VALUE_CONTEXT]>::from_iter(text.map(|it| it.char).take(VALUE_CONTEXT))
    };
    let (mut left, right) = (spell(&mut before.iter().rev()), spell(&mut after.iter()));
    left.reverse();
    let is_joined = joins(&left, &right);
    // A colleague may have erased the word that it was typed against.
    let was_one = is_joined
        || left.last().zip(right.first()).is_some_and(|(&left, &right)| would_touch(left, right))
        || (erased.is_none() && sight.view.history.prev(edit).is_some_and(|last| sight.types_claimed_word(last)));
    // A comma or a stop after a digit may be part of a number that is being corrected.
    let parts = |offset: u32| {
        let mut typed = sight.shown_from(offset, false).map(|(c, ..)| c);
        let last = typed.next().unwrap_or(' ');
        let is_before_blank = || is_joined && right.first().is_some_and(|c| c.is_whitespace());
        let is_sign = !last.is_alphanumeric() && typed.next().is_some_and(char::is_alphabetic);
        (last.is_whitespace() || is_sign || is_before_blank()) && !sight.join(offset, offset)
    };
    was_one && (written.start..=written.end).any(parts)
}

/// The claims that a veto of a key would end.
pub(super) fn yielding(sight: Sight, key: Op) -> OpList {
    let history = sight.view.history;
    history.needing(key.into()).filter(|&op| history.effects(op).contains(&Effect::Op(Link::Unless, key))).collect()
}

/// Ends the passing claims of such an edit, which has left its `caret` at an offset. Returns those that the page relies on.
pub(super) fn end_passing(draft: &mut Draft, edit: Op, row: Row, caret: u32) -> OpList {
    let sight = draft.sight();
    let name = sight.name_of(row).filter(|&name| name != edit);
    let (theirs, own) = (name.map(|it| yielding(sight, it)).unwrap_or_default(), own_claims(sight, edit, row, caret));
    let mut ended = Claim::new(Aside::Value);
    ended.replaces = own.iter().chain(&theirs).copied().collect();
    ended.replaces.retain(|op| matches!(sight.view.standing(*op), Standing::InEffect | Standing::Reverted));
    draft.claim([ended]);
    let outgrown: OpList = std::mem::take(&mut draft.relied_on).into();
    if let Some(name) = name.filter(|_| !theirs.iter().any(|op| outgrown.contains(op))) {
        draft.write(&Operation::with([Aside::Upkeep.effect(), Effect::Op(Link::Vetoes, name)]));
    }
    // The space before the word may go with those.
    if !outgrown.is_empty() && row.start < caret {
        let before = slot_before(draft.view(), draft.view().slot_at(row.start).0);
        draft.write(&Operation::soft_space(origins_after(draft.view(), before, true)));
    }
    outgrown
}

/// Ends what colleagues have claimed for the sake of a slip alone, which an `edit` has erased.
pub(super) fn end_with_slip(draft: &mut Draft, edit: Op) {
    let (sight, history) = (draft.sight(), draft.view().history);
    let erased = sight.is_erasure(edit).then(|| sight.cut_ends(edit)).flatten().filter(|it| sight.is_own(it[0].chain));
    let Some((slip, key)) = erased.map(|[slot, _]| (slot, history.writer(slot))) else { return };
    let mut claims = yielding(sight, key);
    claims.retain(|op| matches!(sight.view.standing(*op), Standing::InEffect | Standing::Reverted));
    let is_for_slip = |&op: &Op| sight.kept(op).eq([slip.into()]);
    if claims.is_empty() || !claims.iter().all(is_for_slip) {
        return;
    }
    let mut ended = Claim::new(Aside::Value);
    ended.replaces = claims;
    draft.claim([ended]);
    if std::mem::take(&mut draft.relied_on).is_empty() {
        draft.write(&Operation::with([Aside::Upkeep.effect(), Effect::Op(Link::Vetoes, key)]));
    }
}

/// The holds that came only of a row's joining two words, which the blank that it has `written` parts again, if a revert or an
/// undo came between. No key finds their site now, so nothing else would end them.
pub(super) fn unreached_holds(sight: Sight, written: &Range<u32>) -> OpList {
    let history = sight.view.history;
    let letter = |offset, forward| {
        let next = sight.shown_from(offset, forward).next();
        next.filter(|&(c, slot, _)| is_letter(c) && !sight.is_own(slot.chain)).map(|(_, slot, _)| slot)
    };
    let Some((left, right)) = letter(written.start, false).zip(letter(written.end, true)) else { return OpList::new() };
    let keeps_both =
        |claim: Op| [left, right].iter().all(|&it| sight.kept(claim).any(|slots| slots.overlap(it.into()) > 0));
    let is_changed = |slots| {
        let mut claims = sight.view.stretches_in(slots, NOBODY).flat_map(|it| sight.own_claims(it.marks));
        claims.any(|op| sight.is_claim(op, Aside::Value))
    };
    let is_unreached = |&hold: &Op| {
        let with_it = || history.change_of(hold).map(|lv| history.graph.op(lv));
        let is_ended_hold =
            |it: &Effect| matches!(*it, Effect::Op(Link::Release, op) if sight.is_claim(op, Aside::Replacement));
        sight.is_claim(hold, Aside::Replacement)
            && sight.has_turned_since(left, sight.marks_of(left), sight.clock(hold))
            && keeps_both(hold)
            && with_it().any(|op| sight.is_claim(op, Aside::Value) && keeps_both(op))
            && !with_it().flat_map(|op| history.effects(op)).any(is_ended_hold)
            && !sight.kept(hold).any(is_changed)
    };
    sight.own_claims(sight.marks_of(left)).filter(|_| written.len() == 1).filter(is_unreached).collect()
}

/// Leaves those to a change of their own, with the holds that have come with them since and those that the `edit` has written for their sake.
pub(super) fn note_outgrown(draft: &mut Draft, edit: Op, mut claims: OpList) {
    let sight = draft.sight();
    let kept = claims.iter().flat_map(|&op| sight.kept(op)).flat_map(|slots| sight.view.stretches_in(slots, NOBODY));
    let with_it = |&hold: &Op| claims.iter().any(|&op| sight.clock(op) < sight.clock(hold));
    let mut holds: OpList = kept.flat_map(|it| sight.own_claims(it.marks)).filter(with_it).collect();
    holds.extend(sight.ops_back(draft.last(), edit));
    claims.extend(holds.into_iter().filter(|&op| sight.is_claim(op, Aside::Replacement)));
    note(draft, claims);
}

/// The same for the pin of a soft space that has come to stand after the `caret` while its row was being typed. The row was
/// to end against the next word, so its key `edit` has now put a blank there.
pub(super) fn note_doubled_space(draft: &mut Draft, edit: Op, caret: u32) {
    let sight = draft.sight();
    let soft = sight.shown_from(caret, true).next().filter(|(.., stretch)| stretch.form != Form::Text);
    let pins = soft.into_iter().flat_map(|(.., stretch)| sight.own_claims(stretch.marks));
    let pins: OpList = pins.filter(|&pin| draft.has_written(pin)).collect();
    // The row may only seem to begin there, if its keys went on among hidden text.
    let came_since = |first: Op| {
        let history = sight.view.history;
        let is_later = |op: Op| sight.clock(op) >= sight.clock(first) || history.are_concurrent(op, first);
        let mut writers = sight.shown_from(caret, true).take(2).map(|(_, slot, _)| history.writer(slot));
        let earlier = sight.edit_before(first).and_then(|edit| sight.place_of(edit));
        let goes_on = earlier.zip(sight.place_of(first)).is_some_and(|(earlier, own)| earlier.end == own.start);
        !(goes_on || sight.deletes(first)) || writers.any(|op| !sight.is_own(op.chain) && is_later(op))
    };
    if !pins.is_empty() && sight.follows_blank(caret) && sight.first_key_before_word(edit).is_some_and(came_since) {
        note(draft, pins);
    }
}

fn note(draft: &mut Draft, mut claims: OpList) {
    let sight = draft.sight();
    claims.retain(|op| sight.view.standing(*op) == Standing::InEffect);
    in_agreed_order(sight, &mut claims);
    let notes = claims.into_iter().map(|op| Effect::Op(Link::Outgrown, op));
    draft.write(&Operation::with([Aside::Upkeep.effect()].into_iter().chain(notes)));
}

/// A row's claims, if it has only put a whole word between others.
fn own_claims(sight: Sight, edit: Op, mut row: Row, caret: u32) -> OpList {
    // It may first have cut other words there.
    if !sight.only_types(edit, row) {
        let keys = sight.ops_back(edit, row.first).filter(|&op| !sight.view.history.is_aside(op));
        row.first = keys.filter(|&first| sight.only_types(edit, Row { first, ..row })).last().unwrap_or(row.first);
    }
    if sight.join(row.start, row.start) || sight.join(row.start, caret) || !sight.only_types(edit, row) {
        return OpList::new();
    }
    // Those that have taken the place of earlier ones hold more than the row's word.
    let is_new = |&kind: &Aside| {
        let is_earlier = |op: Op| sight.clock(op) < sight.clock(row.first) && sight.is_claim(op, kind);
        let mut effects = sight.ops_back(edit, row.first).flat_map(|op| sight.view.history.effects(op));
        !effects.any(|effect| matches!(*effect, Effect::Op(Link::Release, op) if is_earlier(op)))
    };
    let of_kind = |kind| sight.ops_back(edit, row.first).filter(move |&op| sight.is_claim(op, kind));
    [Aside::Value, Aside::Replacement].into_iter().filter(is_new).flat_map(of_kind).collect()
}

/// The key before the one that an operation belongs to, if the two are in a row.
pub(crate) fn key_before(view: View, op: Op) -> Option<Op> {
    let (history, sight) = (view.history, Sight::of(view, view.history.chain(op.chain).run));
    // Whether an edit of one character typed it, and its slot.
    let single = |edit: Op| match history.written(edit.into()) {
        _ if sight.is_erasure(edit) => Some((false, sight.cut_ends(edit)?[0])),
        written => (written.len() == 1).then(|| (true, written.first())),
    };
    let edit_of = |op: Op| history.edit_of(op);
    let key = Some(edit_of(op)).filter(|key| history.chain(key.chain).edits_text)?;
    let (this, before) = (single(key).filter(|it| !it.0 || !sight.deletes(key))?, sight.edit_before(key)?);
    let left = |slot: Slot| origins_of(view, slot).left;
    let goes_on = match (single(edit_of(before))?, this) {
        ((true, typed), (true, next)) => left(next) == Some(view.after_hops(typed)) || left(next) == Some(typed),
        ((true, typed), (false, erased)) => typed == erased,
        ((false, erased), (types, next)) => {
            let (one, other) = sight.place_of(edit_of(before)).zip(sight.place_of(key))?;
            (types && left(erased) == left(next)) || (one.start <= other.end && other.start <= one.end)
        }
    };
    goes_on.then(|| edit_of(before))
}
