//! Finding out, now, which homes have this peer's copies on disk.
//!
//! The caller announces its versions and then asks each home for a receipt. The home answers once it has all that it
//! was told of on disk, or after a moment with what it still lacks. So a busy cluster is found safe although no two
//! of its replicas are ever equal, and the cost is one message each way on a link, whatever the number of documents.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};

use crate::contacts::Reach;
use crate::placement::Epoch;
use crate::wire::{Message, Stamp};
use crate::{DocId, Node, PeerId};

/// How long a home works on a receipt before it says what it lacks.
const RECEIPT_MS: u64 = 600;
/// Past this, the oldest go unanswered. A later receipt serves for them too.
const MAX_OWED: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Lack {
    Changes,
    Copy,
}

/// A receipt that the far end has asked for.
struct Owed {
    stamp: Stamp,
    epoch: Epoch,
    since_ms: u64,
    /// All that the caller had is listed or announced by this time.
    told: Option<Stamp>,
    /// It is all here, and is durable with this ticket.
    held: Option<u64>,
}

/// The roll calls on one link.
#[derive(Default)]
pub(crate) struct Calls {
    called: Stamp,
    /// The latest call that was answered, and what the far end lacked.
    receipt: Option<(Stamp, BTreeMap<DocId, Lack>)>,
    owed: VecDeque<Owed>,
}

impl Node {
    // ---- The caller's side ----

    /// Asks for the receipts that are missing for all that this peer held at `after`. Says whether any may still come.
    pub(crate) fn call_roll(&mut self, after: Stamp) -> bool {
        let (after, mut waiting) = (after.max(self.knowledge.epoch_stamp), false);
        let mut homes: Vec<PeerId> = self.digests.peers().collect();
        homes.retain(|peer| self.member(*peer).is_some_and(|member| !member.is_laptop()));
        for peer in homes {
            if self.receipt_since(peer, after).is_some() {
                continue;
            }
            self.want(peer);
            waiting |= self.is_healthy(peer) || self.reach(peer) == Reach::Dialling;
            if self.links.open.get(&peer).is_some_and(|link| link.calls.called < after) {
                self.announce_changes();
                let stamp = self.stamp();
                self.links.open.entry(peer).and_modify(|link| link.calls.called = stamp);
                self.links.send(peer, &Message::RollCall { stamp, epoch: self.ring.epoch() });
            }
        }
        waiting
    }

    /// What the home lacks of all that this peer held at `after`, if it has said.
    pub(crate) fn receipt_since(&self, peer: PeerId, after: Stamp) -> Option<&BTreeMap<DocId, Lack>> {
        let (stamp, lacking) = self.links.open.get(&peer)?.calls.receipt.as_ref()?;
        (*stamp > after.max(self.knowledge.epoch_stamp)).then_some(lacking)
    }

    pub(crate) fn on_receipt(&mut self, from: PeerId, stamp: Stamp, lacking: Vec<(DocId, Lack)>) {
        let is_own = self.clock.has_made(stamp);
        let Some(link) = self.links.open.get_mut(&from).filter(|link| is_own && link.is_server()) else { return };
        if link.calls.receipt.as_ref().is_none_or(|(known, _)| *known < stamp) {
            link.calls.receipt = Some((stamp, lacking.into_iter().collect()));
            self.send_due_statuses();
        }
    }

    // ---- The home's side ----

    pub(crate) fn on_roll_call(&mut self, from: PeerId, stamp: Stamp, epoch: Epoch) {
        let Some(link) = self.links.open.get_mut(&from).filter(|link| link.is_server()) else { return };
        if link.calls.owed.len() == MAX_OWED {
            link.calls.owed.pop_front();
        }
        link.calls.owed.push_back(Owed { stamp, epoch, since_ms: self.now.steady_ms, told: None, held: None });
        if link.comparison.basis().is_none() {
            self.ask_to_compare(from);
        }
        self.give_receipts_to(from);
    }

    pub(crate) fn give_receipts(&mut self) {
        for peer in std::mem::take(&mut self.knowledge.callers) {
            self.give_receipts_to(peer);
        }
    }

    pub(crate) fn give_receipts_to(&mut self, peer: PeerId) {
        let Some(link) = self.links.open.get_mut(&peer) else { return };
        let (mut owed, is_compared) = (std::mem::take(&mut link.calls.owed), link.comparison.basis().is_some());
        owed.retain_mut(|owed| {
            if is_compared && owed.epoch == self.ring.epoch() && owed.told.is_none() {
                owed.told = Some(self.stamp());
            }
            let Some(told) = owed.told else {
                return self.now.steady_ms - owed.since_ms < self.tuning.link_timeout_ms + RECEIPT_MS;
            };
            let lacking = self.lacking(peer, told, owed);
            if lacking.as_ref().is_some_and(Vec::is_empty) {
                self.meet_partner(peer);
            }
            lacking.map(|lacking| self.links.send(peer, &Message::Receipt { stamp: owed.stamp, lacking })).is_none()
        });
        self.knowledge.callers.extend((!owed.is_empty()).then_some(peer));
        self.links.open.entry(peer).and_modify(|link| link.calls.owed = owed);
    }

    /// `None` while it is worth waiting.
    fn lacking(&self, peer: PeerId, told: Stamp, owed: &mut Owed) -> Option<Vec<(DocId, Lack)>> {
        let (mut lacking, mut since_ms) = (BTreeMap::new(), owed.since_ms);
        for (doc, _, due) in self.unmet_dues().filter(|(_, from, due)| *from == peer && due.noted < told) {
            lacking.insert(doc, if self.summary(doc).is_some() { Lack::Changes } else { Lack::Copy });
            since_ms = since_ms.min(due.noted_ms + RECEIPT_MS);
        }
        if lacking.is_empty() && *owed.held.get_or_insert(self.disk.appended) <= self.disk.durable {
            return Some(Vec::new());
        }
        if self.now.steady_ms < since_ms + RECEIPT_MS {
            return None;
        }
        let busy = self.agenda.index.loaded.iter().chain(self.agenda.residency.left_unsynced.keys());
        for doc in busy.filter(|doc| self.docs.get(doc).is_some_and(|it| it.appended > self.disk.durable)) {
            lacking.entry(*doc).or_insert(Lack::Changes);
        }
        Some(lacking.into_iter().collect())
    }
}
