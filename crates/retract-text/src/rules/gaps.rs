//! The hidden slots between two characters, and the origins that put a new slot at a chosen place among them.

use crate::checkout::View;
use crate::local::{Origins, Slot};

/// The origins of text that goes directly after a slot, or at the very start.
#[inline]
pub(crate) fn origins_after(view: View, left: Option<Slot>, replaces: bool) -> Origins {
    let next = if left.is_none_or(|left| view.has_right_child(left)) { view.successor(left) } else { None };
    // At an older version, the children that `left` has by now may all be absent.
    let descends =
        |next: &Slot| view.cuts().is_empty() || view.history.chain(next.chain).origins(next.chain, next.n).left == left;
    Origins { left, right: next.filter(descends), replaces, lean: 0 }
}
