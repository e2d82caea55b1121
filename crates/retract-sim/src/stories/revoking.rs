//! What a revoked token does on a server that has not heard.

use http::Method;
use retract_api::{DocCreated, EditReply, Places, RunOpened, Why};
use retract_service::access::Kind;
use retract_store::Options;
use retract_sync::{DocId, Tuning};
use serde_json::{Value, json};

use super::claims::cut_off;
use super::{add_machine, pass, play, play_on, setup, terms};
use crate::calls::{Client, Request, name};
use crate::tasks::Sim;
use crate::world::{MS, SECOND};

pub async fn revoke(sim: &Sim, peer: usize, bearer: &Client) {
    let revoke = Request::post("/v1/tokens/revoke", json!({"token": bearer.claims.id}));
    Client::new(sim, "operator", Kind::Admin).require::<Value>(peer, &revoke).await.unwrap();
    pass(sim, 2).await;
}

fn restart(sim: &Sim, peer: usize, skew_ms: i64) {
    sim.world().stop(peer, false);
    sim.world().peers[peer].set_skew(skew_ms);
    sim.world().start(peer);
}

/// A peer that has restarted while it was cut off takes it too.
pub fn post_in(doc: DocId, rest: &str, body: Value) -> Request {
    Request::post_in(doc, rest, body).with_query("stale=true")
}

/// One closed run on the last server.
async fn write(eve: &Client, doc: DocId, find: &str, replace: &str) {
    write_on(2, eve, doc, find, replace).await;
}

pub async fn write_on(peer: usize, eve: &Client, doc: DocId, find: &str, replace: &str) {
    let edit = json!({"edits": [{"find": find, "replace": replace}], "wait_ms": 300});
    let run = eve.require::<EditReply>(peer, &post_in(doc, "/edits", edit)).await.unwrap().run;
    let close = post_in(doc, &format!("/runs/{run}/close"), json!({"wait_ms": 300}));
    eve.require::<Value>(peer, &close).await.unwrap();
}

/// On which the servers agree.
pub async fn marks(ada: &Client, doc: DocId) -> Vec<(Why, String)> {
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
fn a_server_that_returns_with_a_slow_clock_marks_no_earlier_run() {
    // After the longer absence, its clock reads later than the run's date.
    for (is_saved, away_s) in [(true, 3), (true, 70), (false, 3)] {
        play(async move |sim, ada| {
            let ((doc, _), eve) = (terms(ada).await, Client::new(sim, "eve", Kind::Person));
            pass(sim, 1).await;
            cut_off(sim, &[2], i32::from(!is_saved));
            write(&eve, doc, "Pay", "Settle").await;
            pass(sim, 10).await;
            sim.world().stop(2, false);
            revoke(sim, 0, &eve).await;
            pass(sim, away_s).await;
            sim.world().peers[2].set_skew(-60_000);
            cut_off(sim, &[2], -i32::from(!is_saved));
            sim.world().start(2);
            pass(sim, 15).await;
            marks(ada, doc).await;
            pass(sim, 2).await;
            assert_eq!(marks(ada, doc).await, [], "{is_saved} {away_s}");
        });
    }
}

#[test]
fn a_slow_server_that_restarts_with_the_right_time_hides_no_edit_of_an_open_run() {
    play(async |sim, ada| {
        sim.world().peers[2].set_skew(-60_000);
        let ((doc, _), eve) = (terms(ada).await, Client::new(sim, "eve", Kind::Person));
        let open = Request::post_in(doc, "/runs", json!({"label": "Work"}));
        let run = eve.require::<RunOpened>(0, &open).await.unwrap().run;
        let edit = |find, replace| {
            let edit = json!({"run": run, "edits": [{"find": find, "replace": replace}], "wait_ms": 300});
            Request::post_in(doc, "/edits", edit)
        };
        eve.require::<EditReply>(0, &edit("Pay", "Settle")).await.unwrap();
        pass(sim, 1).await;
        cut_off(sim, &[2], 1);
        pass(sim, 3).await;
        revoke(sim, 0, &eve).await;
        eve.require::<EditReply>(2, &edit("days", "years")).await.unwrap();
        pass(sim, 10).await;
        sim.world().stop(2, false);
        sim.world().peers[2].set_skew(0);
        sim.world().start(2);
        cut_off(sim, &[2], -1);
        pass(sim, 15).await;
        assert_eq!(marks(ada, doc).await, [(Why::Unauthorized, "years.".into())]);
    });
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
        assert_eq!(marks(ada, doc).await, [(Why::Unauthorized, "years.".into())]);
    });
}

#[test]
fn a_slow_clock_hides_no_run_that_is_saved_before_its_server_hears() {
    play(async |sim, ada| {
        sim.world().peers[2].set_skew(-60_000);
        let ((doc, _), eve) = (terms(ada).await, Client::new(sim, "eve", Kind::Person));
        cut_off(sim, &[0], 1);
        revoke(sim, 0, &eve).await;
        write(&eve, doc, "days", "years").await;
        pass(sim, 5).await;
        cut_off(sim, &[0], -1);
        pass(sim, 15).await;
        assert_eq!(marks(ada, doc).await, [(Why::Unauthorized, "years.".into())]);
    });
}

#[test]
fn whatever_a_laptops_clock_says_all_that_no_server_held_is_marked() {
    for (skew_ms, restarts) in [(-60_000, false), (-60_000, true), (60_000, false), (60_000, true)] {
        play(async move |sim, ada| {
            let laptop = add_machine(sim, &setup(Tuning::default(), Options::default()), Some("eve"));
            let ((doc, _), eve) = (terms(ada).await, Client::new(sim, "eve", Kind::Person));
            sim.world().peers[laptop].set_skew(if restarts { 0 } else { skew_ms });
            pass(sim, 3).await;
            let pin = Request { method: Method::PUT, ..Request::get(&format!("/v1/pins/{doc}")) };
            eve.require::<Value>(laptop, &pin).await.unwrap();
            write_on(laptop, &eve, doc, ".", ".\nHonest.").await;
            cut_off(sim, &[laptop], 1);
            restarts.then(|| restart(sim, laptop, skew_ms));
            pass(sim, 5).await;
            write_on(laptop, &eve, doc, "Pay", "Settle").await;
            pass(sim, 3).await;
            revoke(sim, 0, &eve).await;
            write_on(laptop, &eve, doc, "days", "years").await;
            cut_off(sim, &[laptop], -1);
            pass(sim, 15).await;
            assert_eq!(
                marks(ada, doc).await,
                [(Why::Unauthorized, "Settle in 30 years.".into())],
                "{skew_ms} {restarts}"
            );
        });
    }
}

#[test]
#[should_panic = "open: K38"]
fn offline_work_from_before_a_revocation_gets_no_mark() {
    play(async move |sim, ada| {
        let laptop = add_machine(sim, &setup(Tuning::default(), Options::default()), Some("eve"));
        let ((doc, _), eve) = (terms(ada).await, Client::new(sim, "eve", Kind::Person));
        pass(sim, 3).await;
        let pin = Request { method: Method::PUT, ..Request::get(&format!("/v1/pins/{doc}")) };
        eve.require::<Value>(laptop, &pin).await.unwrap();
        cut_off(sim, &[laptop], 1);
        pass(sim, 5).await;
        write_on(laptop, &eve, doc, "Pay", "Settle").await;
        pass(sim, 3).await;
        revoke(sim, 0, &eve).await;
        cut_off(sim, &[laptop], -1);
        pass(sim, 15).await;
        assert_eq!(marks(ada, doc).await, [], "open: K38");
    });
}

#[test]
fn a_server_that_starts_with_a_wrong_clock_while_it_is_cut_off_changes_no_mark() {
    for (peer, skew_ms) in [(0, -60_000), (0, 60_000), (2, -60_000), (2, 60_000)] {
        play(async move |sim, ada| {
            let ((doc, _), eve) = (terms(ada).await, Client::new(sim, "eve", Kind::Person));
            cut_off(sim, &[peer], 1);
            restart(sim, peer, skew_ms);
            pass(sim, 5).await;
            write(&eve, doc, "Pay", "Settle").await;
            pass(sim, 3).await;
            revoke(sim, 0, &eve).await;
            write(&eve, doc, "days", "years").await;
            cut_off(sim, &[peer], -1);
            pass(sim, 15).await;
            assert_eq!(marks(ada, doc).await, [(Why::Unauthorized, "years.".into())], "{peer} {skew_ms}");
        });
    }
}

/// Eve edits on the last server in a run that was opened on the first, before and after a revocation on the first. That
/// is cut off with `apart`, and `faults` run before the second edit and after it.
fn assert_that_only_the_later_edit_is_marked(apart: &'static [usize], closes: bool, faults: [fn(&Sim); 2]) {
    play(async move |sim, ada| {
        let ((doc, _), eve) = (terms(ada).await, Client::new(sim, "eve", Kind::Person));
        let open = Request::post_in(doc, "/runs", json!({"label": "Work"}));
        let run = eve.require::<RunOpened>(2, &open).await.unwrap().run;
        let edit = |find, replace| {
            let edit = json!({"run": run, "edits": [{"find": find, "replace": replace}], "wait_ms": 300});
            post_in(doc, "/edits", edit)
        };
        eve.require::<EditReply>(2, &edit("Pay", "Settle")).await.unwrap();
        pass(sim, 3).await;
        cut_off(sim, apart, 1);
        faults[0](sim);
        pass(sim, 5).await;
        revoke(sim, 0, &eve).await;
        eve.require::<EditReply>(2, &edit("days", "years")).await.unwrap();
        if closes {
            let close = post_in(doc, &format!("/runs/{run}/close"), json!({"wait_ms": 300}));
            eve.require::<Value>(2, &close).await.unwrap();
        }
        pass(sim, 5).await;
        faults[1](sim);
        pass(sim, 3).await;
        cut_off(sim, apart, -1);
        pass(sim, 15).await;
        marks(ada, doc).await;
        pass(sim, 2).await;
        assert_eq!(marks(ada, doc).await, [(Why::Unauthorized, "years.".into())]);
    });
}

#[test]
fn a_holder_that_stores_an_edit_while_it_is_slow_and_restarts_clears_no_mark() {
    assert_that_only_the_later_edit_is_marked(&[0], false, [|sim| restart(sim, 1, -60_000), |sim| restart(sim, 1, 0)]);
    let both = |sim: &Sim| [(1, -60_000), (0, 0)].into_iter().for_each(|(peer, skew_ms)| restart(sim, peer, skew_ms));
    assert_that_only_the_later_edit_is_marked(&[0], false, [|sim| restart(sim, 1, -60_000), both]);
}

#[test]
fn a_server_that_is_slow_between_two_restarts_while_it_is_cut_off_hides_no_edit_of_an_open_run() {
    assert_that_only_the_later_edit_is_marked(&[2], false, [|sim| restart(sim, 2, -60_000), |sim| restart(sim, 2, 0)]);
}

#[test]
fn a_run_does_not_escape_by_being_ended_on_a_clock_that_has_fallen_behind() {
    assert_that_only_the_later_edit_is_marked(&[2], true, [|sim| sim.world().peers[2].set_skew(-60_000), |_| {}]);
    assert_that_only_the_later_edit_is_marked(&[2], true, [|sim| restart(sim, 2, -60_000), |_| {}]);
    assert_that_only_the_later_edit_is_marked(&[0], true, [|sim| restart(sim, 2, -60_000), |sim| restart(sim, 2, 0)]);
}

#[test]
fn a_server_that_is_slow_between_two_restarts_while_it_is_cut_off_hides_no_closed_run() {
    play(async |sim, ada| {
        let ((doc, _), eve) = (terms(ada).await, Client::new(sim, "eve", Kind::Person));
        cut_off(sim, &[2], 1);
        restart(sim, 2, -60_000);
        pass(sim, 5).await;
        revoke(sim, 0, &eve).await;
        write(&eve, doc, "days", "years").await;
        restart(sim, 2, 0);
        cut_off(sim, &[2], -1);
        pass(sim, 15).await;
        assert_eq!(marks(ada, doc).await, [(Why::Unauthorized, "years.".into())]);
    });
}

#[test]
fn a_slow_revoker_that_restarts_marks_no_earlier_run() {
    for skew_ms in [-60_000, 0] {
        play(async move |sim, ada| {
            sim.world().peers[0].set_skew(-60_000);
            let ((doc, _), eve) = (terms(ada).await, Client::new(sim, "eve", Kind::Person));
            pass(sim, 3).await;
            cut_off(sim, &[0], 1);
            write(&eve, doc, "Pay", "Settle").await;
            pass(sim, 5).await;
            revoke(sim, 0, &eve).await;
            restart(sim, 0, skew_ms);
            cut_off(sim, &[0], -1);
            pass(sim, 15).await;
            assert_eq!(marks(ada, doc).await, [], "{skew_ms}");
        });
    }
}

/// A revoked token creates a document on a server that has just been cut off, and that may then restart.
fn assert_that_a_new_document_is_marked(restarts: bool) {
    play(async move |sim, ada| {
        let eve = Client::new(sim, "eve", Kind::Person);
        cut_off(sim, &[2], 1);
        // It takes effect at once, and the reply waits for the silent server.
        let (there, bearer) = (sim.clone(), eve.clone());
        assert!(sim.within(100 * MS, async move { revoke(&there, 0, &bearer).await }).await.is_none());
        let create = Request::post("/v1/docs", json!({"title": "Deed", "text": "Void.", "wait_ms": 300}));
        let doc = name::<DocId>(&eve.require::<DocCreated>(2, &create).await.unwrap().id);
        restarts.then(|| restart(sim, 2, 0));
        pass(sim, 5).await;
        cut_off(sim, &[2], -1);
        pass(sim, 15).await;
        assert!(eve.ask::<Value>(2, &Request::get_in(doc, "/places"), None).await.result.is_err());
        assert_eq!(marks(ada, doc).await, [(Why::Created, String::new())]);
    });
}

#[test]
fn a_new_document_is_marked_although_its_peer_has_yet_to_notice_that_it_is_cut_off() {
    assert_that_a_new_document_is_marked(false);
}

#[test]
fn a_new_document_is_marked_if_its_peer_restarts_before_it_hears() {
    assert_that_a_new_document_is_marked(true);
}

#[test]
fn of_a_tokens_new_documents_only_the_later_are_marked_whoever_restarts() {
    for (case, gap_ms) in (0..8).flat_map(|case| [0, 3_000].map(|gap_ms| (case, gap_ms))) {
        play(async move |sim, ada| {
            let eve = Client::new(sim, "eve", Kind::Person);
            let create = async |peer, key: String| {
                let create =
                    Request::post("/v1/docs", json!({"title": "Deed", "text": "Void.", "key": key, "wait_ms": 300}));
                name::<DocId>(&eve.require::<DocCreated>(peer, &create).await.unwrap().id)
            };
            let mut honest = Vec::new();
            for peer in 0..3 {
                honest.push(create(peer, format!("early {peer}")).await);
            }
            cut_off(sim, &[2], 1);
            honest.push(create(2, "apart".into()).await);
            sim.sleep(gap_ms * MS..gap_ms * MS + 1).await;
            revoke(sim, 0, &eve).await;
            pass(sim, 2).await;
            assert_eq!(create(2, "early 2".into()).await, honest[2]);
            let late = create(2, "late".into()).await;
            (0..3).filter(|peer| case >> peer & 1 == 1).for_each(|peer| restart(sim, peer, 0));
            pass(sim, 5).await;
            cut_off(sim, &[2], -1);
            pass(sim, 15).await;
            for doc in honest {
                assert_eq!(marks(ada, doc).await, [], "case {case}");
            }
            assert_eq!(marks(ada, late).await, [(Why::Created, String::new())], "case {case}");
        });
    }
}

#[test]
fn a_new_document_is_not_marked_if_it_came_before_the_revocation_and_the_cut() {
    play(async |sim, ada| {
        let eve = Client::new(sim, "eve", Kind::Person);
        let create = Request::post("/v1/docs", json!({"title": "Deed", "text": "Void."}));
        let doc = name::<DocId>(&eve.require::<DocCreated>(2, &create).await.unwrap().id);
        cut_off(sim, &[2], 1);
        revoke(sim, 0, &eve).await;
        pass(sim, 5).await;
        cut_off(sim, &[2], -1);
        pass(sim, 15).await;
        assert_eq!(marks(ada, doc).await, []);
    });
}

#[test]
fn a_server_that_returns_to_a_large_ring_and_reaches_no_neighbour_asks_the_others_what_is_revoked() {
    let large = setup(Tuning { small_cluster: 2, ..Tuning::default() }, Options::default());
    play_on(14, large, async |sim, _| {
        for witness in 0..13 {
            pass(sim, 15).await;
            let eve = Client::new(sim, &format!("eve{witness}"), Kind::Person);
            sim.world().stop(13, false);
            revoke(sim, witness, &eve).await;
            cut_off(sim, &[witness, 13], 1);
            sim.world().start(13);
            let me = eve.ask::<Value>(13, &Request::get("/v1/me"), Some(5 * SECOND)).await.result;
            assert!(format!("{me:?}").contains("revoked"), "beside p{witness}: {me:?}");
            cut_off(sim, &[witness, 13], -1);
        }
    });
}

#[test]
fn it_does_so_too_if_a_neighbour_answers_that_has_missed_the_revocation() {
    let large = setup(Tuning { small_cluster: 2, ..Tuning::default() }, Options::default());
    play_on(30, large, async |sim, _| {
        pass(sim, 20).await;
        let neighbours = |peer: usize| {
            let world = sim.world();
            Vec::from_iter(
                world.peers[peer].peek(|it| it.servers_in_reach()).unwrap().iter().map(|it| world.owner_of(*it)),
            )
        };
        let (back, eve) = (29, Client::new(sim, "eve", Kind::Person));
        let other = neighbours(back)[0];
        let near = [neighbours(back), neighbours(other)].concat();
        let witness = (0..back).find(|peer| !near.contains(peer)).unwrap();
        // At a start it would dial every server once, and might hear in time by luck.
        sim.world().set_paused(back, true);
        cut_off(sim, &[other], 1);
        pass(sim, 5).await;
        revoke(sim, witness, &eve).await;
        // Until the witness has stopped dialling those that did not confirm.
        pass(sim, 20).await;
        cut_off(sim, &[witness, other, back], 1);
        cut_off(sim, &[other], -1);
        sim.world().set_paused(back, false);
        let me = eve.ask::<Value>(back, &Request::get("/v1/me"), Some(5 * SECOND)).await.result;
        assert!(format!("{me:?}").contains("revoked"), "{me:?}");
    });
}

#[test]
fn a_returning_server_waits_for_neighbours_that_have_linked_and_are_then_too_busy_to_answer() {
    play(async |sim, _| {
        let eve = Client::new(sim, "eve", Kind::Person);
        (1..3).for_each(|peer| sim.world().stop(peer, false));
        sim.world().start(1);
        revoke(sim, 0, &eve).await;
        sim.world().stop(1, false);
        sim.world().start(2);
        while sim.world().peers[2].peek(|node| node.status().links) == Some(0) {
            sim.sleep_until(sim.now() + 20).await;
        }
        sim.world().set_paused(0, true);
        for _ in 0..3 {
            let me = eve.ask::<Value>(2, &Request::get("/v1/me"), Some(2 * SECOND)).await.result;
            assert!(me.is_err(), "a revoked token was honoured");
        }
        sim.world().set_paused(0, false);
        let me = eve.ask::<Value>(2, &Request::get("/v1/me"), Some(5 * SECOND)).await.result;
        assert!(format!("{me:?}").contains("revoked"), "{me:?}");
    });
}
