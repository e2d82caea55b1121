//! Answering another peer's pull, with slices of changes or with the parts of a snapshot.

use std::sync::Arc;

use retract_text::{Backlog, Change, Document, Head, Version};
use serde_bytes::{ByteBuf, Bytes};

use super::{Context, Replica, pull, transfer};
use crate::PeerId;
use crate::bulk::Subject;
use crate::jobs::Work;
use crate::wire::{DocMessage, Quality, Slice, Stamp};

/// About how many operations are saved, sent and loaded as a snapshot in the time that one takes as a change.
const MERGE_SPEEDUP: u64 = 32;
/// A merge that takes no more memory than this fits any budget.
const SMALL_MERGE_BYTES: usize = 4 << 20;
/// A first slice that one change has made as large as this many is only offered. The asker may have asked every home,
/// and takes it from one.
const OFFER_SLICES: usize = 4;
/// So many parts are on their way at once, for the sake of long links.
const WINDOW_PARTS: usize = 8;
/// A receiver that still wants its snapshot asks several times in this long.
const IDLE_MS: u64 = 3 * transfer::REPEAT_MS;
/// An answer is slow if, after so long, fewer bytes of it than this have been taken each millisecond.
const SLOW_AFTER_MS: u64 = 2_000;
const SLOW_BYTES_PER_MS: u64 = 2_000;

/// The rest of an answer to a pull. It holds only for the value of the document that it was made from.
pub(super) struct Cursor {
    stamp: Stamp,
    /// The next slice, and all that comes after it.
    next: Vec<Change>,
    backlog: Backlog,
    end: Version,
    began_ms: u64,
    used_ms: u64,
    /// How many slices the asker has taken. A very large one counts as any other.
    taken: u64,
}

impl Cursor {
    fn prepare(&mut self, cx: &Context, to: PeerId, document: &Document) {
        while self.next.is_empty() && !self.backlog.is_empty() {
            self.next = document.next_changes(&mut self.backlog, cx.tuning.slice_bytes);
            self.next.retain(|change| !cx.links.is_pushing(to, cx.doc, change.id().head()));
        }
    }
}

/// A snapshot on its way to another peer.
pub(super) struct Export {
    stamp: Stamp,
    /// All who ask for the same version, or while a snapshot is being made, share that job and its bytes.
    job: Stamp,
    bytes: Option<Arc<Vec<u8>>>,
    version: Version,
    /// How far the receiver has got, and how far parts have gone out.
    asked: Option<u64>,
    sent: usize,
    used_ms: u64,
}

impl Context<'_> {
    /// An empty snapshot says that there is none, so that the asker turns to another peer at once.
    pub fn deny_snapshot(&mut self, to: PeerId, stamp: Stamp, offset: u64) {
        self.tell(to, DocMessage::Part { stamp, offset, total: 0, part: Bytes::new(&[]) });
    }
}

impl Replica {
    /// What this copy is good for to a peer that asks. A guest's or a failed disk's gets no news, so it stays no witness.
    fn quality(&self, cx: &Context) -> Quality {
        match self.state.quality() {
            _ if self.standing.has_left => Quality::Outdated,
            Quality::Current if !self.stays_caught_up() || cx.disk.failure.is_some() => Quality::Whole,
            quality => quality,
        }
    }

    /// Whether the answer needs the document in memory. Most pulls at a start do not: the asker has it all.
    pub fn pull_needs_document(&self, known: &[Head]) -> bool {
        let has_more = self.summary.version.heads().iter().any(|head| !known.contains(head));
        !self.needs_upgrade() && (!self.is_sound() || has_more)
    }

    /// Says whether there is a copy to answer from.
    pub fn on_pull(&mut self, cx: &mut Context, from: PeerId, stamp: Stamp, known: &[Head], takes_bulk: bool) -> bool {
        let homes = cx.ring.homes_digest(cx.doc);
        if self.needs_upgrade() {
            // As from a damaged copy: the document exists, and this peer can vouch for none of it.
            cx.tell(from, DocMessage::Slice(Slice::empty(stamp, Version::default(), Quality::Partial, homes)));
            return true;
        }
        if !self.is_created() {
            return false;
        }
        let Some(document) = self.loaded().map(|loaded| &loaded.document) else {
            let slice = Slice::empty(stamp, self.summary.version.clone(), self.quality(cx), homes);
            cx.tell(from, DocMessage::Slice(slice));
            return true;
        };
        let bulky = if known.is_empty() {
            cx.tuning.transfer_operations
        } else if 2 * document.memory_bytes() > cx.tuning.memory_budget_bytes.max(SMALL_MERGE_BYTES) {
            // A merge would hold two more copies. Changes take longer, and need none.
            u64::MAX
        } else {
            cx.tuning.merge_operations.max(document.operations() / MERGE_SPEEDUP)
        };
        // Listing a long backlog takes a while, so the quick bound is tried first.
        let is_short = |operations: u64| !takes_bulk || operations < bulky;
        let backlog = is_short(document.operations_after(known)).then(|| document.backlog(known));
        let Some(backlog) = backlog.filter(|backlog| is_short(backlog.operations())) else {
            self.tell_of_removals(cx, from);
            cx.tell(from, DocMessage::Bulky(document.version()));
            return true;
        };
        let (end, now_ms, is_behind) = (document.version(), cx.now.steady_ms, !backlog.is_empty());
        let mut cursor = Cursor { stamp, next: Vec::new(), backlog, end, began_ms: now_ms, used_ms: now_ms, taken: 0 };
        cursor.prepare(cx, from, document);
        let bytes: usize = cursor.next.iter().map(|change| change.bytes().len()).sum();
        if is_behind {
            self.tell_of_removals(cx, from);
        }
        if bytes > OFFER_SLICES * cx.tuning.slice_bytes {
            cx.tell(
                from,
                DocMessage::Slice(Slice {
                    end: None,
                    ..Slice::empty(stamp, Version::default(), self.quality(cx), homes)
                }),
            );
            self.ongoing().cursors.insert(from, cursor);
        } else {
            self.send_slice(cx, from, cursor);
        }
        true
    }

    pub fn on_more(&mut self, cx: &mut Context, from: PeerId, two: bool) {
        for _ in 0..=u8::from(two) {
            let Some(cursor) = self.ongoing().cursors.remove(&from) else { return };
            self.send_slice(cx, from, Cursor { taken: cursor.taken + 1, ..cursor });
        }
    }

    pub fn is_answering(&self, peer: PeerId) -> bool {
        self.ongoing.as_ref().is_some_and(|ongoing| ongoing.cursors.contains_key(&peer))
    }

    /// Ends the answers if a slow link holds up each of them, and gives their askers. Those ask again for the rest.
    pub fn end_slow_answers(&mut self, cx: &mut Context) -> Vec<PeerId> {
        let cursors = &mut self.ongoing().cursors;
        let is_slow = |(peer, cursor): (&PeerId, &Cursor)| {
            let took_ms = cx.now.steady_ms - cursor.began_ms;
            took_ms >= SLOW_AFTER_MS
                && cursor.taken * (cx.tuning.slice_bytes as u64) < took_ms * SLOW_BYTES_PER_MS
                && cx.links.is_underway(*peer, Subject::Changes(cx.doc))
        };
        if cursors.iter().all(is_slow) { std::mem::take(cursors).into_keys().collect() } else { Vec::new() }
    }

    fn send_slice(&mut self, cx: &mut Context, to: PeerId, mut cursor: Cursor) {
        cursor.prepare(cx, to, &self.in_memory().document);
        let next = std::mem::take(&mut cursor.next);
        let changes = next.iter().map(|change| ByteBuf::from(change.bytes())).collect();
        let end = cursor.backlog.is_empty().then(|| cursor.end.clone());
        // It goes ahead as well, so that an answer which breaks off is taken as far as it came. An offer counts as taken.
        let has_evidence = (end.is_some() || cursor.taken <= 1) && !next.is_empty() && cx.is_on_laptop();
        let evidence = has_evidence.then(|| Box::new(cx.keeping.evidence(cx.doc)));
        let (quality, homes) = (self.quality(cx), cx.ring.homes_digest(cx.doc));
        let slice = Slice { stamp: cursor.stamp, changes, end, quality, homes, evidence };
        match slice.end {
            None => self.ongoing().cursors.insert(to, Cursor { used_ms: cx.now.steady_ms, ..cursor }),
            Some(_) => self.ongoing().cursors.remove(&to),
        };
        cx.tell_sealed(to, DocMessage::Slice(slice), || next.iter().map(|it| it.id().head()).collect());
    }

    pub fn is_exporting_to(&self, peer: PeerId) -> bool {
        self.ongoing.as_ref().is_some_and(|ongoing| ongoing.exports.contains_key(&peer))
    }

    /// Without `room` for another snapshot, a question that would begin one is left to be repeated.
    pub fn on_ask_part(&mut self, cx: &mut Context, from: PeerId, stamp: Stamp, offset: u64, room: bool) {
        let (used_ms, exports) = (cx.now.steady_ms, &mut self.ongoing.get_or_insert_default().exports);
        if exports.get(&from).is_some_and(|export| export.stamp == stamp) {
            return self.send_parts(cx, from, offset);
        }
        let Some(loaded) = self.loaded.as_mut().filter(|_| offset == 0) else {
            return cx.deny_snapshot(from, stamp, offset);
        };
        loaded.touched_ms = used_ms;
        let present = loaded.document.version();
        let (job, bytes, version) = match exports.values().find(|it| it.bytes.is_none() || it.version == present) {
            Some(shared) => (shared.job, shared.bytes.clone(), shared.version.clone()),
            None => {
                let has_room = room || exports.contains_key(&from);
                let Some(_lease) = cx.lease(loaded.document.memory_bytes()).filter(|_| has_room) else { return };
                let job = cx.clock.stamp();
                cx.start_job(Work::Export { doc: cx.doc, job, document: Box::new(loaded.document.clone()), _lease });
                (job, None, present)
            }
        };
        exports.insert(from, Export { stamp, job, bytes, version, asked: None, sent: 0, used_ms });
        self.send_parts(cx, from, 0);
    }

    pub fn on_exported(&mut self, cx: &mut Context, job: Stamp, bytes: Vec<u8>) {
        let (bytes, mut askers) = (Arc::new(bytes), Vec::new());
        for (peer, export) in self.ongoing().exports.iter_mut().filter(|(_, export)| export.job == job) {
            export.bytes = Some(bytes.clone());
            askers.push(*peer);
        }
        askers.retain(|peer| !cx.links.is_shut_out(*peer, &self.summary, &cx.roster.register));
        askers.into_iter().for_each(|peer| self.send_parts(cx, peer, 0));
    }

    fn send_parts(&mut self, cx: &mut Context, to: PeerId, offset: u64) {
        let exports = &mut self.ongoing().exports;
        let Some(Export { stamp, bytes, version, asked, sent, used_ms, .. }) = exports.get_mut(&to) else { return };
        *used_ms = cx.now.steady_ms;
        let Some(bytes) = bytes else { return };
        let (stamp, total, part_bytes) = (*stamp, bytes.len() as u64, 4 * cx.tuning.slice_bytes);
        if offset >= total {
            exports.remove(&to);
            return;
        }
        // The same question again means that a part was lost, unless parts are still on their way.
        if asked.replace(offset) == Some(offset) && !cx.links.is_underway(to, Subject::Changes(cx.doc)) {
            *sent = offset as usize;
        }
        let until = bytes.len().min(offset as usize + WINDOW_PARTS * part_bytes);
        let start = until.min(*sent);
        *sent += until - start;
        let parts = bytes[start..until].chunks(part_bytes).map(Bytes::new);
        for (offset, part) in (start as u64..).step_by(part_bytes).zip(parts) {
            cx.tell_sealed(to, DocMessage::Part { stamp, offset, total, part }, || version.heads().to_vec());
        }
    }

    /// The question that ends a transfer is sent only once, and one that was lost must not keep others waiting.
    pub fn drop_idle_exports(&mut self, cx: &Context, spared: Option<PeerId>) {
        let exports = &mut self.ongoing().exports;
        exports.retain(|peer, export| Some(*peer) == spared || !cx.has_stalled(*peer, export.used_ms, IDLE_MS));
    }

    pub(super) fn review_answers(&mut self, cx: &Context) {
        let ongoing = self.ongoing();
        ongoing.cursors.retain(|peer, cursor| !cx.has_stalled(*peer, cursor.used_ms, pull::ABANDON_MS));
        ongoing.exports.retain(|peer, export| !cx.has_stalled(*peer, export.used_ms, transfer::ABANDON_MS));
    }
}
