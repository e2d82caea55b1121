//! Revocations, removals and walls. A server that is cut off may honour what it has not heard of. One that has just started
//! must first have learnt what the servers in its reach knew then.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use retract_api::Revoked;
use retract_sync::DocId;
use retract_text::Version;

use super::Exchange;
use crate::calls::Client;
use crate::host::EPOCH_MS;
use crate::peer::Peer;
use crate::tokens;
use crate::world::{SECOND, World};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Bar {
    Token(Rc<str>),
    Author(DocId, String),
    Wall,
}

#[derive(Default)]
pub(super) struct Bars {
    /// Each with whether it was called saved.
    revoked: BTreeMap<Rc<str>, bool>,
    removals: BTreeMap<(DocId, String), Version>,
    /// For each server's latest start, the others that knew of each bar then, and that it had been told of.
    witnesses: BTreeMap<usize, BTreeMap<Bar, Vec<usize>>>,
    /// The changes that some server has taken, of documents that a laptop has written to.
    taken: BTreeSet<Vec<u8>>,
}

fn stores_revocation(node: &retract_sync::Node, token: &str) -> bool {
    let id = tokens::gate().check_signature(token).expect("the token is real").id;
    node.revocations().any(|revocation| revocation.contains(&id))
}

impl World {
    /// A peer has confirmed that `author` is out from `version` on. Nobody lets them in again.
    pub fn note_removal(&mut self, doc: DocId, author: &str, version: Version) {
        self.evidence.access.removals.insert((doc, author.to_owned()), version);
    }

    pub(super) fn judge_revocation(&mut self, exchange: &Exchange) {
        // Only a whole token tells the judge what to watch for.
        let Some(token) = exchange.request.body["token"].as_str().filter(|token| token.contains('.')) else { return };
        let is_saved = exchange.status == 200;
        *self.evidence.access.revoked.entry(token.into()).or_default() |= is_saved;
        if is_saved {
            let stores = |(peer, disk): &(usize, &_)| stores_revocation(&self.peers[*peer].node_from(disk), token);
            let found: BTreeSet<usize> = self.disks(0).filter(stores).map(|it| self.peers[it.0].machine).collect();
            // Nobody can know that a medium has spoilt what it synced.
            let spoilt = self.audit.tampered.iter().map(|&peer| self.peers[peer].machine);
            let is_alone = BTreeSet::from_iter(spoilt.chain(found.iter().copied())).len() < 2;
            let flaw = is_alone.then(|| format!("confirms a revocation that is only on {found:?}"));
            self.rule("claims judged: revoked", exchange.by, flaw);
        }
        let (Revoked { unconfirmed, .. }, bar) = (exchange.reply(), Bar::Token(token.into()));
        let ignorant = self.confirmed(exchange, &unconfirmed).into_iter().find(|peer| !self.knows_of(*peer, &bar));
        let flaw = ignorant.map(|peer| format!("does not name p{peer}, which has yet to hear of a revocation"));
        self.rule("claims judged: revoked", exchange.by, flaw);
    }

    /// The servers of which a reply says that they have stored something, by not naming them.
    pub(super) fn confirmed(&self, exchange: &Exchange, unconfirmed: &[String]) -> Vec<usize> {
        let is_confirmed = |peer: &Peer| {
            // A twin that was taken for the member can have left the name of its own machine in the roster.
            let machine = |node: &retract_sync::Node| {
                node.members().find(|it| it.id() == peer.id()).map(|member| member.profile.machine.clone())
            };
            let Some(machine) = self.peers[exchange.by].peek(machine).flatten() else { return false };
            // A later process may have been given an old disk.
            let is_same = peer.process.as_ref().is_some_and(|process| process.started_us + SECOND < exchange.sent_us);
            let is_twins =
                |twin: &Peer| twin.is_twin && twin.machine == peer.machine && twin.config.me.machine == machine;
            let is_named_as_twin = unconfirmed.contains(&machine) && self.peers.iter().any(is_twins);
            is_same && !unconfirmed.contains(&peer.config.me.machine) && !is_named_as_twin
        };
        let founders = self.evidence.founders.iter().copied().filter(|_| !self.has_twin());
        founders.filter(|peer| is_confirmed(&self.peers[*peer])).collect()
    }

    pub fn saved_revocations(&self) -> impl Iterator<Item = &Rc<str>> {
        self.evidence.access.revoked.iter().filter(|(_, is_saved)| **is_saved).map(|(token, _)| token)
    }

    /// Whether each saved revocation is on the disk of a server of another machine.
    pub fn revocations_outlive(&self, machine: usize) -> bool {
        let others = || self.peers.iter().filter(|peer| peer.machine != machine && peer.is_lasting_server());
        self.saved_revocations().all(|token| others().any(|peer| stores_revocation(&peer.node_from(&peer.disk), token)))
    }

    /// A new cluster has a new key, and owes nothing to the old one's revocations.
    pub fn forget_revocations(&mut self) {
        self.evidence.access.revoked.clear();
    }

    pub fn note_start(&mut self, number: usize) {
        let (started, Bars { revoked, removals, .. }) = (&self.peers[number], &self.evidence.access);
        let is_known = |other: &Peer| {
            let is_listed = |node: &retract_sync::Node| node.members().any(|member| member.id() == other.id());
            let address = &other.config.me.address;
            let has_address = |node: &retract_sync::Node| {
                node.members().any(|it| it.id() == other.id() && it.profile.address == *address)
            };
            let can_dial = started.config.join.contains(address) || started.peek(has_address) == Some(true);
            other.peek(is_listed) == Some(true) && can_dial
        };
        let bars = revoked.keys().cloned().map(Bar::Token);
        let bars = bars.chain(removals.keys().map(|(doc, author)| Bar::Author(*doc, author.clone())));
        let bars = bars.chain(self.evidence.screen.as_ref().map(|_| Bar::Wall));
        let witnesses = bars.filter(|_| !started.is_laptop()).map(|bar| {
            let others = (0..self.peers.len())
                .filter(|&other| self.peers[other].id() != started.id() && self.peers[other].is_lasting_server());
            let others = others.filter(|&other| is_known(&self.peers[other]) && self.knows_of(other, &bar)).collect();
            (bar, others)
        });
        let witnesses = witnesses.collect();
        self.evidence.access.witnesses.insert(number, witnesses);
        self.ring_doorbell(number);
    }

    pub fn ring_doorbell(&self, peer: usize) {
        self.evidence.doorbell.iter().for_each(|doorbell| _ = doorbell.unbounded_send(peer));
    }

    fn knows_of(&self, peer: usize, bar: &Bar) -> bool {
        let Some(process) = &self.peers[peer].process else { return false };
        match bar {
            Bar::Token(token) => process.core.gate().verify(token, EPOCH_MS).is_err(),
            Bar::Wall => self.has_heard_of_wall(peer),
            Bar::Author(doc, author) => {
                let removal = &self.evidence.access.removals[&(*doc, author.clone())];
                !self.audit.tampered.contains(&peer) && self.peers[peer].durable(*doc).holds(removal)
            }
        }
    }

    /// A server that could have told `peer` of the bar at any time since that started.
    fn find_witness(&self, peer: usize, bar: &Bar) -> Option<usize> {
        let started_us = self.peers[peer].process.as_ref()?.started_us;
        let witnesses = self.evidence.access.witnesses.get(&peer)?.get(bar)?;
        let could_tell = |&other: &usize| self.in_reach_since(peer, other) <= started_us && self.knows_of(other, bar);
        witnesses.iter().copied().find(could_tell)
    }

    /// `peer` has served the client.
    pub fn judge_token(&mut self, peer: usize, client: &Client) {
        if let Some(witness) = self.find_witness(peer, &Bar::Token(client.token.clone())) {
            let flaw = format!("lets in a revoked token, though p{witness} has been in reach since its start");
            self.rule("claims judged: token", peer, Some(flaw));
        }
    }

    pub(super) fn witness_of_wall(&self, peer: usize) -> Option<usize> {
        self.find_witness(peer, &Bar::Wall)
    }

    /// `peer` has let the client into a document.
    pub fn judge_admission(&mut self, peer: usize, doc: DocId, client: &Client, sent_us: u64) {
        self.judge_passage(peer, doc, &client.claims.author, sent_us, "lets in");
        self.judge_author(peer, doc, &client.claims.author, "lets in");
    }

    /// `peer` is about to store these changes. The first server to store a laptop's change has it from the laptop.
    pub fn judge_append(&mut self, peer: usize, doc: DocId, changes: &[Vec<u8>]) {
        let mut laptops = self.peers.iter().enumerate().filter(|(_, peer)| peer.is_laptop()).peekable();
        if self.peers[peer].is_laptop() || laptops.peek().is_none() {
            return;
        }
        let taken = &mut self.evidence.access.taken;
        let fresh: Vec<&Vec<u8>> = changes.iter().filter(|change| taken.insert(change.to_vec())).collect();
        let is_source = |(laptop, _): &(usize, _)| {
            let written = self.audit.written.get(&(*laptop, doc));
            written.is_some_and(|written| fresh.iter().any(|change| written.changes.contains(change)))
        };
        if let Some(owner) = laptops.find(is_source).and_then(|(_, laptop)| laptop.config.me.owner.clone()) {
            self.judge_passage(peer, doc, &owner, self.now.saturating_sub(SECOND), "takes changes from the laptop of");
            self.judge_author(peer, doc, &owner, "takes changes from the laptop of");
        }
    }

    fn judge_author(&mut self, peer: usize, doc: DocId, author: &str, deed: &str) {
        if let Some(witness) = self.find_witness(peer, &Bar::Author(doc, author.to_owned())) {
            let flaw =
                format!("{deed} {author}, who is out of {doc}, though p{witness} has been in reach since its start");
            self.rule("claims judged: removed", peer, Some(flaw));
        }
    }
}
