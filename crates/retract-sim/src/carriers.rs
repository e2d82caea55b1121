//! One key, one change: every change that any peer hands its store is held against all that any has before.

use std::collections::BTreeMap;

use retract_sync::DocId;
use retract_text::{Change, ChangeId, Key, KeyName};

use crate::calls::Request;
use crate::world::World;

/// The keys that clients have sent, each as they spelt it and with its change.
#[derive(Default)]
pub(crate) struct Carriers {
    keys: BTreeMap<(DocId, KeyName), (String, Option<ChangeId>)>,
    /// A disk has gone back on what it had stored, or a story's client on its word.
    pub may_double: bool,
}

impl World {
    /// A run may be opened twice, and a sweep's reverts have keys of their own.
    pub fn note_key(&mut self, author: &str, request: &Request) {
        let call = request.path.split('?').next().unwrap_or_default();
        if let (Some(doc), Some(key)) = (request.doc.filter(|_| !call.ends_with("/runs")), request.body["key"].as_str())
        {
            self.carriers.keys.entry((doc, Key::new(author, key, b"").name())).or_insert((key.to_owned(), None));
        }
    }

    pub fn audit_carriers(&mut self, peer: usize, doc: DocId, changes: &[Vec<u8>]) {
        for change in changes.iter().filter_map(|bytes| Change::decode(bytes).ok()) {
            let key = change.label().ok().and_then(|label| label.key);
            let Some((key, first)) = key.and_then(|key| self.carriers.keys.get_mut(&(doc, key.name()))) else {
                continue;
            };
            let (first, second) = (*first.get_or_insert(change.id()), change.id());
            if first != second && !self.carriers.may_double {
                let why = format!("p{peer} gives key {key} of {doc} the change {second}, beside {first}");
                self.fail(why);
            }
        }
    }
}
