//! What bears on an operation in any version. A review asks that of the same operations through many lenses.

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::meter::spend;
use crate::history::History;
use crate::local::{ChainIx, Effect, Link, Op, Ops, RunIx};

/// One of a run's lists that name some of its edits.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum List {
    /// Gives targets.
    Withdrawals,
    Reverts,
    /// Gives places in [`History::choices`].
    Keeps,
}

#[derive(Clone, Copy)]
pub(super) struct Bearing {
    /// Its standing can depend on other operations, besides reverts and their `keep`s.
    pub is_linked: bool,
    /// A revert has named it.
    pub is_reviewed: bool,
}

/// Some operations that an item of a list names.
struct Entry {
    ops: Ops,
    item: u32,
    /// The furthest end of this entry and those before it.
    reach: (ChainIx, u32),
}

/// The [`Bearing`]s of 64 operations in a row, as bits.
#[derive(Default)]
struct Page {
    known: u64,
    linked: u64,
    reviewed: u64,
}

#[derive(Default)]
pub(super) struct Ties {
    pages: FxHashMap<(ChainIx, u32), Page>,
    /// Each in the order of its operations.
    lists: FxHashMap<(RunIx, List), Vec<Entry>>,
}

impl Ties {
    pub fn bearing(&mut self, history: &History, op: Op) -> Bearing {
        let (page, bit) = ((op.chain, op.seq / 64), 1 << (op.seq % 64));
        if let Some(page) = self.pages.get(&page).filter(|it| it.known & bit != 0) {
            return Bearing { is_linked: page.linked & bit != 0, is_reviewed: page.reviewed & bit != 0 };
        }
        let is_linked = history.bonds(op).next().is_some()
            || history.releasing(op).next().is_some()
            || !self.naming(history, List::Withdrawals, op).is_empty();
        let is_reviewed = !self.naming(history, List::Reverts, op).is_empty();
        let page = self.pages.entry(page).or_default();
        page.known |= bit;
        page.linked |= bit * u64::from(is_linked);
        page.reviewed |= bit * u64::from(is_reviewed);
        Bearing { is_linked, is_reviewed }
    }

    /// The items that name an operation, in no order.
    pub fn naming(&mut self, history: &History, list: List, op: Op) -> SmallVec<[u32; 4]> {
        let (run, at) = (history.chain(op.chain).run, (op.chain, op.seq));
        let entries = self.lists.entry((run, list)).or_insert_with(|| entries(history, run, list));
        let begun = &entries[..entries.partition_point(|it| (it.ops.chain, it.ops.start) <= at)];
        let near = begun.iter().rev().take_while(|it| it.reach > at).inspect(|_| spend(1));
        near.filter(|it| it.ops.overlap(op.into()) > 0).map(|it| it.item).collect()
    }
}

fn entries(history: &History, run: RunIx, list: List) -> Vec<Entry> {
    let mut entries = Vec::new();
    let mut add = |target: u32, item: u32| {
        let all = history.target_ops(&history.targets[target as usize]);
        entries.extend(all.into_iter().map(|ops| Entry { ops, item, reach: (0, 0) }));
    };
    match list {
        List::Withdrawals => history.withdrawals(run).iter().for_each(|&target| add(target, target)),
        List::Reverts => history.run(run).targets.iter().for_each(|&target| add(target, target)),
        List::Keeps => {
            for (item, &choice) in (0..).zip(history.choices(run)) {
                for effect in history.effects(choice) {
                    if let Effect::Target(Link::Spares, target) = *effect {
                        add(target, item);
                    }
                }
            }
        }
    }
    spend(entries.len());
    entries.sort_unstable_by_key(|it| it.ops);
    let mut reach = (0, 0);
    for entry in &mut entries {
        reach = reach.max((entry.ops.chain, entry.ops.end));
        entry.reach = reach;
    }
    entries
}
