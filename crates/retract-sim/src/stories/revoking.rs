//! What a revoked token does on a server that has not heard.

use retract_api::{EditReply, Places, Why};
use retract_service::access::Kind;
use retract_sync::DocId;
use serde_json::{Value, json};

use super::claims::cut_off;
use super::{pass, play, terms};
use crate::calls::{Client, Request};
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
