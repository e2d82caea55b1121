//! The cases in which a cluster must wait for its operator to give a member up, although the faults have ended.
//!
//! Whether such a wait has a ground follows from the faults alone. What the peers say only shows whether they do wait.

use std::collections::BTreeSet;

use retract_api::{ClusterStatus, Draining};
use retract_service::access::Kind;
use retract_sync::{Hindrance, Member, Node};
use serde_json::json;

use super::doubt::SETTLING;
use crate::calls::{Client, Failed, Request};
use crate::peer::{Peer, machine_name};
use crate::tasks::Sim;
use crate::world::{SECOND, World};

/// Servers that have been in each other's reach for so long have stored each other's entries.
const MEETING: u64 = 2 * SECOND;

#[derive(Default)]
pub(super) struct Meetings {
    /// The servers of the first three machines have all met.
    have_founders_met: bool,
    /// Twins whose machine has met every server since their end.
    outlived: BTreeSet<usize>,
    /// Twins whose machine has lost data before that.
    bereft: BTreeSet<usize>,
}

impl World {
    pub fn note_meetings(&mut self) {
        let Some(since) = self.now.checked_sub(MEETING) else { return };
        let first = Vec::from_iter(self.evidence.founders.iter().filter(|&&it| self.peers[it].machine < 3));
        let have_met = first.iter().all(|&&one| first.iter().all(|&&other| self.in_reach_since(one, other) <= since));
        self.evidence.meetings.have_founders_met |= have_met;
        let is_outlived = |twin: &Peer| {
            let mut beside = self.peers.iter().enumerate().filter(|(_, it)| it.machine == twin.machine && !it.is_twin);
            twin.stops_us.last().is_some_and(|&at| at <= since) && beside.all(|(it, _)| self.is_calm_since(it, since))
        };
        let outlived = Vec::from_iter(self.twins().filter(|&twin| is_outlived(&self.peers[twin])));
        self.evidence.meetings.outlived.extend(outlived);
    }

    fn twins(&self) -> impl Iterator<Item = usize> {
        (0..self.peers.len()).filter(|&peer| self.peers[peer].is_twin)
    }

    /// A fault is about to destroy data on the machine.
    pub fn note_loss_beside_twins(&mut self, machine: usize) {
        let bereft = Vec::from_iter(self.twins().filter(|&twin| self.peers[twin].machine == machine));
        let Meetings { outlived, bereft: all, .. } = &mut self.evidence.meetings;
        all.extend(bereft.into_iter().filter(|twin| !outlived.contains(twin)));
    }

    /// A twin has put its own place into the member's entry, and the original has lost its disk before it could put that
    /// right. So the new disk has taken another ID, and nobody answers to this one.
    pub fn is_left_by_a_twin(&self, member: &Member) -> bool {
        let is_at = |twin: &Peer| twin.process.is_none() && twin.config.me.address == member.profile.address;
        // A twin gets the damage of the folder that it copies, which the original can find at any later start.
        let is_bereft = |twin| self.evidence.meetings.bereft.contains(&twin) || self.audit.tampered.contains(&twin);
        self.twins().any(|twin| is_at(&self.peers[twin]) && is_bereft(twin))
            && self.peers.iter().all(|peer| peer.is_twin || peer.id() != member.id())
    }
}

/// Tries a plain order first, and says whether that asked for the flag. `None` if it is refused for another reason.
pub(super) async fn give_up(sim: &Sim, by: usize, name: &str) -> Option<(Draining, bool)> {
    let admin = Client::new(sim, "operator", Kind::Admin);
    let order = |flag: bool| Request::post("/v1/cluster/drain", json!({"machine": name, "accept_loss": flag}));
    match admin.ask(by, &order(false), None).await.result {
        Err(Failed::Refused(error)) if error.message.contains("--accept-loss") => {
            sim.world().count("drains that needed `--accept-loss`", 1);
            Some((admin.require(by, &order(true)).await?, true))
        }
        plain => Some((plain.ok()?, false)),
    }
}

async fn end_wait_for(sim: &Sim, by: usize, name: &str, count_of_flags: &'static str) {
    match give_up(sim, by, name).await {
        None => sim.world().fail(format!("p{by} does not give {name} up")),
        Some((_, true)) => sim.world().count(count_of_flags, 1),
        Some(_) => {}
    }
}

/// `status` shows it as a server that is down, which is all that anyone can know. Says whether there was one.
pub(crate) async fn give_up_what_a_twin_left(sim: &Sim) -> bool {
    let find = |world: &World| {
        let by = *world.servers().first()?;
        let left = |node: &Node| Some(node.members().find(|it| world.is_left_by_a_twin(it))?.profile.name.clone());
        Some((by, world.peers[by].peek(left)??))
    };
    let Some((by, name)) = find(&sim.world()) else { return false };
    end_wait_for(sim, by, &name, "drains of what a twin left that needed `--accept-loss`").await;
    true
}

/// A machine has died before the first three had met, and left fewer than two that can let the others in.
pub(crate) async fn give_up_dead_founder(sim: &Sim) {
    let find = |world: &World| {
        let is_new = !world.evidence.meetings.have_founders_met && !world.evidence.has_said_safe;
        let dead = world.audit.dead.filter(|_| is_new)?;
        let is_joining = |peer: &usize| world.peers[*peer].peek(Node::hindrance) == Some(Some(Hindrance::Joining));
        let (joining, known): (Vec<_>, Vec<_>) = world.servers().into_iter().partition(is_joining);
        let machines = BTreeSet::from_iter(known.iter().map(|&peer| world.peers[peer].machine));
        Some((*joining.first().filter(|_| machines.len() < 2)?, dead))
    };
    if find(&sim.world()).is_some() {
        sim.sleep_until(sim.now() + SETTLING).await;
    }
    let Some((by, dead)) = find(&sim.world()) else { return };
    sim.world().audit.is_dead_given_up = true;
    end_wait_for(sim, by, &machine_name(dead), "drains of a dead founder that needed `--accept-loss`").await;
}

/// A plan was open when a second of its document's holders failed. Its voters cannot leave until the dead one is given up.
pub(crate) async fn give_up_for_open_plans(sim: &Sim) {
    let find = |world: &World| {
        let is_held_up = |node: &Node| {
            let is_silent = |it: &retract_sync::Tenure| {
                it.stage == retract_sync::Stage::Lost || world.peers[world.owner_of(it.peer)].process.is_none()
            };
            node.open_plans().any(|doc| node.tenures(doc).into_iter().filter(is_silent).count() >= 2)
        };
        let by = world.servers().into_iter().find(|&peer| world.peers[peer].peek(is_held_up) == Some(true))?;
        Some((by, world.audit.dead.filter(|_| !world.audit.is_dead_given_up)?))
    };
    // The holders may only be finishing it.
    if sim.wait_for(sim.now() + SETTLING, SECOND, |world| find(world).is_none()).await {
        return;
    }
    let Some((by, dead)) = find(&sim.world()) else { return };
    sim.world().count("dead machines given up for an open plan", 1);
    let status = Client::new(sim, "operator", Kind::Admin).require(by, &Request::get("/v1/cluster")).await;
    let is_explained = status.is_some_and(|it: ClusterStatus| it.peers.iter().any(|peer| peer.undecided > 0));
    let may_need_flag = sim.world().may_be_second_loss(dead);
    let given_up = give_up(sim, by, &machine_name(dead)).await;
    let flaw = match &given_up {
        _ if !is_explained => Some("does not say that a plan is open".into()),
        None => Some(format!("does not give m{dead} up")),
        Some((_, has_flag)) => {
            (*has_flag && !may_need_flag).then(|| format!("wants `--accept-loss` for m{dead} alone"))
        }
    };
    let mut world = sim.world();
    world.audit.is_dead_given_up = given_up.is_some_and(|(draining, _)| draining.given_up);
    world.doubts(by, flaw);
}

/// Another holder has lost data, so the dead machine may have the only copy of a saved change. No peer can rule that out.
pub(crate) async fn give_up_after_a_loss(sim: &Sim) {
    let find = |world: &World| {
        let dead = world.audit.dead.filter(|_| !world.audit.is_dead_given_up)?;
        let awaits =
            |node: &Node| world.peers_on(dead).iter().any(|&it| node.awaits_after_a_loss(world.peers[it].id()));
        Some((world.servers().into_iter().find(|&peer| world.peers[peer].peek(awaits) == Some(true))?, dead))
    };
    if sim.wait_for(sim.now() + SETTLING, SECOND, |world| find(world).is_none()).await {
        return;
    }
    let Some((by, dead)) = find(&sim.world()) else { return };
    let has_ground = sim.world().may_be_second_loss(dead);
    sim.world().doubts(by, (!has_ground).then(|| format!("waits for m{dead}, although no other has lost anything")));
    sim.world().audit.is_dead_given_up = true;
    end_wait_for(sim, by, &machine_name(dead), "drains after a loss that needed `--accept-loss`").await;
}
