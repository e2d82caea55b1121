//! Frees the log's oldest segments. A note is copied forward, and many short tails go into a pack. Any other tail has to become
//! a snapshot, which only the store's caller can make.

use std::collections::VecDeque;

use crate::index::Index;
use crate::packing::Batch;
use crate::{DocKey, Options, record};

/// Snapshots asked for and not yet stored. Each makes the caller load a document.
const MAX_WANTED: usize = 4;
/// One at a time leaves a busy peer its processor. Another is allowed for each so many segments that are overdue.
const SEGMENTS_PER_WANTED: u64 = 4;
/// Notes copied in one commit, so that cleaning never makes a commit slow.
const MAX_COPIED: usize = 256;

#[derive(Default)]
pub(crate) struct Cleaner {
    /// Segments before this one are to go.
    horizon: u64,
    /// Documents that need such a segment, those with the oldest first.
    waiting: VecDeque<DocKey>,
    /// Those for the next pack, and those of the one that has been offered to the caller or is being written.
    batch: Batch,
    offered: Vec<DocKey>,
    /// Those that no pack has taken.
    unpacked: VecDeque<DocKey>,
    wanted: Vec<DocKey>,
    /// No document needs a segment before this one.
    pub free_before: u64,
}

#[derive(Default)]
pub(crate) struct Step {
    pub copy_notes: Vec<DocKey>,
    pub want_pack: Option<Vec<DocKey>>,
    pub want_snapshots: Vec<DocKey>,
}

impl Cleaner {
    /// Looks at every document, so it runs only once for each segment.
    pub fn plan(&mut self, index: &Index, active: u64, options: &Options) {
        // The log has room for its notes twice over. Otherwise copying them could fill it, and so call for more copying.
        let notes: usize = index.values().map(|entry| record::HEADER_BYTES + 24 + entry.note.summary.len()).sum();
        let kept = options.log_segments.max(1) + 2 * notes as u64 / options.segment_bytes.max(1);
        let horizon = (active + 1).saturating_sub(kept);
        let pins = index.iter().filter_map(|(&doc, entry)| Some((entry.pins()?, doc)));
        let mut waiting: Vec<(u64, DocKey)> = pins.filter(|&(segment, _)| segment < horizon).collect();
        waiting.sort_unstable();
        *self = Cleaner {
            horizon,
            free_before: waiting.first().map_or(horizon, |&(segment, _)| segment),
            waiting: waiting.into_iter().map(|(_, doc)| doc).collect(),
            offered: std::mem::take(&mut self.offered),
            ..Self::default()
        };
    }

    pub fn end_offer(&mut self) {
        self.unpacked.extend(self.offered.drain(..));
    }

    /// The caller must commit the copied notes before it acts on `free_before`. A pack takes at least `least_packed` tails.
    pub fn step(&mut self, index: &Index, least_packed: Option<usize>) -> Step {
        let horizon = self.horizon;
        let has_old_tail = |doc: &DocKey| {
            index.get(doc).and_then(|entry| entry.tail.first()).is_some_and(|first| first.place.segment < horizon)
        };
        let has_old_note = |doc: &DocKey| index.get(doc).and_then(|it| it.noted_in).is_some_and(|it| it < horizon);
        let mut step = Step::default();
        while self.offered.is_empty() && !self.batch.is_full() && step.copy_notes.len() < MAX_COPIED {
            let Some(doc) = self.waiting.pop_front() else { break };
            if !has_old_tail(&doc) {
                step.copy_notes.extend(has_old_note(&doc).then_some(doc));
            } else if let Some(bytes) = least_packed.and_then(|_| index[&doc].packed_bytes()) {
                self.batch.add(doc, bytes);
            } else {
                self.unpacked.push_back(doc);
            }
        }
        if self.batch.is_full() || self.waiting.is_empty() {
            let docs = std::mem::take(&mut self.batch).docs;
            if least_packed.is_some_and(|least| docs.len() >= least) {
                self.offered.clone_from(&docs);
                step.want_pack = Some(docs);
            } else {
                self.unpacked.extend(docs);
            }
        }
        self.wanted.retain(has_old_tail);
        let most_wanted = MAX_WANTED.min(1 + ((horizon - self.free_before) / SEGMENTS_PER_WANTED) as usize);
        while self.wanted.len() < most_wanted && step.copy_notes.len() < MAX_COPIED {
            let Some(doc) = self.unpacked.pop_front() else { break };
            if has_old_tail(&doc) {
                self.wanted.push(doc);
                step.want_snapshots.push(doc);
            } else {
                step.copy_notes.extend(has_old_note(&doc).then_some(doc));
            }
        }
        if self.waiting.is_empty() && self.offered.is_empty() && self.unpacked.is_empty() && self.wanted.is_empty() {
            self.free_before = horizon;
        }
        step
    }
}
