//! Which of a chain's operations are in effect.

use std::ops::Range;

use crate::finger::Finger;
use crate::local::{Ops, Slots};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Standing {
    /// Outside the version that the checkout shows.
    Absent,
    InEffect,
    /// Ended by a later operation, as by Ctrl-Z or a release.
    Withdrawn,
    /// A revert holds it, or what it rests on is not in effect.
    Reverted,
}

/// A reason for an operation to be out of effect, or with `Spared` to be in effect although reverts hold it.
#[derive(Clone, Copy)]
pub(super) enum Hold {
    Withdrawn,
    Reverted,
    Spared,
    Unmet,
}

/// How many holds of each kind there are on the operations from `seq` up to the next entry.
#[derive(Clone, Copy, Debug, Default)]
struct Holds {
    seq: u32,
    /// The first character that they may have written.
    n: u32,
    counts: [u32; 4],
}

#[derive(Clone, Debug)]
pub(crate) struct Standings {
    /// Operations from here on are absent.
    pub cut: u32,
    pub cut_char: u32,
    /// How many times the whole run is held. A preview holds it once more.
    pub whole: u32,
    parts: Vec<Holds>,
    /// Where the last look-ups by operation and by character ended. The next is usually about a neighbour.
    fingers: [Finger; 2],
}

impl Default for Standings {
    fn default() -> Self {
        Self { cut: u32::MAX, cut_char: u32::MAX, whole: 0, parts: Vec::new(), fingers: Default::default() }
    }
}

impl Standings {
    /// An operation's standing, and operations around it that share it.
    #[inline]
    pub fn at(&self, seq: u32) -> (Standing, Range<u32>) {
        self.find(seq, self.cut, &self.fingers[0], |part| part.seq)
    }

    /// The standing of a character's writer, and characters around it that share it.
    #[inline]
    pub fn at_char(&self, n: u32) -> (Standing, Range<u32>) {
        self.find(n, self.cut_char, &self.fingers[1], |part| part.n)
    }

    #[inline(always)]
    fn find(&self, number: u32, cut: u32, finger: &Finger, start: impl Fn(&Holds) -> u32) -> (Standing, Range<u32>) {
        if number >= cut {
            return (Standing::Absent, cut..u32::MAX);
        }
        if self.parts.is_empty() {
            return (if self.whole == 0 { Standing::InEffect } else { Standing::Reverted }, 0..cut);
        }
        let after = finger.partition_point(&self.parts, |part| start(part) <= number);
        let holds = after.checked_sub(1).map_or(Holds::default(), |index| self.parts[index]);
        let standing = match holds.counts {
            [withdrawn, ..] if withdrawn > 0 => Standing::Withdrawn,
            [_, reverts, spared, 0] if spared > 0 || reverts + self.whole == 0 => Standing::InEffect,
            _ => Standing::Reverted,
        };
        (standing, start(&holds)..self.parts.get(after).map_or(cut, |next| start(next).min(cut)))
    }

    /// Counts one more hold on some operations, or one less.
    pub(super) fn hold(&mut self, ops: Ops, written: Slots, hold: Hold, held: bool) {
        let start = self.boundary(ops.start, written.start);
        let end = self.boundary(ops.end, written.end);
        for part in &mut self.parts[start..end] {
            let count = &mut part.counts[hold as usize];
            *count = if held { *count + 1 } else { *count - 1 };
        }
        for index in [end, start] {
            let before = index.checked_sub(1).map_or(Holds::default(), |index| self.parts[index]);
            if before.counts == self.parts[index].counts {
                self.parts.remove(index);
            }
        }
    }

    #[inline(always)]
    pub(super) fn warm(&self) -> u32 {
        self.parts.last().map_or(self.cut, |part| part.seq)
    }

    pub(super) fn shrink_to_fit(&mut self) {
        self.parts.shrink_to_fit();
    }

    /// The index of an entry that starts at `seq`, made if there is none.
    fn boundary(&mut self, seq: u32, n: u32) -> usize {
        self.parts.binary_search_by_key(&seq, |part| part.seq).unwrap_or_else(|index| {
            let before = index.checked_sub(1).map_or(Holds::default(), |index| self.parts[index]);
            self.parts.insert(index, Holds { seq, n, ..before });
            index
        })
    }
}
