//! Whether this peer can use its disk: by what the store says, and by how long it has said nothing.

use retract_store::Request;

use crate::{Action, Node, Time};

/// A commit that takes this long makes a server send its clients elsewhere, before a write's usual wait is over.
const HUNG_MS: u64 = 4_000;
/// Nothing is written to a document before it is loaded. So if no load ends for this long, the disk is tried.
const PROBE_MS: u64 = 500;
/// A longer gap between two ticks means that the process stood still, and the disk's thread with it.
const LONGEST_TICK_MS: u64 = 400;

impl Node {
    /// `None` says that an obstacle has gone.
    pub(crate) fn on_disk_report(&mut self, trouble: Option<String>) {
        self.disk.reported = trouble;
        self.follow_disk();
    }

    /// Another lane's disk has failed, and is most likely this one's too. A write now shows that before a client's does.
    pub fn try_disk(&mut self, now: Time) {
        self.enter(now);
        self.gossip.hasten_store();
        self.follow_roster();
        self.probe_disk();
    }

    /// A commit that stores nothing, and that is timed like any other.
    fn probe_disk(&mut self) {
        self.disk.appended += 1;
        let probe = Request::PutMemo { name: Default::default(), bytes: Vec::new(), ticket: self.disk.appended };
        self.actions.push_back(Action::Disk(probe));
    }

    pub(crate) fn on_disk_synced(&mut self, through: u64) {
        (self.disk.synced, self.disk.silent_ms) = (through, 0);
        if self.disk.failure.is_some() {
            self.follow_disk();
        }
    }

    pub(crate) fn watch_disk(&mut self, since_last_tick_ms: u64) {
        if self.disk.synced < self.disk.appended {
            self.disk.silent_ms += since_last_tick_ms.min(LONGEST_TICK_MS);
            self.follow_disk();
        } else if self.disk.loads > 0 {
            self.disk.loading_ms += since_last_tick_ms.min(LONGEST_TICK_MS);
            if self.disk.loading_ms >= PROBE_MS {
                // A load may only be queued behind other jobs, so it takes a commit to tell.
                self.disk.loading_ms = 0;
                self.probe_disk();
            }
        }
    }

    fn follow_disk(&mut self) {
        // Where no other machine could save instead, waiting for the disk is the best that clients can do.
        let is_hung =
            self.disk.silent_ms >= HUNG_MS && !self.own_entry().is_laptop() && self.has_company() && !self.is_cut_off();
        let failure = self.disk.reported.clone().or_else(|| is_hung.then(|| "its disk does not answer".to_owned()));
        if self.disk.failure == failure {
            return;
        }
        self.disk.failure = failure;
        self.beat_soon();
        if self.disk.failure.is_some() {
            self.agenda.saving.stop_confirming();
            self.advance_all_requests();
            let watched = self.docs.iter().filter(|(_, replica)| replica.is_watched());
            watched.for_each(|(&doc, _)| self.actions.push_back(Action::Moved { doc }));
        } else {
            self.deny_being_down();
            // Pushes were dropped meanwhile, so every neighbour's documents are compared afresh.
            self.doubt_all_links();
            self.note_waking();
        }
    }
}
