//! The hidden slots between two characters, and the origins that put a new slot at a chosen place among them.

use crate::checkout::{Fragment, OpSet, View};
use crate::local::{Origins, Slot};

/// The origins of text that goes directly after a slot, or at the very start.
#[inline]
pub(crate) fn origins_after(view: View, left: Option<Slot>, replaces: bool) -> Origins {
    let point = left.map(|slot| view.point_after(slot));
    let childless = point.is_some_and(|point| {
        let fragment = view.tree.get(point.at);
        point.n == fragment.slots.end && !fragment.has(Fragment::HAS_RIGHT)
    });
    let point = point.or_else(|| view.start()).filter(|_| !childless);
    let next = point.and_then(|point| view.stretch_after(point, &OpSet::EMPTY)).map(|next| next.slots.first());
    // At an older version, the children that `left` has by now may all be absent.
    let descends =
        |next: &Slot| view.cuts().is_empty() || view.history.chain(next.chain).origins(next.chain, next.n).left == left;
    Origins { left, right: next.filter(descends), replaces, lean: 0 }
}
