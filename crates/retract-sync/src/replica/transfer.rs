//! Fetching a long history, of which this peer has none or lacks much, as one snapshot and not as its changes.
//!
//! The snapshot is a fraction of their size, and is made and checked off the event loop. The pull that led to
//! it waits meanwhile, and then fetches the rest. If anything goes wrong, that pull fetches everything.

use retract_store::Request;
use retract_text::Received;

use super::loading::Loading;
use super::{Context, Inbox, MergePlan, Merged, Replica};
use crate::jobs::{Built, Work};
use crate::wire::{DocMessage, Stamp};
use crate::{DocId, PeerId, Summary};

/// About how many times its size a snapshot of a long history takes once it is loaded.
const UNPACKED: usize = 32;
pub(super) const REPEAT_MS: u64 = 500;
pub(super) const ABANDON_MS: u64 = 10_000;

enum Stage {
    Fetching {
        bytes: Vec<u8>,
        asked_ms: u64,
        progress_ms: u64,
    },
    /// It is all here, and waits for room in memory.
    Fetched(Vec<u8>),
    Checking,
    /// The document counts as loading until its snapshot is durable, so nothing is confirmed before then.
    Storing(Box<Built>),
    /// For a copy that has something of its own.
    Merging,
    StoringMerged(MergePlan, Box<Merged>),
}

pub(super) struct Incoming {
    from: PeerId,
    stamp: Stamp,
    stage: Stage,
}

impl Incoming {
    pub fn is_fetching_from(&self, peer: PeerId) -> bool {
        self.from == peer && matches!(self.stage, Stage::Fetching { .. })
    }
}

impl Replica {
    pub fn is_receiving(&self) -> bool {
        self.doing().receiving
    }

    pub fn is_receiving_from(&self, peer: PeerId) -> bool {
        self.ongoing.as_ref().and_then(|ongoing| ongoing.incoming.as_ref()).is_some_and(|it| it.from == peer)
    }

    /// Storing a snapshot erases what the disk had, so the copy may have only the little that is logged again after it.
    fn would_take_snapshot(&self) -> bool {
        let loaded = self.loaded().filter(|loaded| loaded.snapshots.job.is_none());
        loaded.is_some_and(|it| !it.document.is_created() && it.salvage.is_none() && !it.transfer_failed)
    }

    /// What a laptop sends is vetted change by change, which a snapshot would get round.
    pub(super) fn wants_bulk(&self, cx: &Context, from: PeerId) -> bool {
        cx.links.is_server(from) && (self.would_take_snapshot() || self.would_merge())
    }

    fn enter_stage(&mut self, stage: Stage) {
        if let Some(incoming) = &mut self.ongoing().incoming {
            incoming.stage = stage;
        }
    }

    /// The answer to a pull was "that is a lot; take a snapshot".
    pub fn on_bulky(&mut self, cx: &mut Context, from: PeerId) {
        if !self.is_receiving() && self.is_fetching() && self.wants_bulk(cx, from) {
            let (stamp, now_ms) = (cx.clock.stamp(), cx.now.steady_ms);
            let stage = Stage::Fetching { bytes: Vec::new(), asked_ms: now_ms, progress_ms: now_ms };
            self.ongoing().incoming = Some(Incoming { from, stamp, stage });
            cx.tell(from, DocMessage::AskPart { stamp, offset: 0 });
        }
    }

    pub fn on_part(&mut self, cx: &mut Context, from: PeerId, stamp: Stamp, (offset, total): (u64, u64), part: &[u8]) {
        let awaited = self.ongoing().incoming.as_mut().filter(|it| (it.from, it.stamp) == (from, stamp));
        let Some(Incoming { stage: Stage::Fetching { bytes, asked_ms, progress_ms }, .. }) = awaited else { return };
        if total == 0 {
            self.ongoing().incoming = None;
            return;
        }
        if total > cx.tuning.transfer_bytes as u64 {
            cx.tell(from, DocMessage::AskPart { stamp, offset: total });
            return self.fail_transfer();
        }
        if offset != bytes.len() as u64 || offset + part.len() as u64 > total {
            return;
        }
        bytes.extend_from_slice(part);
        (*asked_ms, *progress_ms) = (cx.now.steady_ms, cx.now.steady_ms);
        // Asking for the part after the last lets the sender forget the snapshot.
        cx.tell(from, DocMessage::AskPart { stamp, offset: bytes.len() as u64 });
        if (bytes.len() as u64) < total {
            return;
        }
        let bytes = std::mem::take(bytes);
        self.unpack(cx, bytes);
    }

    fn unpack(&mut self, cx: &mut Context, bytes: Vec<u8>) {
        // A merge holds a copy of this document, and the sender's.
        let weight = if self.would_merge() { 2 * self.weight(cx) } else { UNPACKED * bytes.len() };
        let Some(lease) = cx.lease(weight) else { return self.enter_stage(Stage::Fetched(bytes)) };
        if self.would_merge() {
            self.begin_merge(cx, bytes, lease);
            self.enter_stage(Stage::Merging);
        } else {
            cx.start_job(Work::Check { doc: cx.doc, bytes, _lease: lease });
            self.enter_stage(Stage::Checking);
        }
    }

    /// `built` is the document, if every change in the snapshot rehashed and led to the same state.
    pub fn on_transfer_checked(&mut self, cx: &mut Context, bytes: Vec<u8>, built: Option<Box<Built>>) {
        if !matches!(self.ongoing().incoming, Some(Incoming { stage: Stage::Checking, .. })) {
            return;
        }
        let Some(mut built) = built.filter(|_| self.would_take_snapshot()) else { return self.fail_transfer() };
        // A run's opening has no parents, so it can be here without the document, and the sender may lack it.
        let own = &self.in_memory().document;
        let mut early = own.next_changes(&mut own.backlog(&[]), usize::MAX);
        early.retain(|change| matches!(built.document.receive(change), Ok(Received::Applied(_))));
        if !early.is_empty() {
            built.summary = Summary::of(&built.document);
        }
        self.enter_stage(Stage::Storing(built));
        let summary = self.stored_summary(cx);
        cx.ask_disk(Request::Snapshot { doc: cx.doc.0, through: self.appended, bytes, summary });
        for change in early {
            self.appended = cx.append(&change);
        }
        self.unload(cx);
        self.ongoing().loading = Some(Loading::default());
    }

    pub fn on_merged(&mut self, cx: &mut Context, plan: MergePlan, merged: Option<(Box<Merged>, Vec<u8>)>) {
        if !self.is_merging(&plan) {
            return;
        }
        let Some((merged, bytes)) = merged.filter(|_| self.would_merge()) else {
            self.fail_transfer();
            return self.end_merge(cx);
        };
        self.store_merged(cx, plan, &merged, bytes);
        self.enter_stage(Stage::StoringMerged(plan, merged));
    }

    /// If that ends a transfer, gives its sender and, for a first copy, the messages that waited for it.
    pub fn on_snapshot_stored(&mut self, cx: &mut Context, through: u64) -> Option<(PeerId, Option<Inbox>)> {
        let Incoming { from, stage, .. } = self.ongoing().incoming.take_if(|incoming| match &incoming.stage {
            Stage::StoringMerged(plan, _) => plan.through == through,
            stage => matches!(stage, Stage::Storing(_)),
        })?;
        match stage {
            Stage::Storing(built) => {
                cx.counters.transfers += 1;
                cx.agenda.mending.insert(cx.doc);
                Some((from, Some(self.on_built(cx, *built))))
            }
            Stage::StoringMerged(_, merged) => {
                if !(self.would_merge() && self.adopt_merged(cx, *merged).is_some()) {
                    self.fail_transfer();
                }
                self.end_merge(cx);
                Some((from, None))
            }
            _ => unreachable!("only these are stored"),
        }
    }

    pub(super) fn assert_transfer_fits(&self, doc: DocId) {
        let fits = match self.ongoing.as_ref().and_then(|ongoing| ongoing.incoming.as_ref()).map(|it| &it.stage) {
            None => true,
            Some(Stage::Fetching { .. } | Stage::Fetched(_) | Stage::Checking) => {
                self.loaded.is_some() || self.is_loading()
            }
            Some(Stage::Storing(_)) => self.is_loading(),
            Some(Stage::Merging) => self.loaded().is_some_and(|loaded| loaded.snapshots.job.is_some()),
            Some(Stage::StoringMerged(plan, _)) => self.is_merging(plan),
        };
        assert!(fits, "the transfer of {doc} has lost its copy");
    }

    fn fail_transfer(&mut self) {
        self.ongoing().incoming = None;
        if let Some(loaded) = self.loaded_mut() {
            loaded.transfer_failed = true;
        }
    }

    /// The snapshot will never be stored, and nothing was confirmed on the strength of it.
    fn abandon_storing(&mut self, cx: &mut Context) {
        match self.ongoing().incoming.as_ref().map(|incoming| &incoming.stage) {
            Some(Stage::Storing(_)) => {
                // Those whose messages waited for it repeat them.
                self.ongoing().loading.take().into_iter().for_each(|loading| cx.agenda.queued.close(loading.share));
                self.begin_empty(cx);
            }
            Some(Stage::StoringMerged(..)) => self.end_merge(cx),
            _ => return,
        }
        self.fail_transfer();
    }

    pub(super) fn review_transfer(&mut self, cx: &mut Context) {
        if cx.disk.is_broken {
            self.abandon_storing(cx);
        }
        let Some(Incoming { from, stamp, stage }) = &mut self.ongoing().incoming else { return };
        if let Stage::Fetched(bytes) = stage {
            let bytes = std::mem::take(bytes);
            return self.unpack(cx, bytes);
        }
        let Stage::Fetching { bytes, asked_ms, progress_ms } = stage else { return };
        if cx.has_stalled(*from, *progress_ms, ABANDON_MS) {
            self.fail_transfer();
        } else if cx.is_late(*from, *asked_ms, REPEAT_MS) {
            *asked_ms = cx.now.steady_ms;
            cx.tell(*from, DocMessage::AskPart { stamp: *stamp, offset: bytes.len() as u64 });
        }
    }
}
