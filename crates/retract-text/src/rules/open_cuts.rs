//! Finds the cuts that may yet be pasted, and that would take some hidden text along.

use std::collections::BTreeMap;

use super::claim::OpList;
use super::gaps::origins_of;
use super::halves::{is_movable, may_go_on};
use super::sight::Sight;
use crate::checkout::{MarkKind, Point, Stretch};
use crate::local::{Op, Slot};

/// How far the cut around older hidden text is looked for.
const MOST_BREAKS: u32 = 64;

pub(super) struct OpenCuts<'a> {
    sight: Sight<'a>,
    known: BTreeMap<Op, bool>,
    /// The last answer for a draft, with that draft and the next slot in view. It holds for all drafts between the two.
    among_drafts: Option<(Slot, Option<Slot>, OpList)>,
}

impl<'a> OpenCuts<'a> {
    pub fn new(sight: Sight<'a>) -> Self {
        Self { sight, known: BTreeMap::new(), among_drafts: None }
    }

    /// Those that deleted a stretch, or the text on both its sides, or the text that had replaced it.
    pub fn holding(&mut self, stretch: &Stretch) -> OpList {
        let (sight, slot) = (self.sight, stretch.slots.first());
        if !sight.passes(stretch) {
            return self.around(stretch);
        }
        let is_before = |a: Slot, b: Slot| [a, b].map(|it| sight.view.order(sight.view.point_before(it))).is_sorted();
        let known = self.among_drafts.as_ref();
        match known.filter(|&&(first, next, _)| is_before(first, slot) && next.is_none_or(|it| is_before(slot, it))) {
            Some((.., cuts)) => cuts.clone(),
            None => {
                let (next, cuts) = (sight.next_stretch(stretch.end(), true), self.around(stretch));
                self.among_drafts.insert((slot, next.map(|it| it.slots.first()), cuts)).2.clone()
            }
        }
    }

    fn around(&mut self, stretch: &Stretch) -> OpList {
        let (view, own) = (self.sight.view, self.deleting(stretch));
        if !own.is_empty() {
            return own;
        }
        let Some((next, cuts)) = self.nearest(stretch.end(), true) else { return own };
        if origins_of(view, next).replaces || self.nearest(stretch.start(), false).is_some() { cuts } else { own }
    }

    fn nearest(&mut self, from: Point, forward: bool) -> Option<(Slot, OpList)> {
        let hidden =
            self.sight.rows(from, forward).take_while(|(row, breaks)| !row[0].visible && *breaks <= MOST_BREAKS);
        hidden.map(|(row, _)| (row[0].slots.first(), self.deleting(&row[0]))).find(|(_, cuts)| !cuts.is_empty())
    }

    fn deleting(&mut self, stretch: &Stretch) -> OpList {
        let (sight, view) = (self.sight, self.sight.view);
        let is_open = |&op: &Op| {
            is_movable(view, op) && may_go_on(view, sight.run_of(op.chain)) && !view.is_vetoed(view.history, op)
        };
        let deleters = sight.markers(stretch.marks, stretch.slots.start, MarkKind::Delete);
        deleters.filter(|&op| !sight.is_own(op.chain) && *self.known.entry(op).or_insert_with_key(is_open)).collect()
    }
}
