//! The slots at which any key must be read, although the flags around them may look regular.
//!
//! A key changes only the atoms of the knots that its words are in. But a knot can reach far beyond the word at the key,
//! through words that have since been split, and a held mark can be hidden. Only a read knows that, so it lists the
//! slots that show in each knot where it found anything to decide.

use std::collections::BTreeSet;

use crate::history::History;
use crate::local::{Slot, Slots};

#[derive(Clone, Debug, Default)]
pub(crate) struct Watched(pub BTreeSet<Slot>);

impl Watched {
    #[inline]
    pub(super) fn among(&self, slots: Slots) -> impl DoubleEndedIterator<Item = Slot> {
        let any = !self.0.is_empty() && !slots.is_empty();
        any.then(|| self.0.range(slots.first()..=slots.last())).into_iter().flatten().copied()
    }

    /// Whether a walk into some slots that show comes to one of these no later than to a blank.
    #[inline]
    pub(super) fn is_in_word(&self, history: &History, slots: Slots, forward: bool) -> bool {
        let (mut all, is_blank) = (self.among(slots), |slot: Slot| history.char(slot).is_whitespace());
        match forward {
            true => all.next().is_some_and(|it| !Slots { end: it.n, ..slots }.each().any(is_blank)),
            false => all.next_back().is_some_and(|it| !Slots { start: it.n + 1, ..slots }.each().rev().any(is_blank)),
        }
    }

    /// Of some slots, at most the last is watched from now on.
    pub(super) fn set(&mut self, slots: Slots, watches_last: bool) {
        self.0.extract_if(slots.first()..=slots.last(), |_| true).for_each(drop);
        self.0.extend(watches_last.then(|| slots.last()));
    }
}
