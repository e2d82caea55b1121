//! Loro. Its undo manager lives in the memory of the author's replica, so only that one can take a run back.
//! Nothing subscribes to its events, so it makes no patches.

use loro::{ExportMode, IdSpan, LoroDoc, LoroText, UndoManager, UpdateOptions};

use super::{Engine, Splice, Update};

pub struct Loro {
    doc: LoroDoc,
    text: LoroText,
    undo: Option<UndoManager>,
    outbox: Option<Vec<IdSpan>>,
}

impl Loro {
    fn with(doc: LoroDoc, author: u64) -> Self {
        doc.set_peer_id(author).unwrap();
        Self { text: doc.get_text("text"), doc, undo: None, outbox: None }
    }

    fn commit(&mut self, work: impl FnOnce(&mut Self)) {
        let before = self.outbox.is_some().then(|| self.counter());
        work(self);
        self.doc.commit();
        if let Some(before) = before {
            let span = IdSpan::new(self.doc.peer_id(), before, self.counter());
            self.outbox.get_or_insert_default().push(span);
        }
    }

    fn counter(&self) -> i32 {
        self.doc.oplog_vv().get(&self.doc.peer_id()).copied().unwrap_or(0)
    }

    fn export(&self, span: IdSpan) -> Update {
        self.doc.export(ExportMode::updates_in_range(vec![span])).unwrap()
    }

    fn splice(&self, splice: &Splice) {
        if splice.delete > 0 {
            self.text.delete(splice.at, splice.delete).unwrap();
        }
        if !splice.insert.is_empty() {
            self.text.insert(splice.at, splice.insert).unwrap();
        }
    }
}

impl Engine for Loro {
    type Run = ();

    fn create() -> Self {
        Self::with(LoroDoc::new(), 0)
    }

    fn open(saved: &[u8], author: u64) -> Self {
        Self::with(LoroDoc::from_snapshot(saved).unwrap(), author)
    }

    fn save(&mut self) -> Vec<u8> {
        self.doc.export(ExportMode::Snapshot).unwrap()
    }

    fn size_on_disk(&mut self) -> usize {
        self.save().len().min(self.doc.export(ExportMode::all_updates()).unwrap().len())
    }

    fn text(&self) -> String {
        self.text.to_string()
    }

    fn edit(&mut self, splice: Splice) {
        self.commit(|loro| loro.splice(&splice));
    }

    fn edit_all(&mut self, splices: &[Splice]) {
        self.commit(|loro| splices.iter().for_each(|splice| loro.splice(splice)));
    }

    fn rewrite(&mut self, new: &str) -> Option<()> {
        self.commit(|loro| loro.text.update(new, UpdateOptions { use_refined_diff: false, timeout_ms: None }).unwrap());
        Some(())
    }

    fn share(&mut self) {
        self.outbox = Some(Vec::new());
    }

    fn take_updates(&mut self) -> Vec<Update> {
        let spans = self.outbox.as_mut().map(std::mem::take).unwrap_or_default();
        spans.into_iter().map(|span| self.export(span)).collect()
    }

    fn take_batch(&mut self) -> Vec<Update> {
        let spans = self.outbox.as_mut().map(std::mem::take).unwrap_or_default();
        let all = spans.first().map(|first| IdSpan::new(first.peer, first.counter.start, self.counter()));
        all.into_iter().map(|span| self.export(span)).collect()
    }

    fn receive(&mut self, update: &[u8]) {
        self.doc.import(update).unwrap();
    }

    fn receive_all(&mut self, updates: &[Update]) {
        // A batch checks out another version on its way, which empties the undo stack.
        if self.undo.is_some() {
            return updates.iter().for_each(|update| self.receive(update));
        }
        self.doc.import_batch(updates).unwrap();
    }

    fn begin_tracked_run(&mut self) {
        let manager = self.undo.insert(UndoManager::new(&self.doc));
        manager.set_max_undo_steps(usize::MAX);
        manager.set_merge_interval(i64::MAX);
    }

    fn revert(&mut self, _: &()) -> Option<()> {
        self.undo.as_ref()?;
        self.commit(|loro| {
            let manager = loro.undo.as_mut().unwrap();
            while manager.can_undo() {
                manager.undo().unwrap();
            }
        });
        Some(())
    }

    fn undo_revert(&mut self) {
        self.commit(|loro| while loro.undo.as_mut().unwrap().redo().unwrap() {});
    }
}
