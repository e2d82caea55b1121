//! A large, healthy cluster: how long it takes to form, and what each peer costs once it is idle.

use std::cell::Cell;
use std::fmt;
use std::rc::Rc;

use fastrand::Rng;
use retract_api::DocCreated;
use retract_service::access::Kind;
use retract_store::Options;
use retract_sync::{Counters, Tuning};
use serde_json::json;

use crate::calls::{Client, Request};
use crate::network::Network;
use crate::peer::Setup;
use crate::tasks::Sim;
use crate::world::{MS, SECOND, World};

const PEERS_PER_MACHINE: usize = 5;
/// 60,000 documents on 5,000 peers.
const DOCUMENTS_PER_PEER: usize = 12;
/// The machines start, evenly spread, within this time.
const START_WINDOW: u64 = 10 * SECOND;
const IDLE: u64 = 20 * SECOND;

/// Traffic counts the frames' own bytes, without TLS or TCP. The simulated peers need no CPU time.
#[derive(Clone, Copy, Debug, Default)]
pub struct Scale {
    /// From the last start until every peer knows every other.
    pub formation_ms: u64,
    pub formation_bytes_per_peer: f64,
    pub mean_links: f64,
    pub most_links: usize,
    pub idle_frames_per_peer_second: f64,
    pub idle_bytes_per_peer_second: f64,
}

impl fmt::Display for Scale {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let kb = self.formation_bytes_per_peer / 1000.0;
        write!(f, "formed {} ms after the last start, with {kb:.0} kB sent by each peer; ", self.formation_ms)?;
        write!(f, "{:.1} links a peer, {} at most; ", self.mean_links, self.most_links)?;
        let (frames, bytes) = (self.idle_frames_per_peer_second, self.idle_bytes_per_peer_second);
        write!(f, "an idle peer sends {frames:.1} frames and {bytes:.0} bytes a second")
    }
}

pub fn measure_scale(machines: usize) -> Result<Scale, String> {
    let world = World::new(Rng::with_seed(machines as u64), Network::new(500..MS), false);
    let scale = Rc::new(Cell::new(Scale::default()));
    let result = scale.clone();
    let world = Sim::run(world, 600 * SECOND, async move |sim| result.set(measure(&sim, machines).await));
    world.failure.map_or(Ok(scale.get()), Err)
}

fn mean(world: &World, of: impl Fn(Counters) -> u64) -> f64 {
    world.peers.iter().filter_map(|peer| peer.peek(|node| of(node.counters()))).sum::<u64>() as f64
        / world.peers.len() as f64
}

async fn measure(sim: &Sim, machines: usize) -> Scale {
    let store = Options { segment_bytes: 16 << 10, ..Options::default() };
    let setup = Setup { tuning: Tuning::default(), store, disk_latency: 200..MS };
    for machine in 0..machines {
        sim.sleep_until(START_WINDOW * machine as u64 / machines as u64).await;
        let mut world = sim.world();
        for _ in 0..PEERS_PER_MACHINE {
            let peer = world.add_peer(&setup, machine, &[0], |_| {});
            world.start(peer);
        }
    }
    let (last_start, peers) = (sim.now(), machines * PEERS_PER_MACHINE);
    sim.wait_for(u64::MAX, 100 * MS, |world| world.is_formed()).await;
    let formation_ms = (sim.now() - last_start) / MS;
    let formation_bytes_per_peer = mean(&sim.world(), |counters| counters.bytes_sent);

    sim.sleep_until(sim.now() + 5 * SECOND).await;
    let creator = Client::new(sim, "creator", Kind::Person);
    for number in 0..peers * DOCUMENTS_PER_PEER {
        sim.spawn(create(sim.clone(), creator.clone(), number));
    }
    // Long enough for the links that the creations opened to close again.
    sim.sleep_until(sim.now() + 70 * SECOND).await;
    let sent = || [|it: Counters| it.frames_sent, |it: Counters| it.bytes_sent].map(|of| mean(&sim.world(), of));
    let before = sent();
    sim.sleep_until(sim.now() + IDLE).await;
    let (after, seconds) = (sent(), (IDLE / SECOND) as f64);
    let world = sim.world();
    let links = || world.peers.iter().filter_map(|peer| Some(peer.process.as_ref()?.links.len()));
    Scale {
        formation_ms,
        formation_bytes_per_peer,
        mean_links: links().sum::<usize>() as f64 / peers as f64,
        most_links: links().max().unwrap_or(0),
        idle_frames_per_peer_second: (after[0] - before[0]) / seconds,
        idle_bytes_per_peer_second: (after[1] - before[1]) / seconds,
    }
}

async fn create(sim: Sim, creator: Client, number: usize) {
    sim.sleep(0..5 * SECOND).await;
    let create =
        Request::post("/v1/docs", json!({"title": number.to_string(), "text": "Terms", "key": number.to_string()}));
    let entry = number % sim.world().peers.len();
    let result = creator.ask::<DocCreated>(entry, &create, None).await.result;
    if !result.as_ref().is_ok_and(|accepted| accepted.saved) {
        sim.world().fail(format!("p{entry} did not save a new document: {result:?}"));
    }
}
