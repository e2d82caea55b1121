//! Passes the fragments that a version lacks. An edit at an old base may have thousands beside it, and each of its
//! splices would pass them all again.

use std::cmp::Ordering;
use std::sync::Mutex;

use super::{Checkout, Cursor, Form, Fragment, View};
use crate::local::{Slot, count_step};

/// Fewer absent fragments in a row are not worth remembering.
const MANY: usize = if cfg!(test) { 2 } else { 32 };

/// For each direction, the first and the last slot of the last long row of absent fragments. Only a hint, so a clone
/// starts without it.
#[derive(Debug, Default)]
pub(super) struct Absences(Mutex<[Option<[Slot; 2]>; 2]>);

impl Clone for Absences {
    fn clone(&self) -> Self {
        Self::default()
    }
}

impl Checkout {
    /// New text after a slot may have come between absent fragments.
    #[inline(always)]
    pub(super) fn note_insertion(&mut self, after: Option<Slot>) {
        let (tree, Some(after), Ok(rows)) = (&self.tree, after, self.absences.0.get_mut()) else { return };
        for row in rows {
            row.take_if(|[first, last]| (tree.order_of(*first)..tree.order_of(*last)).contains(&tree.order_of(after)));
        }
    }
}

impl View<'_> {
    /// The nearest fragment on one side of `at` that is not wholly absent.
    #[inline(always)]
    pub(super) fn beside(&self, at: Cursor, forward: bool) -> Option<Cursor> {
        let next = self.step(at, forward)?;
        if self.lacks_all(next) { self.past_absent(next, forward) } else { Some(next) }
    }

    /// The same for a caller that has the fragment at `at`, and wants the next one too.
    #[inline(always)]
    pub(super) fn neighbour(&self, at: Cursor, own: &Fragment, forward: bool) -> Option<(Cursor, Fragment)> {
        if let Some((next, one)) = self.tree.in_leaf_beside(at, forward)
            && (if forward { one.form() } else { own.form() }) != Form::Marker
            && one.slots.start < self.standings[one.slots.chain as usize].cut_char
        {
            return Some((next, one));
        }
        self.far_neighbour(at, forward)
    }

    #[inline(never)]
    fn far_neighbour(&self, at: Cursor, forward: bool) -> Option<(Cursor, Fragment)> {
        self.beside(at, forward).map(|next| (next, self.tree.get(next)))
    }

    #[inline(always)]
    fn step(&self, at: Cursor, forward: bool) -> Option<Cursor> {
        if forward { self.next(at) } else { self.prev(at) }
    }

    #[inline(always)]
    fn lacks_all(&self, at: Cursor) -> bool {
        let slots = self.tree.get(at).slots;
        slots.start >= self.standings[slots.chain as usize].cut_char
    }

    fn past_absent(&self, start: Cursor, forward: bool) -> Option<Cursor> {
        let (slot, side) = (|at| self.tree.get(at).slots.first(), usize::from(forward));
        let compare = |a: &Slot, b: &Slot| self.tree.order_of(*a).cmp(&self.tree.order_of(*b));
        // Moves put fragments in another order than the tree's.
        let rows = || self.absences.0.lock().ok().filter(|_| !self.has_moves());
        let (mut at, mut passed) = (start, 0);
        let found = loop {
            count_step();
            passed += 1;
            let holds =
                |row: &[Slot; 2]| row.map(|end| compare(&slot(at), &end)) == [Ordering::Greater, Ordering::Less];
            if let Some(row) = (passed == MANY).then(|| rows()?[side]).flatten().filter(holds) {
                // The fragment at its end may since have been joined to one that is present.
                at = Some(self.tree.find(row[side])).filter(|&end| self.lacks_all(end)).unwrap_or(at);
            }
            match self.step(at, forward) {
                Some(next) if self.lacks_all(next) => at = next,
                found => break found,
            }
        };
        if let Some(mut rows) = (passed > MANY).then(rows).flatten() {
            rows[side] = Some(if forward { [slot(start), slot(at)] } else { [slot(at), slot(start)] });
        }
        found
    }
}
