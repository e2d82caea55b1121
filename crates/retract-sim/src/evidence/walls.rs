//! The wall that one file's matter gets. A server that is cut off may admit her until it hears. One that has confirmed the wall
//! may not, nor one that has started in reach of a server that knew.

use std::collections::{BTreeMap, BTreeSet};

use retract_api::{DocList, Recorded};
use retract_sync::{DocId, MatterId, Node};

use super::{Exchange, PARTNER};
use crate::world::World;

pub(super) struct Screen {
    matter: MatterId,
    doc: Option<DocId>,
    is_saved: bool,
    /// The servers that a reply did not name as `unconfirmed`, and when.
    confirmed: BTreeMap<usize, u64>,
}

impl Screen {
    fn stands_on(&self, node: &Node) -> bool {
        node.register().matter(self.matter).is_some_and(|matter| matter.walls().next().is_some())
    }
}

impl World {
    /// For a matter that is saved, and again for its document.
    pub fn note_matter(&mut self, matter: MatterId, doc: Option<DocId>) {
        self.evidence.screen = Some(Screen { matter, doc, is_saved: false, confirmed: BTreeMap::new() });
    }

    /// The document behind the wall, once that was called saved.
    pub fn walled_off(&self) -> Option<DocId> {
        self.evidence.screen.as_ref().filter(|screen| screen.is_saved)?.doc
    }

    pub(super) fn has_heard_of_wall(&self, peer: usize) -> bool {
        self.evidence.screen.as_ref().and_then(|screen| self.peers[peer].peek(|node| screen.stands_on(node)))
            == Some(true)
    }

    /// Whether the matter, and its wall if that is saved, are on the disk of a server of another machine.
    pub fn records_outlive(&self, machine: usize) -> bool {
        let Some(screen) = &self.evidence.screen else { return true };
        let has_all = |node: Node| {
            if screen.is_saved { screen.stands_on(&node) } else { node.register().matter(screen.matter).is_some() }
        };
        let mut others = self.peers.iter().filter(|peer| peer.machine != machine && peer.is_lasting_server());
        others.any(|peer| has_all(peer.node_from(&peer.disk)))
    }

    pub(super) fn judge_wall(&mut self, exchange: &Exchange) {
        let Recorded { saved, unconfirmed, .. } = exchange.reply();
        let (confirmed, now) = (self.confirmed(exchange, &unconfirmed), self.now);
        let Some(screen) = &self.evidence.screen else { return };
        let stores = |(peer, disk): &(usize, &_)| screen.stands_on(&self.peers[*peer].node_from(disk));
        // Nobody can know that a medium has spoilt what it synced.
        let found =
            self.disks(exchange.sent_us).filter(stores).map(|it| it.0).chain(self.audit.tampered.iter().copied());
        let found = BTreeSet::from_iter(found.map(|peer| self.peers[peer].machine));
        let is_ignorant = |peer: &&usize| !self.has_heard_of_wall(**peer);
        let flaw = match confirmed.iter().find(is_ignorant) {
            Some(peer) => Some(format!("does not name p{peer}, which has yet to hear of a wall")),
            None => (saved && found.len() < 2).then(|| format!("confirms a wall that is only on {found:?}")),
        };
        self.rule("claims judged: wall", exchange.by, flaw);
        let screen = self.evidence.screen.as_mut().expect("it was just there");
        screen.is_saved |= saved;
        confirmed.into_iter().for_each(|peer| _ = screen.confirmed.entry(peer).or_insert(now));
    }

    pub(super) fn judge_listing(&mut self, exchange: &Exchange) {
        let Exchange { by, client, sent_us, is_by_earlier_process, .. } = *exchange;
        for listed in exchange.reply::<DocList>().docs.iter().filter(|_| !is_by_earlier_process) {
            self.judge_passage(
                by,
                crate::calls::name(&listed.id),
                &client.claims.author,
                sent_us,
                "lists a document to",
            );
        }
    }

    /// `peer` has done something for an author, at a request that was sent no earlier than `sent_us`.
    pub(super) fn judge_passage(&mut self, peer: usize, doc: DocId, author: &str, sent_us: u64, deed: &str) {
        let Some(screen) = self.evidence.screen.as_ref().filter(|it| it.doc == Some(doc) && author == PARTNER) else {
            return;
        };
        let is_intact = !self.has_lost_data(peer) && !self.audit.tampered.contains(&peer);
        let ground = match screen.confirmed.get(&peer) {
            Some(at_us) if *at_us < sent_us && is_intact => Some("it has confirmed that".to_owned()),
            _ => self.witness_of_wall(peer).map(|witness| format!("p{witness} has been in reach since its start")),
        };
        if let Some(ground) = ground {
            self.rule("claims judged: wall", peer, Some(format!("{deed} {author} through a wall, though {ground}")));
        }
    }
}
