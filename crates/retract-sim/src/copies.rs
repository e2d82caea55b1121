//! Documents as a disk would give them after a power loss.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use retract_store::{MemoryDisk, Stored, receive_in_any_order};
use retract_sync::DocId;
use retract_text::{Change, Document};

type Contents = Rc<BTreeMap<DocId, Stored>>;

/// What one peer's disks last gave. A disk is read anew after any sync or damage.
#[derive(Default)]
pub(crate) struct Copies {
    /// With the state of the disk that they were read from.
    bytes: RefCell<(Rc<()>, Contents)>,
    rebuilt: RefCell<BTreeMap<DocId, (Stored, Rc<Document>)>>,
}

pub(crate) fn durable_bytes(disk: &MemoryDisk) -> BTreeMap<DocId, Stored> {
    let mut found = BTreeMap::new();
    // A disk without a log holds nothing.
    let _ = retract_store::for_each_document(&disk.durable_copy(), |key, stored| {
        found.insert(DocId(key), stored);
        Ok(())
    });
    found
}

/// Takes those of the changes whose parents it has or gets, and says whether that was all.
pub(crate) fn take_changes(document: &mut Document, changes: &[Vec<u8>]) -> bool {
    let mut refused = false;
    let changes = changes.iter().filter_map(|bytes| Change::decode(bytes).ok());
    receive_in_any_order(document, changes, |_| refused = true).is_empty() && !refused
}

impl Copies {
    pub fn read(&self, disk: &MemoryDisk, doc: DocId) -> Rc<Document> {
        self.rebuild(doc, self.bytes(disk).get(&doc).unwrap_or(&Stored::default()))
    }

    /// The documents of which the disk has anything.
    pub fn read_all(&self, disk: &MemoryDisk) -> BTreeMap<DocId, Rc<Document>> {
        self.bytes(disk).iter().map(|(&doc, stored)| (doc, self.rebuild(doc, stored))).collect()
    }

    pub fn bytes(&self, disk: &MemoryDisk) -> Contents {
        let (mut last, state) = (self.bytes.borrow_mut(), disk.durable_state());
        if !Rc::ptr_eq(&last.0, &state) {
            *last = (state, durable_bytes(disk).into());
        }
        last.1.clone()
    }

    fn rebuild(&self, doc: DocId, stored: &Stored) -> Rc<Document> {
        let mut copies = self.rebuilt.borrow_mut();
        let is_same = |before: &Stored| (&before.snapshot, &before.changes) == (&stored.snapshot, &stored.changes);
        if let Some((_, document)) = copies.get(&doc).filter(|(before, _)| is_same(before)) {
            return document.clone();
        }
        let (before, mut document) = copies.remove(&doc).unwrap_or_default();
        let added = stored.changes.strip_prefix(&before.changes[..]).filter(|_| stored.snapshot == before.snapshot);
        let is_whole = match added {
            Some(added) => added.is_empty() || take_changes(Rc::make_mut(&mut document), added),
            None => {
                let (rebuilt, problem) = stored.rebuild();
                document = rebuilt.into();
                problem.is_none()
            }
        };
        // A change that waits for its parents would be missed when they come.
        copies.extend(is_whole.then(|| (doc, (stored.clone(), document.clone()))));
        document
    }
}
