//! The tries of one keyed revert, and the names on their receipts.

use futures_util::future::join_all;
use retract_api::RevertList;

use super::keys::{ask, edited, keyed};
use super::{pass, play, terms};
use crate::calls::Request;
use crate::world::MS;

/// Each try is a peer, its delay and its query. All must get one name, and so many changes be made.
fn try_revert(tries: [(usize, u64, &'static str); 2], changes: usize) {
    play(async move |sim, ada| {
        let (doc, _) = terms(ada).await;
        let revert = keyed(doc, "/reverts", "k", serde_json::json!({"run": edited(sim, doc).await.run}));
        sim.world().network.latency = 50 * MS..51 * MS;
        pass(sim, 2).await;
        let send = async |(peer, delay_ms, query)| {
            sim.sleep_until(sim.now() + delay_ms * MS).await;
            ask(ada, peer, &revert, query).await.result.unwrap()
        };
        let receipts = join_all(tries.map(send)).await;
        assert!(receipts.iter().all(|it| it["saved"] == true));
        assert_eq!(receipts[0]["revert"], receipts[1]["revert"]);
        pass(sim, 1).await;
        let RevertList { reverts, .. } = ada.require(2, &Request::get_in(doc, "/reverts")).await.unwrap();
        assert!(reverts.len() <= changes, "open: both copies are listed");
    });
}

#[test]
fn a_resent_revert_finds_a_try_that_is_still_on_its_way() {
    try_revert([(0, 0, ""), (1, 10, "resent=true")], 1);
}

#[test]
fn tries_on_two_peers_at_once_get_one_name() {
    try_revert([(0, 0, ""), (1, 10, "")], 2);
}

#[test]
#[should_panic = "open: both copies are listed"]
fn tries_on_two_peers_at_once_make_one_change() {
    try_revert([(0, 0, ""), (1, 10, "")], 1);
}
