//! The origins that put a new slot at a chosen place among the hidden slots between two characters.

use smallvec::SmallVec;

use super::hidden::NOBODY;
use crate::checkout::{Form, View};
use crate::local::{Origins, Slot};

/// How far up the tree of origins a better parent is looked for: in left children, and in characters of text.
const MOST_PARENTS: usize = 32;
const MOST_CLIMBED: u32 = 2_000;

/// The origins of text that goes directly after a slot, or at the very start.
#[inline]
pub(crate) fn origins_after(view: View, left: Option<Slot>, replaces: bool) -> Origins {
    let next = if left.is_none_or(|left| view.has_right_child(left)) { view.successor(left) } else { None };
    // At an older version, the children that `left` has by now may all be absent.
    let descends = |next: &Slot| view.cuts().is_empty() || origins_of(view, *next).left == left;
    Origins { left, right: next.filter(descends), replaces, lean: 0 }
}

pub(super) fn origins_of(view: View, slot: Slot) -> Origins {
    view.history.chain(slot.chain).origins(slot.chain, slot.n)
}

/// The slot that shows, or would, directly before one.
pub(super) fn slot_before(view: View, slot: Slot) -> Option<Slot> {
    view.stretch_before(view.point_before(slot), NOBODY).map(|stretch| stretch.slots.last())
}

/// The same place as [`origins_after`], but as a sibling of the slots around it where its lean allows, and not as their
/// child. Only then does it sort by its lean among markers that it has not seen. Text does so only where one is, or a move could start.
pub(super) fn leaning_after(view: View, left: Option<Slot>, lean: u16, is_for_marker: bool) -> Origins {
    let child_of = |left| Origins { left, right: None, replaces: false, lean };
    let Some(next) = view.successor(left) else { return child_of(past_markers(view, left, lean)) };
    let is_at_edge = left.is_some_and(|left| is_marker(view, left) || may_end_sentence(view, left));
    if !is_for_marker && !is_at_edge && !is_marker(view, next) {
        return Origins { lean, ..origins_after(view, left, false) };
    }
    // `next` is the first descendant of each of these, and they all have one left origin.
    let mut parents = SmallVec::<[(Slot, Origins); 4]>::from_slice(&[(next, origins_of(view, next))]);
    while let Some(parent) = parents[parents.len() - 1].1.right.filter(|_| parents.len() < MOST_PARENTS) {
        parents.push((parent, origins_of(view, parent)));
    }
    let (shared, top) = (parents[0].1.left, parents[parents.len() - 1].1);
    let is_early = lean <= super::leans::CLOSES;
    if shared == left && is_early && top.right.is_none() && lean < top.lean {
        return child_of(left);
    }
    if let Some(left) = left.filter(|&left| Some(left) != shared) {
        // The place is at the end of an earlier sibling's descendants.
        let sibling = (!is_early).then(|| root_of(view, left, shared)).flatten();
        match sibling.map(|(_, origins)| origins).filter(|origins| origins.lean < lean) {
            Some(Origins { right: None, .. }) if top.right.is_none() && lean < top.lean => return child_of(shared),
            Some(Origins { right: None, .. }) => {}
            Some(Origins { right: Some(parent), .. }) => {
                parents
                    .truncate(parents.iter().position(|one| one.0 == parent).map_or(MOST_PARENTS, |index| index + 1));
            }
            None => return child_of(past_markers(view, Some(left), lean)),
        }
    }
    let parent = (1..parents.len()).rfind(|&index| lean < parents[index - 1].1.lean).unwrap_or(0);
    Origins { left: shared, right: Some(parents[parent].0), replaces: false, lean }
}

/// The nearest ancestor of a slot that is a left child or has the left origin `shared`, if that is not too far up.
pub(super) fn root_of(view: View, mut slot: Slot, shared: Option<Slot>) -> Option<(Slot, Origins)> {
    let mut climbed = 0;
    loop {
        let mut first = view.history.chain(slot.chain).stroke_start(slot.n);
        if let Some(shared) = shared.filter(|shared| shared.chain == slot.chain && (first..slot.n).contains(&shared.n))
        {
            first = shared.n + 1;
        }
        (climbed, slot.n) = (climbed + slot.n - first + 1, first);
        let origins = Some(origins_of(view, slot)).filter(|_| climbed <= MOST_CLIMBED)?;
        if origins.right.is_some() || origins.left == shared {
            return Some((slot, origins));
        }
        slot = origins.left?;
    }
}

/// The parent for a right child that goes after `left`, which has none: markers that lean less become its siblings.
fn past_markers(view: View, mut left: Option<Slot>, lean: u16) -> Option<Slot> {
    while let Some(origins) = left.filter(|&it| is_marker(view, it)).map(|marker| origins_of(view, marker))
        && origins.right.is_none()
        && origins.lean < lean
    {
        left = origins.left;
    }
    left
}

fn is_marker(view: View, slot: Slot) -> bool {
    view.fragment(view.point_before(slot).at).form() == Form::Marker
}

fn may_end_sentence(view: View, slot: Slot) -> bool {
    let char_at = |n: u32| view.history.chain(view.history.holder::<false>(slot.chain, n)).char(n);
    (0..=slot.n).rev().take(2).map(char_at).any(retract_prose::placing::is_stop)
}
