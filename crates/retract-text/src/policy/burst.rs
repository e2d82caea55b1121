//! A run's consecutive edits at one spot. Keystrokes count as the edit that they add up to.

use crate::history::History;
use crate::local::{Effect, Op, Operation, Ops, Slot, Slots};
use crate::state::OpSet;
use crate::words::{is_letter, is_separator};

/// A function of the burst's operations alone, so that every replica finds the same one.
#[derive(Clone, Debug, Default)]
pub(crate) struct Burst {
    /// Its edits, without those that it has taken back, and the very last.
    pub set: OpSet,
    pub last: Option<Op>,
    /// Where its last edit ended.
    pub caret: Option<Slot>,
    /// How many characters it typed, how many of those it erased again, and how many others it deleted.
    pub typed: u32,
    pub erased: u32,
    pub deleted: u32,
    /// It began by writing, so text that its run deleted there earlier counts as replaced by it.
    pub adopts: bool,
    /// It deleted or adopted text that it found.
    pub replaces: bool,
    /// Its last edit only typed, and ended in a letter. More typing cannot change what it keeps or covers.
    pub settled: bool,
    /// What is left of its text holds more than one word.
    pub spaced: bool,
    /// It covers or keeps something, and whether the latter.
    pub pins: bool,
    pub keeps: bool,
    /// Its last edit restated what came before it, and wrote nothing.
    pub retyped: bool,
    /// How many times it has taken edits back.
    pub restated: u32,
    /// How its first and its latest deletion of others' text start. One of the two is how all that it deleted starts.
    initials: Option<[char; 2]>,
    /// How what is left of its own text starts.
    initial: Option<char>,
}

impl Burst {
    pub fn ending_at(history: &History, last: Op) -> Self {
        let mut parts = vec![Ops::from(last)];
        loop {
            let part = parts.last_mut().expect("there is always one");
            let (chain, mut continues) = (history.chain(part.chain), false);
            chain.each_stroke(part.start..part.start + 1, |stroke, _| {
                (part.start, continues) = (stroke.seq, stroke.continues());
            });
            match history.prev(Op { chain: part.chain, seq: part.start }).filter(|_| continues) {
                Some(prev) if prev.chain == part.chain => part.start = prev.seq,
                Some(prev) => parts.push(prev.into()),
                None => break,
            }
        }
        let mut burst = Self::default();
        parts.into_iter().rev().for_each(|ops| burst.replay(history, ops));
        burst
    }

    /// The burst that ends at `last`, if that is this one's end or a few operations after it.
    #[inline]
    pub fn carried_to(mut self: Box<Self>, history: &History, last: Op) -> Option<Box<Self>> {
        const MOST_REPLAYED: u32 = 1_024;
        let end = self.last.filter(|end| end.chain == last.chain && last.seq.wrapping_sub(end.seq) <= MOST_REPLAYED)?;
        self.replay(history, Ops { chain: last.chain, start: end.seq + 1, end: last.seq + 1 });
        Some(self)
    }

    #[inline]
    fn replay(&mut self, history: &History, Ops { chain, start, end }: Ops) {
        (start..end)
            .for_each(|seq| self.absorb(history, Op { chain, seq }, &history.chain(chain).operation(chain, seq)));
    }

    /// Adds the run's next operation, which is in the history already.
    #[inline]
    pub fn absorb(&mut self, history: &History, op: Op, operation: &Operation) {
        let withdrawn = match operation.effects.first() {
            Some(Effect::Level { target, .. }) if operation.continues => Some(&history.targets[*target as usize].edits),
            _ => None,
        };
        let restated = if operation.continues { self.restated + u32::from(withdrawn.is_some()) } else { 0 };
        if let Some(tail) = withdrawn.filter(|_| operation.text.is_empty() && operation.effects.len() == 1) {
            self.rewind(history, tail);
            (self.last, self.restated) = (Some(op), restated);
            return;
        }
        if !operation.continues || withdrawn.is_some() {
            *self = Self { adopts: !operation.text.is_empty(), restated, ..Self::default() };
        }
        self.last = Some(op);
        if !self.set.ops.last_mut().is_some_and(|ops| ops.join(op.into())) {
            self.set.ops.push(op.into());
        }
        (self.caret, self.retyped) = (None, false);
        for effect in &operation.effects {
            match *effect {
                Effect::Delete(slots) => {
                    let own = self.typed_among(slots);
                    (self.erased, self.deleted) = (self.erased + own, self.deleted.saturating_add(slots.len() - own));
                    if self.caret.is_none() && own == 0 {
                        let initial = history.char(slots.first());
                        self.initials.get_or_insert([initial; 2])[1] = initial;
                    }
                    self.caret.get_or_insert(slots.first());
                }
                Effect::Level { .. } => self.retyped = operation.text.is_empty() && operation.effects.len() > 1,
                Effect::Cover(_) | Effect::Inherit(_) => self.pins = true,
                Effect::Keep(_) => (self.pins, self.keeps) = (true, true),
                _ => {}
            }
        }
        self.replaces |= self.deleted > 0 || operation.origins.replaces;
        self.settled = operation.text.chars().next_back().is_some_and(is_letter);
        self.spaced = (self.spaced && self.typed > self.erased) || operation.text.contains(is_separator);
        if self.typed == self.erased {
            self.initial = operation.text.chars().next();
        }
        if !operation.text.is_empty() {
            let written: Slots = history.written(op.into());
            if !self.set.written.last_mut().is_some_and(|typed| typed.join(written)) {
                self.set.written.push(written);
            }
            (self.typed, self.caret) = (self.typed + written.len(), Some(written.last()));
        }
    }

    /// Forgets its last edits, which hold all its typing, so that it stands as it did before them.
    fn rewind(&mut self, history: &History, tail: &[Ops]) {
        let from = tail.first().map_or(0, |ops| ops.start);
        let deleted = self.deleted.saturating_sub(self.found_and_deleted_by(history, tail));
        let mut set = OpSet { ops: std::mem::take(&mut self.set.ops), ..OpSet::default() };
        set.ops.retain(|ops| {
            ops.end = ops.end.min(from);
            !ops.is_empty()
        });
        let mut caret = None;
        if let Some(&Ops { chain, end, .. }) = set.ops.last() {
            history.chain(chain).each_effect(end - 1..end, |_, effect| {
                if let Effect::Delete(slots) = effect {
                    caret.get_or_insert(slots.first());
                }
            });
        }
        let initials = self.initials.zip(caret).map(|([first, _], caret)| [first, history.char(caret)]);
        let Self { replaces, pins, keeps, .. } = *self;
        *self = Self { set, caret, deleted, replaces, pins, keeps, initials, retyped: true, ..Self::default() };
    }

    /// How many characters, other than its own, some of its edits deleted.
    pub fn found_and_deleted_by(&self, history: &History, edits: &[Ops]) -> u32 {
        let mut count = 0u32;
        for ops in edits {
            history.chain(ops.chain).each_effect(ops.start..ops.end, |_, effect| {
                if let Effect::Delete(slots) = effect {
                    count = count.saturating_add(slots.len() - self.typed_among(slots));
                }
            });
        }
        count
    }

    /// Whether its text, once `text` is typed, may start as what it deleted does.
    #[inline]
    pub fn echoes_with(&self, text: &str) -> bool {
        let initial = self.initial.or(text.chars().next());
        self.initials.zip(initial).is_some_and(|(initials, initial)| initials.contains(&initial))
    }

    #[inline]
    pub fn typed_among(&self, slots: Slots) -> u32 {
        self.set.written.iter().map(|typed| typed.overlap(slots)).sum()
    }
}
