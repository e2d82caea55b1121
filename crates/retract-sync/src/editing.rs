//! A client's way to an open document: reading, writing and watching it.

use retract_text::{Change, ChangeId, Document, RunId, Signature, Written};
use serde_bytes::Bytes;

use crate::wire::DocMessage;
use crate::{DocId, Error, Node, Time, Writer};

/// More than the writers who type in one document at the same moment leave.
const MOST_LOOSE_ENDS: usize = 64;

/// Makes a change that has to follow another at once.
pub(crate) type Sequel = fn(&mut Document, &Signature) -> Result<Written, retract_text::Error>;

/// For the document's newest change, on the peer that made it.
pub(crate) fn sequel_of(document: &Document, written: &Written) -> Option<Sequel> {
    written.change.as_ref()?;
    if document.has_outgrown() {
        return Some(Document::release_outgrown);
    }
    // Edits that all name one base would otherwise make the version longer with each.
    let join: Sequel = |document, signature| document.set_attributes(&[], signature, None);
    (document.loose_ends() > MOST_LOOSE_ENDS).then_some(join)
}

impl Node {
    /// `look` must not add changes. It gets the document mutably because a look at the past moves its checkout.
    pub fn read<T>(&mut self, now: Time, doc: DocId, look: impl FnOnce(&mut Document) -> T) -> Result<T, Error> {
        self.enter(now);
        self.work_on(doc, |document| {
            let (before, seen) = (document.operations(), look(document));
            assert_eq!(document.operations(), before, "a read added a change, which nothing would log");
            seen
        })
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
        let written = self.work_on(doc, make)??;
        self.publish(doc, written).ok_or(Error::NotOpen)
    }

    /// Logs and pushes a change that was just made here, and writes what must follow it.
    fn publish(&mut self, doc: DocId, written: Written) -> Option<ChangeId> {
        let sequel = sequel_of(&self.loaded(doc)?.document, &written);
        let id = self.with(doc, |replica, cx| replica.publish(cx, written))?;
        sequel.and_then(|sequel| self.follow_up(doc, id.run, sequel));
        Some(id)
    }

    /// Takes in some changes that a copy of the document has made. If the disk refuses them, none is written.
    pub fn write_together(&mut self, now: Time, doc: DocId, changes: Vec<Change>) -> Result<(), Error> {
        self.enter(now);
        self.check_writable()?;
        changes.into_iter().try_for_each(|change| {
            let written = self.work_on(doc, |document| document.take_over(change, None))??;
            self.publish(doc, written).map(|_| ()).ok_or(Error::NotOpen)
        })
    }

    /// As [`Self::write`], for a change in a run that has begun, perhaps with another token or in an earlier spell of access.
    pub fn write_in_run(
        &mut self,
        now: Time,
        doc: DocId,
        writer: &Writer,
        make: impl FnOnce(&mut Document) -> Result<Written, retract_text::Error>,
    ) -> Result<ChangeId, Error> {
        let (mut is_new, mut begins_stint) = (false, false);
        let id = self.write(now, doc, |document| {
            let written = make(document)?;
            is_new = written.change.is_some();
            begins_stint = is_new && document.needs_handover(written.id, writer.token);
            Ok(written)
        })?;
        if is_new {
            self.mark_stint(now, doc, writer, id, begins_stint);
        }
        Ok(id)
    }

    /// Records who made a new edit, if it `has_new_token`, or is its run's first since its author was let in again.
    pub fn mark_stint(&mut self, now: Time, doc: DocId, writer: &Writer, edit: ChangeId, has_new_token: bool) {
        if has_new_token || self.docs.get_mut(&doc).is_some_and(|it| it.follows_readmission(edit, &writer.author)) {
            let signature = self.sign(now, writer, "");
            self.write_after(doc, |document| document.hand_over(edit, &signature));
        }
    }

    /// Writes a change that builds on all the others, in the name of the run's author.
    #[cold]
    pub(crate) fn follow_up(&mut self, doc: DocId, run: RunId, make: Sequel) -> Option<ChangeId> {
        let Signature { author, kind, token, .. } = self.document(doc).ok()?.signature(run)?.clone();
        let signature = self.sign(self.now, &Writer { author, kind, token }, "");
        self.write_after(doc, |document| make(document, &signature))
    }

    /// Writes a change that belongs with one just written, and so is not refused for a busy disk.
    pub(crate) fn write_after(
        &mut self,
        doc: DocId,
        make: impl FnOnce(&mut Document) -> Result<Written, retract_text::Error>,
    ) -> Option<ChangeId> {
        let written = self.work_on(doc, make).ok()?.ok()?;
        self.with(doc, |replica, cx| replica.publish(cx, written))
    }

    /// Reports an open document's changes until as many calls of `unwatch`. It stays in memory while there is room.
    pub fn watch(&mut self, doc: DocId) -> Result<(), Error> {
        self.document(doc)?;
        self.docs.get_mut(&doc).ok_or(Error::NotOpen)?.watchers += 1;
        self.sickness.clients += 1;
        self.links.tell_each(self.docs[&doc].homes(), doc, DocMessage::Warm);
        Ok(())
    }

    pub fn unwatch(&mut self, doc: DocId) {
        self.sickness.clients = self.sickness.clients.saturating_sub(1);
        let now = self.now;
        if let Some(replica) = self.docs.get_mut(&doc) {
            replica.watchers = replica.watchers.saturating_sub(1);
            replica.loaded_mut().into_iter().for_each(|loaded| loaded.use_now(now));
        }
    }

    /// Passes cursors and the like to the other replicas' watchers, at most once. Nothing is stored.
    pub fn broadcast(&mut self, doc: DocId, bytes: Vec<u8>) {
        if let Some(replica) = self.docs.get(&doc) {
            self.links.tell_each(&replica.others, doc, DocMessage::Presence(Bytes::new(&bytes)));
        }
    }

    pub(crate) fn document(&mut self, doc: DocId) -> Result<&mut Document, Error> {
        let level = self.level();
        let document = self.docs.get_mut(&doc).ok_or(Error::NotOpen)?.document(self.now)?;
        level.govern(document);
        Ok(document)
    }

    pub(crate) fn check_writable(&self) -> Result<(), Error> {
        self.disk.check_writable(&self.tuning)
    }
}
