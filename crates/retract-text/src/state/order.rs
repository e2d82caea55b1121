//! Places new slots among concurrent ones, in Fugue's order.

use std::cmp::Ordering;

use super::{Cursor, Fragment, Watch};
use crate::Document;
use crate::local::{Origins, Slot, Slots};

impl Document {
    /// Puts a chain's newest slots, which spell `text`, into the tree.
    #[inline]
    pub(super) fn insert(&mut self, slots: Slots, text: &str, origins: Origins, visible: bool, watch: &mut Watch) {
        if slots.is_empty() {
            return;
        }
        self.history.chars += slots.len() as usize;
        let mut after = origins.left.map(|left| (self.tree.find(left), left.n));
        let contested = match after {
            Some((at, n)) if n + 1 == self.tree.get(at).slots.end => {
                let has_children = self.tree.get(at).has(Fragment::HAS_RIGHT);
                self.tree.note_right_child(at);
                has_children
            }
            _ => true,
        };
        if contested {
            after = self.pass_concurrent(after, slots.first(), origins);
        }
        // Fragments hold either wide or narrow characters, so that both kinds of offset follow from a length.
        let (mut rest, mut start) = (text, slots.start);
        loop {
            let wide = rest.as_bytes()[0] >= 0xf0;
            let split = if rest.len() == 1 { None } else { rest.find(|c: char| (c.len_utf16() == 2) != wide) };
            let end = split.map_or(slots.end, |bytes| start + rest[..bytes].chars().count() as u32);
            let mut fragment = Fragment { slots: Slots { start, end, ..slots }, meta: 0 };
            fragment.set(Fragment::VISIBLE, visible);
            fragment.set(Fragment::WIDE, wide);
            fragment.set(Fragment::HAS_RIGHT, split.is_some());
            if visible && watch.is_on() {
                let at = after.map_or_else(Default::default, |(at, n)| self.tree.remember_position(at, n + 1));
                watch.note(&self.history, fragment.slots, fragment.size(), true, at);
            }
            self.tree.insert(after, fragment);
            let Some(bytes) = split else { return };
            (rest, start) = (&rest[bytes..], end);
            after = Some((self.tree.find(fragment.slots.last()), end - 1));
        }
    }

    /// The slot that new text goes after: its left origin, or the end of concurrent text that sorts before it.
    fn pass_concurrent(&self, left: Option<(Cursor, u32)>, new: Slot, origins: Origins) -> Option<(Cursor, u32)> {
        let mut next = match left {
            Some((at, n)) if n + 1 < self.tree.get(at).slots.end => Some((at, n + 1)),
            Some((at, _)) => self.tree.next(at).map(|at| (at, self.tree.get(at).slots.start)),
            None => self.tree.first().map(|at| (at, self.tree.get(at).slots.start)),
        };
        let compare = |a: Slot, b: Slot| self.tree.order_of(a).cmp(&self.tree.order_of(b));
        // `undecided` is set among the left descendants of a sibling that has not been reached yet.
        let (mut after, mut undecided) = (left, false);
        while let Some((at, n)) = next {
            let slots = self.tree.get(at).slots;
            let other = Slot { chain: slots.chain, n };
            if Some(other) == origins.right {
                break;
            }
            let theirs = self.history.chain(other.chain).origins(other.chain, n);
            if theirs.left == origins.left {
                match (theirs.right, origins.right) {
                    (a, b) if a == b && self.sibling_order(new, origins, other, theirs).is_lt() => break,
                    (Some(_), None) => undecided = true,
                    (Some(a), Some(b)) => undecided = a != b && compare(a, b).is_lt(),
                    (None, _) => undecided = false,
                }
            } else if origins.left.is_some_and(|left| theirs.left.is_none_or(|theirs| compare(theirs, left).is_lt())) {
                break;
            }
            if !undecided {
                after = Some((at, slots.end - 1));
            }
            next = self.tree.next(at).map(|at| (at, self.tree.get(at).slots.start));
        }
        after
    }

    fn sibling_order(&self, a: Slot, a_origins: Origins, b: Slot, b_origins: Origins) -> Ordering {
        let key = |slot: Slot, origins: Origins| (!origins.replaces, self.history.run_of(slot.chain).id, slot.n);
        key(a, a_origins).cmp(&key(b, b_origins)).then_with(|| self.history.fork_order(a.chain, b.chain))
    }
}
