//! diamond-types. It has no hashes and no undo. Deleted text is not stored a second time.

use diamond_types::AgentId;
use diamond_types::list::ListCRDT;
use diamond_types::list::encoding::{ENCODE_FULL, ENCODE_PATCH};

use super::{Engine, Splice, Update};

pub struct Diamond {
    doc: ListCRDT,
    agent: AgentId,
    outbox: Option<Vec<Update>>,
}

impl Diamond {
    fn with(mut doc: ListCRDT, author: u64) -> Self {
        Self { agent: doc.get_or_create_agent_id(&author.to_string()), doc, outbox: None }
    }

    fn catch_up(&mut self) {
        self.doc.branch.merge(&self.doc.oplog, self.doc.oplog.local_version_ref());
    }
}

impl Engine for Diamond {
    type Run = ();

    fn create() -> Self {
        Self::with(ListCRDT::new(), 0)
    }

    fn open(saved: &[u8], author: u64) -> Self {
        Self::with(ListCRDT::load_from(saved).unwrap(), author)
    }

    fn save(&mut self) -> Vec<u8> {
        self.doc.oplog.encode(ENCODE_FULL)
    }

    fn text(&self) -> String {
        self.doc.branch.content().to_string()
    }

    fn edit(&mut self, splice: Splice) {
        let before = self.outbox.is_some().then(|| self.doc.oplog.local_version());
        if splice.delete > 0 {
            self.doc.delete_without_content(self.agent, splice.at..splice.at + splice.delete);
        }
        if !splice.insert.is_empty() {
            self.doc.insert(self.agent, splice.at, splice.insert);
        }
        if let (Some(outbox), Some(before)) = (&mut self.outbox, before) {
            outbox.push(self.doc.oplog.encode_from(ENCODE_PATCH, &before));
        }
    }

    fn share(&mut self) {
        self.outbox = Some(Vec::new());
    }

    fn take_updates(&mut self) -> Vec<Update> {
        self.outbox.as_mut().map(std::mem::take).unwrap_or_default()
    }

    fn receive(&mut self, update: &[u8]) {
        self.doc.oplog.decode_and_add(update).unwrap();
        self.catch_up();
    }

    fn receive_all(&mut self, updates: &[Update]) {
        for update in updates {
            self.doc.oplog.decode_and_add(update).unwrap();
        }
        self.catch_up();
    }
}
