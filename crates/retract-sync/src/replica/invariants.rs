//! What holds of every replica between its steps. Tests and the simulator check it after each.

use super::{DiskState, Doing, Replica};
use crate::catalog::CopyRole;
use crate::{DocId, PeerId};

impl Replica {
    /// Panics if the replica contradicts itself.
    pub fn assert_invariants(&self, doc: DocId, me: PeerId, disk: &DiskState) {
        let Doing { loaded, loading, cursors, .. } = self.doing();
        assert!(self.appended <= disk.appended, "{doc} has an append that the disk was not given");
        let distinct = |at: usize| self.others[at] != me && !self.others[..at].contains(&self.others[at]);
        assert!((0..self.others.len()).all(distinct), "{doc} counts a holder twice");
        assert!(!self.is_in_digests() || self.role != CopyRole::Guest, "{doc} is a guest, and in a digest");
        assert!(!self.is_in_digests() || self.state.is_whole(), "{doc} is partial, and in a digest");
        assert!(!(loaded && loading), "{doc} is loading, and in memory");
        assert!(loaded || cursors == 0, "{doc} answers a pull without being in memory");
        assert!(loaded || !self.has_recent_unsaved(), "{doc} left memory while a save was open");
        assert!(loaded || loading || self.appended <= disk.durable, "{doc} left memory before it was durable");
        if let Some(loaded) = self.loaded() {
            loaded.orphans.assert_invariants();
        }
        if let Some(ongoing) = &self.ongoing {
            assert!(self.doing() != Doing::default() || ongoing.offer.is_some(), "{doc} is idle, and keeps its box");
            self.assert_saving_is_ordered(doc);
            self.assert_transfer_fits(doc);
        }
    }

    /// What it holds of the budget for messages that wait.
    pub fn queued_bytes(&self) -> usize {
        let loading = self.ongoing.as_ref().and_then(|ongoing| ongoing.loading.as_ref());
        self.loaded().map_or(0, |loaded| loaded.orphans.bytes()) + loading.map_or(0, |loading| loading.share.bytes())
    }
}

/// Each byte more costs a server that holds the whole firm 60 kB.
#[test]
fn an_idle_replica_stays_small() {
    assert!(size_of::<Replica>() <= 392, "{} bytes", size_of::<Replica>());
}
