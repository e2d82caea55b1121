//! Faults that put an identity in question: a new address, a new credential, and a second process under one name.

use std::collections::BTreeSet;

use retract_api::ClusterStatus;
use retract_check::FaultKind;
use retract_store::MemoryDisk;
use retract_sync::{DocId, Node, PeerId};
use serde_json::Value;

use super::{Fault, Nemesis};
use crate::calls::Request;
use crate::peer::{Peer, machine_name};
use crate::world::{MS, SECOND, World, trace};

/// How long two processes may serve under one identity while all can reach each other.
const DISCOVERY: u64 = 5 * SECOND;

/// What it would keep if it started now. A folder without a roster learns that only from a server.
fn pins(laptop: &Peer) -> Option<BTreeSet<DocId>> {
    let node = laptop.node_from(&laptop.disk);
    let pinned = node.summaries().filter(|(_, summary)| summary.pins.contains(&node.id()));
    (node.members().count() > 1).then(|| pinned.map(|(doc, _)| doc).collect())
}

impl World {
    /// For a stopped laptop. An empty folder would take its ID from the credential.
    pub fn renew_credential(&mut self, laptop: usize) {
        let before = pins(&self.peers[laptop]);
        self.peers[laptop].config.me.id = PeerId(self.rng.u64(..));
        let after = pins(&self.peers[laptop]);
        let flaw = (before != after).then(|| format!("had pinned {before:?}, and with a new credential {after:?}"));
        self.rule("claims judged: identity", laptop, flaw);
    }

    /// For a stopped server. Nothing listens at the old one.
    pub fn set_address(&mut self, peer: usize, address: String) {
        trace!(self, "p{peer} moves to {address}");
        let me = &mut self.peers[peer].config.me;
        self.network.by_address.remove(&me.address);
        self.network.by_address.insert(address.clone(), peer);
        (me.id, me.url, me.address) = (PeerId::derive(&me.machine, &address), format!("https://{address}"), address);
    }

    /// A server's folder that has not joined yet is anybody's.
    fn has_stored_identity(&self, peer: usize) -> bool {
        let stored = self.peers[peer].node_from(&self.peers[peer].disk);
        self.servers().contains(&peer) && stored.members().count() > 1 && stored.id() == self.peers[peer].id()
    }

    fn is_move_known(&self, peer: usize) -> bool {
        let moved = &self.peers[peer];
        let is_present = |other: &&Peer| other.is_lasting_server() && !self.audit.gone.contains(&other.machine);
        self.peers.iter().filter(is_present).all(|other| {
            let node = other.node_from(&other.disk);
            node.member(moved.id()).is_some_and(|member| member.profile.address == moved.config.me.address)
        })
    }

    pub fn has_twin(&self) -> bool {
        self.peers.iter().any(|peer| peer.is_twin && peer.process.is_some())
    }

    pub fn is_calm_since(&self, peer: usize, moment: u64) -> bool {
        let is_present = |other: &&Peer| other.is_lasting_server() && !self.audit.gone.contains(&other.machine);
        let mut others = self.peers.iter().enumerate().filter(|(_, other)| is_present(other));
        others.all(|(other, _)| self.in_reach_since(peer, other) <= moment)
    }
}

impl Nemesis {
    pub(super) async fn renew(&self) -> Option<FaultKind> {
        let is_free = |peer: &Peer| peer.is_laptop() && !self.taken.borrow().contains(&peer.machine);
        let laptop = self.sim.world().peers.iter().position(is_free)?;
        let machine = self.sim.world().peers[laptop].machine;
        self.taken.borrow_mut().insert(machine);
        self.sim.world().stop(laptop, true);
        self.sim.world().renew_credential(laptop);
        self.restart(&[laptop], true).await;
        self.taken.borrow_mut().remove(&machine);
        Some(FaultKind::PowerLoss)
    }

    /// A peer gets a new address. Its disk may be replaced later, and an empty peer may start where it was.
    pub(super) async fn relocate(&self, machine: usize, peers: &[usize]) -> Option<FaultKind> {
        let (peer, address) = (peers[0], format!("10.9.0.{machine}:{}", self.sim.now()));
        (self.may_leave(machine, peers) && self.sim.world().has_stored_identity(peer)).then_some(())?;
        let old = self.sim.world().peers[peer].config.me.address.clone();
        let lane_of = |peer: usize| self.sim.world().peers[peer].config.me.lane();
        let lanes = Vec::from_iter(peers.iter().copied().filter(|&other| other == peer || lane_of(other) > 0));
        lanes.iter().all(|&lane| self.sim.world().has_stored_identity(lane)).then_some(())?;
        self.each(&lanes, |world, lane| {
            let new = match world.peers[lane].config.me.lane() {
                0 => address.clone(),
                number => world.peers[peer].config.me.of_lane(number).address,
            };
            world.stop(lane, false);
            world.set_address(lane, new);
        });
        self.restart(&lanes, false).await;
        // A disk that is replaced before anyone has heard of the move leaves nothing to know the peer by.
        let are_known = |world: &mut World| lanes.iter().all(|&lane| world.is_move_known(lane));
        let is_known = self.sim.wait_for(self.scenario.faults_until, 200 * MS, are_known).await;
        // To a server that has not heard of the move, it would be a new disk for the old peer, and so a twin.
        let has_old_roster = self.scenario.faults.contains(&Fault::OldDisk) || self.sim.world().has_twin();
        if is_known && !has_old_roster && self.sim.chance(0.5) {
            let heir = self.add_beside(peer);
            self.sim.world().set_address(heir, old);
            self.sim.world().start(heir);
        }
        Some(FaultKind::Kill)
    }

    /// With the same settings, but for its name and address.
    fn add_beside(&self, peer: usize) -> usize {
        let mut world = self.sim.world();
        let Peer { config, machine, skew_ms, .. } = &world.peers[peer];
        let (office, join, machine, skew_ms) = (config.me.office.clone(), config.join.clone(), *machine, *skew_ms);
        let new = world.add_peer(&self.scenario.setup, machine, &[], |profile| profile.office = office.clone());
        world.peers[new].config.release = world.peers[peer].config.release.clone();
        (world.peers[new].config.join, world.peers[new].skew_ms) = (join, skew_ms);
        new
    }

    /// A copy of a server's folder runs at another address, and is then thrown away. The judges take the two for one
    /// machine, so that they can never count as two copies.
    pub(super) async fn twin(&self, machine: usize, peers: &[usize]) -> Option<FaultKind> {
        let original = peers[0];
        // What the twin confirms is lost with it, like a write to a spoilt medium.
        let has_twin = self.sim.world().has_twin();
        let is_allowed = !has_twin && self.rotting.get().is_none_or(|rotting| rotting == machine);
        (is_allowed && self.sim.world().has_stored_identity(original)).then_some(())?;
        let (twin, began_us) = (self.add_beside(original), self.sim.now());
        self.each(&[twin], |world, twin| {
            (world.peers[twin].disk, world.peers[twin].is_twin) = (world.peers[original].disk.durable_copy(), true);
            if world.audit.tampered.contains(&original) {
                world.audit.tampered.insert(twin);
            }
            if peers.len() == 1 && world.chance(0.5) {
                world.peers[twin].config.me.machine = format!("{}-copy", machine_name(machine));
            }
            trace!(world, "p{twin} is a twin of p{original}");
            world.start(twin);
        });
        let until = self.scenario.faults_until.min(began_us + self.sim.draw(0..2 * DISCOVERY));
        self.sim.sleep_until(until).await;
        self.check_twins([original, twin], began_us).await;
        let mut world = self.sim.world();
        world.note_destruction(machine);
        world.stop(twin, true);
        world.peers[twin].disk = MemoryDisk::default();
        // If a clock made the original seem the later one, the operator sees it named, and starts it again.
        if world.peers[original].peek(Node::is_twin) == Some(true) {
            world.stop(original, false);
            world.start(original);
        }
        Some(FaultKind::OldDisk)
    }

    async fn check_twins(&self, pair: [usize; 2], began_us: u64) {
        let Some(since) = self.sim.now().checked_sub(DISCOVERY).filter(|&since| since > began_us) else { return };
        let (admin, status) = (self.admin(), Request::get("/v1/cluster"));
        let is_asked = admin.ask::<Value>(pair[1], &Request::get("/v1/me"), Some(SECOND)).await.result.is_ok();
        let (serving, stopped) = if is_asked { (pair[1], pair[0]) } else { (pair[0], pair[1]) };
        let refused = admin.ask::<Value>(stopped, &Request::get("/v1/me"), Some(SECOND)).await.result.is_err();
        let named = admin.ask::<ClusterStatus>(serving, &status, Some(3 * SECOND)).await.result;
        let mut world = self.sim.world();
        let is_in_order = serving == pair[0] || self.scenario.faults.contains(&Fault::ClockJump);
        let flaw = match named {
            _ if !refused || !is_in_order => Some(format!("still serves beside the earlier p{}", pair[0])),
            Ok(status) if !status.safe && !status.twins.is_empty() => None,
            other => Some(format!("is not named by the status of p{serving}: {other:?}")),
        };
        if pair.iter().all(|&peer| world.is_calm_since(peer, since)) {
            world.rule("claims judged: identity", pair[1], flaw);
        }
    }
}
