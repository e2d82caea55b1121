//! Servers that may have saved changes of a document, although its list does not lead to them.
//!
//! Two silent machines may have taken the same keyed create, with homes of their own. Or they were seated by a holder whose
//! disk has been put back since. One alone can have done neither, and a server that is heard tells the homes of all such copies.

use std::collections::BTreeSet;

use super::IN_TOUCH_MS;
use crate::{DocId, Holder, Node, PeerId, Time};

impl Node {
    /// What a reader is told: [`Self::replicas`], and those servers unless two machines are out of touch anyway.
    pub fn replicas_for_readers(&mut self, now: Time, doc: DocId) -> Vec<Holder> {
        let mut holders = self.replicas(now, doc);
        let away = Vec::from_iter(holders.iter().filter(|it| !it.in_touch && !it.pinned).map(|it| it.peer));
        if self.summary(doc).is_some() && self.count_machines(&away) < 2 {
            let mut strangers = self.doubted_strangers(doc);
            strangers.retain(|peer| holders.iter().all(|it| it.peer != *peer));
            holders.extend(strangers.into_iter().map(|peer| Holder { peer, pinned: false, in_touch: false }));
        }
        holders
    }

    /// Whether there are servers whose silence this peer would not notice, and so not name to the document's readers.
    pub fn has_unwatched_servers(&self, doc: DocId) -> bool {
        !self.ring.is_small() && self.docs.get(&doc).is_some_and(|replica| !replica.standing.has_gap)
    }

    /// A large cluster's peer knows only of its neighbours, and of those marked down. With a gap it may rely on no other.
    fn doubted_strangers(&self, doc: DocId) -> Vec<PeerId> {
        let (counts_all, words) = (!self.has_unwatched_servers(doc), &self.knowledge.words);
        let watched = if counts_all { BTreeSet::new() } else { self.neighbours() };
        let heard_ms =
            |peer| words.get(&peer).map(|word| word.as_of_ms).max(self.answer_of(doc, peer).map(|it| it.asked_ms));
        let servers = self.ring.servers().filter(|(peer, is_down)| counts_all || *is_down || watched.contains(peer));
        let is_starting = self.now.steady_ms - self.started_ms < IN_TOUCH_MS;
        let is_meeting = |peer| heard_ms(peer).is_none() && (is_starting || self.links.is_server(peer));
        let is_silent = |&peer: &PeerId| peer != self.me && !self.is_recent(heard_ms(peer)) && !is_meeting(peer);
        let silent = Vec::from_iter(servers.map(|(peer, _)| peer).filter(is_silent));
        if self.count_machines(&silent) > 1 { silent } else { Vec::new() }
    }
}
