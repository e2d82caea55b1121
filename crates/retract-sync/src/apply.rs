//! The one path by which a change enters a document: applied, logged, shown to watchers, and pushed if it is new.

use std::collections::BTreeMap;

use retract_store::Request;
use retract_text::{Change, ChangeId, Document, Head, Patches, Received, Written};
use serde_bytes::Bytes;

use crate::wire::{DocMessage, Mark, Urgency};
use crate::{Action, Changed, DocId, Error, Node, PeerId, Time};

/// By then a pull has fetched an orphan's parents, or will fetch the orphan with them.
const ORPHAN_MS: u64 = 10_000;
/// What a waiting change costs besides its own bytes.
const ORPHAN_OVERHEAD_BYTES: usize = 200;

/// A change came live from its origin, which awaits an answer.
#[derive(Clone, Copy)]
pub(crate) struct Pushed {
    pub origin: PeerId,
    pub mark: Mark,
    pub urgency: Urgency,
}

/// A change from elsewhere.
pub(crate) struct Arrival {
    pub change: Change,
    pub push: Option<Pushed>,
}

impl Arrival {
    fn bytes(&self) -> usize {
        self.change.bytes().len() + ORPHAN_OVERHEAD_BYTES
    }
}

/// Changes that wait for a parent, by the one that they were last found to lack.
#[derive(Default)]
pub(crate) struct Orphans {
    waiting: BTreeMap<Head, Vec<Arrival>>,
    bytes: usize,
    since_ms: u64,
}

impl Orphans {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Drops them all once some have been waiting for too long. Returns the bytes freed.
    pub fn expire(&mut self, now_ms: u64) -> usize {
        if now_ms - self.since_ms < ORPHAN_MS { 0 } else { std::mem::take(self).bytes }
    }
}

impl Node {
    /// `look` must not add changes.
    pub fn read<T>(&mut self, now: Time, doc: DocId, look: impl FnOnce(&mut Document) -> T) -> Result<T, Error> {
        self.enter(now);
        Ok(look(self.document(doc)?))
    }

    /// Logs and pushes the one change that `make` adds. For undos, attributes and Ctrl-Z.
    pub fn write(
        &mut self,
        now: Time,
        doc: DocId,
        make: impl FnOnce(&mut Document) -> Result<Written, retract_text::Error>,
    ) -> Result<ChangeId, Error> {
        self.enter(now);
        self.check_writable()?;
        let written = make(self.document(doc)?)?;
        Ok(self.publish(doc, written))
    }

    /// Keeps an open document in memory, and reports its changes, until as many calls of `unwatch`.
    pub fn watch(&mut self, doc: DocId) -> Result<(), Error> {
        self.document(doc)?;
        self.live.entry(doc).and_modify(|live| live.watchers += 1);
        self.links.tell_each(self.docs[&doc].homes(), doc, DocMessage::Warm);
        Ok(())
    }

    pub fn unwatch(&mut self, doc: DocId) {
        if let Some(live) = self.live.get_mut(&doc) {
            live.watchers = live.watchers.saturating_sub(1);
            live.use_now(self.now);
        }
    }

    /// Passes cursors and the like to the other replicas' watchers, at most once. Nothing is stored.
    pub fn broadcast(&mut self, doc: DocId, bytes: Vec<u8>) {
        if let Some(entry) = self.docs.get(&doc) {
            self.links.tell_each(&entry.others, doc, DocMessage::Presence(Bytes::new(&bytes)));
        }
    }

    /// For a client's use.
    pub(crate) fn document(&mut self, doc: DocId) -> Result<&mut Document, Error> {
        let live = self.live.get_mut(&doc).filter(|live| live.document.is_created()).ok_or(Error::NotOpen)?;
        live.use_now(self.now);
        Ok(&mut live.document)
    }

    pub(crate) fn check_writable(&self) -> Result<(), Error> {
        if let Some(reason) = &self.disk.failure {
            return Err(Error::DiskFailed(reason.clone()));
        }
        if self.disk.appended - self.disk.durable > self.tuning.unsynced_bytes as u64 {
            return Err(Error::Busy("its disk is not keeping up"));
        }
        Ok(())
    }

    /// Logs and pushes a change just written here. A retry has neither to do.
    pub(crate) fn publish(&mut self, doc: DocId, written: Written) -> ChangeId {
        let Some(change) = written.change else { return written.id };
        self.counters.changes_written += 1;
        self.record(doc, &change, written.patches, Some(self.me));
        self.push(doc, &change);
        // A retry elsewhere can have built this very change first, and others can have built on it.
        let children = self.take_orphans(doc, written.id.head());
        self.receive(doc, children);
        written.id
    }

    fn push(&mut self, doc: DocId, change: &Change) {
        let usual = if self.saving.is_busy() { Urgency::Usual } else { Urgency::Sole };
        let mark = self.note_unsaved(doc, change.id().head());
        let entry = &self.docs[&doc];
        let confirmers = self.confirmers(entry.homes());
        for peer in &entry.others {
            let urgency = if confirmers.as_ref().is_none_or(|two| two.contains(peer)) { usual } else { Urgency::Spare };
            self.links.tell(*peer, doc, DocMessage::Push { mark, urgency, change: Bytes::new(change.bytes()) });
        }
        if entry.fingerprint == 0 {
            // The document is not in any digest, so nothing else keeps these links up.
            entry.others.clone().into_iter().for_each(|peer| self.want(peer));
        }
    }

    pub(crate) fn on_push(&mut self, doc: DocId, push: Pushed, bytes: &[u8]) {
        let from = push.origin;
        let Ok(change) = Change::decode(bytes) else {
            self.counters.bad_frames += 1;
            return;
        };
        let Some(live) = self.live.get_mut(&doc) else { return };
        live.use_now(self.now);
        let (id, was_empty) = (change.id(), live.document.operations() == 0 && live.salvage.is_none());
        self.receive(doc, [Arrival { change, push: Some(push) }]);
        if !self.holds(doc, &id.into()) {
            self.note_lag(doc, from, id.into(), false);
        } else if was_empty {
            // It is the document's first change, straight from where it was made.
            self.note_new_document(doc, from);
        }
    }

    /// Applies changes from elsewhere, and any orphans that they free. What cannot be taken now is fetched later.
    pub(crate) fn receive(&mut self, doc: DocId, arrivals: impl IntoIterator<Item = Arrival>) {
        let mut arrivals = arrivals.into_iter();
        let mut freed = Vec::new();
        let mut grew = false;
        while let Some(arrival) = freed.pop().or_else(|| arrivals.next()) {
            let (Ok(()), Some(live)) = (self.check_writable(), self.live.get_mut(&doc)) else { break };
            match live.document.receive(&arrival.change) {
                Ok(Received::Applied(patches)) => {
                    grew = true;
                    self.counters.changes_received += 1;
                    self.record(doc, &arrival.change, patches, arrival.push.map(|push| push.origin));
                    freed.extend(self.take_orphans(doc, arrival.change.id().head()));
                }
                Ok(Received::Duplicate) => {}
                Err(retract_text::Error::Missing(parent)) => {
                    self.keep_orphan(doc, parent, arrival);
                    continue;
                }
                Err(_) => {
                    self.counters.bad_frames += 1;
                    continue;
                }
            }
            if let Some(Pushed { origin, mark, urgency }) = arrival.push {
                self.confirm_when_durable(origin, doc, DocMessage::Stored { mark, urgency });
            }
        }
        if grew {
            self.answer_confirms(doc);
            self.wake_waiters(doc);
        }
    }

    fn keep_orphan(&mut self, doc: DocId, parent: Head, arrival: Arrival) {
        let Some(live) = self.live.get_mut(&doc) else { return };
        if self.queued_bytes + arrival.bytes() <= self.tuning.orphan_bytes {
            if live.orphans.bytes == 0 {
                live.orphans.since_ms = self.now.steady_ms;
            }
            self.queued_bytes += arrival.bytes();
            live.orphans.bytes += arrival.bytes();
            live.orphans.waiting.entry(parent).or_default().push(arrival);
        }
    }

    fn take_orphans(&mut self, doc: DocId, parent: Head) -> Vec<Arrival> {
        let Some(live) = self.live.get_mut(&doc) else { return Vec::new() };
        let children = live.orphans.waiting.remove(&parent).unwrap_or_default();
        let bytes: usize = children.iter().map(Arrival::bytes).sum();
        live.orphans.bytes -= bytes;
        self.queued_bytes -= bytes;
        children
    }

    /// Logs a change that the document has just applied. The log thus has parents before children, so a durable
    /// change has durable ancestors. `origin` is the peer where the change was made, if that is known.
    fn record(&mut self, doc: DocId, change: &Change, patches: Patches, origin: Option<PeerId>) {
        let (id, altered) = (change.id(), self.mark());
        let (Some(entry), Some(live)) = (self.docs.get_mut(&doc), self.live.get_mut(&doc)) else { return };
        // A ticket counts the bytes appended so far, which makes the disk's backlog a subtraction.
        self.disk.appended += change.bytes().len() as u64;
        let first = std::mem::replace(&mut entry.appended, self.disk.appended) == 0;
        let append = Request::Append { doc: doc.0, changes: vec![change.bytes().to_vec()], ticket: entry.appended };
        self.actions.push_back(Action::Disk(append));
        entry.altered = altered;
        live.tail_bytes += change.bytes().len();
        (live.summary_is_stored, live.touched_ms) = (false, self.now.steady_ms);
        self.changes.unsummed.insert(doc);

        // Attributes change only in a run's first change, and must take effect before anyone is told of it.
        let (mut moved, partial) = (false, entry.partial);
        if live.activity.note(id.run, origin, self.me, &live.document, self.now) {
            if let Some(signature) = live.document.signature(id.run) {
                entry.summary.note_author(&signature.author, signature.time_ms);
            }
            moved = entry.summary.read_attributes(&live.document);
        }
        let changed = (live.watchers > 0).then(|| Changed { doc, id, patches, version: live.document.version() });
        if moved {
            self.place(doc);
            self.tell_watchers_to_check(doc);
        }
        self.actions.extend(changed.map(Action::Changed));
        if partial && first {
            self.mending.insert(doc);
            self.store_summary(doc);
        }
    }
}
