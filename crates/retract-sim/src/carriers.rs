//! One key, one change: every change that any peer hands its store is held against all that any has before.

use std::collections::{BTreeMap, BTreeSet};

use retract_sync::{DocId, MIN_REPLICAS, attribute};
use retract_text::{Change, ChangeId, Key, KeyName};

use crate::calls::Request;
use crate::world::World;

/// The keys that clients have sent.
#[derive(Default)]
pub(crate) struct Carriers {
    sent: BTreeMap<(DocId, KeyName), Sent>,
    /// Each document's first lists of holders, by those that they seat.
    first_lists: BTreeMap<DocId, BTreeMap<Vec<String>, ChangeId>>,
}

#[derive(Default)]
struct Sent {
    key: String,
    change: Option<ChangeId>,
    logged_by: BTreeSet<usize>,
    may_double: bool,
}

impl World {
    /// A run may be opened twice. The copies of a revert, an undo or a settlement are judged by their effect.
    pub fn note_key(&mut self, author: &str, request: &Request) {
        let call = request.path.split('?').next().unwrap_or_default();
        let is_copied = call.ends_with("/runs") || call.ends_with("/settle") || call.contains("/reverts");
        if let (Some(doc), Some(key), false) = (request.doc, request.body["key"].as_str(), is_copied) {
            self.carriers.sent.entry((doc, Key::new(author, key, b"").name())).or_default().key = key.to_owned();
        }
    }

    /// For a disk that is put back. That excuses only the keys which have been sent, and whose changes have yet to spread.
    pub fn allow_copies_of_open_keys(&mut self) {
        self.carriers.sent.values_mut().for_each(|sent| sent.may_double |= sent.logged_by.len() < MIN_REPLICAS);
    }

    /// Whether the document was created twice with different holders, and the peer has yet to hear of that.
    fn lacks_a_first_list(&self, peer: usize, doc: DocId) -> bool {
        let lists = self.carriers.first_lists.get(&doc).filter(|lists| lists.len() > 1);
        lists.is_some_and(|lists| !self.peers[peer].durable(doc).holds(&lists.values().map(|it| it.head()).collect()))
    }

    pub fn audit_carriers(&mut self, peer: usize, doc: DocId, changes: &[Vec<u8>]) {
        for change in changes.iter().filter_map(|bytes| Change::decode(bytes).ok()) {
            let Ok(label) = change.label() else { continue };
            let is_seat = |name: &String| name.starts_with(attribute::HOLDER) && name.ends_with("/seated");
            let seats = Vec::from_iter(label.attributes.into_iter().map(|(name, _)| name.to_owned()).filter(is_seat));
            if seats.len() > 1 {
                self.carriers.first_lists.entry(doc).or_default().entry(seats).or_insert(change.id());
            }
            let Some(key) = label.key else { continue };
            let is_apart = self.lacks_a_first_list(peer, doc);
            let Some(sent) = self.carriers.sent.get_mut(&(doc, key.name())) else { continue };
            sent.may_double |= is_apart && sent.change != Some(change.id());
            sent.logged_by.insert(peer);
            let (first, second) = (*sent.change.get_or_insert(change.id()), change.id());
            if first != second && !sent.may_double {
                let why = format!("p{peer} gives key {} of {doc} the change {second}, beside {first}", sent.key);
                self.fail(why);
            }
        }
    }
}
