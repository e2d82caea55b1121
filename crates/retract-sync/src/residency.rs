//! Which documents are in memory, and whose turn it is to load, take a snapshot or leave.

mod loads;
mod room;

use std::collections::{BTreeMap, VecDeque};

use retract_store::{DocKey, Request, Stored};
use retract_text::Version;

use self::loads::Loads;
use self::room::Room;
pub(crate) use self::room::{Errand, Lease};
use crate::jobs::{Product, SnapshotPlan, Work};
use crate::replica::{Activity, Eviction, Haste, Inbox, Replica};
use crate::{Action, DocId, JobResult, Level, Node, Owner, Time};

/// How many documents load at once for no client: to learn what they hold, or to be compacted.
const BACKGROUND_LOADS: usize = 8;
/// Each snapshot in progress holds a second copy of its document.
const SNAPSHOTS_AT_ONCE: usize = 2;
/// With so many waiting for theirs, others leave memory without one.
const SNAPSHOTS_WAITING: usize = 32;

#[derive(Default)]
pub(crate) struct Residency {
    /// Documents that left memory before the append with this ticket was durable.
    pub left_unsynced: BTreeMap<DocId, u64>,
    /// Documents that changed after their last stored summary, or were left with automatic runs open.
    pub to_examine: VecDeque<DocId>,
    /// The automatic runs that this peer has to end, of documents that are not in memory.
    pub parked: BTreeMap<DocId, Activity>,
    pub memory_bytes: usize,
    /// What the other lanes of the process leave unused of their budgets.
    spare_bytes: usize,
    pub room: Room,
    loads: Loads,
    to_snapshot: VecDeque<DocId>,
    /// One of `to_snapshot` may be able to start.
    pub snapshots_due: bool,
    pub snapshots_running: usize,
    has_allowed_packs: bool,
    /// Snapshots that wait for their document's stored bytes, with the version that those should have. The store
    /// answers even if the copy has been dropped since.
    pub compacting: BTreeMap<DocId, (SnapshotPlan, Version)>,
}

impl Residency {
    pub fn queue_snapshot(&mut self, doc: DocId) {
        self.to_snapshot.push_back(doc);
        self.snapshots_due = true;
    }

    pub fn has_few_snapshots_waiting(&self) -> bool {
        self.to_snapshot.len() < SNAPSHOTS_WAITING
    }
}

impl Node {
    /// Gives a document that this peer has never held an empty copy to fill.
    pub(crate) fn ensure_replica(&mut self, doc: DocId) {
        if !self.docs.contains_key(&doc) {
            self.docs.insert(doc, Replica::empty());
            self.twins.insert(doc);
            self.with(doc, Replica::begin_empty);
        }
    }

    /// Says whether the document is in memory. If not, it is loaded as soon as there is room.
    pub(crate) fn ensure_loaded(&mut self, doc: DocId) -> bool {
        self.ensure_loaded_for(Owner::PEER, doc)
    }

    /// Forgets the document, on disk too.
    pub(crate) fn drop_copy(&mut self, doc: DocId) {
        self.with(doc, Replica::erase);
        self.docs.remove(&doc);
        self.agenda.census.remove(doc);
        self.agenda.changes.note_altered(doc);
        self.agenda.residency.room.note_weight(doc, 0);
        self.agenda.residency.loads.note_end(doc, 0);
        self.twins.remove(doc);
        self.keeping.forget(doc);
    }

    pub(crate) fn examine_some(&mut self) {
        while self.agenda.index.loading < BACKGROUND_LOADS
            && let Some(&doc) = self.agenda.residency.to_examine.front()
            // A refill keeps the other two shares full.
            && let errand = if self.agenda.seating.to_load.contains(&doc) { Errand::Fetching } else { Errand::Examining }
            && self.admit(errand, doc, self.me)
        {
            self.agenda.residency.to_examine.pop_front();
            self.agenda.seating.to_load.remove(&doc);
            self.with(doc, Replica::ensure_loaded);
        }
    }

    pub(crate) fn on_loaded(&mut self, doc: DocId, stored: Stored) {
        (self.disk.loads, self.disk.loading_ms) = (self.disk.loads.saturating_sub(1), 0);
        if let Some((plan, version)) = self.agenda.residency.compacting.remove(&doc) {
            self.context(doc).start_job(Work::Compact { plan, version, stored });
        } else if let Some(replica) = self.docs.get(&doc).filter(|it| it.is_loading()) {
            let (is_awaited, waiting) =
                (replica.is_load_awaited(), replica.summary.waiting.clone().unwrap_or_default());
            self.context(doc).start_job(Work::Build { doc, stored, is_awaited, waiting });
        }
    }

    pub fn handle_job(&mut self, now: Time, result: JobResult) {
        self.enter(now);
        match result.0 {
            Product::Built { doc, built } => {
                self.agenda.residency.loads.note_end(doc, built.document.memory_bytes());
                let inbox = self.with(doc, |replica, cx| replica.on_built(cx, *built));
                self.after_load(doc, inbox.unwrap_or_default());
            }
            Product::Exported { doc, job, bytes } => _ = self.with(doc, |it, cx| it.on_exported(cx, job, bytes)),
            Product::Checked { doc, bytes, built } => {
                self.with(doc, |replica, cx| replica.on_transfer_checked(cx, bytes, built));
            }
            Product::Merged { plan, merged } => _ = self.with(plan.doc, |it, cx| it.on_merged(cx, plan, merged)),
            Product::Snapshot { plan, bytes } => self.on_snapshot_made(plan, Some(bytes)),
            Product::NotCompacted(plan) => self.on_snapshot_made(plan, None),
        }
    }

    /// Takes up all that waited for the document.
    pub(crate) fn after_load(&mut self, doc: DocId, inbox: Inbox) {
        if self.knowledge.damage.keys().eq([&doc]) {
            // The others must know before they take an answer for all that this peer had.
            Vec::from_iter(self.links.open.keys().copied()).into_iter().for_each(|peer| self.beat(peer));
        }
        inbox.into_iter().for_each(|(from, bytes)| self.dispatch_all(from, &bytes));
        self.with(doc, Replica::end_due_runs);
        self.with(doc, Replica::send_pulls);
        self.with(doc, Replica::write_acceptance);
        self.advance_requests_for(doc);
        // The next load may take its room.
        self.do_woken_chores();
        self.examine_some();
    }

    pub(crate) fn start_snapshots(&mut self) {
        for _ in 0..self.agenda.residency.to_snapshot.len() {
            let residency = &mut self.agenda.residency;
            let has_room = residency.snapshots_running < SNAPSHOTS_AT_ONCE;
            let Some(doc) = residency.to_snapshot.pop_front_if(|_| has_room) else { return };
            if self.with(doc, Replica::start_snapshot) == Some(true) {
                self.agenda.residency.to_snapshot.push_back(doc);
            }
        }
    }

    fn on_snapshot_made(&mut self, plan: SnapshotPlan, bytes: Option<Vec<u8>>) {
        self.agenda.residency.snapshots_running -= 1;
        self.agenda.residency.snapshots_due = true;
        self.with(plan.doc, |replica, cx| replica.on_snapshot_made(cx, plan, bytes));
    }

    pub(crate) fn on_pack_wanted(&mut self, mut docs: Vec<DocKey>) {
        docs.retain(|doc| self.with(DocId(*doc), Replica::prepare_to_pack) == Some(true));
        self.actions.push_back(Action::Disk(Request::Pack { docs }));
    }

    /// Has each document in memory do its chores, and evicts.
    pub(crate) fn review_memory(&mut self) {
        // A laptop must keep no bytes of a document that it has had to give up, and a pack does for a while.
        let may_pack = self.level() >= Level::THIRD && !self.own_entry().is_laptop();
        if may_pack && !std::mem::replace(&mut self.agenda.residency.has_allowed_packs, true) {
            self.actions.push_back(Action::Disk(Request::AllowPacks { least: self.tuning.pack_documents }));
        }
        let pressed = std::mem::take(&mut self.agenda.residency.memory_bytes) > self.tuning.resting_bytes;
        let mut evictable = Vec::new();
        self.with_each(
            |index| &index.loaded,
            |replica, cx| evictable.extend(replica.review_memory(cx, pressed).map(|eviction| (eviction, cx.doc))),
        );
        Errand::ALL.into_iter().for_each(|errand| self.end_errands(errand, false));
        self.agenda.residency.snapshots_due = true;
        evictable.sort_unstable();
        for (Eviction { is_watched, used_ms, cheap }, doc) in evictable {
            let memory_bytes = self.agenda.residency.memory_bytes;
            let hurry = cheap && memory_bytes > self.tuning.resting_bytes;
            let idle_ms = if hurry { self.tuning.idle_ms / 15 } else { self.tuning.idle_ms };
            let idle = !is_watched && used_ms.is_none_or(|used_ms| self.now.steady_ms - used_ms >= idle_ms);
            let is_full = memory_bytes > self.tuning.memory_budget_bytes + self.agenda.residency.spare_bytes;
            let haste = if is_full { Haste::RoomIsNeeded } else { Haste::Idle };
            if (idle || is_full) && self.with(doc, |replica, cx| replica.evict(cx, haste)) == Some(true) {
                self.drop_copy(doc);
            }
        }
        self.review_loads();
        // Only now, since it evicts documents too.
        self.examine_some();
    }

    /// Lets documents stay in memory up to this much beyond the budget.
    pub fn set_spare_memory(&mut self, bytes: usize) {
        self.agenda.residency.spare_bytes = bytes;
    }

    /// Before a clean stop: asks the store to note every summary, so that the next start loads nothing.
    pub fn prepare_to_stop(&mut self, now: Time) {
        self.enter(now);
        self.with_each(|index| &index.loaded, Replica::store_summary_if_due);
    }
}
