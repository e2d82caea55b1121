//! A race is judged once: by a server at which its two sides meet, and against the text of that moment.
//!
//! Later edits can make an old race look as if it needed a repair, and so can the rules of a later release. So whoever
//! hands a document changes that a server has held together says so, and nothing is written for what met among those.

use crate::checkout::{View, Watch};
use crate::history::{Cuts, History, add_cut};
use crate::local::{Op, Ops, Slot};
use crate::rules::Reconciling;
use crate::{Document, Head};

/// A joint is told by no more blanks than this on each side.
const LONGEST_GAP: usize = 64;

impl Document {
    /// For changes that were read back from this server's own disk.
    pub fn note_all_judged(&mut self) {
        self.history.reconciling = Reconciling::loaded(self.history.graph.len);
        self.history.crossings.due.clear();
    }

    /// A server has held these changes together. Leaves of them the latest that are here, which say as much.
    pub fn note_judged(&mut self, heads: &mut Vec<Head>) {
        let history = &self.history;
        let held = Vec::from_iter(heads.drain(..).filter_map(|head| Some((head, history.find_head(&head).ok()?.1))));
        let latest = history.latest(held.iter().map(|&(_, change)| change));
        heads.extend(held.into_iter().filter(|(_, change)| latest.binary_search(change).is_ok()).map(|(head, _)| head));
        if latest == history.graph.heads {
            self.note_all_judged();
        } else {
            self.history.reconciling.judged = latest;
        }
    }

    /// Whether another server has had a joint just so. If not, an undo that it lacked may have brought the sides together.
    pub(crate) fn was_left_elsewhere(&mut self, racer: Op, joint: Slot, made: &[Op]) -> bool {
        let judged = self.history.reconciling.judged.clone();
        self.history.have_met_elsewhere(made.iter().copied().chain([racer, self.history.writer(joint)]))
            && self.at_heads(&judged, |view| view.raced_line(racer, joint).is_some())
    }

    /// Whether a joint read as it does before some operations came, and they are of none of the runs that have `made` it.
    pub(crate) fn was_left_before(&mut self, racers: Ops, joint: Slot, made: &[Op]) -> bool {
        let (history, came) = (&self.history, self.history.lv(Op { chain: racers.chain, seq: racers.start }));
        let is_apart =
            |&op: &Op| history.lv(op) < came && history.chain(op.chain).run != history.chain(racers.chain).run;
        if !made.iter().all(is_apart) || history.lv(history.writer(joint)) >= came {
            return false;
        }
        let (now, mut cuts) = (self.view().gap_at(joint), Cuts::new());
        for segment in history.graph.segments.iter_from(history.graph.segment_of(came)) {
            add_cut(&mut cuts, segment.op(segment.lv.max(came)));
        }
        self.present.look_at(&self.history, cuts, &mut Watch::Nothing);
        let then = self.view().gap_at(joint);
        self.look_at_present();
        now == then
    }
}

impl View<'_> {
    /// The blanks that show around the start of a slot, and the character beyond them on each side.
    fn gap_at(self, slot: Slot) -> Vec<Slot> {
        let offset = self.offset_of(self.point_before(slot)).chars;
        let [before, after] = [false, true].map(|forward| {
            self.chars_from(offset, forward).take(LONGEST_GAP).take_while(|c| c.is_whitespace()).count() as u32 + 1
        });
        (offset.saturating_sub(before)..self.size().chars.min(offset + after)).map(|at| self.slot_at(at).0).collect()
    }
}

impl History {
    /// Whether another server is known to have held all these operations together.
    pub(crate) fn have_met_elsewhere(&self, ops: impl IntoIterator<Item = Op>) -> bool {
        let judged = &self.reconciling.judged;
        !judged.is_empty() && ops.into_iter().all(|op| self.graph.reaches(judged, self.change_at(op)))
    }
}
