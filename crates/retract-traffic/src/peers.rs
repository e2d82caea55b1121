//! The replicas of a story, and the network between them.

use crate::engine::{ChangeNo, Engine, Peer, Refusal, Request};

/// The peers on which a story is played. The engine's other replicas are for trying things beside it.
pub(crate) const PEERS: usize = 3;
/// The peer on which every revert and undo is made.
pub(crate) const REVIEWER: Peer = 2;
pub(crate) const SECOND_REVIEWER: Peer = 3;
/// It stays empty, so that a copy can give it the story's changes in another order.
pub(crate) const LATECOMER: Peer = 4;

pub(crate) struct Peers {
    pub(crate) engine: Box<dyn Engine>,
    /// The peer that made each change.
    makers: Vec<Peer>,
    delivered: usize,
}

impl Clone for Peers {
    fn clone(&self) -> Self {
        Self { engine: self.engine.copy(), makers: self.makers.clone(), delivered: self.delivered }
    }
}

impl Peers {
    pub(crate) fn new(engine: Box<dyn Engine>) -> Self {
        Self { engine, makers: Vec::new(), delivered: 0 }
    }

    pub(crate) fn make(&mut self, peer: Peer, request: &Request) -> Result<ChangeNo, Refusal> {
        self.engine.make(peer, request)?;
        self.makers.push(peer);
        Ok(self.makers.len() - 1)
    }

    /// How many changes have been made.
    pub(crate) fn made(&self) -> usize {
        self.makers.len()
    }

    pub(crate) fn text(&self, peer: Peer) -> String {
        self.engine.text(peer)
    }

    pub(crate) fn deliver(&mut self) -> Result<(), Refusal> {
        for peer in 0..PEERS {
            // Each takes the others' changes in an order of its own. Those of different peers are concurrent.
            for from in (1..PEERS).map(|next| (peer + next) % PEERS) {
                for change in (self.delivered..self.made()).filter(|&change| self.makers[change] == from) {
                    self.engine.receive(peer, change)?;
                }
            }
        }
        let is_news = std::mem::replace(&mut self.delivered, self.makers.len()) < self.made();
        if is_news { self.engine.reconcile(0..PEERS) } else { Ok(()) }
    }

    /// A copy on which the reviewer has made a request, of which the second reviewer has not heard.
    pub(crate) fn unheard(&self, request: &Request) -> Result<(Self, ChangeNo), Refusal> {
        let mut alone = self.clone();
        alone.engine.mirror(REVIEWER, SECOND_REVIEWER);
        let made = alone.make(REVIEWER, request)?;
        Ok((alone, made))
    }

    /// A copy on which the second reviewer makes a request before hearing of the `first`, and then both hear of both.
    pub(crate) fn racing(&self, first: ChangeNo, request: &Request) -> Result<Self, Refusal> {
        let mut both = self.clone();
        let second = both.make(SECOND_REVIEWER, request)?;
        both.engine.receive(REVIEWER, second)?;
        both.engine.receive(SECOND_REVIEWER, first)?;
        both.engine.reconcile(REVIEWER..SECOND_REVIEWER + 1)?;
        Ok(both)
    }

    /// The engine if the latecomer, who held only the first `seen` changes, asked for this, and the others arrived afterwards.
    pub(crate) fn raced(&self, review: &Request, seen: usize) -> Result<Box<dyn Engine>, Refusal> {
        let mut copy = self.engine.copy();
        for change in 0..self.made() {
            if change == seen {
                copy.make(LATECOMER, review)?;
            }
            copy.receive(LATECOMER, change)?;
        }
        copy.reconcile(LATECOMER..LATECOMER + 1)?;
        Ok(copy)
    }
}
