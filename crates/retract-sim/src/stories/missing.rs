//! Members that only an operator can give up.

use retract_api::{ClusterStatus, DocCreated};
use retract_service::access::Kind;
use retract_store::{MemoryDisk, Options};
use retract_sync::{DocId, Tuning};
use serde_json::json;

use super::claims::cut_off;
use super::twins::start_twin;
use super::{TERMS, add_machine, pass, play, play_on, setup, terms, texts};
use crate::calls::{Client, Request};
use crate::evidence::{await_copies, expect_certainty, give_up_dead_founder, give_up_what_a_twin_left};
use crate::peer::Setup;

fn usual() -> Setup {
    setup(Tuning::default(), Options::default())
}

/// The cluster last saw that member on the twin's machine, so the new disk cannot know that it replaces it.
#[test]
fn a_new_disk_beside_what_a_twin_left_is_a_new_server_and_ends_with_every_document() {
    play(async |sim, ada| {
        let mut docs = Vec::new();
        for _ in 0..12 {
            docs.push(terms(ada).await.0);
        }
        assert!(!give_up_what_a_twin_left(sim).await);
        sim.world().stop(0, true);
        let copy = sim.world().peers[0].disk.durable_copy();
        start_twin(sim, copy);
        pass(sim, 3).await;
        assert!(sim.world().may_destroy(0));
        sim.world().stop(3, true);
        [0, 3].into_iter().for_each(|peer| sim.world().peers[peer].disk = MemoryDisk::default());
        sim.world().start(0);
        pass(sim, 5).await;

        let admin = Client::new(sim, "operator", Kind::Admin);
        let status: ClusterStatus = admin.require(0, &Request::get("/v1/cluster")).await.unwrap();
        assert!(!status.safe && status.peers.iter().any(|it| it.machine == "m0-copy" && !it.up));
        let (its_own, others): (Vec<&DocId>, Vec<_>) =
            docs.iter().partition(|doc| sim.world().replicas(**doc).contains(&0));
        assert!(!others.is_empty() && its_own.iter().all(|doc| sim.world().peers[0].durable(**doc).is_created()));

        assert!(give_up_what_a_twin_left(sim).await);
        await_copies(sim).await;
        expect_certainty(sim).await;
        for doc in docs {
            assert!(sim.world().peers[0].durable(doc).is_created());
            assert_eq!(texts(ada, doc).await, [TERMS; 3]);
        }
    });
}

#[test]
fn servers_that_one_of_the_first_two_machines_never_let_in_save_once_that_is_given_up() {
    play_on(2, usual(), async |sim, ada| {
        cut_off(sim, &[1], 1);
        (0..2).for_each(|_| _ = add_machine(sim, &usual(), None));
        pass(sim, 1).await;
        sim.world().destroy_for_good(1);
        sim.world().audit.dead = Some(1);
        pass(sim, 5).await;
        let create = Request::post("/v1/docs", json!({"title": "Terms", "text": TERMS, "wait_ms": 2_000}));
        assert!(!ada.require::<DocCreated>(0, &create).await.unwrap().saved);
        give_up_dead_founder(sim).await;
        pass(sim, 2).await;
        assert!(ada.require::<DocCreated>(0, &create).await.unwrap().saved);
    });
}
