//! Small integers that name things inside one replica. They differ between replicas and never leave one.

use std::borrow::Cow;

use smallvec::SmallVec;

/// Counts operations in the order in which this replica applied them, so parents are always lower.
pub(crate) type Lv = u32;
pub(crate) type ChainIx = u32;
pub(crate) type RunIx = u32;

/// One inserted character: the `n`th that its run wrote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Slot {
    pub chain: ChainIx,
    pub n: u32,
}

/// One operation: the `seq`th of its run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Op {
    pub chain: ChainIx,
    pub seq: u32,
}

/// Consecutive numbers in one chain. The parameter keeps characters and operations apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Span<const OF_OPS: bool> {
    pub chain: ChainIx,
    pub start: u32,
    pub end: u32,
}

pub(crate) type Slots = Span<false>;
pub(crate) type Ops = Span<true>;

impl<const OF_OPS: bool> Span<OF_OPS> {
    pub fn len(self) -> u32 {
        self.end - self.start
    }

    pub fn is_empty(self) -> bool {
        self.start >= self.end
    }

    pub fn overlap(self, other: Self) -> u32 {
        if self.chain == other.chain { self.end.min(other.end).saturating_sub(self.start.max(other.start)) } else { 0 }
    }

    /// Takes in `next` if it starts where this ends.
    pub fn join(&mut self, next: Self) -> bool {
        let joins = self.chain == next.chain && self.end == next.start;
        if joins {
            self.end = next.end;
        }
        joins
    }

    /// Sorts spans, and merges those that touch or overlap.
    pub fn normalize(spans: impl IntoIterator<Item = Self>) -> SmallVec<[Self; 1]> {
        let mut spans: SmallVec<[Self; 1]> = spans.into_iter().filter(|span| !span.is_empty()).collect();
        spans.sort_unstable();
        spans.dedup_by(|next, last| {
            let touches = last.chain == next.chain && next.start <= last.end;
            if touches {
                last.end = last.end.max(next.end);
            }
            touches
        });
        spans
    }
}

impl Slots {
    pub fn first(self) -> Slot {
        Slot { chain: self.chain, n: self.start }
    }

    pub fn last(self) -> Slot {
        Slot { chain: self.chain, n: self.end - 1 }
    }

    pub fn each(self) -> impl DoubleEndedIterator<Item = Slot> {
        (self.start..self.end).map(move |n| Slot { chain: self.chain, n })
    }
}

impl From<Slot> for Slots {
    fn from(slot: Slot) -> Self {
        Self { chain: slot.chain, start: slot.n, end: slot.n + 1 }
    }
}

impl From<Op> for Ops {
    fn from(op: Op) -> Self {
        Self { chain: op.chain, start: op.seq, end: op.seq + 1 }
    }
}

/// What an operation does besides inserting text.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Effect {
    Delete(Slots),
    /// Hides text that was already hidden, so that it stays so when its first hider is taken back.
    Cover(Slots),
    /// Covers all that an earlier operation covers. This link keeps repeated overwrites of one spot linear.
    Inherit(Op),
    /// Shows these slots even when the operations that wrote them are taken back.
    Keep(Slots),
    /// The one slot of the `Keep` before it also shows although this operation deletes or covers it.
    Excuse(Op),
    Level {
        target: u32,
        level: u32,
    },
    /// An index into the document's log of attribute writes.
    Attribute(u32),
    Close {
        time_ms: [u32; 2],
    },
    /// Only in a chain's stored effects: the right origin of the operation's text.
    Right(Slot),
}

impl Effect {
    pub fn close(time_ms: u64) -> Self {
        Self::Close { time_ms: [(time_ms >> 32) as u32, time_ms as u32] }
    }

    pub fn closing_time(self) -> Option<u64> {
        match self {
            Self::Close { time_ms: [high, low] } => Some(u64::from(high) << 32 | u64::from(low)),
            _ => None,
        }
    }
}

/// Where text goes, as in Fugue.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Origins {
    /// The slot, hidden or not, that its writer put it after. `None` is the start of the document.
    pub left: Option<Slot>,
    /// If set, the text is a left child of this slot. Otherwise it is a right child of `left`.
    pub right: Option<Slot>,
    /// It sorts before its concurrent siblings, to stay beside the text that it replaces.
    pub replaces: bool,
}

/// One operation with everything that the policy decided about it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Operation<'a> {
    pub text: Cow<'a, str>,
    pub origins: Origins,
    /// It belongs to the same burst as the operation before it.
    pub continues: bool,
    pub effects: SmallVec<[Effect; 2]>,
}

impl Operation<'_> {
    pub fn with(effects: impl IntoIterator<Item = Effect>) -> Self {
        Self { effects: effects.into_iter().collect(), ..Self::default() }
    }
}

/// Edits that are taken back and brought back together.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Target {
    pub run: RunIx,
    /// Normalized. Empty means the whole run, with edits that arrive later.
    pub edits: SmallVec<[Ops; 1]>,
    /// It stands for its author's own withdrawal, as by Ctrl-Z or retyping, and not for a revert.
    pub own: bool,
}

/// Counts a step of any walk over history or text, so that tests can bound work without a clock.
#[inline(always)]
pub(crate) fn count_step() {
    #[cfg(test)]
    crate::tests::STEPS.with(|steps| steps.set(steps.get() + 1));
}
