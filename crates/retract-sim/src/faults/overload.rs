//! A machine that is short of processor time, and a crowd of agents who try again at once.

use futures_util::future::{join_all, select};
use retract_api::{Code, Me};
use retract_check::FaultKind;
use retract_service::access::Kind;

use super::Nemesis;
use crate::calls::{Client, Failed, Request};
use crate::world::{MS, SECOND, World};

const FLOOD: usize = 16;

impl World {
    /// Until the process ends. Each round of its loop then takes up to four times as long.
    pub fn set_slice_cost(&mut self, peer: usize, slice_us: u64) {
        self.peers[peer].process.iter().for_each(|process| process.clock.set_slice_cost(slice_us));
    }
}

impl Nemesis {
    /// The peers do not count as ill meanwhile, and other faults may strike them too.
    pub(super) async fn overload(&self, machine: usize) -> FaultKind {
        let peers = self.sim.world().peers_on(machine);
        let slice_us = self.sim.draw(2 * MS..8 * MS);
        self.each(&peers, |world, peer| world.set_slice_cost(peer, slice_us));
        let agents = Vec::from_iter((0..FLOOD).map(|it| Client::new(&self.sim, &format!("crowd{it}"), Kind::Agent)));
        let flood = join_all(agents.iter().map(|agent| pester(agent, peers[0])));
        select(Box::pin(self.last_a_while()), flood).await;
        self.each(&peers, |world, peer| world.set_slice_cost(peer, 0));
        FaultKind::Other
    }
}

async fn pester(agent: &Client, peer: usize) {
    loop {
        match agent.ask::<Me>(peer, &Request::get("/v1/me"), Some(agent.sim.draw(MS..2 * SECOND))).await.result {
            Ok(_) => agent.sim.sleep(MS..20 * MS).await,
            Err(Failed::Refused(error)) if error.code == Code::RateLimited => {
                assert!(error.retry_after_ms.is_some(), "a refusal names no time");
                agent.sim.world().count("requests refused for the load", 1);
            }
            Err(_) => agent.sim.sleep(100 * MS..SECOND).await,
        }
    }
}
