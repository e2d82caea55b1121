//! What a revoked token does on a server that has not heard.

use retract_api::{DocCreated, EditReply, Places, Why};
use retract_service::access::Kind;
use retract_sync::DocId;
use serde_json::{Value, json};

use super::claims::cut_off;
use super::{pass, play, terms};
use crate::calls::{Client, Request, name};
use crate::tasks::Sim;

async fn revoke(sim: &Sim, peer: usize, bearer: &Client) {
    let revoke = Request::post("/v1/tokens/revoke", json!({"token": bearer.claims.id}));
    Client::new(sim, "operator", Kind::Admin).require::<Value>(peer, &revoke).await.unwrap();
    pass(sim, 2).await;
}

/// One closed run on the last server.
async fn write(eve: &Client, doc: DocId, find: &str, replace: &str) {
    let edit = json!({"edits": [{"find": find, "replace": replace}], "wait_ms": 300});
    let run = eve.require::<EditReply>(2, &Request::post_in(doc, "/edits", edit)).await.unwrap().run;
    let close = Request::post_in(doc, &format!("/runs/{run}/close"), json!({"wait_ms": 300}));
    eve.require::<Value>(2, &close).await.unwrap();
}

/// On which the servers agree.
async fn marks(ada: &Client, doc: DocId) -> Vec<(Why, String)> {
    let mut all = Vec::new();
    for peer in 0..3 {
        all.push(ada.require::<Places>(peer, &Request::get_in(doc, "/places")).await.unwrap().check);
    }
    assert!(all.iter().all(|check| *check == all[0]), "{all:?}");
    all.remove(0).into_iter().map(|mark| (mark.why, mark.text)).collect()
}

#[test]
fn a_wrong_clock_hides_no_run_of_a_revoked_token_and_marks_no_earlier_one() {
    for (peer, skew_ms, restarts) in [(2, -60_000, false), (2, -60_000, true), (0, 60_000, false)] {
        play(async move |sim, ada| {
            sim.world().peers[peer].set_skew(skew_ms);
            let ((doc, _), eve) = (terms(ada).await, Client::new(sim, "eve", Kind::Person));
            cut_off(sim, &[2], 1);
            pass(sim, 10).await;
            write(&eve, doc, "Pay", "Settle").await;
            pass(sim, 3).await;
            revoke(sim, 0, &eve).await;
            write(&eve, doc, "days", "years").await;
            if restarts {
                sim.world().stop(2, false);
                sim.world().start(2);
            }
            cut_off(sim, &[2], -1);
            pass(sim, 15).await;
            assert_eq!(marks(ada, doc).await, [(Why::Unauthorized, "years.".into())], "{peer} {restarts}");
        });
    }
}

#[test]
fn what_a_revoked_token_names_shares_and_creates_is_marked_until_each_is_settled() {
    play(async |sim, ada| {
        let ((doc, _), eve) = (terms(ada).await, Client::new(sim, "eve", Kind::Person));
        let create = async || {
            let create = Request::post("/v1/docs", json!({"title": "Deed", "text": "Void.", "wait_ms": 300}));
            name::<DocId>(&eve.require::<DocCreated>(2, &create).await.unwrap().id)
        };
        cut_off(sim, &[2], 1);
        pass(sim, 5).await;
        let earlier = create().await;
        pass(sim, 2).await;
        revoke(sim, 0, &eve).await;
        let later = create().await;
        let share = |authors| ("/share", json!({"authors": authors, "wait_ms": 300}));
        let rename = ("/rename", json!({"title": "Void", "wait_ms": 300}));
        for (call, body) in [rename, share(json!(["ada", "eve"])), share(json!(["ada", "eve", "operator"]))] {
            eve.require::<Value>(2, &Request::post_in(doc, call, body)).await.unwrap();
        }
        cut_off(sim, &[2], -1);
        pass(sim, 15).await;
        assert_eq!(marks(ada, earlier).await, []);
        for (doc, whys) in [(later, &[Why::Created][..]), (doc, &[Why::Renamed, Why::Shared, Why::Shared])] {
            for settled in 0..=whys.len() {
                let left = Vec::from_iter(whys[settled..].iter().map(|why| (*why, String::new())));
                assert_eq!(marks(ada, doc).await, left);
                let places = ada.require::<Places>(0, &Request::get_in(doc, "/places")).await.unwrap();
                let Some(mark) = places.check.first() else { break };
                let settle = Request::post_in(doc, &format!("/places/{}/settle", mark.id), json!({"action": "leave"}));
                ada.require::<Value>(0, &settle).await.unwrap();
                pass(sim, 1).await;
            }
        }
    });
}

#[test]
#[should_panic = "open: known-10"]
fn a_slow_clock_that_is_put_right_before_its_server_hears_hides_no_run() {
    play(async |sim, ada| {
        sim.world().peers[2].set_skew(-60_000);
        let ((doc, _), eve) = (terms(ada).await, Client::new(sim, "eve", Kind::Person));
        cut_off(sim, &[2], 1);
        revoke(sim, 0, &eve).await;
        write(&eve, doc, "days", "years").await;
        sim.world().peers[2].set_skew(0);
        cut_off(sim, &[2], -1);
        pass(sim, 15).await;
        assert_eq!(marks(ada, doc).await, [(Why::Unauthorized, "years.".into())], "open: known-10");
    });
}
