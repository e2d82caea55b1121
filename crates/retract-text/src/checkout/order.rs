//! Places new slots among concurrent ones, in Fugue's order.

use std::cmp::Ordering;

use super::rearrange::Flip;
use super::{Checkout, Cursor, Form, Fragment, Watch};
use crate::history::History;
use crate::local::{Ops, Origins, Slot, Slots};

/// Which of an operation's characters are not plain text.
#[derive(Clone, Copy, Default)]
pub(super) struct Forms {
    pub marker: bool,
    /// As [`crate::local::Link::Soft`] gives them.
    pub soft_edges: u32,
}

impl Forms {
    /// The form of the start of `rest`, and for how many bytes that and the width hold.
    #[inline(always)]
    fn first_of(self, rest: &str, is_start: bool) -> (Form, usize) {
        let ends_soft = self.soft_edges & 2 != 0;
        if self.marker {
            (Form::Marker, rest.len())
        } else if (is_start && self.soft_edges & 1 != 0) || (ends_soft && rest.len() == 1) {
            (Form::Soft, 1)
        } else if rest.len() == 1 {
            (Form::Text, 1)
        } else {
            let wide = rest.as_bytes()[0] >= 0xf0;
            let other = rest.find(|c: char| (c.len_utf16() == 2) != wide);
            (Form::Text, other.unwrap_or(rest.len() - usize::from(ends_soft)))
        }
    }
}

impl Checkout {
    /// Puts a chain's newest slots, which spell `text`, into the tree.
    #[inline]
    pub(super) fn insert(
        &mut self,
        history: &History,
        (slots, text, forms): (Slots, &str, Forms),
        origins: Origins,
        in_effect: bool,
        watch: &mut Watch,
    ) {
        if slots.is_empty() {
            return;
        }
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
            after = self.pass_concurrent(history, after, slots.first(), origins);
        }
        // Fragments hold either wide or narrow characters, so that both kinds of offset follow from a length.
        let (mut rest, mut start) = (text, slots.start);
        loop {
            let (form, bytes) = forms.first_of(rest, start == slots.start);
            let end = if bytes == rest.len() { slots.end } else { start + rest[..bytes].chars().count() as u32 };
            let mut fragment = Fragment { slots: Slots { start, end, ..slots }, meta: 0 };
            fragment.set_form(if form == Form::Soft && in_effect { Form::Ready } else { form });
            fragment.set(Fragment::VISIBLE, in_effect && form == Form::Text);
            fragment.set(Fragment::WIDE, rest.as_bytes()[0] >= 0xf0);
            fragment.set(Fragment::HAS_RIGHT, end < slots.end);
            let watched = after.filter(|_| fragment.visible() && watch.is_on());
            let at = watched.map_or_else(Default::default, |(at, n)| self.tree.remember_position(at, n + 1));
            self.note_insertion(after.map(|(at, n)| Slot { chain: self.tree.get(at).slots.chain, n }));
            self.tree.insert(after, fragment);
            if fragment.visible() {
                self.flipped(history, Flip { slots: fragment.slots, size: fragment.size(), shown: true, at }, watch);
            } else if form == Form::Marker {
                self.add_marker();
            }
            if in_effect && form != Form::Marker {
                self.watch_last_gaps(history, fragment.slots);
            }
            if end == slots.end {
                return;
            }
            (rest, start) = (&rest[bytes..], end);
            after = Some((self.tree.find(fragment.slots.last()), end - 1));
        }
    }

    /// The slot that new text goes after: its left origin, or the end of concurrent text that sorts before it.
    fn pass_concurrent(
        &mut self,
        history: &History,
        left: Option<(Cursor, u32)>,
        new: Slot,
        origins: Origins,
    ) -> Option<(Cursor, u32)> {
        let mut next = match left {
            Some((at, n)) if n + 1 < self.tree.get(at).slots.end => Some((at, n + 1)),
            Some((at, _)) => self.tree.next(at).map(|at| (at, self.tree.get(at).slots.start)),
            None => self.tree.first().map(|at| (at, self.tree.get(at).slots.start)),
        };
        if let Some(right) = origins.right
            && next.is_some_and(|(at, n)| Slot { chain: self.tree.get(at).slots.chain, n } != right)
            && let Some(before) = self.place_of_first_left_child(history, right, origins.left)
        {
            return Some(before);
        }
        let compare = |a: Slot, b: Slot| self.tree.order_of(a).cmp(&self.tree.order_of(b));
        // `undecided` is set among the left descendants of a sibling that has not been reached yet.
        let (mut after, mut undecided) = (left, false);
        while let Some((at, n)) = next {
            let slots = self.tree.get(at).slots;
            let other = Slot { chain: slots.chain, n };
            if Some(other) == origins.right {
                break;
            }
            let theirs = history.chain(other.chain).origins(other.chain, n);
            if theirs.left == origins.left {
                match (theirs.right, origins.right) {
                    (a, b)
                        if a == b
                            && sibling_order(history, (new, origins), (other, theirs), &mut self.guessed).is_lt() =>
                    {
                        break;
                    }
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

    /// The slot before `parent`, if that plainly has no left child yet. Then however much concurrent text lies between
    /// the two origins need not be read.
    fn place_of_first_left_child(&self, history: &History, parent: Slot, left: Option<Slot>) -> Option<(Cursor, u32)> {
        let at = self.tree.find(parent);
        let is_sound = history.chain(parent.chain).origins(parent.chain, parent.n).left == left;
        let before = self.tree.prev(at).filter(|_| is_sound && self.tree.get(at).slots.start == parent.n)?;
        // If there were one, the slot before would descend from it, and so would have come later.
        let (last, came) = (self.tree.get(before).slots.last(), |slot| history.lv(history.writer(slot)));
        (came(last) < came(parent)).then_some((before, last.n))
    }
}

/// Only slots of one run that forked get past the number. Format 2 tries their texts before their changes' hashes,
/// since a change is applied while it is drafted. If that does not decide, `guessed` is set.
fn sibling_order(history: &History, a: (Slot, Origins), b: (Slot, Origins), guessed: &mut bool) -> Ordering {
    let key =
        |(slot, origins): (Slot, Origins)| (origins.lean, !origins.replaces, history.chain(slot.chain).name, slot.n);
    let text = |slot: Slot| {
        let end = if history.chain(slot.chain).format == 1 {
            slot.n
        } else {
            history.written(Ops::from(history.writer(slot))).end
        };
        (slot.n..end).map(move |n| history.chain(slot.chain).char(n))
    };
    key(a).cmp(&key(b)).then_with(|| text(a.0).cmp(text(b.0))).then_with(|| {
        *guessed |= history.is_drafting();
        history.fork_order(a.0.chain, b.0.chain)
    })
}
