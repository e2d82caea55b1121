//! Frees the log's oldest segments. A note is copied forward; a tail has to become a snapshot, which only the
//! store's caller can make.

use std::collections::VecDeque;

use crate::index::Index;
use crate::{DocKey, Options, record};

/// Snapshots asked for and not yet stored. Each makes the caller load a document.
const MAX_WANTED: usize = 4;
/// Notes copied in one commit, so that cleaning never makes a commit slow.
const MAX_COPIED: usize = 256;

#[derive(Default)]
pub(crate) struct Cleaner {
    /// Segments before this one are to go.
    horizon: u64,
    /// Documents that need such a segment, those with the oldest first.
    waiting: VecDeque<DocKey>,
    wanted: Vec<DocKey>,
    /// No document needs a segment before this one.
    pub free_before: u64,
}

#[derive(Default)]
pub(crate) struct Step {
    pub copy_notes: Vec<DocKey>,
    pub want_snapshots: Vec<DocKey>,
}

impl Cleaner {
    /// Looks at every document, so it runs only once for each segment.
    pub fn plan(index: &Index, active: u64, options: &Options) -> Self {
        // The log has room for its notes twice over. Otherwise copying them could fill it, and so call for more copying.
        let notes: usize = index.values().map(|entry| record::HEADER_BYTES + 24 + entry.note.summary.len()).sum();
        let kept = options.log_segments.max(1) + 2 * notes as u64 / options.segment_bytes.max(1);
        let horizon = (active + 1).saturating_sub(kept);
        let pins = index.iter().filter_map(|(&doc, entry)| Some((entry.pins()?, doc)));
        let mut waiting: Vec<(u64, DocKey)> = pins.filter(|&(segment, _)| segment < horizon).collect();
        waiting.sort_unstable();
        Cleaner {
            horizon,
            free_before: waiting.first().map_or(horizon, |&(segment, _)| segment),
            waiting: waiting.into_iter().map(|(_, doc)| doc).collect(),
            wanted: Vec::new(),
        }
    }

    /// The caller must commit the copied notes before it acts on `free_before`.
    pub fn step(&mut self, index: &Index) -> Step {
        let horizon = self.horizon;
        let has_old_tail = |doc: &DocKey| {
            index.get(doc).and_then(|entry| entry.tail.first()).is_some_and(|first| first.place.segment < horizon)
        };
        self.wanted.retain(has_old_tail);
        let mut step = Step::default();
        while self.wanted.len() < MAX_WANTED && step.copy_notes.len() < MAX_COPIED {
            let Some(doc) = self.waiting.pop_front() else { break };
            let Some(entry) = index.get(&doc) else { continue };
            if has_old_tail(&doc) {
                self.wanted.push(doc);
                step.want_snapshots.push(doc);
            } else if entry.noted_in.is_some_and(|segment| segment < horizon) {
                step.copy_notes.push(doc);
            }
        }
        if self.waiting.is_empty() && self.wanted.is_empty() {
            self.free_before = horizon;
        }
        step
    }
}
