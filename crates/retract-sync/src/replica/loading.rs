//! A document's way into memory, and out again.

use retract_store::Request;

use super::lapses::Vigil;
use super::snapshots::Snapshots;
use super::{Context, Loaded, Replica};
use crate::PeerId;
use crate::agenda::Share;
use crate::anti_entropy::Part;
use crate::catalog::CopyRole;
use crate::jobs::Built;
use crate::knowledge::Condition;
use crate::summary::attribute;

/// A document stays this long after any use, so that a caller whose request ended finds it open.
pub(crate) const HOLD_MS: u64 = 2_000;
/// The same under pressure, for one that is only passing through: just imported, or just compacted.
const PASSING_MS: u64 = 400;
/// A history of fewer operations loads about as fast as its text.
const SHORT_HISTORY: u64 = 10_000;
/// A watched document of this size stays in memory whatever the budget. Each socket counts as much against its author.
const WATCHED_BYTES: usize = 32 << 10;

/// Messages about a document, still encoded.
pub(crate) type Inbox = Vec<(PeerId, Vec<u8>)>;

#[derive(Default)]
pub(super) struct Loading {
    inbox: Inbox,
    pub share: Share,
    pub wants_snapshot: bool,
    /// The disk has not been asked yet, for lack of room.
    is_queued: bool,
    is_awaited: bool,
}

/// A document that could leave memory now. The least goes first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Eviction {
    /// It leaves only for lack of room, and comes back with its next change.
    pub is_watched: bool,
    /// `None` if no client is likely to come back to it.
    pub used_ms: Option<u64>,
    /// It comes back quickly, and is not due back for the end of a run.
    pub cheap: bool,
}

/// Why a document is to leave memory.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Haste {
    Idle,
    RoomIsNeeded,
}

impl Loaded {
    /// An import is the text, its holders, the end of its run and, if a token made it, the attribute that names the token.
    fn is_only_its_import(&self) -> bool {
        self.document.operations() <= 3 + u64::from(self.document.attribute(attribute::CREATED).is_some())
    }

    fn is_cheap_to_evict(&self) -> bool {
        let is_due_back = self.snapshots.is_slow_to_load() && self.activity.awaits_an_end();
        self.document.operations() < SHORT_HISTORY && !self.activity.has_automatic_run() && !is_due_back
    }

    fn is_passing(&self) -> bool {
        let is_short = self.used_ms.is_none() && self.document.operations() <= SHORT_HISTORY;
        self.unasked_for && (is_short || self.is_only_its_import())
    }
}

impl Replica {
    /// For a document that this peer has never held: an empty copy to fill.
    pub fn begin_empty(&mut self, cx: &mut Context) {
        let (touched_ms, snapshots) = (cx.now.steady_ms, Snapshots::after_load(cx.now.steady_ms, 0, 0));
        let loaded = Loaded { touched_ms, snapshots, summary_is_stored: true, unasked_for: true, ..Loaded::default() };
        self.loaded = Some(Box::new(loaded));
        self.place(cx);
    }

    /// Says whether the document is in memory, and starts loading it if not.
    pub fn ensure_loaded(&mut self, cx: &mut Context) -> bool {
        if let Some(loaded) = self.loaded_mut() {
            loaded.touched_ms = cx.now.steady_ms;
            return true;
        }
        self.queue_load();
        if self.ongoing().loading.as_mut().is_some_and(|loading| std::mem::take(&mut loading.is_queued)) {
            cx.counters.loads += 1;
            cx.ask_disk(Request::Load { doc: cx.doc.0 });
        }
        false
    }

    /// For a document that is not in memory: lets messages wait for it. Says whether it was not loading already.
    pub fn queue_load(&mut self) -> bool {
        let is_new = !self.needs_upgrade() && !self.is_loading();
        if is_new {
            self.ongoing().loading = Some(Loading { is_queued: true, ..Loading::default() });
        }
        is_new
    }

    /// For a load that has not begun, and whose requests have gone. Says whether nothing else waited for it.
    pub fn call_off_load(&mut self) -> bool {
        let is_unwanted = |loading: &mut Loading| loading.inbox.is_empty() && !loading.wants_snapshot;
        !self.summary_is_old && self.ongoing().loading.take_if(is_unwanted).is_some()
    }

    pub fn is_queued(&self) -> bool {
        self.ongoing.as_ref().and_then(|ongoing| ongoing.loading.as_ref()).is_some_and(|loading| loading.is_queued)
    }

    /// A request here, or a push from elsewhere, cannot go on before the load ends.
    pub fn await_load(&mut self, _: &mut Context) {
        self.ongoing().loading.iter_mut().for_each(|loading| loading.is_awaited = true);
    }

    pub fn is_load_awaited(&self) -> bool {
        self.ongoing.as_ref().and_then(|ongoing| ongoing.loading.as_ref()).is_some_and(|loading| loading.is_awaited)
    }

    pub fn is_loading(&self) -> bool {
        self.doing().loading
    }

    /// Keeps a message until the document is in memory. If there is no room, the sender's repeat makes up for it.
    pub fn defer(&mut self, cx: &mut Context, from: PeerId, encoded: &[u8]) {
        if let Some(loading) = &mut self.ongoing().loading
            && cx.agenda.queued.take(&mut loading.share, encoded.len())
        {
            loading.inbox.push((from, encoded.to_vec()));
        }
    }

    /// Ends a load, and gives the messages that waited for it.
    pub fn on_built(&mut self, cx: &mut Context, mut built: Built) -> Inbox {
        let Some(Loading { inbox, share, wants_snapshot, .. }) = self.ongoing().loading.take() else {
            return Inbox::new();
        };
        cx.agenda.queued.close(share);
        if built.needs_upgrade {
            self.set_aside(cx);
            return Inbox::new();
        }
        let summary_was_old = std::mem::take(&mut self.summary_is_old);
        let salvage = self.assess_damage(cx, &mut built, summary_was_old);
        let damaged = salvage.is_some();
        // The disk can be ahead too, by a merge that was stored and then given up.
        if damaged || (!summary_was_old && built.summary.version != self.summary.version) {
            self.dismiss_watchers(cx);
        }
        if summary_was_old {
            // The log does not say which of these were written here, or who has confirmed them.
            let unnoted = built.tail.iter().rev().take_while(|head| !self.summary.version.heads().contains(head));
            self.recover_unsaved(cx, unnoted.count() as u64);
        }
        cx.keeping.note_loaded(cx.doc, &built.summary.version);
        let access = self.summary.access.clone();
        built.summary.succeed(&self.summary, cx.agenda.changes.learning_ms(cx.now));
        built.summary.forget_growth_after(if damaged { 0 } else { built.document.operations() });
        let has_grown = summary_was_old || (built.summary.version != self.summary.version && built.tail_bytes > 0);
        if has_grown && self.state.is_whole() {
            built.summary.growth_mut().note(cx.clocks, cx.now.steady_ms, built.document.operations());
        }
        cx.agenda.changes.note_altered(cx.doc);
        let knew_what_waits = self.summary.waiting == built.summary.waiting;
        // The new one lies among the document's own allocations, and would keep their pages in use when they are freed.
        if self.summary != built.summary {
            self.summary = built.summary;
        }
        if !damaged && !self.is_created() {
            self.fall_to(cx, Condition::Arriving);
            cx.agenda.mending.insert(cx.doc);
        }
        // The change that restricted the document may be among those lost, and so may the summary.
        if (!self.is_created() || self.state.condition() == Condition::Damaged) && !access.is_empty() {
            self.summary.access = access;
        }
        self.keep_restriction(cx);
        cx.agenda.residency.memory_bytes += built.document.memory_bytes();
        cx.agenda.residency.room.note_weight(cx.doc, built.document.memory_bytes());
        let parked = cx.agenda.residency.parked.remove(&cx.doc);
        self.loaded = Some(Box::new(Loaded {
            activity: parked.map(|activity| activity.resume_in(&built.document)).unwrap_or_default(),
            vigil: Vigil::after_load(&built.document, cx.now.steady_ms),
            document: built.document,
            touched_ms: cx.now.steady_ms,
            unasked_for: wants_snapshot,
            salvage,
            summary_is_stored: !summary_was_old && knew_what_waits,
            snapshots: Snapshots::after_load(cx.now.steady_ms, built.snapshot_bytes, built.tail_bytes),
            ..Loaded::default()
        }));
        self.place(cx);
        self.count_in_digests(cx);
        if summary_was_old {
            cx.agenda.changes.unannounced.insert(cx.doc);
        }
        self.look_for_open_runs(cx);
        if damaged {
            self.store_summary(cx);
            self.review_damage(cx);
        }
        if wants_snapshot {
            self.want_snapshot(cx);
        }
        self.mark_lapses(cx);
        cx.agenda.mending.stir(cx.doc);
        inbox
    }

    /// Ends all work on a copy that this release cannot read. Other peers repeat what they had asked.
    fn set_aside(&mut self, cx: &mut Context) {
        // An old summary is never stored, and a copy that is not sound is never dropped or taken as proof.
        self.summary_is_old = true;
        self.dismiss_watchers(cx);
        self.fall_to(cx, Condition::Unreadable);
        cx.agenda.mending.remove(cx.doc);
        cx.agenda.resuming.remove(cx.doc);
        cx.agenda.residency.parked.remove(&cx.doc);
        self.ongoing().pulls.clear();
        self.count_in_digests(cx);
    }

    /// The chores of a document in memory: marking lapses, ending runs, and storing its summary or a snapshot. `pressed` says that the
    /// loaded documents take more than they should at rest.
    pub fn review_memory(&mut self, cx: &mut Context, pressed: bool) -> Option<Eviction> {
        if self.loaded().is_some_and(|loaded| loaded.has_put_off_steps) {
            self.reconcile_races(cx);
        }
        self.mark_lapses(cx);
        self.share_loss(cx);
        self.review_spare(cx);
        // A copy that is being mended would forget its replicas' answers.
        let (now_ms, is_settled) = (cx.now.steady_ms, self.is_sound());
        let (is_watched, is_guest) = (self.is_watched(), self.role == CopyRole::Guest);
        let loaded = self.loaded_mut()?;
        cx.agenda.residency.memory_bytes += loaded.document.memory_bytes();
        loaded.orphans.expire(&mut cx.agenda.queued, now_ms);
        if loaded.used_ms.is_some() {
            cx.agenda.lags.note_use(cx.doc);
        }
        let quiet = now_ms - loaded.touched_ms >= HOLD_MS;
        let passing = pressed && now_ms - loaded.touched_ms >= PASSING_MS && loaded.is_passing() && is_settled;
        let stays = is_watched && (is_guest || !is_settled || loaded.document.memory_bytes() <= WATCHED_BYTES);
        let is_given_up = loaded.is_given_up && !loaded.document.is_created();
        let unused = (quiet || passing || is_given_up) && !stays && loaded.waiters.is_empty();
        let eviction = unused.then(|| Eviction {
            is_watched,
            // No client can use a copy that lacks its first change.
            used_ms: loaded.used_ms.filter(|_| loaded.document.is_created() && !passing),
            cheap: loaded.is_cheap_to_evict(),
        });
        let (long_tail, unstored) = (loaded.has_long_tail(now_ms, cx.tuning), quiet && !loaded.summary_is_stored);
        if loaded.salvage.is_some() {
            // The disk may have been too busy to take it when its parents came.
            self.receive(cx, []);
        }
        self.look_for_open_runs(cx);
        self.end_due_runs(cx);
        if long_tail {
            self.want_snapshot(cx);
        } else if unstored {
            self.store_summary(cx);
        }
        eviction
    }

    /// Leaves memory, unless something is in progress. Says whether the copy is empty and should be dropped instead.
    pub fn evict(&mut self, cx: &mut Context, haste: Haste) -> bool {
        let doing = self.doing();
        if doing.pulls + doing.cursors > 0 || doing.receiving || self.has_recent_unsaved() {
            return false;
        }
        let loaded = self.in_memory();
        let is_empty = !self.is_created() && loaded.salvage.is_none();
        if (self.appended > cx.disk.durable && !(is_empty && cx.disk.is_broken)) || loaded.snapshots.is_busy() {
            return false;
        }
        if is_empty {
            // Nothing of it was ever confirmed to anyone.
            return true;
        }
        let has_time = haste == Haste::Idle && self.is_sound() && cx.agenda.residency.has_few_snapshots_waiting();
        if has_time && self.loaded_mut().is_some_and(|loaded| loaded.snapshots.take_parting()) {
            self.want_snapshot(cx);
            return false;
        }
        self.look_for_open_runs(cx);
        if !self.in_memory().summary_is_stored {
            self.store_summary(cx);
        }
        cx.counters.evictions += 1;
        self.unload(cx);
        false
    }

    /// Throws away a document that cannot be trusted, without another look at it, and goes on as after a restart.
    pub fn reload(&mut self, cx: &mut Context) {
        let wants_snapshot = self.in_memory().snapshots.is_busy();
        self.summary_is_old = true;
        cx.agenda.changes.unsummed.remove(&cx.doc);
        cx.knowledge.unread.push(cx.doc);
        self.abandon_saves(cx);
        self.dismiss_watchers(cx);
        self.ongoing().incoming = None;
        self.ongoing().exports.clear();
        self.unload(cx);
        self.count_in_digests(cx);
        self.ensure_loaded(cx);
        if wants_snapshot {
            self.want_snapshot(cx);
        }
    }

    pub(super) fn unload(&mut self, cx: &mut Context) {
        self.refresh_summary(cx);
        self.ongoing().pulls.clear();
        self.ongoing().cursors.clear();
        self.filed_as = None;
        cx.agenda.residency.left_unsynced.insert(cx.doc, self.appended);
        cx.agenda.residency.left_unsynced.retain(|_, appended| *appended > cx.disk.durable);
        if let Some(mut loaded) = self.loaded.take() {
            loaded.orphans.take_all(&mut cx.agenda.queued);
            cx.agenda.residency.room.note_weight(cx.doc, loaded.document.memory_bytes());
            let memory_bytes = &mut cx.agenda.residency.memory_bytes;
            *memory_bytes = memory_bytes.saturating_sub(loaded.document.memory_bytes());
            cx.agenda.residency.parked.extend(loaded.activity.into_parked().map(|activity| (cx.doc, activity)));
        }
    }

    /// The last step of a replica that is neither loading nor waited for: it forgets the document, on disk too.
    pub fn erase(&mut self, cx: &mut Context) {
        debug_assert!(!self.is_receiving(), "{} is dropped during a transfer", cx.doc);
        self.unload(cx);
        self.ongoing = None;
        self.set_part(cx, Part::Nothing);
        cx.agenda.mending.remove(cx.doc);
        cx.agenda.resuming.remove(cx.doc);
        cx.agenda.residency.parked.remove(&cx.doc);
        // A disk that broke under a first snapshot may have it after all. It was never handed on, so it has to stay.
        if self.is_created() || !cx.disk.is_broken {
            cx.ask_disk(Request::Drop { doc: cx.doc.0 });
        }
    }
}
