//! yrs. Garbage collection is off, or no other replica could restore what a run deleted.
//!
//! It is spared two costs. The IDs that a run wrote and deleted are handed to it, though a real system would have to
//! store and send them. And it makes no patches, since a Yjs editor takes the update itself.

use yrs::undo::{self, StackItem};
use yrs::updates::decoder::Decode;
use yrs::{Doc, GetString, IdSet, ReadTxn, StateVector, Text, TextRef, Transact, UndoManager};

use super::{Engine, Splice, Update, coalesce};

const OWN: &str = "own";

pub struct Yrs {
    undo: Option<UndoManager>,
    doc: Doc,
    text: TextRef,
    outbox: Option<Vec<Update>>,
}

#[derive(Default)]
pub struct Run {
    insertions: IdSet,
    deletions: IdSet,
}

impl Yrs {
    fn new(author: u64) -> Self {
        let client_id = Doc::with_client_id(author + 1).client_id();
        let options =
            yrs::Options { skip_gc: true, cleanup_formatting: false, ..yrs::Options::with_client_id(client_id) };
        let doc = Doc::with_options(options);
        Self { text: doc.get_or_insert_text("text"), doc, undo: None, outbox: None }
    }

    fn undo_manager(&self, init_undo_stack: Vec<StackItem<()>>) -> UndoManager {
        let options = undo::Options { capture_timeout_millis: u64::MAX, init_undo_stack, ..Default::default() };
        let mut manager = UndoManager::with_options(options);
        manager.expand_scope(&self.doc, &self.text);
        manager
    }
}

impl Engine for Yrs {
    type Run = Run;

    fn create() -> Self {
        Self::new(0)
    }

    fn open(saved: &[u8], author: u64) -> Self {
        let mut replica = Self::new(author);
        replica.receive(saved);
        replica
    }

    fn save(&mut self) -> Vec<u8> {
        self.doc.transact().encode_state_as_update_v1(&StateVector::default())
    }

    fn size_on_disk(&mut self) -> usize {
        self.doc.transact().encode_state_as_update_v2(&StateVector::default()).len()
    }

    fn text(&self) -> String {
        self.text.get_string(&self.doc.transact())
    }

    fn edit(&mut self, splice: Splice) {
        let mut txn = self.doc.transact_mut_with(OWN);
        if splice.delete > 0 {
            self.text.remove_range(&mut txn, splice.at as u32, splice.delete as u32);
        }
        self.text.insert(&mut txn, splice.at as u32, splice.insert);
        if let Some(outbox) = &mut self.outbox {
            txn.commit();
            outbox.push(txn.encode_update_v1());
        }
    }

    fn edit_all(&mut self, splices: &[Splice]) {
        coalesce(splices, |splice| self.edit(splice));
    }

    fn share(&mut self) {
        self.outbox = Some(Vec::new());
    }

    fn take_updates(&mut self) -> Vec<Update> {
        self.outbox.as_mut().map(std::mem::take).unwrap_or_default()
    }

    fn receive(&mut self, update: &[u8]) {
        self.doc.transact_mut().apply_update(yrs::Update::decode_v1(update).unwrap()).unwrap();
    }

    fn begin_tracked_run(&mut self) {
        self.undo.insert(self.undo_manager(Vec::new())).include_origin(OWN);
    }

    fn end_tracked_run(&mut self) -> Run {
        let manager = self.undo.as_ref().unwrap();
        let [item] = manager.undo_stack() else { panic!("a run is one undo step") };
        Run { insertions: item.insertions().clone(), deletions: item.deletions().clone() }
    }

    fn revert(&mut self, run: &Run) -> Option<()> {
        if self.undo.is_none() {
            let item = StackItem::new(self.doc.guid(), run.deletions.clone(), run.insertions.clone());
            self.undo = Some(self.undo_manager(vec![item]));
        }
        let (sender, updates) = std::sync::mpsc::channel();
        if self.outbox.is_some() {
            self.doc.observe_update_v1("revert", move |_, event| sender.send(event.update.clone()).unwrap()).unwrap();
        }
        self.undo.as_mut()?.undo_blocking();
        self.doc.unobserve_update_v1("revert").unwrap();
        self.outbox.iter_mut().for_each(|outbox| outbox.extend(updates.try_iter()));
        Some(())
    }

    fn undo_revert(&mut self) {
        self.undo.as_mut().unwrap().redo_blocking();
    }
}
