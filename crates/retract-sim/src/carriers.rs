//! One key, one change: every change that any peer hands its store is held against all that any has before.

use std::collections::{BTreeMap, BTreeSet};

use retract_sync::{DocId, MIN_REPLICAS};
use retract_text::{Change, ChangeId, Key, KeyName};

use crate::calls::Request;
use crate::world::World;

/// The keys that clients have sent.
#[derive(Default)]
pub(crate) struct Carriers(BTreeMap<(DocId, KeyName), Sent>);

#[derive(Default)]
struct Sent {
    key: String,
    change: Option<ChangeId>,
    logged_by: BTreeSet<usize>,
    may_double: bool,
}

impl World {
    /// A run may be opened twice, and a sweep's reverts have keys of their own.
    pub fn note_key(&mut self, author: &str, request: &Request) {
        let opens_a_run = request.path.split('?').next().is_some_and(|call| call.ends_with("/runs"));
        if let (Some(doc), Some(key), false) = (request.doc, request.body["key"].as_str(), opens_a_run) {
            self.carriers.0.entry((doc, Key::new(author, key, b"").name())).or_default().key = key.to_owned();
        }
    }

    /// For a disk that is put back. That excuses only the keys which have been sent, and whose changes have yet to spread.
    pub fn excuse_open_keys(&mut self) {
        self.carriers.0.values_mut().for_each(|sent| sent.may_double |= sent.logged_by.len() < MIN_REPLICAS);
    }

    pub fn audit_carriers(&mut self, peer: usize, doc: DocId, changes: &[Vec<u8>]) {
        for change in changes.iter().filter_map(|bytes| Change::decode(bytes).ok()) {
            let key = change.label().ok().and_then(|label| label.key);
            let Some(sent) = key.and_then(|key| self.carriers.0.get_mut(&(doc, key.name()))) else { continue };
            sent.logged_by.insert(peer);
            let (first, second) = (*sent.change.get_or_insert(change.id()), change.id());
            if first != second && !sent.may_double {
                let why = format!("p{peer} gives key {} of {doc} the change {second}, beside {first}", sent.key);
                self.fail(why);
            }
        }
    }
}
