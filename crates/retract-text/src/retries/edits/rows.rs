//! Chooses among equally good copies in a row of keyed edits, each built on the one before.
//!
//! Wherever the choice changes sides, all the rest of the row is written again. So a copy follows the one beneath it.
//! Where that leaves a choice, a row yields to one that is twice as long, and otherwise stays: rows that arrive in turns
//! then change places only when they have doubled.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use crate::Key;
use crate::checkout::View;
use crate::history::History;
use crate::history::strokes::NO_SLOT;
use crate::local::{Lv, Op, Ops, Slot};

/// How many operations of others may lie between two edits of a row.
const MOST_BETWEEN: usize = 64;

/// An order of keys that equal replicas agree on, in which a row's come one after another.
pub(super) type Turn = (u32, Key);

/// All that is built on a change, directly or not.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Pile {
    /// The changes in its longest line, and the last of those.
    height: u32,
    top: Option<Lv>,
    has_key: bool,
}

/// The piles on the changes from some operation on. Merging adds to none, so they hold until another change comes.
#[derive(Clone, Debug, Default)]
pub(super) struct Piles {
    from: Lv,
    pub to: Lv,
    all: Vec<Pile>,
}

impl Piles {
    pub fn of(history: &History, from: Lv) -> Self {
        let mut all = vec![Pile::default(); (history.graph.len - from) as usize];
        for lv in (from..history.graph.len).rev() {
            let op = history.graph.op(lv);
            if !history.chain(op.chain).edits_text || history.is_form(op) {
                continue;
            }
            let change = history.change_at(op);
            let (own, has_key) = (all[(change - from) as usize], history.key_of(change).is_some());
            let (height, top) = (own.height + 1, own.top.unwrap_or(change));
            let named = history.footholds(op).map(|other| history.change_at(other));
            for below in named.filter(|below| (from..change).contains(below)) {
                let pile = &mut all[(below - from) as usize];
                let is_older = |other| history.by_age(&history.graph.op(other), &history.graph.op(top)).is_lt();
                if height > pile.height || (height == pile.height && pile.top.is_some_and(is_older)) {
                    (pile.height, pile.top) = (height, Some(top));
                }
                pile.has_key |= own.has_key || has_key;
            }
        }
        Self { from, to: history.graph.len, all }
    }

    pub fn hold(&self, history: &History, copies: &[Lv]) -> bool {
        self.to == history.graph.len && copies.iter().all(|&copy| copy >= self.from)
    }

    fn on(&self, copy: Lv) -> Pile {
        copy.checked_sub(self.from).and_then(|index| self.all.get(index as usize)).copied().unwrap_or_default()
    }
}

/// Where a copy edits, said in a way that holds for all copies.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Spot {
    At(Slot),
    In(Key),
}

impl History {
    pub(super) fn turn(&self, key: Key) -> Turn {
        (self.carriers(key).map(|copy| self.clock(self.graph.op(copy))).min().unwrap_or(0), key)
    }

    /// The last of each stretch that an operation names, as its writer made it.
    fn footholds(&self, op: Op) -> impl Iterator<Item = Op> {
        let last = |ops: Ops| self.root(Op { chain: ops.chain, seq: ops.end - 1 });
        self.stretches_named_by(op, |_| true).into_iter().map(last)
    }

    /// The nearest copies of earlier keys that a copy builds on, as it was made or also in its later forms.
    fn beneath(&self, copy: Lv, turn: Turn, with_forms: bool) -> BTreeMap<Key, BTreeSet<Lv>> {
        let (Ops { chain, start, end }, forms) = (self.change_ops(copy), if with_forms { usize::MAX } else { 1 });
        let own = (start..end).flat_map(|seq| self.forms(Op { chain, seq }).take(forms));
        let mut next = VecDeque::from_iter(own.flat_map(|op| self.footholds(op)));
        let (mut found, mut between) = (BTreeMap::<_, BTreeSet<_>>::new(), BTreeSet::new());
        while let Some(op) = next.pop_front() {
            match self.copy_at(op) {
                Some((below, key)) if self.turn(key) < turn => _ = found.entry(key).or_default().insert(below),
                None if between.len() < MOST_BETWEEN && between.insert(op) => next.extend(self.footholds(op)),
                _ => {}
            }
        }
        found
    }

    /// Whether copies edit the same places, but for what only some of their writers had there.
    fn are_alike(&self, copies: &[Lv]) -> bool {
        let spot = |mut site: Slot| {
            for _ in 0..MOST_BETWEEN {
                let Some(writer) = (site != NO_SLOT).then(|| self.writer(site)) else { break };
                if let Some((_, key)) = self.copy_at(self.root(writer)) {
                    return Spot::In(key);
                }
                if copies.iter().all(|&copy| self.graph.reaches(&[copy], self.change_at(self.root(writer)))) {
                    break;
                }
                site = self.site(self.root(writer));
            }
            Spot::At(site)
        };
        let spots = |sites: &BTreeSet<Slot>, other: &BTreeSet<Slot>| {
            BTreeSet::from_iter(sites.difference(other).copied().map(spot))
        };
        let first = self.sites(copies[0]);
        copies[1..].iter().map(|&copy| self.sites(copy)).all(|other| spots(&first, &other) == spots(&other, &first))
    }
}

/// The greater is the better.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Merit {
    /// It builds on copies that stand, or has been written again on them.
    follows: bool,
    /// The rest of its row is over half as long as any other.
    is_long: bool,
    stands: bool,
    followed_at_first: bool,
}

/// The place of one key's copies in their rows.
#[derive(Default)]
pub(super) struct Rows {
    /// Empty unless the copies are in a row, and edit the same places.
    pub merits: BTreeMap<Lv, Merit>,
    /// The keys whose choice this one follows.
    pub leaders: BTreeSet<Key>,
    /// The changes that the merits rest on. A decision comes after them, so that nobody turns it back for lack of them.
    pub grounds: Vec<Lv>,
}

impl View<'_> {
    pub(super) fn rows(&self, key: Key, copies: &[Lv], piles: &Piles) -> Rows {
        let (history, turn, mut rows) = (self.history, self.history.turn(key), Rows::default());
        if copies.iter().any(|&copy| history.is_import(history.graph.op(copy).chain)) {
            return rows;
        }
        let stands = |copy: &Lv| self.retirers(*copy).is_empty();
        let follows = |beneath: &BTreeMap<Key, BTreeSet<Lv>>| beneath.values().all(|below| below.iter().any(stands));
        let tallest = copies.iter().map(|&copy| piles.on(copy).height).max().unwrap_or(0);
        for &copy in copies {
            let [at_first, ever] = [false, true].map(|with_forms| history.beneath(copy, turn, with_forms));
            let merit = Merit {
                follows: follows(&ever),
                is_long: 2 * (piles.on(copy).height + 1) > tallest + 1,
                stands: stands(&copy),
                followed_at_first: follows(&at_first),
            };
            rows.merits.insert(copy, merit);
            rows.leaders.extend(ever.keys());
        }
        let piles = Vec::from_iter(copies.iter().map(|&copy| piles.on(copy)));
        if rows.leaders.is_empty() && !piles.iter().any(|pile| pile.has_key) {
            return Rows::default();
        }
        let below = rows.leaders.iter().flat_map(|&leader| history.carriers(leader));
        let decisions = below.flat_map(|copy| history.decisions_about(history.change_ops(copy)));
        rows.grounds.extend(piles.iter().filter_map(|pile| pile.top).chain(decisions));
        if !history.are_alike(copies) {
            rows.merits.clear();
        }
        rows
    }
}
