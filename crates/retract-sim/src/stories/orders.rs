//! An operator's orders.

use retract_api::{ClusterStatus, Draining};
use retract_service::access::Kind;
use retract_store::Options;
use retract_sync::Tuning;
use serde_json::json;

use super::{pass, play_on, setup};
use crate::calls::{Client, Request};
use crate::peer::Setup;
use crate::world::MS;

#[test]
fn an_order_that_was_answered_outlasts_a_power_cut() {
    let slow = Setup { disk_latency: 20 * MS..30 * MS, ..setup(Tuning::default(), Options::default()) };
    play_on(4, slow, async |sim, _| {
        sim.world().stop(3, true);
        pass(sim, 5).await;
        let admin = Client::new(sim, "operator", Kind::Admin);
        let order = Request::post("/v1/cluster/drain", json!({"machine": "m3", "accept_loss": true}));
        assert!(admin.require::<Draining>(0, &order).await.unwrap().given_up);
        (0..3).for_each(|peer| sim.world().stop(peer, true));
        (0..3).for_each(|peer| sim.world().start(peer));
        pass(sim, 5).await;
        let status: ClusterStatus = admin.require(1, &Request::get("/v1/cluster")).await.unwrap();
        assert!(status.peers.iter().all(|it| it.machine != "m3"));
    });
}
