//! A second process on a copy of a server's folder, before it has stepped aside.

use fastrand::Rng;
use retract_api::{ClusterStatus, Draining, Receipt};
use retract_service::access::Kind;
use retract_store::{MemoryDisk, Options};
use retract_sync::Tuning;
use serde_json::{Value, json};

use super::claims::{cut_off, replace_disk};
use super::{TERMS, create, pass, play, play_on, seeds, setup, terms};
use crate::calls::{Client, Request};
use crate::network::SlowLink;
use crate::peer::Setup;
use crate::tasks::Sim;
use crate::world::{MS, SECOND};

fn usual() -> Setup {
    setup(Tuning::default(), Options::default())
}

/// Of the first server, under another name.
pub(super) fn start_twin(sim: &Sim, copy: MemoryDisk) {
    let mut world = sim.world();
    let twin = world.add_peer(&usual(), 0, &[1, 2], |profile| profile.machine = "m0-copy".into());
    (world.peers[twin].disk, world.peers[twin].is_twin) = (copy, true);
    world.start(twin);
}

#[test]
fn a_draining_server_has_not_left_because_a_copy_of_its_folder_runs_under_another_name() {
    play_on(4, usual(), async |sim, ada| {
        for _ in 0..12 {
            terms(ada).await;
        }
        pass(sim, 3).await;
        let admin = Client::new(sim, "operator", Kind::Admin);
        // So that the drain outlasts the change of name.
        sim.world().network.slow.insert(0, SlowLink { delay: 50 * MS, ..SlowLink::default() });
        let drain = Request::post("/v1/cluster/drain", json!({"machine": "m0"}));
        let draining: Draining = admin.require(1, &drain).await.unwrap();
        assert!(!draining.given_up);
        let copy = sim.world().peers[0].disk.durable_copy();
        sim.world().stop(0, false);
        start_twin(sim, copy);
        let mut was_renamed = false;
        loop {
            let status: ClusterStatus = admin.require(1, &Request::get("/v1/cluster")).await.unwrap();
            let is_listed = status.peers.iter().any(|it| it.machine == "m0-copy");
            was_renamed |= is_listed;
            if status.has_left("m0", &draining.ids) {
                assert!(was_renamed && !is_listed, "{status:?}");
                break;
            }
            sim.sleep_until(sim.now() + 10 * MS).await;
        }
    });
}

#[test]
fn a_returning_server_hears_of_a_removal_although_a_twin_that_lacks_it_takes_the_link() {
    for twin_after_ms in 0..8 {
        play(async move |sim, ada| {
            let (doc, _) = create(ada, json!({"title": "Terms", "text": TERMS, "authors": ["eve"]})).await;
            pass(sim, 3).await;
            [1, 2].into_iter().for_each(|peer| sim.world().stop(peer, false));
            let copy = sim.world().peers[0].disk.durable_copy();
            let removal = Request::post_in(doc, "/share", json!({"authors": [], "wait_ms": 300}));
            ada.require::<Receipt>(0, &removal).await.unwrap();
            sim.world().start(1);
            sim.sleep_until(sim.now() + twin_after_ms * MS).await;
            start_twin(sim, copy);
            let eve = Client::new(sim, "eve", Kind::Person);
            let read = eve.ask::<Value>(1, &Request::get_in(doc, ""), Some(5 * SECOND)).await.result;
            assert!(read.is_err(), "p1 lets in eve, with a twin after {twin_after_ms} ms");
        });
    }
}

/// The twin stands in while the original is frozen, so the second server stores the twin's address, and perhaps no other.
#[test]
fn a_starting_server_asks_the_original_although_its_roster_has_the_twins_address() {
    for mut rng in seeds(0..24).map(Rng::with_seed) {
        play(async move |sim, ada| {
            let (doc, _) = create(ada, json!({"title": "Terms", "text": TERMS, "authors": ["eve"]})).await;
            pass(sim, 3).await;
            let copy = sim.world().peers[0].disk.durable_copy();
            let mut perhaps_move = async |peer| {
                sim.world().stop(peer, false);
                rng.bool().then(|| sim.world().set_address(peer, format!("10.9.0.{peer}:1")));
                sim.world().start(peer);
                pass(sim, 4).await;
            };
            perhaps_move(0).await;
            sim.world().set_join(&[1, 2]);
            sim.world().set_paused(0, true);
            start_twin(sim, copy);
            pass(sim, 4).await;
            perhaps_move(3).await;
            rng.bool().then(|| replace_disk(sim, 1));
            pass(sim, 6).await;
            [1, 2].into_iter().for_each(|peer| sim.world().stop(peer, rng.bool()));
            sim.world().set_paused(0, false);
            pass(sim, 5).await;
            let removal = Request::post_in(doc, "/share", json!({"authors": [], "wait_ms": 300}));
            ada.require::<Receipt>(0, &removal).await.unwrap();
            sim.sleep_until(sim.now() + rng.u64(..SECOND)).await;
            sim.world().start(1);
            let eve = Client::new(sim, "eve", Kind::Person);
            let read = eve.ask::<Value>(1, &Request::get_in(doc, ""), Some(5 * SECOND)).await.result;
            assert!(read.is_err(), "p1 lets in eve");
            pass(sim, 5).await;
            ada.require::<Value>(1, &Request::get_in(doc, "")).await;
        });
    }
}

#[test]
fn a_server_that_has_moved_holds_up_a_starting_neighbour_for_one_dial() {
    play(async |sim, ada| {
        let (doc, _) = terms(ada).await;
        for address in ["10.9.0.1:1", "10.9.0.2:1"] {
            sim.world().stop(0, false);
            sim.world().set_address(0, address.into());
            sim.world().start(0);
            pass(sim, 4).await;
        }
        cut_off(sim, &[2], 1);
        sim.world().stop(1, false);
        sim.world().start(1);
        assert!(ada.ask::<Value>(1, &Request::get_in(doc, ""), Some(2 * SECOND)).await.result.is_ok());
    });
}
