//! Finds text of others that a revert left without its surroundings, and words that it made up.

use std::cell::OnceCell;
use std::ops::Range;

use super::Touched;
use crate::checkout::{Mark, MarkKind, OpSet, Point, Standing, Stretch, View};
use crate::local::{ChainIx, Op, Ops, Slot, Slots};
use crate::words::{is_letter, is_separator, joined_at};

/// How far a word is followed from a place, in characters.
const WORD_REACH: usize = 64;

/// A visible slot, and the stretch that holds it.
type Cell<'a> = (Slot, &'a Stretch);

struct Finder<'a> {
    document: &'a View<'a>,
    scope: &'a OpSet,
    reverted: bool,
    /// The Lamport time of the first of the edits.
    began: u32,
    /// What is known of each chain so far.
    ages: Vec<OnceCell<Age>>,
    found: Vec<Slots>,
}

/// How a chain stands to the edits.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Age {
    /// All of it is older. Most chains are.
    Old,
    /// All of it is among them.
    Own,
    Other,
}

/// The visible text of others that lies inside what the edits, or their revert, removed.
pub(super) fn enclosed(document: &View, scope: &OpSet, touched: &[Touched], reverted: bool) -> Vec<Slots> {
    let mut finder = Finder::new(document, scope, reverted);
    let removed = |one: &&Touched| !one.stretch.visible && if reverted { one.stretch.written } else { one.deleted };
    let mut pairs = touched.iter().filter(removed).peekable();
    while let (Some(left), Some(right)) = (pairs.next(), pairs.peek()) {
        if left.at != right.at {
            finder.between(&left.stretch, &right.stretch);
        }
    }
    finder.found
}

/// The visible letters of words that nobody wrote. Here `scope` may hold edits that their own author withdrew.
pub(super) fn made_up(document: &View, scope: &OpSet, touched: &[Touched], reverted: bool) -> Vec<Slots> {
    let mut finder = Finder::new(document, scope, reverted);
    let mut checked = None;
    for (index, one) in touched.iter().enumerate() {
        // Where two stretches of the edits meet is only a place if they were not one stretch to begin with.
        let seamless = |left: &Touched, right: &Touched| {
            left.stretch.visible
                && right.stretch.visible
                && left.end(document) == right.at
                && finder.seamless(&left.stretch, &right.stretch)
        };
        let start = (!index.checked_sub(1).is_some_and(|prev| seamless(&touched[prev], one)))
            .then_some((one.at, one.stretch.start()));
        let end = (!touched.get(index + 1).is_some_and(|next| seamless(one, next)))
            .then(|| (one.end(document), one.stretch.end()));
        for (at, point) in [start, end].into_iter().flatten() {
            if checked.replace(at) != Some(at) {
                finder.words_at(point);
            }
        }
    }
    finder.found
}

impl<'a> Finder<'a> {
    fn new(document: &'a View<'a>, scope: &'a OpSet, reverted: bool) -> Self {
        // An empty opening has no parents, so its time says nothing.
        let is_empty_opening = |ops: &Ops| ops.start == 0 && document.history.chain(ops.chain).chars_before(1) == 0;
        let firsts = scope.ops.iter().map(|ops| Ops { start: ops.start + u32::from(is_empty_opening(ops)), ..*ops });
        let starts = firsts
            .filter(|ops| !ops.is_empty())
            .map(|ops| document.history.clock(Op { chain: ops.chain, seq: ops.start }));
        let ages = vec![OnceCell::new(); if scope.ops.is_empty() { 0 } else { document.history.chains.len() }];
        Self { document, scope, reverted, began: starts.min().unwrap_or(0), ages, found: Vec::new() }
    }

    #[inline]
    fn age(&self, chain: ChainIx) -> Age {
        *self.ages[chain as usize].get_or_init(|| {
            let Range { start, end } = self.document.history.chain(chain).numbers::<true>();
            if self.clock(Op { chain, seq: end - 1 }) < self.began {
                Age::Old
            } else if self.scope.ops.binary_search(&Ops { chain, start, end }).is_ok() {
                Age::Own
            } else {
                Age::Other
            }
        })
    }

    fn is_old(&self, chain: ChainIx) -> bool {
        self.age(chain) == Age::Old
    }

    /// A quick way to tell that a place's surroundings are quiet on one side, which nearly all are. It goes by whole
    /// fragments and chains, so false proves nothing.
    #[inline]
    fn is_plainly_quiet(&self, Point { mut at, n }: Point, forward: bool) -> bool {
        let (document, mut room) = (self.document, WORD_REACH);
        let mut fragment = document.tree.get(at);
        *(if forward { &mut fragment.slots.start } else { &mut fragment.slots.end }) = n;
        loop {
            let Slots { chain, start, end } = fragment.slots;
            let mut markers = document.marks.iter(fragment.marks()).map(|mark| mark.chain);
            if self.age(chain) == Age::Other || markers.any(|chain| self.age(chain) == Age::Other) {
                return false;
            }
            if fragment.visible() {
                let held = document.history.chain(chain);
                for count in 0..end - start {
                    room -= 1;
                    if room == 0 || is_separator(held.char(if forward { start + count } else { end - 1 - count })) {
                        return true;
                    }
                }
            }
            let Some(next) = (if forward { document.tree.next(at) } else { document.tree.prev(at) }) else {
                return true;
            };
            (at, fragment) = (next, document.tree.get(next));
        }
    }

    /// Only the edits themselves and old chains wrote or marked it.
    fn is_quiet(&self, stretch: &Stretch) -> bool {
        let own = |mark: Mark| self.scope.holds(mark.op(stretch.slots.start));
        (stretch.written || self.is_old(stretch.slots.chain))
            && self.document.marks.iter(stretch.marks).all(|mark| own(mark) || self.is_old(mark.chain))
    }

    fn clock(&self, op: Op) -> u32 {
        self.document.history.clock(op)
    }

    /// The edits neither wrote nor deleted it, and so it is not already in the report as `NotRemoved`.
    fn is_neutral(&self, stretch: &Stretch) -> bool {
        !stretch.written && !self.document.marked_by(stretch, MarkKind::Delete, self.scope)
    }

    fn seamless(&self, left: &Stretch, right: &Stretch) -> bool {
        let next = self.document.stretch_after(left.end(), self.scope);
        self.document.history.follows(left.slots, right.slots)
            && next.is_some_and(|next| next.slots.first() == right.slots.first())
    }

    /// Text between two removed stretches is inside the removed text if all of it was written later.
    fn between(&mut self, left: &Stretch, right: &Stretch) {
        let document = self.document;
        if document.stretch_after(left.end(), self.scope).is_some_and(|next| self.is_old(next.slots.chain)) {
            return;
        }
        let removed_at = |stretch: &Stretch, slot: Slot| {
            let deleters =
                document.marks.of_kind(stretch.marks, slot.n, MarkKind::Delete).filter(|&op| self.scope.holds(op));
            if self.reverted {
                Some(self.clock(document.history.writer(slot)))
            } else {
                deleters.map(|op| self.clock(op)).min()
            }
        };
        let since = removed_at(left, left.slots.last()).min(removed_at(right, right.slots.first()));
        let mut inside = Vec::new();
        for stretch in document.stretches(left.end(), true, self.scope) {
            if stretch.slots.overlap(right.slots) > 0 {
                break;
            }
            if Some(self.clock(document.history.writer(stretch.slots.first()))) <= since {
                return;
            }
            inside.extend((stretch.visible && self.is_neutral(&stretch)).then_some(stretch.slots));
        }
        self.found.append(&mut inside);
    }

    /// The stretches around a place, up to and with the first visible character on each side that no word can hold.
    fn surroundings(&self, point: Point) -> Vec<Stretch> {
        let mut around = Vec::with_capacity(8);
        for forward in [false, true] {
            let mut room = WORD_REACH as u32;
            for mut stretch in self.document.stretches(point, forward, self.scope) {
                let (chain, slots) = (self.document.history.chain(stretch.slots.chain), &mut stretch.slots);
                let nth = |count: u32| chain.char(if forward { slots.start + count } else { slots.end - 1 - count });
                let reach = if stretch.visible { slots.len().min(room) } else { 0 };
                let stop = (0..reach).find(|&count| is_separator(nth(count)) || count + 1 == room);
                match stop {
                    Some(count) if forward => slots.end = slots.start + count + 1,
                    Some(count) => slots.start = slots.end - count - 1,
                    None => room -= reach,
                }
                around.push(stretch);
                if stop.is_some() {
                    break;
                }
            }
            if !forward {
                around.reverse();
            }
        }
        around
    }

    /// Reports each word at a place that is neither as it was before others came, nor as it is without the revert.
    fn words_at(&mut self, point: Point) {
        let (document, scope) = (self.document, self.scope);
        if self.is_plainly_quiet(point, false) && self.is_plainly_quiet(point, true) {
            return;
        }
        let around = self.surroundings(point);
        if around.iter().all(|stretch| self.is_quiet(stretch)) {
            return;
        }
        let ops = || around.iter().flat_map(|stretch| document.outer_ops(stretch));
        let own_times = ops().filter(|&op| scope.holds(op)).map(|op| self.clock(op));
        let Some(limit) = (if self.reverted { own_times.min() } else { own_times.max().map(|time| time + 1) }) else {
            return;
        };
        if ops().all(|op| scope.holds(op) || self.clock(op) < limit) {
            return;
        }
        let earlier = |kind, op| document.acts(kind, op) && self.clock(op) < limit;
        let otherwise = |kind, op| {
            if scope.holds(op) {
                self.reverted && !matches!(document.standing(op), Standing::Absent | Standing::Withdrawn)
            } else {
                document.acts(kind, op)
            }
        };
        let visible = around.iter().filter(|stretch| stretch.visible);
        let cells: Vec<Cell> =
            visible.flat_map(|stretch| stretch.slots.each().map(move |slot| (slot, stretch))).collect();
        let chars: Vec<char> = cells.iter().map(|(slot, _)| document.history.char(*slot)).collect();
        let (mut start, mut made_up) = (0, Vec::new());
        for end in (1..=chars.len()).filter(|&end| !joined_at(&chars, end)) {
            let (word, cells) = (&chars[start..end], &cells[start..end]);
            start = end;
            if !is_letter(word[0]) || self.reads(word, cells, &earlier) || self.reads(word, cells, &otherwise) {
                continue;
            }
            // Point at the newer letters of others if there are any, and at what else can be pointed at if not.
            let newer = |&(slot, stretch): &Cell| {
                let of_others = if self.reverted { !stretch.written } else { self.is_neutral(stretch) };
                of_others && !document.shows_if(slot, stretch.marks, earlier)
            };
            let neutral = |&(_, stretch): &Cell| self.is_neutral(stretch);
            let meant_to_show = |&(_, stretch): &Cell| stretch.written != self.reverted;
            let tests: [&dyn Fn(&Cell) -> bool; 3] = [&newer, &neutral, &meant_to_show];
            if let Some(test) = tests.into_iter().find(|test| cells.iter().any(test)) {
                made_up.extend(cells.iter().filter(|cell| test(cell)).map(|(slot, _)| Slots::from(*slot)));
            }
        }
        self.found.append(&mut made_up);
    }

    /// Whether a word reads the same, at one of its own slots, when just the operations that `acts` accepts count.
    fn reads(&self, word: &[char], cells: &[Cell], acts: &impl Fn(MarkKind, Op) -> bool) -> bool {
        let document = self.document;
        let Some(index) = cells.iter().position(|(slot, stretch)| document.shows_if(*slot, stretch.marks, acts)) else {
            return false;
        };
        let point = Point { at: cells[index].1.at, n: cells[index].0.n };
        let side = |forward| {
            let slots = document.slots_from(point, self.scope, forward, word.len() + 2, acts);
            slots.into_iter().map(|slot| document.history.char(slot))
        };
        let mut chars: Vec<char> = side(false).collect();
        chars.reverse();
        let middle = chars.len();
        chars.extend(side(true));
        let start = (0..=middle).rfind(|&index| !joined_at(&chars, index)).unwrap_or(0);
        let end = (middle + 1..=chars.len()).find(|&index| !joined_at(&chars, index)).unwrap_or(chars.len());
        chars[start..end] == *word
    }
}
