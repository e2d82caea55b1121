//! Who deleted, covered or kept each slot, and the rule that makes a slot visible.

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::Standing;
use crate::Document;
use crate::local::{ChainIx, Op, count_step};

/// The newest mark of a list, or zero for none. Lists share their tails, so splitting a fragment copies nothing.
pub(crate) type MarkList = u32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum MarkKind {
    Delete,
    Cover,
    Keep,
    /// Its operation is excused by the next `Keep` in the list.
    Excuse,
}

/// Slot `n` is marked by operation `base + step * n`, so that one mark serves a whole row of backspaces.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Mark {
    pub kind: MarkKind,
    pub step: i8,
    pub chain: ChainIx,
    pub base: u32,
    pub next: MarkList,
}

impl Mark {
    pub fn new(kind: MarkKind, op: Op, n: u32, step: i8) -> Self {
        Self { kind, step, chain: op.chain, base: op.seq.wrapping_sub(n.wrapping_mul(step as u32)), next: 0 }
    }

    #[inline]
    pub fn op(&self, n: u32) -> Op {
        Op { chain: self.chain, seq: self.base.wrapping_add(n.wrapping_mul(self.step as u32)) }
    }
}

/// An operation that inherits covers, or whose covers are inherited.
#[derive(Clone, Debug, Default)]
pub(crate) struct Lineage {
    /// The heirs that uphold its covers.
    pub heirs: SmallVec<[Op; 1]>,
    /// It is counted among the heirs of those that it inherits from.
    pub upholds: bool,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Marks {
    pub all: Vec<Mark>,
    pub lineage: FxHashMap<Op, Lineage>,
}

impl Marks {
    /// A list that starts with `mark`. A recent equal one is used again, so that erased neighbours can merge.
    pub fn push(&mut self, mark: Mark) -> MarkList {
        const RECENT: usize = 16;
        let again = self.all.iter().rev().take(RECENT).position(|known| *known == mark);
        if again.is_none() {
            self.all.push(mark);
        }
        (self.all.len() - again.unwrap_or(0)) as MarkList
    }

    /// Newest first.
    #[inline]
    pub fn iter(&self, list: MarkList) -> impl Iterator<Item = &Mark> + Clone {
        let get = |list: MarkList| list.checked_sub(1).map(|index| &self.all[index as usize]);
        std::iter::successors(get(list), move |mark| get(mark.next))
    }

    /// The operations that mark slot `n` in one way, whatever their standing.
    pub fn of_kind(&self, list: MarkList, n: u32, kind: MarkKind) -> impl Iterator<Item = Op> + Clone {
        self.iter(list).filter(move |mark| mark.kind == kind).map(move |mark| mark.op(n))
    }

    /// The operations that delete or cover slot `n`, whatever their standing.
    pub fn hiders(&self, list: MarkList, n: u32) -> impl Iterator<Item = (MarkKind, Op)> + Clone {
        let hides = |mark: &&Mark| matches!(mark.kind, MarkKind::Delete | MarkKind::Cover);
        self.iter(list).filter(hides).map(move |mark| (mark.kind, mark.op(n)))
    }

    pub fn heirs(&self, op: Op) -> &[Op] {
        self.lineage.get(&op).map_or(&[], |lineage| &lineage.heirs)
    }

    /// The one replicated rule: a slot shows if its writer is in effect and nothing in effect deletes or covers it,
    /// leaving aside those that a keep in effect excuses. `acts` says which marks are in effect.
    #[inline]
    pub fn shows(&self, list: MarkList, n: u32, mut written: bool, acts: impl Fn(MarkKind, Op) -> bool) -> bool {
        // A keep is newer than those that it excuses, so it comes first in the list.
        let (mut excused, mut settled) = (SmallVec::<[Op; 2]>::new(), 0);
        for mark in self.iter(list) {
            count_step();
            let op = mark.op(n);
            match mark.kind {
                MarkKind::Excuse => excused.push(op),
                MarkKind::Keep if acts(mark.kind, op) => (written, settled) = (true, excused.len()),
                MarkKind::Keep => excused.truncate(settled),
                _ if acts(mark.kind, op) && !excused.contains(&op) => return false,
                _ => {}
            }
        }
        written
    }
}

impl Document {
    #[inline]
    pub(crate) fn standing(&self, op: Op) -> Standing {
        self.history.chain(op.chain).standings.at(op.seq).0
    }

    /// Whether a mark counts: its operation is in effect, or is a cover that an heir upholds.
    #[inline]
    pub(crate) fn acts(&self, kind: MarkKind, op: Op) -> bool {
        self.standing(op) == Standing::InEffect || (kind == MarkKind::Cover && !self.marks.heirs(op).is_empty())
    }
}
