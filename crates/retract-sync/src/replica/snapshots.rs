//! When and how a document's log tail becomes a snapshot.

use retract_store::Request;

use super::{Context, HOLD_MS, Loaded, Replica};
use crate::Tuning;
use crate::jobs::{SnapshotPlan, Work};
use crate::wire::Stamp;

/// Building a document from its stored bytes takes five times the memory of a copy, which shares most of its own.
const LARGEST_REPLAYED_BYTES: usize = 96 << 20;

/// A document that leaves memory gets a snapshot first if its tail has so many bytes, and is a fourth of its last snapshot.
const PARTING_TAIL_BYTES: usize = 4 << 10;

#[derive(Default)]
pub(super) struct Snapshots {
    /// The document is in the queue for one.
    pub wanted: bool,
    /// The one that is being made or merged. The result of any other is thrown away.
    pub job: Option<Stamp>,
    pub stored_bytes: usize,
    pub tail_bytes: usize,
    /// When the document was loaded, or its last snapshot was begun.
    begun_ms: u64,
    /// The next must come from memory, which holds more than the disk gave back.
    disk_differs: bool,
    /// It has been asked for one before leaving memory. That may be declined, and must not keep it there.
    has_parted: bool,
}

impl Snapshots {
    pub fn after_load(now_ms: u64, stored_bytes: usize, tail_bytes: usize) -> Self {
        Self { begun_ms: now_ms, stored_bytes, tail_bytes, ..Self::default() }
    }

    pub fn is_busy(&self) -> bool {
        self.wanted || self.job.is_some()
    }

    pub fn is_slow_to_load(&self) -> bool {
        self.tail_bytes >= PARTING_TAIL_BYTES.max(self.stored_bytes / 4)
    }

    /// Whether it is due one before it leaves memory, which it is only once. The tail would become a snapshot anyway
    /// when its segment goes, but only after a load that applies all of it again.
    pub fn take_parting(&mut self) -> bool {
        self.is_slow_to_load() && !std::mem::replace(&mut self.has_parted, true)
    }
}

impl Loaded {
    /// A snapshot costs as much as the whole document, so its limit grows with that, and a hot one is given time.
    pub(super) fn has_long_tail(&self, now_ms: u64, tuning: &Tuning) -> bool {
        let limit = tuning.snapshot_after_bytes.max(self.snapshots.stored_bytes);
        let can_wait = now_ms - self.touched_ms < HOLD_MS && now_ms - self.snapshots.begun_ms < tuning.snapshot_gap_ms;
        self.snapshots.tail_bytes > if can_wait { 16 * limit } else { limit }
    }

    /// Copying holds up the event loop. Replaying the tail does not, but costs as much as applying it did.
    fn is_worth_copying(&self, tuning: &Tuning) -> bool {
        let limit = self.snapshots.tail_bytes.clamp(tuning.copy_bytes, tuning.copy_bytes.saturating_mul(8));
        let bytes = self.document.memory_bytes();
        bytes <= limit || bytes > LARGEST_REPLAYED_BYTES
    }
}

impl Replica {
    pub fn want_snapshot(&mut self, cx: &mut Context) {
        self.ensure_loaded(cx);
        if let Some(loading) = &mut self.ongoing().loading {
            loading.wants_snapshot = true;
        } else if self.loaded_mut().is_some_and(|loaded| !std::mem::replace(&mut loaded.snapshots.wanted, true)) {
            cx.agenda.residency.queue_snapshot(cx.doc);
        }
    }

    /// Says whether the store may move the tail as it is. A snapshot that is being made would lack some of that.
    pub fn prepare_to_pack(&mut self, cx: &mut Context) -> bool {
        let is_busy = self.is_receiving() || self.loaded().is_some_and(|loaded| loaded.snapshots.is_busy());
        let may_pack = self.is_sound() && !is_busy && !cx.knowledge.damage.contains_key(&cx.doc);
        if may_pack {
            self.store_summary_if_due(cx);
        }
        may_pack
    }

    /// The document's turn has come. Says whether it has to keep its place, since another snapshot is in the way.
    pub fn start_snapshot(&mut self, cx: &mut Context) -> bool {
        self.refresh_summary(cx);
        self.follow_waiting();
        cx.knowledge.damage.entry(cx.doc).and_modify(|damage| damage.may_be_intact &= !damage.is_loss);
        let (stamp, summary, is_created) = (cx.clock.stamp(), self.stored_summary(cx), self.is_created());
        let Some(loaded) = &mut self.loaded else { return false };
        if loaded.snapshots.job.is_some() {
            return true;
        }
        let Some(_lease) = cx.lease(loaded.document.memory_bytes()) else { return true };
        loaded.snapshots.wanted = false;
        // Until its mending ends, a copy keeps the bytes that it has.
        // And one of an empty copy would be taken for that of a transfer.
        let is_loss = cx.knowledge.damage.get(&cx.doc).map(|damage| damage.is_loss);
        if is_loss == Some(false) || !is_created || cx.disk.failure.is_some() {
            return false;
        }
        cx.agenda.residency.snapshots_running += 1;
        let plan = SnapshotPlan { doc: cx.doc, stamp, through: self.appended, summary, _lease };
        let from_disk = !std::mem::take(&mut loaded.snapshots.disk_differs)
            && is_loss.is_none()
            && !loaded.is_worth_copying(cx.tuning)
            && !cx.agenda.residency.compacting.contains_key(&cx.doc);
        let snapshots = &mut loaded.snapshots;
        (snapshots.job, snapshots.tail_bytes, snapshots.begun_ms) = (Some(stamp), 0, cx.now.steady_ms);
        if from_disk {
            cx.agenda.residency.compacting.insert(cx.doc, (plan, loaded.document.version()));
            cx.ask_disk(Request::Load { doc: cx.doc.0 });
        } else {
            cx.start_job(Work::Snapshot { plan, document: Box::new(loaded.document.clone()) });
            self.log_salvage_again(cx);
        }
        false
    }

    /// `bytes` is `None` if the stored bytes did not add up to the document in memory.
    pub fn on_snapshot_made(&mut self, cx: &mut Context, plan: SnapshotPlan, bytes: Option<Vec<u8>>) {
        let SnapshotPlan { doc, stamp, through, summary, .. } = plan;
        let is_current = self.appended == through && self.stored_summary(cx) == summary;
        let Some(loaded) = self.loaded_mut().filter(|loaded| loaded.snapshots.job == Some(stamp)) else { return };
        loaded.snapshots.job = None;
        let Some(bytes) = bytes else {
            loaded.snapshots.disk_differs = true;
            return self.want_snapshot(cx);
        };
        loaded.snapshots.stored_bytes = bytes.len();
        loaded.summary_is_stored &= is_current;
        cx.counters.snapshots += 1;
        cx.ask_disk(Request::Snapshot { doc: doc.0, through, bytes, summary });
    }
}
