//! What a node is told at its start.

use crate::member::KeyMark;
use crate::{Profile, Release};

#[derive(Clone, Debug)]
pub struct Config {
    /// The ID counts only for an empty folder, and an empty name stands for the machine and the start of the ID.
    pub me: Profile,
    /// Addresses of existing peers. The node's own is ignored.
    pub join: Vec<String>,
    pub key_mark: KeyMark,
    /// It must list the folder's level, which [`crate::Membership::of`] checks.
    pub release: Release,
    /// How many lanes the process could run. It is only passed on to operators.
    pub usable_cores: usize,
    /// The source of nonces and jitter. It must differ at every start.
    pub seed: u64,
    pub tuning: Tuning,
}

/// Thresholds. None of them affects what is saved or what a revert does.
#[derive(Clone, Debug)]
pub struct Tuning {
    /// How often a link carries a digest. Less finds a dead peer sooner and costs idle CPU. 250 to 1,500.
    pub heartbeat_ms: u64,
    /// A link this silent is closed and dialled again. Three heartbeats; with a redial it must fit in 5 s.
    pub link_timeout_ms: u64,
    /// A request stops waiting for a replica that has been silent this long. Above a heartbeat and a round trip.
    pub patience_ms: u64,
    /// A peer that stays unreachable this long loses its documents to others. Longer than a reboot.
    pub grace_ms: u64,
    /// Idle documents leave memory, least recently used first, while the loaded ones take more than this.
    pub memory_budget_bytes: usize,
    /// Documents in use may take this much more, or a quarter of the budget, before a client's load of a long one waits. A push
    /// waits at twice that, and the load of a short one at four times.
    pub overdraft_bytes: usize,
    /// A document that nobody uses for this long leaves memory, whatever the budget.
    pub idle_ms: u64,
    /// While the loaded documents take more than this, those with a short history leave after a fifteenth of that
    /// time, since they come back in a millisecond.
    pub resting_bytes: usize,
    /// A document that takes more memory than this is compacted from its stored bytes, which costs more work than
    /// copying it but none on the event loop. Up to eight times this, one that is smaller than its tail is copied too.
    pub copy_bytes: usize,
    /// A document whose log tail outgrows this gets a snapshot. Less opens faster and writes more.
    pub snapshot_after_bytes: usize,
    /// While it is being written, it waits this long after the last one, unless its tail is 16 times that long.
    pub snapshot_gap_ms: u64,
    /// So many documents or more share a file, when their tails or snapshots are to be written at one time.
    pub pack_documents: usize,
    /// Catch-up moves this much per round trip of a short link. More is faster, and delays live edits on the same link.
    pub slice_bytes: usize,
    /// A history this long goes to a new replica as a snapshot. A shorter one is not worth the extra round trips.
    pub transfer_operations: u64,
    /// A larger snapshot is not taken, since it is held in memory whole. That history comes as changes.
    pub transfer_bytes: usize,
    /// A replica that lacks this much gets a snapshot too, and merges it. That is quicker, but its watchers then get
    /// the backlog as one change.
    pub merge_operations: u64,
    /// A search or a comparison looks at this many documents, and then lets others have the event loop. About 1 ms.
    pub walk_documents: usize,
    /// How many documents catch up in the background at once.
    pub background_pulls: usize,
    /// Changes that wait for their parents, over all documents. Past this they are dropped and fetched again.
    pub orphan_bytes: usize,
    /// Writes are refused while this much waits for the disk.
    pub unsynced_bytes: usize,
    /// Every document's stored bytes are checked once in this time, so that damage to an idle one is mended before
    /// its other copies rot too. A server reads one a second anyway, and none more than two. An hour to a week.
    pub scrub_ms: u64,
    /// Up to this many machines, all servers are asked where a document has no list of holders or a gap in it, and all must answer
    /// for a 404. Above it, what a peer asks does not grow with the cluster. The same on every peer.
    pub small_cluster: usize,
    /// An automatic run ends after this pause, or at this age.
    pub run_pause_ms: u64,
    pub run_length_ms: u64,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            heartbeat_ms: 800,
            link_timeout_ms: 2_500,
            patience_ms: 1_500,
            grace_ms: 300_000,
            memory_budget_bytes: 512 << 20,
            overdraft_bytes: 128 << 20,
            idle_ms: 120_000,
            resting_bytes: 8 << 20,
            copy_bytes: 1 << 20,
            snapshot_after_bytes: 1 << 20,
            snapshot_gap_ms: 10_000,
            pack_documents: 8,
            slice_bytes: 64 << 10,
            transfer_operations: 5_000,
            transfer_bytes: 256 << 20,
            merge_operations: 50_000,
            walk_documents: 1_000,
            background_pulls: 16,
            orphan_bytes: 16 << 20,
            unsynced_bytes: 64 << 20,
            scrub_ms: 86_400_000,
            small_cluster: 64,
            run_pause_ms: 60_000,
            run_length_ms: 600_000,
        }
    }
}
