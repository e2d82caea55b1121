//! Former homes: who else may hold a saved change, and the stored proof that nobody does.
//!
//! A change is saved at a peer that takes itself for a home, and that peer keeps it until all the homes of a later ring
//! have it. So whoever can have been a home is in doubt until it has given its word under the present ring. Once all
//! of those have, that ring is *settled* and is stored. Doubt after the next change, or the next start, reaches back
//! no further than it. An empty disk has none, and nor has a folder of the first release.

mod doubts;

use std::collections::BTreeSet;

use retract_store::Request;

use crate::contacts::DIALLED_MS;
use crate::placement::Epoch;
use crate::{Action, DocId, MIN_REPLICAS, Node, PeerId, Ring};

pub(super) const BLOB: &str = "settled";

/// While the ring keeps changing, a word is void as soon as it is given, so nobody is dialled for one.
const CALM_MS: u64 = 300;
/// A large ring settles no sooner than this, by when the roster tells of a server that fell silent before it was made.
const SILENCE_KNOWN_MS: u64 = 4_000;

#[derive(Default)]
pub(crate) struct Settling {
    pub doubts: doubts::Doubts,
    settled: Option<Ring>,
    /// The servers whose word is awaited, and the ring that they were worked out for.
    awaited: Option<(Epoch, BTreeSet<PeerId>)>,
    /// All have given it, and what they had is on this disk once the appends up to this ticket are.
    durable_at: Option<(Epoch, u64)>,
}

impl Settling {
    pub fn recover(stored: Option<&[u8]>) -> Self {
        Self { settled: stored.and_then(Ring::decode), ..Self::default() }
    }

    /// Other servers are silent than were when the awaited ones were worked out.
    pub fn reconsider(&mut self) {
        (self.awaited, self.durable_at) = (None, None);
    }
}

impl Node {
    fn is_settled(&self) -> bool {
        self.knowledge.settling.settled.as_ref().is_some_and(|settled| settled.epoch() == self.ring.epoch())
    }

    /// A server that knows no other machine may have a roster from before they joined.
    pub(crate) fn has_found_its_cluster(&self) -> bool {
        let settled = self.knowledge.settling.settled.as_ref();
        let is_forgotten = |(peer, _)| self.member(peer).is_none();
        let remembers_more = || settled.is_some_and(|settled| settled.servers().any(is_forgotten));
        let has_company = self.ring.has_machine_besides(&self.profile().machine);
        let is_all = || !self.expects_company() && !remembers_more();
        self.is_ready() && (has_company || (is_all() && !self.waits_to_be_dialled()))
    }

    /// It has just started and knows no other machine, but its disk may be from before the others joined.
    pub(crate) fn waits_to_be_dialled(&self) -> bool {
        self.is_ready()
            && self.now.steady_ms - self.started_ms < DIALLED_MS
            && !self.ring.has_machine_besides(&self.profile().machine)
    }

    /// This peer has what all former homes had, but for those that are marked down, which any peer can name.
    pub(crate) fn has_heard_former_homes(&self) -> bool {
        let awaited = self.knowledge.settling.awaited.as_ref().filter(|(epoch, _)| *epoch == self.ring.epoch());
        let has_heard = awaited.is_some_and(|(_, peers)| peers.iter().all(|peer| self.is_down(*peer)));
        self.is_settled() || (has_heard && !self.may_overlook_former_homes(None))
    }

    /// On a large ring that is new, a former home may have neither offered its copy nor been marked as silent yet.
    pub(super) fn may_overlook_former_homes(&self, doc: Option<DocId>) -> bool {
        let (settled, doc) = (self.knowledge.settling.settled.as_ref(), doc.map(|doc| (doc, self.home_count(doc))));
        !self.is_silence_known() && self.ring.may_overlook(settled, self.me, doc)
    }

    fn is_silence_known(&self) -> bool {
        !self.ring.is_large() || self.now.steady_ms - self.knowledge.epoch_ms >= SILENCE_KNOWN_MS
    }

    /// For a document of which this peer is a home. It can include the present homes.
    pub(super) fn former_homes(&self, doc: DocId) -> Vec<PeerId> {
        if self.is_settled() {
            return Vec::new();
        }
        self.ring.homes_since(self.knowledge.settling.settled.as_ref(), self.me, doc, self.home_count(doc))
    }

    /// Whether both had a copy before the present doubt began, so that neither's was made from the other's.
    pub(crate) fn were_homes_together(&self, doc: DocId, peer: PeerId) -> bool {
        let homes = self.knowledge.settling.settled.as_ref().map(|settled| settled.homes(doc, self.home_count(doc)));
        homes.is_some_and(|homes| homes.contains(&self.me) && homes.contains(&peer))
    }

    pub(crate) fn home_count(&self, doc: DocId) -> usize {
        self.summary(doc).map_or(MIN_REPLICAS, |summary| summary.replicas.into())
    }

    /// A server that is back may not have offered its copies yet.
    fn forget_ended_silences(&mut self, awaited: &BTreeSet<PeerId>) {
        let is_silent = |peer: &PeerId| self.roster.get(*peer).is_some_and(|member| member.is_silent());
        self.ring.silent.retain(|peer| awaited.contains(peer) || is_silent(peer));
    }

    pub(super) fn review_settling(&mut self) {
        self.review_doubts();
        // In a large cluster the former homes have to be dialled, which a peer without documents has no use for.
        let has_use = self.ring.is_small() || !self.docs.is_empty();
        let is_calm = self.ring.is_small() || self.now.steady_ms - self.knowledge.epoch_ms >= CALM_MS;
        if self.is_settled() {
            return self.forget_ended_silences(&BTreeSet::new());
        }
        if !has_use || !is_calm || !self.has_found_its_cluster() || self.own_entry().is_laptop() {
            return;
        }
        let (epoch, settling) = (self.ring.epoch(), &mut self.knowledge.settling);
        let mut awaited = match settling.awaited.take() {
            Some((known, awaited)) if known == epoch => awaited,
            _ => self.ring.all_homes_since(settling.settled.as_ref(), self.me),
        };
        let owed: BTreeSet<PeerId> = self.unmet_dues().map(|(_, peer, _)| peer).collect();
        awaited.retain(|peer| owed.contains(peer) || !self.knowledge.has_word_on_this_ring(*peer));
        awaited.iter().for_each(|peer| self.want(*peer));
        self.forget_ended_silences(&awaited);
        let (is_due, settling) = (self.is_silence_known(), &mut self.knowledge.settling);
        if awaited.is_empty() && settling.durable_at.is_none_or(|(known, _)| known != epoch) {
            settling.durable_at = Some((epoch, self.disk.appended));
        }
        settling.awaited = Some((epoch, awaited));
        if is_due && settling.durable_at.is_some_and(|(known, ticket)| known == epoch && ticket <= self.disk.durable) {
            let bytes = self.ring.encode();
            settling.settled = Ring::decode(&bytes);
            self.actions.push_back(Action::Disk(Request::PutBlob { name: BLOB.to_owned(), bytes }));
        }
    }
}
