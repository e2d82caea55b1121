//! What the backups in a folder say of where its documents were.
//!
//! The folder keeps that until its peer has handed all on. So a restore that is repeated after a failure, or made in
//! several commands, warns of the same gaps as one that is made in one go.

use std::collections::BTreeSet;

use crate::DocKey;
use crate::record::{self, pack};

/// The blob. The peer empties it with [`RESTORED`](crate::RESTORED).
pub const WHEREABOUTS: &str = "whereabouts";

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Whereabouts {
    /// They had left some backup's peer. Each should be in that backup as a moved copy, or in another peer's.
    pub elsewhere: BTreeSet<DocKey>,
    /// The folder had them before its first restore, or some backup's peer still held them.
    pub(crate) current: BTreeSet<DocKey>,
    /// Only moved copies have brought them, so they are as they were when they moved.
    pub as_moved: BTreeSet<DocKey>,
    /// As they now are in the folder, they have an alarm of lost edits.
    pub alarmed: BTreeSet<DocKey>,
}

impl Whereabouts {
    pub(crate) fn note_current(&mut self, doc: DocKey) {
        self.current.insert(doc);
        self.as_moved.remove(&doc);
    }

    pub(crate) fn note_moved(&mut self, doc: DocKey) {
        self.as_moved.extend((!self.current.contains(&doc)).then_some(doc));
    }

    pub(crate) fn note_alarm(&mut self, doc: DocKey, stands: bool) {
        _ = if stands { self.alarmed.insert(doc) } else { self.alarmed.remove(&doc) };
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        let sets = [&self.elsewhere, &self.current, &self.as_moved, &self.alarmed];
        pack(sets.map(|set| Vec::from_iter(set.iter().flatten().copied())))
    }

    pub(crate) fn decode(bytes: &[u8]) -> Option<Self> {
        let sets: [Vec<u8>; 4] = record::parse_changes(bytes)?.try_into().ok()?;
        let [elsewhere, current, as_moved, alarmed] = sets.map(|set| set.as_chunks().0.iter().copied().collect());
        Some(Self { elsewhere, current, as_moved, alarmed })
    }
}
