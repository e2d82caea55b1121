//! Reads the gap at a splice, and has [`retract_prose::placing`] say where its text goes.

use std::ops::Range;

use retract_prose::Grain;
use retract_prose::placing::{CONTEXT, Gap, Lean, Role, begins_row, most_typed};

use super::gaps::slot_before;
use super::hidden::{NOBODY, in_order};
use super::leans::{has_passed, outside, role_of};
use super::row::Row;
use crate::checkout::{Point, Stretch, View};
use crate::local::{Op, Slot};
use crate::words::spelling::is_joined;

/// So many hidden slots are read from each end of a stretch of them.
const MOST_HIDDEN: usize = 1_500;
/// One that its own writer has erased counts as so many, since it hardly bears on where text goes.
const ERASED_COUNTS: usize = 40;

/// Text that goes directly after a slot, or at the very start.
#[derive(Debug, PartialEq)]
pub(super) struct Part {
    pub after: Option<Slot>,
    pub lean: Lean,
    pub text: String,
}

#[derive(Debug, Default, PartialEq)]
pub(super) struct Placed {
    /// Letters that were just typed, and are now mended or belong on the other side of hidden text.
    pub erased: Vec<Slot>,
    /// The slots that were only typed again as they were.
    pub mended: Vec<Slot>,
    pub parts: Vec<Part>,
}

/// The slots between two that show, and the text on their two sides.
struct Reading {
    sides: [Option<Slot>; 2],
    slots: Vec<Slot>,
    roles: Vec<(char, Role)>,
    before: Vec<char>,
    after: Vec<char>,
}

impl Reading {
    /// Of the text in `range`, the row has typed the start and the splice cuts the rest. `left` is the slot before that.
    fn of(view: View, row: &Row, range: Range<u32>, left: Option<Slot>) -> Self {
        let (sides, mut shown) = ([left, view.slots_from(range.end).next()], Vec::new());
        let text = |start: u32, end: u32| {
            let mut text = Vec::with_capacity((end - start) as usize);
            view.each_visible(start..end.min(view.size().chars), |slots| {
                let chain = view.history.chain(slots.chain);
                text.extend((slots.start..slots.end).map(|n| chain.char(n)));
            });
            text
        };
        let before = text(range.start.saturating_sub(CONTEXT[0] as u32), range.start);
        let after = text(range.end, range.end + CONTEXT[1] as u32);
        let mut reading = Self { sides, slots: Vec::with_capacity(64), roles: Vec::with_capacity(64), before, after };
        view.each_visible(range, |slots| shown.push(slots));
        let (mut from, mut typed) =
            (left.map_or_else(|| view.start(), |left| Some(view.point_after(left))), 0..row.typed);
        for slots in shown {
            if slots.first().is_space() {
                reading.add(view, (slots.first(), row.cutting(view, slots.first())));
                continue;
            }
            reading.add_hidden(view, row, from, || Some(view.point_before(slots.first())));
            for slot in slots.each() {
                let letter = typed.next().map(|_| Role::Typed { n: slot.n, has_passed: has_passed(view, slot) });
                reading.add(view, (slot, letter.unwrap_or_else(|| row.cutting(view, slot))));
            }
            from = Some(view.point_after(slots.last()));
        }
        reading.add_hidden(view, row, from, || sides[1].map_or_else(|| view.end(), |it| Some(view.point_before(it))));
        let mut markers = view.markers_between(sides[0], sides[1]);
        markers.sort_unstable_by_key(|marker| marker.slot);
        for (slot, role) in
            reading.slots.iter().zip(&mut reading.roles).filter(|it| matches!(it.1.1, Role::Marker { .. }))
        {
            let marker = markers.binary_search_by_key(slot, |marker| marker.slot);
            role.1 = marker.map_or(Role::Slip, |at| role_of(view, &markers[at]));
        }
        reading
    }

    fn add(&mut self, view: View, (slot, role): (Slot, Role)) {
        self.slots.push(slot);
        self.roles.push((view.history.char(slot), role));
    }

    fn add_hidden(&mut self, view: View, row: &Row, from: Option<Point>, until: impl Fn() -> Option<Point>) {
        let cost = |role: Role| if matches!(role, Role::Erased | Role::Slip) { ERASED_COUNTS } else { 1 };
        let read = |from: Option<Point>, forward: bool| {
            let stretches = from.into_iter().flat_map(move |from| view.stretches(from, forward, NOBODY));
            let each = move |it: Stretch| {
                let even = row.even_role(view, &it);
                in_order(it.slots, forward).map(move |slot| (slot, even.unwrap_or_else(|| row.role(view, &it, slot))))
            };
            let spend = move |spent: &mut usize, it: (Slot, Role)| {
                let before = std::mem::replace(spent, *spent + cost(it.1));
                (before < MOST_HIDDEN).then_some(it)
            };
            stretches.take_while(|it| !it.visible).flat_map(each).scan(0, spend)
        };
        let start = self.slots.len();
        read(from, true).for_each(|it| self.add(view, it));
        if self.roles[start..].iter().map(|it| cost(it.1)).sum::<usize>() >= MOST_HIDDEN {
            let last = self.slots[self.slots.len() - 1];
            let end = Vec::from_iter(read(until(), false).take_while(|it| it.0 != last));
            end.into_iter().rev().for_each(|it| self.add(view, it));
        }
    }

    fn gap(&self) -> Gap<'_> {
        Gap { before: &self.before, slots: &self.roles, after: &self.after, goes_on: false, is_joined }
    }

    fn slot_before(&self, place: usize) -> Option<Slot> {
        self.slots[..place].iter().copied().rfind(|it| !it.is_space()).or(self.sides[0])
    }
}

/// Places the text of a splice that replaces the range `cut`. `last` is its run's latest operation. A `spare` space is
/// hidden only because it follows the one before the splice, and so counts as shown.
pub(super) fn place(view: View, last: Op, cut: Range<u32>, text: &str, spare: Option<Slot>) -> Placed {
    let mut deleted = Vec::new();
    view.each_visible(cut.clone(), |slots| deleted.push(slots));
    let sides = || [view.chars_from(cut.start, false).next(), view.chars_from(cut.end, true).next()];
    let row = match !cut.is_empty() && !text.is_empty() && begins_row(sides()) {
        true => Row::none(view, last),
        false => Row::before(view, last, (cut.start, spare.is_none()), &deleted, most_typed(text)),
    };
    let is_slip = deleted.iter().all(|it| !it.first().is_space() && row.wrote(view, it.first()));
    if text.is_empty() && (!is_slip || row.typed == 0) {
        return Placed::default();
    }
    let start = cut.start - row.typed;
    let reading = Reading::of(view, &row, start..cut.end, spare.or_else(|| view.slot_left_of(start)));
    let erased = if is_slip { view.slice(cut.start as usize..cut.end as usize) } else { String::new() };
    let placed = Gap { goes_on: row.goes_on, ..reading.gap() }.place(&erased, text);
    let [erased, mended] = [placed.erased, placed.mended]
        .map(|all| all.iter().map(|&at| reading.slots[at]).filter(|it| !it.is_space()).collect());
    let parts =
        placed.parts.into_iter().map(|(place, lean, text)| Part { after: reading.slot_before(place), lean, text });
    Placed { erased, mended, parts: parts.collect() }
}

/// The slot after which moved text arrives at an offset, and its lean.
pub(super) fn arrival(view: View, last: Op, at: u32, text: &str) -> (Option<Slot>, Lean) {
    let reading = Reading::of(view, &Row::none(view, last), at..at, view.slot_left_of(at));
    let (place, lean) = reading.gap().arrival(&Vec::from_iter(text.chars()));
    let markers = view.markers_between(reading.sides[0], reading.sides[1]);
    let passed = match lean {
        Lean::Lines => outside(view, &markers, Grain::Line),
        Lean::Sentences | Lean::NextLine => outside(view, &markers, Grain::Sentence),
        _ => return (reading.slot_before(place), lean),
    };
    let order = |slot: &Option<Slot>| slot.map(|slot| view.order(view.point_before(slot)));
    let after = std::cmp::max_by_key(reading.slot_before(place), markers[..passed].last().map(|it| it.slot), order);
    (markers.get(passed).map_or(after, |next| std::cmp::min_by_key(after, slot_before(view, next.slot), order)), lean)
}
