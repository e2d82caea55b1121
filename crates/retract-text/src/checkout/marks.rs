//! Who deleted, covered or kept each slot, and the rule that makes a slot visible.

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::live::Digests;
use crate::local::{ChainIx, Op, count_step};
use crate::snug::Snug;

/// The newest mark of a list, or zero for none. Lists share their tails, so splitting a fragment copies nothing.
/// A fragment with a long list names its digest instead, which leads to the list.
pub(crate) type MarkList = u32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum MarkKind {
    Delete,
    Cover,
    Keep,
    /// Its operation is excused by the next `Keep` in the list.
    Excuse,
}

impl MarkKind {
    /// From the lowest two bits.
    #[inline(always)]
    fn from_bits(bits: u8) -> Self {
        [Self::Delete, Self::Cover, Self::Keep, Self::Excuse][usize::from(bits & 3)]
    }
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

    #[inline(always)]
    pub fn hides(&self) -> bool {
        matches!(self.kind, MarkKind::Delete | MarkKind::Cover)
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

/// A mark in eight bytes: from the lowest bits up its kind, step, chain and next, and then its signed base. One whose
/// numbers do not fit has the step `WIDE`, and above that its index among the wide marks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Narrow(u64);

const WIDE: u64 = 3 << 2;
const CHAIN_BITS: u32 = if cfg!(test) { 3 } else { 18 };
const NEXT_BITS: u32 = if cfg!(test) { 4 } else { 20 };
const BASE_SHIFT: u32 = if cfg!(test) { 59 } else { 4 + CHAIN_BITS + NEXT_BITS };

impl Narrow {
    #[inline]
    fn new(mark: Mark) -> Option<Self> {
        let base = i64::from(mark.base as i32);
        let fits =
            mark.chain >> CHAIN_BITS == 0 && mark.next >> NEXT_BITS == 0 && base << BASE_SHIFT >> BASE_SHIFT == base;
        let numbers = u64::from(mark.next) << CHAIN_BITS | u64::from(mark.chain);
        fits.then_some(Self(
            (base as u64) << BASE_SHIFT | numbers << 4 | ((mark.step + 1) as u64) << 2 | mark.kind as u64,
        ))
    }

    #[inline(always)]
    fn widen(self, wide: &[Mark]) -> Mark {
        if self.0 & WIDE == WIDE {
            return wide[(self.0 >> 4) as usize];
        }
        Mark {
            kind: MarkKind::from_bits(self.0 as u8),
            step: (self.0 >> 2 & 3) as i8 - 1,
            chain: (self.0 >> 4) as u32 & ((1 << CHAIN_BITS) - 1),
            base: (self.0 as i64 >> BASE_SHIFT) as u32,
            next: (self.0 >> (4 + CHAIN_BITS)) as u32 & ((1 << NEXT_BITS) - 1),
        }
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Marks {
    all: Vec<Narrow>,
    wide: Vec<Mark>,
    pub(super) digests: Digests,
    pub lineage: FxHashMap<Op, Lineage>,
}

impl Marks {
    /// Gives back the room that loading left over.
    pub(super) fn trim(&mut self) {
        self.all.shrink_to(self.all.len() + self.all.len() / 64);
    }

    #[inline(always)]
    pub(super) fn warm(&self) -> u32 {
        self.all.last().map_or(0, |mark| mark.0 as u32)
    }

    pub fn memory_bytes(&self) -> usize {
        size_of_val(&self.all[..]) + size_of_val(&self.wide[..]) + self.digests.memory_bytes()
    }

    /// Oldest first. The list that starts with the first is number one.
    pub fn all(&self) -> impl ExactSizeIterator<Item = Mark> {
        self.all.iter().map(|mark| mark.widen(&self.wide))
    }

    /// A list that starts with `mark`. A recent equal one is used again, so that erased neighbours can merge.
    #[inline]
    pub fn list_of(&mut self, mark: Mark) -> MarkList {
        const RECENT: usize = 16;
        let (narrow, mut recent) = (Narrow::new(mark), self.all.iter().rev().take(RECENT));
        let again = match narrow {
            Some(narrow) => recent.position(|&known| known == narrow),
            None => recent.position(|known| known.widen(&self.wide) == mark),
        };
        if again.is_none() {
            self.push(mark);
        }
        (self.all.len() - again.unwrap_or(0)) as MarkList
    }

    #[inline]
    pub(super) fn push(&mut self, mark: Mark) {
        self.all.push_snug(Narrow::new(mark).unwrap_or_else(|| {
            self.wide.push_snug(mark);
            Narrow((self.wide.len() as u64 - 1) << 4 | WIDE)
        }));
    }

    /// The first mark of a list that is no digest.
    #[inline(always)]
    pub(super) fn head(&self, list: MarkList) -> Option<Mark> {
        self.all.get(list.wrapping_sub(1) as usize).map(|mark| mark.widen(&self.wide))
    }

    /// Newest first, whatever their standing. [`Self::live`] does not pass the dead ones.
    #[inline(always)]
    pub fn iter(&self, list: MarkList) -> impl Iterator<Item = Mark> + Clone {
        let (is_long, mut list) = (self.whole(list) != list, self.whole(list));
        std::iter::from_fn(move || {
            let mark = self.head(list)?;
            if is_long {
                count_step();
            }
            list = mark.next;
            Some(mark)
        })
    }

    /// Whether a list names the same operations for every slot.
    pub fn are_even(&self, list: MarkList) -> bool {
        self.iter(list).all(|mark| mark.step == 0)
    }

    /// The operations that mark slot `n` in one way, whatever their standing.
    pub fn of_kind(&self, list: MarkList, n: u32, kind: MarkKind) -> impl Iterator<Item = Op> + Clone {
        self.iter(list).filter(move |mark| mark.kind == kind).map(move |mark| mark.op(n))
    }

    /// The operations that delete or cover slot `n`, whatever their standing.
    pub fn hiders(&self, list: MarkList, n: u32) -> impl Iterator<Item = (MarkKind, Op)> + Clone {
        self.iter(list).filter(Mark::hides).map(move |mark| (mark.kind, mark.op(n)))
    }

    pub fn heirs(&self, op: Op) -> &[Op] {
        self.lineage.get(&op).map_or(&[], |lineage| &lineage.heirs)
    }

    /// The one replicated rule: a slot shows if its writer is in effect and nothing in effect deletes or covers it,
    /// leaving aside those that a keep in effect excuses. `acts` says which marks are in effect.
    #[inline]
    pub fn shows(&self, list: MarkList, n: u32, written: bool, acts: impl Fn(MarkKind, Op) -> bool) -> bool {
        Self::shows_with(self.iter(list), n, written, acts)
    }

    /// The same, for some of a list's marks that include all which act.
    #[inline(always)]
    pub(super) fn shows_with(
        marks: impl Iterator<Item = Mark> + Clone,
        n: u32,
        mut written: bool,
        acts: impl Fn(MarkKind, Op) -> bool,
    ) -> bool {
        // Most hidden text was taken back, and has gathered many covers since.
        if !written && marks.clone().all(|mark| mark.kind != MarkKind::Keep) {
            return false;
        }
        // A keep is newer than those that it excuses, so it comes first in the list.
        let (mut excused, mut settled) = (SmallVec::<[Op; 2]>::new(), 0);
        for mark in marks {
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
