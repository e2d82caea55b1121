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

    #[inline(always)]
    pub fn covers(self, other: Self) -> bool {
        self.chain == other.chain && self.start <= other.start && other.end <= self.end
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
    Op(Link, Op),
    Slot(Link, Slot),
    Target(Link, u32),
    Number(Link, u32),
    /// A place's name and what was done there, as an index into the log of attribute writes.
    Settles(u32),
}

/// What an effect says of the one thing that it names. The numbers are the effects' tags in a change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub(crate) enum Link {
    /// Withdraws one operation, while this one is in effect.
    Release = 10,
    /// This operation is in effect only while that one is.
    Needs,
    /// The opening of the run whose replacement this claim is about. After a paste that is too short to move, its cut.
    Judges,
    /// One end of the span that a revert selected.
    SpanEnd,
    /// The markers of a move: where its text shows, and then the start and the end of each part.
    Destination,
    Opens,
    Closes,
    /// Withdraws some edits while this operation is in effect, as Ctrl-Z does.
    Withdraw,
    /// The same, but also while this operation is taken back: it says again what those edits came to.
    Restates,
    /// This operation is in effect only while that target's level is odd.
    While,
    /// The choice `keep`: no revert holds these edits.
    Spares,
    /// The choice `original` for these edits. Concurrent reverts that chose otherwise put this operation out of effect.
    Original,
    /// Only as stored and sent: [`Origins::lean`].
    Lean,
    /// The first character of the text is a soft space (bit 1), or the last (bit 2).
    Soft,
    /// The text is one marker, which never shows.
    Marker,
    /// This operation belongs to the edit before it. The number is an [`Aside`].
    Aside,
    /// The change did not leave the text that its request spelt out.
    Adjusted,
    /// This operation is the next line of the same splice.
    NextLine,
    /// This operation is withdrawn in every version that holds a veto of that edit.
    Unless,
    /// A veto of an edit, which counts whatever the standing of this operation is.
    Vetoes,
    /// A claim that has lost its reason, but that the page relies on. A change of its own releases it.
    Outgrown,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Payload {
    Op,
    Slot,
    Target,
    Number,
}

impl Link {
    #[inline]
    pub fn from_tag(tag: u32) -> Option<(Self, Payload)> {
        const ALL: [(Link, Payload); 21] = [
            (Link::Release, Payload::Op),
            (Link::Needs, Payload::Op),
            (Link::Judges, Payload::Op),
            (Link::SpanEnd, Payload::Op),
            (Link::Destination, Payload::Slot),
            (Link::Opens, Payload::Slot),
            (Link::Closes, Payload::Slot),
            (Link::Withdraw, Payload::Target),
            (Link::Restates, Payload::Target),
            (Link::While, Payload::Target),
            (Link::Spares, Payload::Target),
            (Link::Original, Payload::Target),
            (Link::Lean, Payload::Number),
            (Link::Soft, Payload::Number),
            (Link::Marker, Payload::Number),
            (Link::Aside, Payload::Number),
            (Link::Adjusted, Payload::Number),
            (Link::NextLine, Payload::Number),
            (Link::Unless, Payload::Op),
            (Link::Vetoes, Payload::Op),
            (Link::Outgrown, Payload::Op),
        ];
        ALL.get(tag.checked_sub(Self::Release as u32)? as usize).copied()
    }

    /// Whether it can change what shows.
    pub fn shows(self) -> bool {
        !matches!(self, Self::Judges | Self::SpanEnd | Self::Aside | Self::Adjusted | Self::NextLine | Self::Outgrown)
    }
}

/// Why the rules added an operation to an edit. Only origins and reports read this.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Aside {
    /// A soft space, a release, a marker, or letters that are put right.
    Upkeep,
    /// A claim that holds a changed value whole.
    Value,
    /// A claim that holds a replacement, or keeps its original away.
    Replacement,
    /// A claim that stops a soft space from coming or going with the edit.
    Pin,
    /// A claim on the words of a sentence that a paste has supplied.
    Supplied,
    /// A claim on another run's words that a cut has left in the place of equal, older ones.
    Twin,
}

impl Aside {
    pub fn effect(self) -> Effect {
        Effect::Number(Link::Aside, self as u32)
    }
}

impl Effect {
    pub fn close(time_ms: u64) -> Self {
        Self::Close { time_ms: [(time_ms >> 32) as u32, time_ms as u32] }
    }

    /// Whether it ties the standing of its operation to that of others.
    #[inline(always)]
    pub fn binds(self) -> bool {
        matches!(self, Self::Op(Link::Release | Link::Needs | Link::Unless | Link::Vetoes, _) | Self::Target(..))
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
    /// Siblings sort by this first.
    pub lean: u16,
}

/// One operation with everything that the policy decided about it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Operation<'a> {
    pub text: Cow<'a, str>,
    pub origins: Origins,
    /// In format 2, more typing at its end cannot change a claim on a replacement. In format 1, it belongs to the same
    /// burst of keys as the operation before it.
    pub continues: bool,
    pub effects: SmallVec<[Effect; 2]>,
}

impl Operation<'_> {
    pub fn with(effects: impl IntoIterator<Item = Effect>) -> Self {
        Self { effects: effects.into_iter().collect(), ..Self::default() }
    }

    /// Adds a deletion, to the one before it where that goes on.
    pub fn delete(&mut self, slots: Slots) {
        if let Some(Effect::Delete(last)) = self.effects.last_mut()
            && last.join(slots)
        {
            return;
        }
        self.effects.push(Effect::Delete(slots));
    }

    pub fn soft_space(origins: Origins) -> Self {
        Self { text: " ".into(), origins, ..Self::with([Aside::Upkeep.effect(), Effect::Number(Link::Soft, 1)]) }
    }
}

/// Edits that are taken back and brought back together.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Target {
    pub run: RunIx,
    /// Normalized. Empty means the whole run, with edits that arrive later.
    pub edits: SmallVec<[Ops; 1]>,
    /// It stands for its author's own withdrawal, as by Ctrl-Z, and not for a revert.
    pub own: bool,
}

/// Counts a step of any walk over history or text, so that tests can bound work without a clock.
#[inline(always)]
pub(crate) fn count_step() {
    #[cfg(test)]
    crate::tests::STEPS.with(|steps| steps.set(steps.get() + 1));
}
