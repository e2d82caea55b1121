//! Tells without a read that a race has parted no words.
//!
//! Where no level bears, the rule for words only adds spaces. It adds none between two characters that one key left side by
//! side, which is so if the newest key with a mark on them or between them had seen all the others.

use smallvec::SmallVec;

use super::survey::{Strip, Surveyor};
use crate::checkout::{MarkKind, OpSet, Standing};
use crate::local::{Op, Slots};
use crate::words::spelling::is_joined;

/// Whether two characters are of one word in some text.
fn may_join(left: char, right: char) -> bool {
    let contexts = [['1', '1'], ['1', ' '], [' ', '1']];
    left != ' ' && right != ' ' && contexts.iter().any(|&[before, after]| is_joined(&[before, left], &[right, after]))
}

impl Surveyor<'_> {
    /// For strips in a row, none of which a level has named. Their flags may be stale.
    pub(super) fn may_part(&self, strips: &[Strip]) -> bool {
        let (view, history) = (self.view, self.view.history);
        // The last character that shows, and the hidden stretches since.
        let mut gap = SmallVec::<[Strip; 8]>::new();
        for strip in strips {
            let mut rest = strip.slots;
            while !rest.is_empty() {
                let stretch = view.stretch(strip.at, rest, &OpSet::EMPTY);
                let only = |slots: Slots| Strip { slots, ..*strip };
                let mut cutters = view.marks().live_of_kind(strip.marks, rest.start, MarkKind::Delete);
                rest.start = stretch.slots.end;
                if stretch.writer == Standing::Absent {
                    continue;
                }
                if cutters.any(|op| view.standing(op) != Standing::Absent) {
                    gap.extend((!gap.is_empty()).then(|| only(stretch.slots)));
                    continue;
                }
                let first = stretch.slots.first();
                if gap.first().is_some_and(|left| may_join(history.char(left.slots.first()), history.char(first))) {
                    gap.push(only(first.into()));
                    if self.have_raced(&gap) {
                        return true;
                    }
                }
                gap.clear();
                gap.push(only(stretch.slots.last().into()));
            }
        }
        false
    }

    fn have_raced(&self, strips: &[Strip]) -> bool {
        let (view, history) = (self.view, self.view.history);
        let present = strips.iter().flat_map(|strip| self.ops_in(strip)).filter(|ops| ops.start < view.cut(ops.chain));
        let last = present.map(|ops| Op { chain: ops.chain, seq: ops.end.min(view.cut(ops.chain)) - 1 });
        let all = SmallVec::<[Op; 8]>::from_iter(last);
        all.iter()
            .max_by_key(|&&op| history.clock(op))
            .is_some_and(|&newest| !all.iter().all(|&op| history.saw(newest, op)))
    }
}
