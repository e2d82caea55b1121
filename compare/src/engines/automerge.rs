//! Automerge. It hashes each change, as Retract does, and has no undo.

use automerge::transaction::Transactable;
use automerge::{ActorId, AutoCommit, Change, ObjId, ObjType, ROOT, ReadDoc};

use super::{Engine, Splice, Update};

pub struct Automerge {
    doc: AutoCommit,
    text: ObjId,
    outbox: Option<Vec<Update>>,
}

impl Automerge {
    fn commit(&mut self) {
        if let (Some(_), Some(outbox)) = (self.doc.commit(), &mut self.outbox) {
            outbox.push(self.doc.get_last_local_change().unwrap().raw_bytes().to_vec());
        }
    }
}

fn actor(author: u64) -> ActorId {
    ActorId::from(author.to_be_bytes().as_slice())
}

impl Engine for Automerge {
    type Run = ();

    /// Each import scans the whole document, so 200 rounds would take a quarter of an hour to set up.
    const EXCHANGES: usize = 2;

    fn create() -> Self {
        let mut doc = AutoCommit::new().with_actor(actor(0));
        let text = doc.put_object(ROOT, "text", ObjType::Text).unwrap();
        doc.commit();
        Self { doc, text, outbox: None }
    }

    fn open(saved: &[u8], author: u64) -> Self {
        let doc = AutoCommit::load_unverified_heads(saved).unwrap().with_actor(actor(author));
        let (_, text) = doc.get(ROOT, "text").unwrap().unwrap();
        Self { doc, text, outbox: None }
    }

    fn save(&mut self) -> Vec<u8> {
        self.doc.save()
    }

    fn text(&self) -> String {
        self.doc.text(&self.text).unwrap()
    }

    fn edit(&mut self, splice: Splice) {
        self.edit_all(&[splice]);
    }

    fn edit_all(&mut self, splices: &[Splice]) {
        for splice in splices {
            self.doc.splice_text(&self.text, splice.at, splice.delete as isize, splice.insert).unwrap();
        }
        self.commit();
    }

    fn rewrite(&mut self, new: &str) -> Option<()> {
        self.doc.update_text(&self.text, new).unwrap();
        self.commit();
        Some(())
    }

    fn share(&mut self) {
        self.outbox = Some(Vec::new());
    }

    fn take_updates(&mut self) -> Vec<Update> {
        self.outbox.as_mut().map(std::mem::take).unwrap_or_default()
    }

    fn receive(&mut self, update: &[u8]) {
        self.doc.apply_changes([Change::try_from(update).unwrap()]).unwrap();
    }

    fn receive_all(&mut self, updates: &[Update]) {
        let changes: Vec<_> = updates.iter().map(|update| Change::try_from(update.as_slice()).unwrap()).collect();
        self.doc.apply_changes_batch(changes).unwrap();
    }
}
