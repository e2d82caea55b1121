//! The two cases in which a cluster must wait for its operator to give a member up, although the faults have ended.

use std::collections::BTreeSet;

use retract_api::Draining;
use retract_service::access::Kind;
use retract_sync::{Hindrance, Node};
use serde_json::json;

use super::doubt::SETTLING;
use crate::calls::{Client, Request};
use crate::peer::machine_name;
use crate::tasks::Sim;
use crate::world::World;

async fn give_up(sim: &Sim, by: usize, name: &str) {
    let order = Request::post("/v1/cluster/drain", json!({"machine": name, "accept_loss": true}));
    Client::new(sim, "operator", Kind::Admin).require::<Draining>(by, &order).await;
}

/// `status` shows it as a server that is down, which is all that anyone can know. Says whether there was one.
pub(crate) async fn give_up_what_a_twin_left(sim: &Sim) -> bool {
    let find = |world: &World| {
        let by = *world.servers().first()?;
        let left = |node: &Node| Some(node.members().find(|it| world.is_left_by_a_twin(it))?.profile.name.clone());
        Some((by, world.peers[by].peek(left)??))
    };
    let Some((by, name)) = find(&sim.world()) else { return false };
    give_up(sim, by, &name).await;
    true
}

/// A machine has died before its cluster was ever Safe, and left fewer than two that can let the others in.
pub(crate) async fn give_up_dead_founder(sim: &Sim) {
    let find = |world: &World| {
        let dead = world.audit.dead.filter(|_| !world.evidence.has_said_safe)?;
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
    give_up(sim, by, &machine_name(dead)).await;
}
