//! The losses that cannot be written into their document: it has lost its import, or no version names what is missing.
//!
//! Every server keeps a notice of each, and the document's homes raise the alarm, so that outlasts the damaged disks. An
//! ended notice stays ended wherever it is merged. Laptops get none, since they learn only of their owner's documents.

use std::collections::{BTreeMap, BTreeSet};

use retract_store::Request;
use retract_text::Document;

use crate::ids::hash_bytes;
use crate::replica::{Replica, Shortfall};
use crate::wire::{Message, Stamp};
use crate::{Action, DocId, MIN_REPLICAS, Node, PeerId};

const BLOB: &str = "alarms";
const FORMAT: u8 = 1;
/// How often servers that have any notices compare them, in case a message was lost.
const COMPARE_MS: u64 = 2_000;

/// By document and a time of the server that gave it. `None` once it has ended.
pub(crate) type Notices = BTreeMap<(DocId, Stamp), Option<Shortfall>>;

#[derive(Default)]
pub(crate) struct Alarms {
    notices: Notices,
    /// Of the notices as they were last stored and passed on.
    digest: u64,
    has_news: bool,
    next_news_ms: u64,
    compared_ms: u64,
    /// A copy here may end a notice of these.
    unchecked: BTreeSet<DocId>,
    /// An admin has accepted the losses that are written in these, which are not in memory yet.
    pub accepted: BTreeSet<DocId>,
}

impl Alarms {
    pub fn recover(blobs: &BTreeMap<String, Vec<u8>>) -> Self {
        let stored = blobs.get(BLOB).and_then(|bytes| postcard::from_bytes(bytes.strip_prefix(&[FORMAT])?).ok());
        let mut alarms = Self::default();
        alarms.merge(stored.unwrap_or_default());
        alarms
    }

    fn merge(&mut self, notices: Notices) {
        for (name, notice) in notices {
            if self.notices.get(&name).is_none_or(|known| known.is_some() && notice.is_none()) {
                self.unchecked.extend(notice.is_some().then_some(name.0));
                self.notices.insert(name, notice);
                self.has_news = true;
            }
        }
    }

    fn standing(&self, doc: DocId) -> impl Iterator<Item = &Shortfall> {
        self.notices.range((doc, 0)..=(doc, Stamp::MAX)).filter_map(|(_, notice)| notice.as_ref())
    }

    pub fn documents(&self) -> impl Iterator<Item = DocId> {
        self.notices.iter().filter(|(_, notice)| notice.is_some()).map(|((doc, _), _)| *doc)
    }

    pub fn raise(&mut self, doc: DocId, now: Stamp, shortfall: Shortfall) {
        if self.standing(doc).all(|known| *known != shortfall) {
            self.merge([((doc, now), Some(shortfall))].into());
        }
    }

    fn end(&mut self, doc: DocId, is_over: impl Fn(&Shortfall) -> bool) {
        for (_, notice) in self.notices.range_mut((doc, 0)..=(doc, Stamp::MAX)) {
            self.has_news |= notice.take_if(|it| is_over(it)).is_some();
        }
    }

    pub fn end_made_good(&mut self, doc: DocId, document: &Document) {
        self.end(doc, |shortfall| shortfall.is_made_good_by(document));
    }

    pub fn accept(&mut self, doc: DocId) {
        self.end(doc, |_| true);
    }
}

impl Node {
    /// A notice stands, and this server is one of those that answer for the document.
    pub(crate) fn has_notice_of_loss(&self, doc: DocId) -> bool {
        self.knowledge.alarms.standing(doc).next().is_some()
            && (self.summary(doc).is_some() || self.ring.homes(doc, MIN_REPLICAS).contains(&self.me))
    }

    /// Stores and passes on what is new, and has the copies here look at it.
    pub(crate) fn review_alarms(&mut self) {
        if self.knowledge.alarms.notices.is_empty() || !self.gossip.joined {
            return;
        }
        for doc in std::mem::take(&mut self.knowledge.alarms.unchecked) {
            self.with(doc, Replica::ensure_loaded);
        }
        let (alarms, now_ms) = (&mut self.knowledge.alarms, self.now.steady_ms);
        // Each piece of news costs as much as all the notices, so the pace slows as they grow.
        let message = if alarms.has_news && now_ms >= alarms.next_news_ms {
            (alarms.has_news, alarms.next_news_ms) = (false, now_ms + alarms.notices.len() as u64);
            let bytes = postcard::to_extend(&alarms.notices, vec![FORMAT]).expect("a vector takes any length");
            alarms.digest = hash_bytes(&bytes);
            self.actions.push_back(Action::Disk(Request::PutBlob { name: BLOB.into(), bytes }));
            Message::Alarms(alarms.notices.clone())
        } else if now_ms - alarms.compared_ms >= COMPARE_MS {
            Message::CompareAlarms { digest: alarms.digest }
        } else {
            return;
        };
        alarms.compared_ms = now_ms;
        self.flood_targets().into_iter().for_each(|peer| self.links.send(peer, &message));
    }

    /// A new disk has them before it has joined.
    pub(crate) fn tell_of_alarms(&mut self, peer: PeerId) {
        if !self.knowledge.alarms.notices.is_empty() && self.links.is_server(peer) {
            self.links.send(peer, &Message::Alarms(self.knowledge.alarms.notices.clone()));
        }
    }

    pub(crate) fn on_compare_alarms(&mut self, from: PeerId, digest: u64) {
        if digest != self.knowledge.alarms.digest && self.links.is_server(from) {
            self.links.send(from, &Message::Alarms(self.knowledge.alarms.notices.clone()));
        }
    }

    /// They are all that the sender has, so it is told of any that it lacks.
    pub(crate) fn on_alarms(&mut self, from: PeerId, notices: Notices) {
        if !self.links.is_server(from) || self.own_entry().is_laptop() {
            return;
        }
        let weight = |notices: &Notices| notices.len() + notices.values().filter(|it| it.is_none()).count();
        let theirs = weight(&notices);
        self.knowledge.alarms.merge(notices);
        if weight(&self.knowledge.alarms.notices) > theirs {
            self.tell_of_alarms(from);
        }
    }
}
