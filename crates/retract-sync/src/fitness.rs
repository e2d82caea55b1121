//! Whether a server should have clients, and which others would serve them better.
//!
//! This is only advice. A client that stays is served as ever, and waits for `catch_up`.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::contacts::Reach;
use crate::replica::Replica;
use crate::wire::Message;
use crate::{DocId, MemberState, Node, PeerId, Time};

const MOST_NAMED: usize = 3;

/// What a peer says of itself with each heartbeat.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Shape {
    pub fitness: Fitness,
    /// Its loop runs late, so a slow round trip says nothing about the link.
    pub is_busy: bool,
}

impl Shape {
    /// Goes without saying, so that an idle link costs no more for it.
    pub const WELL: Self = Self { fitness: Fitness::Fit, is_busy: false };
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Fitness {
    #[default]
    Unsaid,
    Fit,
    /// It has yet to catch up since its start, is sick, or has a [`crate::Hindrance`].
    Unfit,
    Stopping,
}

/// How far this process has come. It never goes back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Phase {
    #[default]
    CatchingUp,
    Serving,
    Stopping,
}

impl Node {
    /// The process is about to end. It works on as before, but the others send it no more clients.
    pub fn begin_stopping(&mut self, now: Time) {
        self.enter(now);
        self.phase = Phase::Stopping;
        Vec::from_iter(self.links.open.keys().copied()).into_iter().for_each(|peer| self.beat(peer));
    }

    /// This server is stopping, draining or out of the cluster.
    pub fn is_leaving(&self) -> bool {
        let own = self.own_entry();
        (self.phase == Phase::Stopping || own.state != MemberState::Active) && !own.is_laptop()
    }

    /// This home has started lately, and would keep a client of the document waiting.
    pub fn is_catching_up_on(&self, doc: DocId) -> bool {
        self.phase == Phase::CatchingUp
            && !self.own_entry().is_laptop()
            && !self.docs.get(&doc).is_some_and(Replica::stays_caught_up)
            && self.placement(doc).iter().any(|home| home.peer == self.me)
    }

    /// The document's other homes that are in reach and say that they are fit, best first.
    pub fn fit_homes(&self, doc: DocId) -> Vec<PeerId> {
        self.fit_among(self.route(doc).peers)
    }

    /// The same among the linked servers of other processes.
    pub fn fit_servers(&self) -> Vec<PeerId> {
        let mut servers = self.servers_of_other_processes();
        servers.sort_by_key(|peer| self.member(*peer).map(|it| it.profile.office != self.profile().office));
        self.fit_among(servers)
    }

    /// It says so, and that it has all that this peer has had for a while.
    pub fn is_fit_and_current(&self, peer: PeerId) -> bool {
        self.is_fit(peer) && !self.links.open[&peer].last_beat.is_behind
    }

    /// Some change that was written here is on this machine alone.
    pub fn is_saving(&self) -> bool {
        self.unsaved().next().is_some()
    }

    /// One for each machine, so that a client which cannot reach the first has others to try.
    fn fit_among(&self, peers: Vec<PeerId>) -> Vec<PeerId> {
        let mut machines = BTreeSet::new();
        let is_first = |peer: &PeerId| self.member(*peer).is_some_and(|it| machines.insert(&it.profile.machine));
        peers.into_iter().filter(|peer| self.is_fit(*peer)).filter(is_first).take(MOST_NAMED).collect()
    }

    fn is_fit(&self, peer: PeerId) -> bool {
        self.fitness_of(peer) == Fitness::Fit && self.is_healthy(peer) && self.url_for_clients(peer).is_some()
    }

    fn fitness_of(&self, peer: PeerId) -> Fitness {
        self.links.open.get(&peer).map_or(Fitness::Unsaid, |link| link.shape.fitness)
    }

    pub(crate) fn says_it_is_unfit(&self, peer: PeerId) -> bool {
        matches!(self.fitness_of(peer), Fitness::Unfit | Fitness::Stopping)
    }

    pub(crate) fn tell_shape(&mut self, peer: PeerId) {
        let shape = Shape { fitness: self.fitness(), is_busy: self.slows_round_trips() };
        if shape != Shape::WELL {
            self.links.send(peer, &Message::Shape(shape));
        }
    }

    fn fitness(&self) -> Fitness {
        match self.phase {
            Phase::Stopping => Fitness::Stopping,
            Phase::Serving if self.hindrance().is_none() && !self.is_sick() => Fitness::Fit,
            Phase::Serving | Phase::CatchingUp => Fitness::Unfit,
        }
    }

    pub(crate) fn review_phase(&mut self) {
        let is_level_with = |peer: PeerId| match self.reach(peer) {
            Reach::InTouch => self.links.is_laptop(peer) || !self.is_healthy(peer) || !self.is_behind(peer),
            Reach::Dialling => false,
            Reach::Unreachable => true,
        };
        if self.phase == Phase::CatchingUp
            && self.hindrance().is_none()
            && self.neighbours().into_iter().all(is_level_with)
        {
            self.phase = Phase::Serving;
        }
    }
}
