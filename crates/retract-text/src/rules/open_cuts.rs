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
}

impl<'a> OpenCuts<'a> {
    pub fn new(sight: Sight<'a>) -> Self {
        Self { sight, known: BTreeMap::new() }
    }

    /// Those that deleted a stretch, or the text on both its sides, or the text that had replaced it.
    pub fn holding(&mut self, stretch: &Stretch) -> OpList {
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
