//! Moving a long history to a peer that has none of it, as one snapshot and not as its changes.
//!
//! The snapshot is a fraction of their size, and is made and checked off the event loop. The pull that led to
//! it waits meanwhile, and then fetches the rest. If anything goes wrong, that pull fetches everything.

use std::collections::BTreeMap;

use retract_store::Request;
use serde_bytes::Bytes;

use crate::jobs::{Built, Work};
use crate::residency::Loading;
use crate::wire::{DocMessage, Mark};
use crate::{Action, DocId, Job, Node, PeerId};

const MAX_SNAPSHOT_BYTES: usize = 256 << 20;
/// In each direction. Each takes a snapshot's memory, and a second copy of the document for a while.
const AT_ONCE: usize = 4;
const REPEAT_MS: u64 = 500;
const ABANDON_MS: u64 = 10_000;

enum Stage {
    Fetching {
        bytes: Vec<u8>,
        asked_ms: u64,
        progress_ms: u64,
    },
    Checking,
    /// The document counts as loading until its snapshot is durable, so nothing is confirmed before then.
    Storing(Box<Built>),
}

struct Incoming {
    from: PeerId,
    mark: Mark,
    stage: Stage,
}

struct Outgoing {
    mark: Mark,
    /// `None` while the snapshot is being made.
    bytes: Option<Vec<u8>>,
    used_ms: u64,
}

#[derive(Default)]
pub(crate) struct Transfers {
    incoming: BTreeMap<DocId, Incoming>,
    outgoing: BTreeMap<(DocId, PeerId), Outgoing>,
}

impl Transfers {
    pub fn is_receiving(&self, doc: DocId) -> bool {
        self.incoming.contains_key(&doc)
    }

    pub fn forget(&mut self, peer: PeerId) {
        self.incoming.retain(|_, it| it.from != peer || !matches!(it.stage, Stage::Fetching { .. }));
        self.outgoing.retain(|(_, other), _| *other != peer);
    }
}

impl Node {
    // ---- The receiver's side ----

    /// Storing a snapshot erases what the disk had, so the copy must have nothing of value.
    pub(crate) fn would_take_snapshot(&self, doc: DocId) -> bool {
        let snapshotting = self.docs.get(&doc).is_none_or(|entry| entry.snapshot_job.is_some());
        let live = self.live.get(&doc).filter(|_| !snapshotting);
        live.is_some_and(|live| !live.document.is_created() && live.salvage.is_none() && !live.transfer_failed)
    }

    /// The answer to a pull was "that is a lot; take a snapshot". If there is no room now, the pull is repeated.
    pub(crate) fn on_bulky(&mut self, from: PeerId, doc: DocId) {
        let room = self.transfers.incoming.len() < AT_ONCE && !self.transfers.is_receiving(doc);
        if room && self.pulls.is_fetching(doc) && self.would_take_snapshot(doc) {
            let (mark, now_ms) = (self.mark(), self.now.steady_ms);
            let stage = Stage::Fetching { bytes: Vec::new(), asked_ms: now_ms, progress_ms: now_ms };
            self.transfers.incoming.insert(doc, Incoming { from, mark, stage });
            self.links.tell(from, doc, DocMessage::AskPart { mark, offset: 0 });
        }
    }

    pub(crate) fn on_part(&mut self, from: PeerId, doc: DocId, mark: Mark, (offset, total): (u64, u64), part: &[u8]) {
        let awaited = self.transfers.incoming.get_mut(&doc).filter(|it| (it.from, it.mark) == (from, mark));
        let Some(Incoming { stage, .. }) = awaited else { return };
        let Stage::Fetching { bytes, asked_ms, progress_ms } = stage else { return };
        if offset != bytes.len() as u64 || bytes.len() + part.len() > MAX_SNAPSHOT_BYTES {
            return;
        }
        bytes.extend_from_slice(part);
        (*asked_ms, *progress_ms) = (self.now.steady_ms, self.now.steady_ms);
        // Asking for the part after the last lets the sender forget the snapshot.
        self.links.tell(from, doc, DocMessage::AskPart { mark, offset: bytes.len() as u64 });
        if bytes.len() as u64 >= total {
            self.actions.push_back(Action::Work(Job(Work::Check { doc, bytes: std::mem::take(bytes) })));
            *stage = Stage::Checking;
        }
    }

    /// `built` is the document, if every change in the snapshot rehashed and led to the same state.
    pub(crate) fn on_transfer_checked(&mut self, doc: DocId, bytes: Vec<u8>, built: Option<Box<Built>>) {
        let Some(built) = built.filter(|_| self.would_take_snapshot(doc)) else { return self.fail_transfer(doc) };
        let summary = self.stored_summary(doc);
        let (Some(incoming), Some(entry)) = (self.transfers.incoming.get_mut(&doc), self.docs.get(&doc)) else {
            return;
        };
        incoming.stage = Stage::Storing(built);
        let request = Request::Snapshot { doc: doc.0, through: entry.appended, bytes, summary };
        self.actions.push_back(Action::Disk(request));
        self.unload(doc);
        self.residency.loading.insert(doc, Loading::default());
    }

    pub(crate) fn on_snapshot_stored(&mut self, doc: DocId) {
        let storing = |_: &DocId, incoming: &mut Incoming| matches!(incoming.stage, Stage::Storing(_));
        let stored = self.transfers.incoming.extract_if(doc..=doc, storing).next();
        if let Some((_, Incoming { from, stage: Stage::Storing(built), .. })) = stored {
            self.counters.transfers += 1;
            self.mending.insert(doc);
            self.on_built(doc, *built);
            self.consult(doc, from, 0);
        }
    }

    fn fail_transfer(&mut self, doc: DocId) {
        self.transfers.incoming.remove(&doc);
        self.live.entry(doc).and_modify(|live| live.transfer_failed = true);
    }

    pub(crate) fn review_transfers(&mut self) {
        let now_ms = self.now.steady_ms;
        self.transfers.outgoing.retain(|_, outgoing| now_ms - outgoing.used_ms < ABANDON_MS);
        let mut failed = Vec::new();
        for (doc, Incoming { from, mark, stage }) in &mut self.transfers.incoming {
            let Stage::Fetching { bytes, asked_ms, progress_ms } = stage else { continue };
            if now_ms - *progress_ms >= ABANDON_MS {
                failed.push(*doc);
            } else if now_ms - *asked_ms >= REPEAT_MS {
                *asked_ms = now_ms;
                self.links.tell(*from, *doc, DocMessage::AskPart { mark: *mark, offset: bytes.len() as u64 });
            }
        }
        failed.into_iter().for_each(|doc| self.fail_transfer(doc));
    }

    // ---- The sender's side ----

    pub(crate) fn on_ask_part(&mut self, from: PeerId, doc: DocId, mark: Mark, offset: u64) {
        let used_ms = self.now.steady_ms;
        let others = self.transfers.outgoing.len() - usize::from(self.transfers.outgoing.contains_key(&(doc, from)));
        if let Some(outgoing) = self.transfers.outgoing.get_mut(&(doc, from)).filter(|outgoing| outgoing.mark == mark) {
            outgoing.used_ms = used_ms;
            let Some(bytes) = &outgoing.bytes else { return };
            match bytes.get(offset as usize..).filter(|rest| !rest.is_empty()) {
                Some(rest) => {
                    let part = Bytes::new(&rest[..rest.len().min(4 * self.tuning.slice_bytes)]);
                    self.links.tell(from, doc, DocMessage::Part { mark, offset, total: bytes.len() as u64, part });
                }
                None => _ = self.transfers.outgoing.remove(&(doc, from)),
            }
        } else if let Some(live) = self.live.get_mut(&doc).filter(|_| offset == 0 && others < AT_ONCE) {
            live.touched_ms = used_ms;
            self.transfers.outgoing.insert((doc, from), Outgoing { mark, bytes: None, used_ms });
            let document = Box::new(live.document.clone());
            self.actions.push_back(Action::Work(Job(Work::Export { doc, to: from, mark, document })));
        }
    }

    pub(crate) fn on_exported(&mut self, doc: DocId, to: PeerId, mark: Mark, bytes: Vec<u8>) {
        let allowed = self.link_may_touch(to, doc);
        if let Some(outgoing) = self.transfers.outgoing.get_mut(&(doc, to)).filter(|it| it.mark == mark && allowed) {
            outgoing.bytes = Some(bytes);
            self.on_ask_part(to, doc, mark, 0);
        }
    }
}
