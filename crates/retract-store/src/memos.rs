//! Short-lived values that share the log's commits. All are in memory, so that they can be copied out of old segments.

use std::collections::BTreeMap;

use crate::DocKey;

pub type MemoName = DocKey;

/// Each with the segment that holds it.
#[derive(Default)]
pub(crate) struct Memos(BTreeMap<MemoName, (u64, Vec<u8>)>);

impl Memos {
    pub fn put(&mut self, name: MemoName, segment: u64, bytes: Vec<u8>) {
        match bytes.is_empty() {
            true => self.0.remove(&name),
            false => self.0.insert(name, (segment, bytes)),
        };
    }

    pub fn values(&self) -> Vec<Vec<u8>> {
        self.0.values().map(|(_, bytes)| bytes.clone()).collect()
    }

    pub fn oldest_segment(&self) -> Option<u64> {
        self.0.values().map(|(segment, _)| *segment).min()
    }

    /// Takes out those that are in segments before this one.
    pub fn take_before(&mut self, segment: u64) -> Vec<(MemoName, Vec<u8>)> {
        self.0.extract_if(.., |_, (held_in, _)| *held_in < segment).map(|(name, (_, bytes))| (name, bytes)).collect()
    }
}
