//! One key has one effect or its copies are marked, and no single fault stops a keyed write.

use fastrand::Rng;
use futures_util::future::join_all;
use retract_api::{CommentList, Doc, Places, RevertReply};
use retract_service::access::Kind;
use retract_sync::DocId;
use serde_json::{Value, json};

use super::claims::{cut_off, replace_disk};
use super::holders::with_grace;
use super::keys::{EDITED, ask, edited, keyed, open_plans, quote, restart};
use super::{TERMS, add_machine, create, pass, play, play_on, seeds, terms, texts};
use crate::calls::{Client, Request};
use crate::network::SlowLink;
use crate::tasks::Sim;
use crate::world::{MS, SECOND};

async fn post(client: &Client, peer: usize, doc: DocId, rest: &str, mut body: Value) -> Value {
    body["wait_ms"] = 100.into();
    client.require(peer, &Request::post_in(doc, rest, body)).await.unwrap()
}

async fn undo(client: &Client, peer: usize, doc: DocId, step: &Value) -> Value {
    post(client, peer, doc, &format!("/reverts/{}/undo", step["revert"].as_str().unwrap()), json!({})).await
}

async fn heal(sim: &Sim, side: usize) {
    cut_off(sim, &[side], -1);
    pass(sim, 6).await;
}

/// Sends a write to one peer until it is saved, and never says `alone`.
async fn save(client: &Client, peer: usize, request: &Request, first_query: &str, seconds: u64) {
    let (deadline, mut query) = (client.sim.now() + seconds * SECOND, first_query);
    while !ask(client, peer, request, query).await.result.is_ok_and(|reply| reply["saved"] == true) {
        assert!(
            client.sim.now() < deadline,
            "p{peer} does not save {} with the key {}",
            request.path,
            request.body["key"]
        );
        client.sim.sleep(100 * MS..SECOND).await;
        query = "resent=true";
    }
}

async fn text(client: &Client, peer: usize, doc: DocId) -> String {
    client.require::<Doc>(peer, &Request::get_in(doc, "")).await.unwrap().text
}

#[test]
fn a_revert_and_its_undo_are_saved_with_three_of_five_holders_dead() {
    play_on(5, with_grace(300_000), async |sim, ada| {
        let (doc, _) = create(ada, json!({"title": "Terms", "text": TERMS, "replicas": 5})).await;
        let mut request = keyed(doc, "/reverts", "revert", json!({"run": edited(sim, doc).await.run}));
        (2..5).for_each(|peer| sim.world().stop(peer, true));
        for expected in [TERMS, EDITED] {
            let reply: RevertReply = ada.require(1, &request).await.unwrap();
            assert_eq!((reply.saved, &text(ada, 0, doc).await[..]), (true, expected));
            request = keyed(doc, &format!("/reverts/{}/undo", reply.revert.unwrap()), "undo", json!({}));
        }
    });
}

/// The stranded copy names a run that only its side has, or has a higher level, or is a settlement or a restore.
#[test]
fn undoing_one_copy_of_a_step_cancels_the_other_whenever_that_arrives() {
    for (kind, is_late) in (0..4).flat_map(|kind| [(kind, false), (kind, true)]) {
        play(async move |sim, ada| {
            let ((doc, _), agent) = (terms(ada).await, Client::new(sim, "agent", Kind::Agent));
            let of_run = json!({"run": edited(sim, doc).await.run});
            let mut request = keyed(doc, "/reverts", "k", json!({"author": "agent"}));
            if kind == 3 {
                let Doc { version, .. } = ada.require(0, &Request::get_in(doc, "")).await.unwrap();
                request = keyed(doc, "/edits", "k", json!({"base": version, "edits": [{"restore": "original"}]}));
            } else if kind == 2 {
                post(&Client::new(sim, "ben", Kind::Person), 0, doc, "/edits", quote("45", "60")).await;
                let revert = post(ada, 0, doc, "/reverts", of_run.clone()).await;
                let rest = format!("/places/{}/settle", revert["kept"][0]["id"].as_str().unwrap());
                request = keyed(doc, &rest, "k", json!({"action": "restore", "previewed": revert["version"]}));
                pass(sim, 1).await;
            }
            cut_off(sim, &[0], 1);
            pass(sim, 3).await;
            match kind {
                0 => drop(post(&agent, 0, doc, "/edits", quote("Pay", "Remit")).await),
                1 => drop(undo(ada, 0, doc, &post(ada, 0, doc, "/reverts", of_run).await).await),
                _ => {}
            }
            let undone = ["Remit in 45 days.", EDITED, "Pay in 60 days.", EDITED][kind];
            assert_eq!(ask(ada, 0, &request, "").await.result.unwrap()["saved"], false);
            let retry = ask(ada, 1, &request, "resent=true").await.result.unwrap();
            if !is_late {
                heal(sim, 0).await;
            }
            assert_eq!(texts(ada, doc).await, [TERMS; 3], "{kind} {is_late}");
            let mut step = undo(ada, 1, doc, &retry).await;
            if is_late {
                heal(sim, 0).await;
            }
            // A redo brings back the copies that its undo had seen.
            let redone = if kind == 0 && is_late { "Remit in 30 days." } else { TERMS };
            for expected in [undone, redone, undone, redone] {
                pass(sim, 1).await;
                assert_eq!(texts(ada, doc).await, [expected; 3], "{kind} {is_late}");
                sim.world().audit_copies_of_steps(1, doc);
                step = undo(ada, 1, doc, &step).await;
            }
        });
    }
}

/// Ben's decision had seen only the retry. The stranded copy arrives before its redo, or after that.
#[test]
fn the_redo_of_a_take_back_or_a_restore_cancels_every_copy_of_a_revert() {
    for (is_restore, is_late) in [(false, false), (false, true), (true, false), (true, true)] {
        play(async move |sim, ada| {
            let ((doc, _), ben) = (terms(ada).await, Client::new(sim, "ben", Kind::Person));
            let request = keyed(doc, "/reverts", "k", json!({"run": edited(sim, doc).await.run}));
            let Doc { version, .. } = ada.require(1, &Request::get_in(doc, "")).await.unwrap();
            cut_off(sim, &[0], 1);
            pass(sim, 3).await;
            ask(ada, 0, &request, "").await.result.unwrap();
            let base = &ask(ada, 1, &request, "resent=true").await.result.unwrap()["version"];
            let decision = match is_restore {
                true => post(&ben, 1, doc, "/edits", json!({"base": base, "edits": [{"restore": version}]})).await,
                false => post(&ben, 1, doc, "/reverts", json!({"author": "ada"})).await,
            };
            let undone = undo(&ben, 1, doc, &decision).await;
            if !is_late {
                heal(sim, 0).await;
            }
            let mut step = undo(&ben, 1, doc, &undone).await;
            assert_eq!(step["changed"], true, "{is_restore} {is_late}");
            if is_late {
                heal(sim, 0).await;
            }
            for expected in [EDITED, TERMS, EDITED, TERMS] {
                pass(sim, 1).await;
                assert_eq!(texts(ada, doc).await, [expected; 3], "{is_restore} {is_late}");
                step = undo(&ben, 1, doc, &step).await;
                assert_eq!(step["changed"], true, "{is_restore} {is_late}");
            }
        });
    }
}

/// The undo lets the first restore count again, which had seen only the retry. So it cancels the stranded copy too.
#[test]
fn an_undo_takes_along_a_stranded_copy_that_it_outdates() {
    play(async |sim, ada| {
        let (doc, _) = terms(ada).await;
        let request = keyed(doc, "/reverts", "k", json!({"run": edited(sim, doc).await.run}));
        let Doc { version: before, .. } = ada.require(1, &Request::get_in(doc, "")).await.unwrap();
        cut_off(sim, &[0], 1);
        pass(sim, 3).await;
        ask(ada, 0, &request, "").await.result.unwrap();
        let mut step = ask(ada, 1, &request, "resent=true").await.result.unwrap();
        for version in [before.into(), step["version"].clone()] {
            step = post(ada, 1, doc, "/edits", json!({"base": step["version"], "edits": [{"restore": version}]})).await;
        }
        heal(sim, 0).await;
        assert_eq!(texts(ada, doc).await, [TERMS; 3]);
        let receipt = undo(ada, 1, doc, &step).await;
        pass(sim, 1).await;
        assert_eq!(texts(ada, doc).await, [EDITED; 3]);
        assert_eq!(receipt["changed"], true);
    });
}

#[test]
fn the_revert_or_ctrl_z_of_a_retried_restore_says_what_it_does() {
    for (is_ctrl_z, named) in [(false, 0), (false, 1), (true, 0), (true, 1)] {
        play(async move |sim, ada| {
            let (doc, _) = terms(ada).await;
            edited(sim, doc).await;
            let Doc { version, .. } = ada.require(0, &Request::get_in(doc, "")).await.unwrap();
            let request = keyed(doc, "/edits", "k", json!({"base": version, "edits": [{"restore": "original"}]}));
            cut_off(sim, &[0], 1);
            pass(sim, 3).await;
            let receipts = join_all([0, 1].map(|peer| ask(ada, peer, &request, ""))).await;
            let Value::Object(restore) = receipts[named].result.as_ref().unwrap() else { panic!() };
            heal(sim, 0).await;
            let toggle = |redo| json!({"first": restore["change"], "last": restore["change"], "redo": redo});
            let mut step = Value::Null;
            for (turn, expected) in [EDITED, TERMS, EDITED].into_iter().enumerate() {
                step = match turn {
                    _ if is_ctrl_z => post(ada, 1, doc, "/edits/undo", toggle(turn == 1)).await,
                    0 => post(ada, 1, doc, "/reverts", json!({"run": restore["run"]})).await,
                    _ => undo(ada, 1, doc, &step).await,
                };
                assert_eq!(step["changed"], true, "{is_ctrl_z} {named} {turn}");
                pass(sim, 1).await;
                assert_eq!(texts(ada, doc).await, [expected; 3], "{is_ctrl_z} {named} {turn}");
            }
        });
    }
}

#[test]
fn a_copy_that_is_cancelled_lifts_no_colleagues_revert() {
    play(async |sim, ada| {
        let ((doc, _), agent) = (terms(ada).await, Client::new(sim, "agent", Kind::Agent));
        edited(sim, doc).await;
        cut_off(sim, &[0], 1);
        pass(sim, 3).await;
        let second = post(&agent, 0, doc, "/edits", quote("Pay", "Remit")).await;
        let request = keyed(doc, "/reverts", "k", json!({"author": "agent"}));
        ask(ada, 0, &request, "").await.result.unwrap();
        post(&Client::new(sim, "ben", Kind::Person), 0, doc, "/reverts", json!({"run": second["run"]})).await;
        undo(ada, 1, doc, &ask(ada, 1, &request, "resent=true").await.result.unwrap()).await;
        heal(sim, 0).await;
        assert_eq!(texts(ada, doc).await, [EDITED; 3]);
    });
}

/// The machine dies while its new disk fills, or while documents move to its new peers.
#[test]
fn keyed_edits_are_saved_with_a_machine_dead_that_has_several_tenures() {
    for (is_refill, mut rng) in seeds(0..4).map(|seed| (seed % 2 == 0, Rng::with_seed(seed))) {
        play_on(4, with_grace(300_000), async move |sim, ada| {
            let docs = join_all((0..40).map(|_| create(ada, json!({"title": "Terms", "text": TERMS})))).await;
            pass(sim, 3).await;
            sim.world().network.latency = MS..rng.u64(2..40) * MS;
            if is_refill {
                replace_disk(sim, 3);
            }
            for _ in (0..3).filter(|_| !is_refill) {
                let peer = sim.world().add_peer(&with_grace(300_000), 3, &[0], |_| {});
                sim.world().start(peer);
            }
            let has_two = |node: &retract_sync::Node| {
                let is_there =
                    |it: &retract_sync::Tenure| node.member(it.peer).is_some_and(|it| it.profile.machine == "m3");
                docs.iter().any(|(doc, _)| node.tenures(*doc).into_iter().filter(is_there).count() > 1)
            };
            assert!(
                sim.wait_for(sim.now() + 30 * SECOND, MS, |world| world.peers[0].peek(has_two) == Some(true)).await
            );
            let peers = sim.world().peers.len();
            (3..peers).for_each(|peer| sim.world().stop(peer, true));
            for (doc, _) in docs {
                let (peer, query) = (rng.usize(..3), ["", "resent=true"][rng.usize(..2)]);
                save(ada, peer, &keyed(doc, "/edits", "k", quote("days", "working days")), query, 10).await;
                assert_eq!(text(ada, peer, doc).await, "Pay in 30 working days.");
            }
        });
    }
}

#[test]
fn keyed_edits_are_saved_after_a_new_disk_while_another_machine_is_marked_down() {
    play_on(4, with_grace(3_000), async |sim, ada| {
        let docs = join_all((0..12).map(|_| create(ada, json!({"title": "Terms", "text": TERMS})))).await;
        pass(sim, 3).await;
        sim.world().stop(3, true);
        pass(sim, 20).await;
        replace_disk(sim, 2);
        pass(sim, 20).await;
        for (doc, _) in docs {
            save(ada, 0, &keyed(doc, "/edits", "k", quote("days", "working days")), "resent=true", 1).await;
            assert_eq!(text(ada, 0, doc).await, "Pay in 30 working days.");
        }
    });
}

#[test]
fn the_copies_of_a_comment_are_one_thread_and_those_of_a_verdict_one_decision() {
    play(async |sim, ada| {
        let (doc, _) = terms(ada).await;
        cut_off(sim, &[0], 1);
        let on_both_sides = async |request: Request| {
            let first = ask(ada, 0, &request, "alone=true").await.result.unwrap();
            sim.world().allow_copies_of_open_keys();
            [first, ask(ada, 1, &request, "").await.result.unwrap()]
        };
        let copies = on_both_sides(keyed(doc, "/comments", "k", json!({"find": "30", "text": "Why?"}))).await;
        let thread = |peer: usize, rest| format!("/comments/{}/{rest}", copies[peer]["comment"].as_str().unwrap());
        for peer in 0..2 {
            post(ada, peer, doc, &thread(peer, "replies"), json!({"text": "So."})).await;
        }
        heal(sim, 0).await;
        cut_off(sim, &[0], 1);
        for word in ["full", "clear", "working"] {
            post(ada, 0, doc, "/edits", quote("days", &format!("{word} days"))).await;
        }
        on_both_sides(keyed(doc, &thread(0, "resolve"), "l", json!({"resolved": false}))).await;
        post(ada, 1, doc, &thread(1, "resolve"), json!({"resolved": true})).await;
        heal(sim, 0).await;
        for peer in 0..3 {
            let CommentList { comments, .. } = ada.require(peer, &Request::get_in(doc, "/comments")).await.unwrap();
            let seen = Vec::from_iter(comments.iter().map(|it| (json!(it.comment), it.replies.len(), it.resolved)));
            assert_eq!(seen, [(copies[1]["comment"].clone(), 2, true)]);
        }
    });
}

#[test]
fn keyed_edits_are_saved_on_disks_of_any_speed_that_saves_a_keystroke() {
    for mut rng in seeds(0..6).map(Rng::with_seed) {
        let holders = [3, 5][rng.usize(..2)];
        play_on(holders, with_grace(300_000), async move |sim, ada| {
            let (doc, _) = create(ada, json!({"title": "Terms", "text": TERMS, "replicas": holders})).await;
            pass(sim, 3).await;
            let commit = rng.u64(1_100 * MS..3_500 * MS);
            (rng.usize(..holders - 1)..holders)
                .for_each(|peer| sim.world().peers[peer].disk_latency = commit..commit + 1);
            rng.bool().then(|| sim.world().stop(holders - 1, true));
            for (query, word) in [("", "full"), ("resent=true", "working")] {
                save(ada, 0, &keyed(doc, "/edits", word, quote("days", &format!("{word} days"))), query, 40).await;
            }
            assert_eq!(text(ada, 0, doc).await, "Pay in 30 full working days.");
        });
    }
}

#[test]
fn a_large_keyed_edit_crosses_a_thin_link_and_a_small_one_gets_past_it() {
    for mut rng in seeds(0..3).map(Rng::with_seed) {
        play_on(5, with_grace(300_000), async move |sim, ada| {
            let (doc, base) = create(ada, json!({"title": "Terms", "text": TERMS, "replicas": 5})).await;
            let link = SlowLink { delay: rng.u64(..50 * MS), us_per_byte: rng.u64(40..100) };
            sim.world().network.slow.extend((2..5).map(|machine| (machine, link)));
            pass(sim, 5).await;
            let words = String::from_iter((0..25_000).map(|_| format!("{:07x} ", rng.u32(..1 << 28))));
            let paste = keyed(doc, "/edits", "k", json!({"base": base, "edits": [{"at": 0, "insert": words}]}));
            let small = async {
                pass(sim, 2).await;
                let ben = Client::new(sim, "ben", Kind::Person);
                save(&ben, 0, &keyed(doc, "/edits", "k", quote("days", "working days")), "", 3).await;
                assert_eq!(text(ada, 0, doc).await, "Pay in 30 working days.");
            };
            let crossing = words.len() as u64 * link.us_per_byte / SECOND;
            futures_util::future::join(save(ada, 0, &paste, "", 2 * crossing), small).await;
            assert!(text(ada, 1, doc).await == words + "Pay in 30 working days.");
        });
    }
}

#[test]
fn a_peer_that_has_said_cut_off_writes_nothing_on_a_late_promise() {
    play(async |sim, ada| {
        let (doc, _) = terms(ada).await;
        cut_off(sim, &[0], 1);
        pass(sim, 4).await;
        let request = keyed(doc, "/edits", "k", quote("days", "working days"));
        sim.world().peers[2].disk_latency = 3_300 * MS..3_301 * MS;
        assert!(ask(ada, 0, &request, "").await.is_cut_off && ask(ada, 1, &request, "resent=true").await.is_cut_off);
        sim.world().peers[2].disk_latency = 200..MS;
        ask(ada, 0, &request, "alone=true").await.result.unwrap();
        heal(sim, 0).await;
        assert_eq!(texts(ada, doc).await, ["Pay in 30 working days."; 3]);
    });
}

#[test]
fn a_write_that_a_laptop_calls_pending_takes_effect_at_the_heal() {
    play(async |sim, ada| {
        let ((doc, _), laptop) = (terms(ada).await, add_machine(sim, &with_grace(300_000), Some("ada")));
        pass(sim, 3).await;
        let pin = Request { method: http::Method::PUT, ..Request::get(&format!("/v1/pins/{doc}")) };
        ada.require::<Value>(laptop, &pin).await;
        cut_off(sim, &[laptop], 1);
        assert!(ask(ada, laptop, &keyed(doc, "/edits", "k", quote("30", "45")), "").await.is_cut_off);
        restart(sim, laptop);
        pass(sim, 10).await;
        heal(sim, laptop).await;
        assert_eq!((texts(ada, doc).await, open_plans(sim)), (vec![EDITED.to_owned(); 3], 0));
    });
}

/// Callers say `alone` to any peers, while those are cut off and restarted.
#[test]
fn whatever_callers_do_each_keyed_edit_shows_once_or_is_marked_alike_everywhere() {
    for mut rng in seeds(0..4).map(Rng::with_seed) {
        play(async move |sim, ada| {
            let lines = String::from_iter((0..8).map(|key| format!("Clause c{key}x ends.\n")));
            let (doc, _) = create(ada, json!({"title": "Terms", "text": lines})).await;
            for key in 0..8 {
                let side = rng.usize(..3);
                pass(sim, rng.u64(..4)).await;
                cut_off(sim, &[side], 1);
                let request =
                    keyed(doc, "/edits", &key.to_string(), quote(&format!("c{key}x"), &format!("c{key}x w{key}x")));
                for _ in 0..3 {
                    ask(ada, rng.usize(..3), &request, ["", "resent=true", "alone=true"][rng.usize(..3)]).await;
                    sim.world().allow_copies_of_open_keys();
                    (rng.u8(..6) == 0).then(|| restart(sim, rng.usize(..3)));
                }
                cut_off(sim, &[side], -1);
            }
            pass(sim, 10).await;
            let read = async |peer| {
                let Places { check, .. } = ada.require(peer, &Request::get_in(doc, "/places")).await.unwrap();
                (text(ada, peer, doc).await, Vec::from_iter(check.into_iter().filter(|it| it.repeated)))
            };
            let seen = join_all((0..3).map(read)).await;
            assert!(seen.iter().all(|it| *it == seen[0]), "{seen:?}");
            for (word, (text, marks)) in (0..8).map(|key| (format!("w{key}x"), &seen[0])) {
                let (shown, marked) =
                    (text.matches(&word).count(), marks.iter().flat_map(|it| it.text.matches(&word)).count());
                assert_eq!(marked, if shown > 1 { shown } else { 0 }, "{word} in {text}");
            }
        });
    }
}
