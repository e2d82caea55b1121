//! Whole Retract clusters in one thread: the real service, node, store and text engine on a simulated clock, network and disk.
//!
//! All chance comes from the seed, so a seed and a commit replay a run exactly. A run has three judges: `audit`
//! looks at the disks while it goes on, `evidence` holds what replies claim against those, and `retract-check` sees
//! only what the clients saw.

mod audit;
mod calls;
mod carriers;
mod clients;
mod copies;
mod errands;
mod evidence;
mod faults;
mod host;
mod live;
mod matter;
mod network;
mod peer;
mod scale;
mod scenario;
#[cfg(test)]
mod stories;
mod tasks;
mod tokens;
mod world;

use std::collections::BTreeMap;
use std::panic::catch_unwind;
use std::rc::Rc;

use fastrand::Rng;
use retract_check::{Hazard, Promise, Status};

use network::Network;
pub use scale::{Scale, measure_scale};
use scenario::Scenario;
use tasks::Sim;
use world::{MS, SECOND, World, trace};

/// Far longer than any run needs, so reaching it means that something hangs.
const TIME_LIMIT: u64 = 300 * SECOND;

/// The same for the bytes between peers.
const TRAFFIC_LIMIT: usize = 256 << 20;

/// A run that passed.
#[derive(Debug, PartialEq, Eq)]
pub struct Passed {
    /// A checksum of every frame and its time.
    pub fingerprint: u32,
    /// How often each kind of thing happened.
    pub counts: BTreeMap<&'static str, u64>,
}

/// Plays one seed. With `tracing` it prints what happens. A panic in the product is a failure like any other.
pub fn run(seed: u64, tracing: bool) -> Result<Passed, String> {
    let before = retract_sync::contained_panics();
    let play = || {
        let played = play(seed, tracing);
        assert_eq!(retract_sync::contained_panics(), before, "a request panicked");
        played
    };
    catch_unwind(play).unwrap_or_else(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        Err(format!("panic: {}", text.unwrap_or_default()))
    })
}

fn play(seed: u64, tracing: bool) -> Result<Passed, String> {
    let mut rng = Rng::with_seed(seed);
    let scenario = Rc::new(Scenario::draw(&mut rng));
    let latency = 100..[500, 5 * MS, 40 * MS][rng.usize(..3)];
    let mut world = World::new(rng, Network::new(latency), tracing);
    world.network.allowance = Some(TRAFFIC_LIMIT);
    let mut world = Sim::run(world, TIME_LIMIT, |sim| scenario.play(sim));
    for process in std::mem::take(&mut world.peers).into_iter().filter_map(|peer| peer.process) {
        process.core.peek(|node| world.count_work(node));
    }
    if let Some(failure) = world.failure {
        return Err(failure);
    }
    let verdict = retract_check::check(&world.record);
    if !verdict.passed() {
        world.record.iter().for_each(|event| trace!(world, "{event:?}"));
        return Err(format!("the checker says:\n{verdict}"));
    }
    for (promise, name) in Promise::ALL.into_iter().zip(PROMISES) {
        world.count(name, u64::from(verdict.status(promise) == Status::Passed));
    }
    world.count("reverts that raced", verdict.occurred(Hazard::Race));
    world.count("reverts of a partly arrived run", verdict.occurred(Hazard::PartialRun));
    world.count("simulated seconds", world.now / SECOND);
    Ok(Passed { fingerprint: world.fingerprint.finalize(), counts: world.counts })
}

const PROMISES: [&str; Promise::ALL.len()] = [
    "seeds that exercised promise 1",
    "seeds that exercised promise 2",
    "seeds that exercised promise 3",
    "seeds that exercised promise 4",
    "seeds that exercised promise 5",
    "seeds that exercised retries",
];
