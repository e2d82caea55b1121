//! Faults that take a partition, a clock or a change of machines to show, each played on its own.

mod accounts;
mod across;
mod all_saved;
mod backups;
mod claims;
mod clocks;
mod copies;
mod dates;
mod effects;
mod floods;
mod forgetful;
mod healing;
mod holders;
mod keys;
mod late_deeds;
mod leaving;
mod links;
mod missing;
mod names;
mod orders;
mod overload;
mod paging;
mod plans;
mod refusals;
mod revoking;
mod service;
mod sickness;
mod steering;
mod steps;
mod sweeps;
mod twins;
mod walks;
mod walls;

use std::ops::Range;

use fastrand::Rng;
use retract_api::{Doc, DocCreated};
use retract_service::access::Kind;
use retract_store::Options;
use retract_sync::{DocId, Tuning};
use serde_json::{Value, json};

use crate::calls::{Client, Request, name};
use crate::network::Network;
use crate::peer::Setup;
use crate::tasks::Sim;
use crate::world::{MS, SECOND, World};

const TERMS: &str = "Pay in 30 days.";

/// Plays a story on three machines, with a client called ada.
fn play(story: impl AsyncFnOnce(&Sim, &Client) + 'static) {
    play_on(3, setup(Tuning::default(), Options::default()), story);
}

/// `STORY_SEEDS=FIRST..END` chooses others than the usual ones.
fn seeds(usual: Range<u64>) -> impl Iterator<Item = u64> {
    let parse = |seeds: String| seeds.split_once("..").map(|(from, to)| from.parse().unwrap()..to.parse().unwrap());
    let seeds = std::env::var("STORY_SEEDS").map_or(usual, |seeds| parse(seeds).expect("a range"));
    seeds.inspect(|seed| println!("seed {seed}"))
}

fn setup(tuning: Tuning, store: Options) -> Setup {
    Setup { tuning, store, disk_latency: 200..MS }
}

fn play_on(machines: usize, setup: Setup, story: impl AsyncFnOnce(&Sim, &Client) + 'static) {
    let world = World::new(Rng::with_seed(1), Network::new(500..MS), std::env::var_os("TRACE").is_some());
    let world = Sim::run(world, 600 * SECOND, async move |sim| {
        (0..machines).for_each(|_| _ = add_machine(&sim, &setup, None));
        pass(&sim, 3).await;
        story(&sim, &Client::new(&sim, "ada", Kind::Person)).await;
    });
    assert_eq!(world.failure, None);
}

/// Starts a server, or the laptop of an owner, whose number is also its machine's.
fn add_machine(sim: &Sim, setup: &Setup, owner: Option<&str>) -> usize {
    let mut world = sim.world();
    let machine = world.machines();
    let peer = world.add_peer(setup, machine, &[0, 1, 2], |profile| profile.owner = owner.map(String::from));
    world.start(peer);
    peer
}

async fn pass(sim: &Sim, seconds: u64) {
    sim.sleep_until(sim.now() + seconds * SECOND).await;
}

async fn create(client: &Client, body: Value) -> (DocId, String) {
    let created: DocCreated = client.require(0, &Request::post("/v1/docs", body)).await.unwrap();
    (name(&created.id), created.version)
}

async fn terms(client: &Client) -> (DocId, String) {
    let created = create(client, json!({"title": "Terms", "text": TERMS})).await;
    assert_eq!(texts(client, created.0).await, [TERMS; 3]);
    created
}

async fn texts(client: &Client, doc: DocId) -> Vec<String> {
    let mut texts = Vec::new();
    for peer in 0..3 {
        texts.push(client.require::<Doc>(peer, &Request::get_in(doc, "")).await.unwrap().text);
    }
    texts
}
