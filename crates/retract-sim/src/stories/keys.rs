//! One key, one change. `carriers` judges every change that any peer logs, and these stories look at the rest.

use fastrand::Rng;
use futures_util::future::join_all;
use retract_api::{Doc, EditReply, Places, RevertList, RevertReply, RunList, RunOpened};
use retract_service::access::Kind;
use retract_sync::DocId;
use serde_json::{Value, json};

use super::claims::{cut_off, replace_disk};
use super::holders::{come_to_rest, join_through, with_grace};
use super::{TERMS, add_machine, create, pass, play, play_on, seeds, terms, texts};
use crate::calls::{Answer, Client, Request};
use crate::tasks::Sim;
use crate::world::{MS, SECOND};

pub(super) const EDITED: &str = "Pay in 45 days.";

pub(super) fn keyed(doc: DocId, rest: &str, key: &str, mut body: Value) -> Request {
    (body["key"], body["wait_ms"]) = (key.into(), 1_000.into());
    Request::post_in(doc, rest, body)
}

pub(super) fn quote(find: &str, replace: &str) -> Value {
    json!({"edits": [{"find": find, "replace": replace}]})
}

pub(super) async fn ask(client: &Client, peer: usize, request: &Request, query: &str) -> Answer<Value> {
    client.ask(peer, &request.clone().with_query(query), Some(10 * SECOND)).await
}

/// An agent's closed run that makes [`EDITED`] of [`TERMS`].
pub(super) async fn edited(sim: &Sim, doc: DocId) -> EditReply {
    let agent = Client::new(sim, "agent", Kind::Agent);
    let edit: EditReply = agent.require(0, &Request::post_in(doc, "/edits", quote("30", "45"))).await.unwrap();
    agent.require::<Value>(0, &Request::post_in(doc, &format!("/runs/{}/close", edit.run), json!({}))).await;
    pass(sim, 1).await;
    edit
}

pub(super) fn open_plans(sim: &Sim) -> usize {
    sim.world().peers.iter().filter_map(|peer| peer.peek(|node| node.open_plans().count())).sum()
}

pub(super) fn restart(sim: &Sim, peer: usize) {
    sim.world().stop(peer, true);
    sim.world().start(peer);
}

/// Every message takes the same long time, so the clock counts how many of them follow each other.
#[test]
fn a_keyed_revert_and_its_undo_are_saved_after_one_round_trip_also_with_a_holder_paused_or_dead() {
    const MESSAGE: u64 = 50 * MS;
    for (is_paused, seconds) in [(false, 0), (true, 0), (true, 10)] {
        play(async move |sim, ada| {
            let (doc, _) = terms(ada).await;
            let run = edited(sim, doc).await.run;
            sim.world().network.latency = MESSAGE..MESSAGE + 1;
            pass(sim, 2).await;
            sim.world().set_paused(2, is_paused);
            pass(sim, seconds).await;
            let mut request = keyed(doc, "/reverts", "revert", json!({"run": run}));
            for _ in 0..2 {
                let began = sim.now();
                let reply: RevertReply = ada.require(1, &request).await.unwrap();
                assert_eq!((reply.saved, reply.changed, (sim.now() - began) / MESSAGE), (true, true, 2));
                request = keyed(doc, &format!("/reverts/{}/undo", reply.revert.unwrap()), "undo", json!({}));
            }
        });
    }
}

#[test]
fn a_keyed_revert_is_saved_after_one_round_trip_on_any_of_up_to_seven_holders() {
    const MESSAGE: u64 = 50 * MS;
    for replicas in [4, 5, 7] {
        play_on(replicas, with_grace(300_000), async move |sim, ada| {
            let (doc, _) = create(ada, json!({"title": "Terms", "text": TERMS, "replicas": replicas})).await;
            sim.world().network.latency = MESSAGE..MESSAGE + 1;
            let mut peers = Vec::from_iter(0..replicas);
            peers.sort_by_key(|peer| sim.world().peers[*peer].id());
            let calm = peers.iter().map(|peer| (*peer, None));
            for (peer, paused) in calm.chain([(peers[1], Some(peers[2])), (peers[1], Some(peers[0]))]) {
                let run = edited(sim, doc).await.run;
                pass(sim, 2).await;
                paused.into_iter().for_each(|paused| sim.world().set_paused(paused, true));
                let (began, revert) = (sim.now(), keyed(doc, "/reverts", &run, json!({"run": run})));
                let reply: RevertReply = ada.require(peer, &revert).await.unwrap();
                assert_eq!((reply.saved, reply.changed, (sim.now() - began) / MESSAGE), (true, true, 2));
                paused.into_iter().for_each(|paused| sim.world().set_paused(paused, false));
                pass(sim, 1).await;
            }
        });
    }
}

/// The first voter misses a key's change, and so does a new holder that then meets it. The two must not choose another.
#[test]
fn a_new_holder_and_one_that_missed_a_change_do_not_choose_another() {
    play_on(4, with_grace(300_000), async |sim, ada| {
        let (doc, _) = create(ada, json!({"title": "Terms", "text": TERMS, "replicas": 5})).await;
        pass(sim, 3).await;
        let mut peers = Vec::from_iter(0..4);
        peers.sort_by_key(|peer| sim.world().peers[*peer].id());
        let [first, learner, one, other] = peers[..] else { unreachable!() };
        let request = keyed(doc, "/edits", "k", quote("days", "working days"));
        // Three vote, and only the learner hears all three.
        let between = |a, b| [(a, b), (b, a)];
        let cuts = [between(first, learner), between(first, one), between(first, other), between(one, other)].concat();
        sim.world().block(&cuts, 1);
        sim.world().peers[learner].disk_latency = 50 * MS..51 * MS;
        ada.ask::<Value>(learner, &request, Some(80 * MS)).await;
        cut_off(sim, &[learner], 1);
        let new = join_through(sim, &with_grace(300_000), one);
        pass(sim, 8).await;
        assert_eq!(sim.world().peers[new].peek(|node| node.is_seated(doc)), Some(true));
        ask(ada, new, &request, "").await;
        sim.world().block(&cuts, -1);
        cut_off(sim, &[learner], -1);
        pass(sim, 8).await;
        assert_eq!(texts(ada, doc).await, ["Pay in 30 working days."; 3]);
    });
}

/// Only the reviewer's peer is far from the others. They hear each other's votes, and say so without being asked again.
#[test]
fn a_keyed_revert_crosses_a_long_link_once_each_way_with_any_holders_and_from_a_laptop() {
    const MESSAGE: u64 = 50 * MS;
    for (replicas, is_laptop) in [(3, true), (6, true), (4, false), (5, false), (7, false)] {
        play_on(replicas, with_grace(300_000), async move |sim, ada| {
            let (doc, _) = create(ada, json!({"title": "Terms", "text": TERMS, "replicas": replicas})).await;
            let far = if is_laptop { add_machine(sim, &with_grace(300_000), Some("ada")) } else { 1 };
            pass(sim, 3).await;
            if is_laptop {
                let pin = Request { method: http::Method::PUT, ..Request::get(&format!("/v1/pins/{doc}")) };
                ada.require::<Value>(far, &pin).await;
            }
            let run = edited(sim, doc).await.run;
            sim.world().network.slow.insert(far, crate::network::SlowLink { delay: MESSAGE, us_per_byte: 0 });
            pass(sim, 5).await;
            let began = sim.now();
            let reply: RevertReply = ada.require(far, &keyed(doc, "/reverts", "k", json!({"run": run}))).await.unwrap();
            assert_eq!((reply.saved, (sim.now() - began) / MESSAGE), (true, 2), "{replicas} {is_laptop}");
        });
    }
}

/// The first try comes before its peer has noticed the cut, so it leaves a plan, or a copy of a revert.
#[test]
fn a_stranded_try_of_any_write_adds_nothing_to_its_retry_and_what_followed_that() {
    for kind in 0..8 {
        play(async move |sim, ada| {
            let (doc, _) = terms(ada).await;
            let EditReply { run, change, .. } = edited(sim, doc).await;
            let own: EditReply = ada.require(0, &Request::post_in(doc, "/edits", quote("Pay", "Remit"))).await.unwrap();
            let (rest, body, text) = match kind {
                0 => ("/edits", quote("days", "working days"), "Remit in 45 working days."),
                1 => (
                    "/edits",
                    json!({"base": own.version, "edits": [{"at": 0, "insert": "1 "}]}),
                    "1 Remit in 45 days.",
                ),
                2 => ("/edits/undo", json!({"first": own.change, "last": own.change}), EDITED),
                3 => ("/rename", json!({"title": "Fees"}), "Remit in 45 days."),
                4 => ("/share", json!({"authors": ["ada", "agent"]}), "Remit in 45 days."),
                5 => ("/reverts", json!({"run": run}), "Remit in 45 days."),
                6 => ("/reverts", json!({"first": change, "last": change}), "Remit in 45 days."),
                _ => ("/reverts", json!({"author": "agent"}), "Remit in 45 days."),
            };
            pass(sim, 1).await;
            cut_off(sim, &[0], 1);
            let mut request = keyed(doc, rest, "k", body);
            request.body["wait_ms"] = 5_000.into();
            let first = ask(ada, 0, &request, "").await;
            assert!(
                if kind < 5 { first.is_cut_off } else { first.result.as_ref().unwrap()["saved"] == false },
                "{request:?}"
            );
            let retry = ask(ada, 1, &request, "").await.result.unwrap();
            assert_eq!(retry["saved"], true);
            if let Some(revert) = retry["revert"].as_str() {
                ada.require::<Value>(1, &keyed(doc, &format!("/reverts/{revert}/undo"), "u", json!({}))).await;
            }
            restart(sim, 0);
            cut_off(sim, &[0], -1);
            pass(sim, 6).await;
            assert_eq!(texts(ada, doc).await, [text; 3]);
            for peer in 0..3 {
                let again = ask(ada, peer, &request, "").await.result.unwrap();
                assert_eq!([&again["change"], &again["revert"]], [&retry["change"], &retry["revert"]]);
            }
            let RevertList { reverts, .. } = ada.require(0, &Request::get_in(doc, "/reverts")).await.unwrap();
            assert_eq!((reverts.len(), open_plans(sim)), (if kind >= 5 { 2 } else { 0 }, 0));
        });
    }
}

#[test]
fn a_saved_retry_that_found_its_quote_elsewhere_stands_whatever_the_cut_off_side_does() {
    play(async |sim, ada| {
        let (doc, _) = create(ada, json!({"title": "Terms", "text": "Pay in 30 days. Notice is 60 days."})).await;
        let ben = Client::new(sim, "ben", Kind::Person);
        let edit = async |peer, find, replace| {
            ben.require::<Value>(peer, &Request::post_in(doc, "/edits", quote(find, replace))).await
        };
        pass(sim, 1).await;
        cut_off(sim, &[0], 1);
        let request = keyed(doc, "/edits", "k", quote("30 days", "30 working days"));
        assert!(ask(ada, 0, &request, "").await.is_cut_off);
        edit(1, "Pay in 30 days. ", "").await;
        edit(1, "60", "30").await;
        assert_eq!(ask(ada, 1, &request, "resent=true").await.result.unwrap()["saved"], true);
        edit(0, "Pay in 30 days. ", "").await;
        edit(0, "Notice", "Warning").await;
        cut_off(sim, &[0], -1);
        pass(sim, 6).await;
        assert_eq!(texts(ada, doc).await, ["Warning is 30 working days."; 3]);
    });
}

#[test]
fn a_peer_that_goes_on_alone_writes_the_plan_that_it_had_sent_out() {
    play(async |sim, ada| {
        let (doc, _) = terms(ada).await;
        let deaf = [(1, 0), (2, 0)];
        sim.world().block(&deaf, 1);
        let request = keyed(doc, "/edits?stale=true", "k", quote("days", "working days"));
        assert!(ask(ada, 0, &request, "").await.is_cut_off);
        let elsewhere: Doc = ada.require(1, &Request::get_in(doc, "")).await.unwrap();
        assert_eq!(elsewhere.text, "Pay in 30 working days.");
        restart(sim, 0);
        assert_eq!(ask(ada, 0, &request, "alone=true").await.result.unwrap()["saved"], false);
        sim.world().block(&deaf, -1);
        pass(sim, 6).await;
        assert_eq!(texts(ada, doc).await, ["Pay in 30 working days."; 3]);
    });
}

/// Has a plan chosen by two of a document's three holders. Only the second knows that, writes it, and is then cut off.
/// `meanwhile` gets the three, and gives a peer for the retry. At the end the edit must show once.
fn after_a_half_known_choice(
    machines: usize,
    is_disk_slow: bool,
    meanwhile: impl AsyncFnOnce(&Sim, [usize; 3]) -> usize + 'static,
) {
    play_on(machines, with_grace(3_000), async move |sim, ada| {
        let (doc, _) = terms(ada).await;
        pass(sim, 5).await;
        let [a, b, c] = Vec::from_iter(sim.world().replicas(doc))[..] else { panic!("it has three holders") };
        let (request, lost) = (keyed(doc, "/edits", "k", quote("days", "working days")), [(a, c), (b, a), (b, c)]);
        sim.world().peers[a].disk_latency = if is_disk_slow { 50 * MS..51 * MS } else { 200..MS };
        sim.world().block(&lost, 1);
        ada.ask::<Value>(a, &request, Some(80 * MS)).await;
        cut_off(sim, &[b], 1);
        sim.world().block(&lost, -1);
        sim.world().peers[a].disk_latency = 200..MS;
        ask(ada, meanwhile(sim, [a, b, c]).await, &request, "resent=true").await;
        cut_off(sim, &[b], -1);
        pass(sim, 10).await;
        ada.require::<Value>(c, &request).await;
        pass(sim, 1).await;
        let Doc { text, .. } = ada.require(b, &Request::get_in(doc, "")).await.unwrap();
        assert_eq!(text, "Pay in 30 working days.");
    });
}

#[test]
fn a_retry_takes_up_a_plan_that_may_have_been_chosen() {
    after_a_half_known_choice(3, false, async |_, [.., c]| c);
}

#[test]
fn a_vote_that_has_counted_outlasts_a_power_cut() {
    for is_disk_slow in [false, true] {
        after_a_half_known_choice(3, is_disk_slow, async |sim, [a, _, c]| {
            let disk = sim.world().peers[a].disk.durable_copy();
            sim.world().stop(a, true);
            sim.world().peers[a].disk = disk;
            sim.world().start(a);
            sim.sleep_until(sim.now() + 500 * MS).await;
            c
        });
    }
}

#[test]
fn new_holders_do_not_outvote_the_two_that_have_chosen() {
    after_a_half_known_choice(5, false, async |sim, [a, _, c]| {
        sim.world().stop(a, true);
        pass(sim, 15).await;
        c
    });
}

#[test]
fn nor_do_they_once_one_of_the_two_has_lost_its_disk() {
    for is_lost_first in [false, true] {
        after_a_half_known_choice(5, false, async move |sim, [a, _, c]| {
            cut_off(sim, &[a], 1);
            pass(sim, if is_lost_first { 0 } else { 15 }).await;
            replace_disk(sim, a);
            cut_off(sim, &[a], -1);
            pass(sim, 15).await;
            c
        });
    }
}

#[test]
fn a_holder_with_an_open_plan_stays_although_it_is_drained() {
    after_a_half_known_choice(6, false, async |sim, [a, _, c]| {
        cut_off(sim, &[c], 1);
        let drain = Request::post("/v1/cluster/drain", json!({"machine": format!("m{a}")}));
        pass(sim, 10).await;
        let admin = Client::new(sim, "operator", Kind::Admin);
        admin.require::<Value>(a, &drain).await;
        let undecided = async || {
            let status: retract_api::ClusterStatus = admin.require(a, &Request::get("/v1/cluster")).await.unwrap();
            Vec::from_iter(status.peers.into_iter().filter(|it| it.undecided > 0).map(|it| (it.peer, it.draining)))
        };
        pass(sim, 20).await;
        assert_eq!(undecided().await, [(format!("p{a}"), true)]);
        cut_off(sim, &[c], -1);
        pass(sim, 6).await;
        assert_eq!(undecided().await, []);
        c
    });
}

/// Three holders are enough to seat new homes, and too few to finish a plan.
#[test]
fn it_also_stays_once_its_successors_are_seated() {
    play_on(9, with_grace(3_000), async |sim, ada| {
        let (doc, _) = create(ada, json!({"title": "Terms", "text": TERMS, "replicas": 5})).await;
        pass(sim, 5).await;
        let holders = Vec::from_iter(sim.world().replicas(doc));
        let (drained, away) = (holders[0], &holders[3..]);
        cut_off(sim, away, 1);
        ask(ada, drained, &keyed(doc, "/edits", "k", quote("days", "working days")), "").await;
        pass(sim, 10).await;
        let drain = Request::post("/v1/cluster/drain", json!({"machine": format!("m{drained}")}));
        Client::new(sim, "operator", Kind::Admin).require::<Value>(drained, &drain).await;
        pass(sim, 40).await;
        let state = sim.world().peers[drained].peek(|node| (node.open_plans().count(), node.is_seated(doc)));
        assert_eq!(state, Some((1, true)));
        cut_off(sim, away, -1);
        pass(sim, 20).await;
        let Doc { text, .. } = ada.require(away[0], &Request::get_in(doc, "")).await.unwrap();
        assert_eq!(text, "Pay in 30 working days.");
    });
}

#[test]
fn a_plan_that_nobody_retries_is_finished_once_the_holders_meet() {
    play(async |sim, ada| {
        let (doc, _) = terms(ada).await;
        cut_off(sim, &[0], 1);
        assert!(ask(ada, 0, &keyed(doc, "/edits", "k", quote("30", "45")), "").await.is_cut_off);
        // The cut is known by now, so this one leaves nothing.
        assert!(ask(ada, 0, &keyed(doc, "/edits", "l", quote("Pay", "Remit")), "").await.is_cut_off);
        restart(sim, 0);
        cut_off(sim, &[0], -1);
        pass(sim, 6).await;
        assert_eq!((texts(ada, doc).await, open_plans(sim)), (vec![EDITED.to_owned(); 3], 0));
    });
}

#[test]
fn tries_on_several_holders_at_once_get_one_receipt_also_with_one_holder_dead() {
    for holders in [3, 2] {
        play(async move |sim, ada| {
            let (doc, _) = terms(ada).await;
            (holders..3).for_each(|peer| sim.world().stop(peer, true));
            pass(sim, 3).await;
            for key in 0..20 {
                let request = keyed(doc, "/edits", &key.to_string(), quote("days", &format!("w{key} days")));
                let answers = join_all((0..holders).map(|peer| ask(ada, peer, &request, ""))).await;
                let replies = Vec::from_iter(answers.into_iter().map(|it| it.result.unwrap()));
                assert!(replies.iter().all(|it| it["change"] == replies[0]["change"] && it["saved"] == true));
                assert_eq!(replies.iter().filter(|it| it["repeated"] != true).count(), 1);
            }
        });
    }
}

/// Its disk is slow, so it hears of both before it has written either.
#[test]
fn a_holder_between_two_rivals_that_cannot_hear_each_other_sides_with_one() {
    for query in ["", "resent=true"] {
        for first in 0..2 {
            play(async move |sim, ada| {
                let (doc, _) = terms(ada).await;
                sim.world().peers[2].disk_latency = 30 * MS..31 * MS;
                for key in 0..4 {
                    sim.world().block(&[(0, 1), (1, 0)], 1);
                    let request = keyed(doc, "/edits", &key.to_string(), quote("days", &format!("w{key} days")));
                    let answers = join_all([first, 1 - first].map(|peer| ask(ada, peer, &request, query))).await;
                    let [one, other] = [0, 1].map(|at| &answers[at].result.as_ref().unwrap()["change"]);
                    assert_eq!(one, other);
                    sim.world().block(&[(0, 1), (1, 0)], -1);
                    pass(sim, 2).await;
                }
            });
        }
    }
}

#[test]
fn an_authors_bare_edits_on_one_peer_see_each_other_and_share_a_run() {
    play(async |_, ada| {
        let (doc, _) = terms(ada).await;
        let step = |n: u32| keyed(doc, "/edits", &n.to_string(), quote(&n.to_string(), &(n + 1).to_string()));
        let requests = Vec::from_iter((30..45).map(step));
        join_all(requests.iter().map(|request| ada.require::<EditReply>(0, request))).await;
        let RunList { runs, .. } = ada.require(0, &Request::get_in(doc, "/runs")).await.unwrap();
        assert_eq!((&texts(ada, doc).await[0][..], runs.len()), (EDITED, 2));
    });
}

#[test]
fn bare_edits_copy_a_large_document_once_and_see_what_others_write_between_them() {
    play(async |sim, ada| {
        let (filler, ben) = ("\nWords.".repeat(100_000), Client::new(sim, "ben", Kind::Person));
        let (doc, _) = create(ada, json!({"title": "Terms", "text": format!("{TERMS}{filler}")})).await;
        for n in 30..45 {
            let (client, peer) = if n % 3 == 2 { (&ben, 1) } else { (ada, 0) };
            let step = keyed(doc, "/edits", &n.to_string(), quote(&n.to_string(), &(n + 1).to_string()));
            client.require::<EditReply>(peer, &step).await;
        }
        pass(sim, 1).await;
        assert!(texts(ada, doc).await == [&format!("{EDITED}{filler}")[..]; 3]);
        assert_eq!(sim.world().peers[0].peek(|node| node.counters().spares_reused), Some(9));
    });
}

#[test]
fn a_relay_that_leaves_a_paused_holder_for_another_leaves_a_revert_that_one_undo_ends() {
    for paused in 0..3 {
        play_on(4, with_grace(300_000), async move |sim, ada| {
            let (doc, _) = terms(ada).await;
            let run = edited(sim, doc).await.run;
            pass(sim, 5).await;
            let holders = Vec::from_iter(sim.world().replicas(doc));
            let relay = (0..4).find(|peer| !holders.contains(peer)).unwrap();
            let mut request = keyed(doc, "/reverts", "k", json!({"run": run}));
            // What the relay has sent waits in the paused holder's socket.
            sim.world().set_paused(holders[paused], true);
            let late = sim.world().serve(holders[paused], ada.encode(&request));
            request.body["wait_ms"] = 5_000.into();
            let reply: RevertReply = ada.require(relay, &request).await.unwrap();
            cut_off(sim, &[holders[paused]], 1);
            sim.world().set_paused(holders[paused], false);
            pass(sim, 2).await;
            cut_off(sim, &[holders[paused]], -1);
            late.await.unwrap();
            pass(sim, 6).await;
            assert_eq!(texts(ada, doc).await, [TERMS; 3]);
            let undo = keyed(doc, &format!("/reverts/{}/undo", reply.revert.unwrap()), "u", json!({}));
            ada.require::<Value>(relay, &undo).await;
            pass(sim, 1).await;
            assert_eq!(texts(ada, doc).await, [EDITED; 3]);
        });
    }
}

#[test]
fn a_peer_without_a_copy_takes_an_alone_write_itself() {
    play_on(4, with_grace(300_000), async |sim, ada| {
        let (doc, _) = terms(ada).await;
        pass(sim, 5).await;
        let holders = Vec::from_iter(sim.world().replicas(doc));
        let relay = (0..4).find(|peer| !holders.contains(peer)).unwrap();
        cut_off(sim, &[relay, holders[0]], 1);
        pass(sim, 4).await;
        let request = keyed(doc, "/edits", "k", quote("days", "working days"));
        assert!(ask(ada, relay, &request, "").await.is_cut_off);
        let first = ask(ada, relay, &request, "alone=true").await;
        assert_eq!(first.by.peer, relay);
        // Its retry finds the relay on the other side.
        cut_off(sim, &[holders[0]], 1);
        cut_off(sim, &[relay, holders[0]], -1);
        let again = ask(ada, relay, &request, "alone=true").await;
        assert_eq!(again.result.unwrap()["change"], first.result.unwrap()["change"]);
        cut_off(sim, &[holders[0]], -1);
        pass(sim, 6).await;
        assert_eq!(texts(ada, doc).await, ["Pay in 30 working days."; 3]);
    });
}

#[test]
fn a_laptop_has_its_plans_agreed_while_online_and_goes_on_alone_offline() {
    play(async |sim, ada| {
        let (doc, _) = terms(ada).await;
        let laptop = add_machine(sim, &with_grace(300_000), Some("ada"));
        pass(sim, 3).await;
        let pin = Request { method: http::Method::PUT, ..Request::get(&format!("/v1/pins/{doc}")) };
        ada.require::<Value>(laptop, &pin).await;
        let agent = Client::new(sim, "agent", Kind::Agent);
        let edit: EditReply = agent.require(laptop, &keyed(doc, "/edits", "k", quote("30", "45"))).await.unwrap();
        assert!(edit.saved);
        cut_off(sim, &[laptop], 1);
        let revert = keyed(doc, "/reverts", "k", json!({"run": edit.run}));
        assert_eq!(ask(ada, laptop, &revert, "").await.result.unwrap()["changed"], true);
        let edit = keyed(doc, "/edits", "l", quote("Pay", "Remit"));
        assert!(ask(ada, laptop, &edit, "").await.is_cut_off);
        assert_eq!(ask(ada, laptop, &edit, "alone=true").await.result.unwrap()["changed"], true);
        assert_eq!(texts(ada, doc).await, [EDITED; 3]);
        cut_off(sim, &[laptop], -1);
        pass(sim, 8).await;
        assert_eq!(texts(ada, doc).await, ["Remit in 30 days."; 3]);
    });
}

#[test]
fn an_edit_that_names_its_run_and_base_is_one_change_on_both_sides_of_a_cut() {
    play(async |sim, ada| {
        let (doc, _) = terms(ada).await;
        let RunOpened { run, version, .. } = ada.require(0, &keyed(doc, "/runs", "r", json!({}))).await.unwrap();
        pass(sim, 1).await;
        cut_off(sim, &[0], 1);
        let mut request = keyed(doc, "/edits", "k", quote("30", "45"));
        (request.body["run"], request.body["base"]) = (run.into(), version.into());
        for peer in [0, 1] {
            assert_eq!(ask(ada, peer, &request, "").await.result.unwrap()["saved"], peer == 1);
        }
        cut_off(sim, &[0], -1);
        pass(sim, 6).await;
        assert_eq!(texts(ada, doc).await, [EDITED; 3]);
    });
}

#[test]
fn a_plan_may_be_as_large_as_any_edit() {
    play(async |sim, ada| {
        let ((doc, base), words) = (terms(ada).await, "word ".repeat(150_000));
        let request = keyed(doc, "/edits", "k", json!({"base": base, "edits": [{"at": 0, "insert": words}]}));
        assert!(ada.require::<EditReply>(0, &request).await.unwrap().saved);
        pass(sim, 1).await;
        assert!(texts(ada, doc).await == [&[&words, TERMS].concat()[..]; 3]);
    });
}

#[test]
fn a_create_that_is_retried_with_another_kind_of_token_finds_its_document() {
    play(async |sim, _| {
        let kinds = [Kind::Person, Kind::Agent, Kind::Admin];
        for (key, (one, other)) in kinds.into_iter().flat_map(|one| kinds.map(|other| (one, other))).enumerate() {
            let body = json!({"title": "Terms", "text": TERMS, "key": key.to_string()});
            let (first, _) = create(&Client::new(sim, "ada", one), body.clone()).await;
            assert_eq!(create(&Client::new(sim, "ada", other), body).await.0, first);
        }
    });
}

#[test]
fn both_edits_stand_and_are_marked_if_a_caller_breaks_its_word() {
    play(async |sim, ada| {
        let (doc, _) = terms(ada).await;
        cut_off(sim, &[0], 1);
        let request = keyed(doc, "/edits", "k", quote("days.", "days. Tax is extra."));
        let first = ask(ada, 0, &request, "alone=true").await.result.unwrap();
        sim.world().allow_copies_of_open_keys();
        assert_eq!(ask(ada, 1, &request, "").await.result.unwrap()["saved"], true);
        cut_off(sim, &[0], -1);
        pass(sim, 6).await;
        assert_eq!(texts(ada, doc).await, ["Pay in 30 days. Tax is extra. Tax is extra."; 3]);
        let marks = async |peer| {
            let Places { check, .. } = ada.require(peer, &Request::get_in(doc, "/places")).await.unwrap();
            Vec::from_iter(check.into_iter().filter(|it| it.repeated).map(|it| it.text.matches("Tax").count()))
        };
        assert_eq!(join_all((0..3).map(marks)).await, [[2]; 3]);
        ada.require::<Value>(0, &keyed(doc, "/reverts", "r", json!({"run": first["run"]}))).await;
        assert!(marks(0).await.is_empty());
        assert_eq!(texts(ada, doc).await[0], "Pay in 30 days. Tax is extra.");
    });
}

/// Keys are tried on any server, again and again, while links fail one way, servers restart, join and are drained, and one
/// loses its disk. In the end a calm retry of each must succeed, and its word must show once.
fn try_at_random(seed: u64, has_many_holders: bool) {
    let mut rng = Rng::with_seed(seed);
    let setup = with_grace(if rng.bool() { 3_000 } else { 300_000 });
    play_on(rng.usize(3..6) + usize::from(has_many_holders), setup.clone(), async move |sim, ada| {
        let replicas = if rng.u8(..4) == 0 || has_many_holders { sim.world().machines() } else { 3 };
        let (doc, _) = create(ada, json!({"title": "Terms", "text": TERMS, "replicas": replicas})).await;
        let request = |key: usize| keyed(doc, "/edits", &key.to_string(), quote("days", &format!("w{key}x days")));
        let author = |key: usize| Client::new(sim, &format!("author{key}"), Kind::Person);
        let (admin, loss_step, mut blocked) = (Client::new(sim, "operator", Kind::Admin), rng.usize(..160), Vec::new());
        pass(sim, 3).await;
        sim.world().network.latency = MS..rng.u64(2..60) * MS;
        for step in 0..120 {
            let servers = sim.world().servers();
            let any = servers[rng.usize(..servers.len())];
            match rng.u8(..20) {
                _ if step == loss_step => replace_disk(sim, any),
                0..4 => {
                    sim.world().block(&blocked, -1);
                    let (pairs, share) = ((0..9).flat_map(|from| (0..9).map(move |to| (from, to))), rng.u8(..3));
                    blocked = pairs.filter(|(from, to)| from != to && rng.u8(..5) < share).collect();
                    sim.world().block(&blocked, 1);
                }
                4 | 5 => restart(sim, any),
                6 if sim.world().machines() < 9 => _ = join_through(sim, &setup, any),
                _ => {
                    let key = step / 8 + rng.usize(..2);
                    let (client, request) = match rng.u8(..16) {
                        0 => (admin.clone(), Request::post("/v1/cluster/drain", json!({"machine": format!("m{any}")}))),
                        1..6 => (author(key), request(key).with_query("resent=true")),
                        _ => (author(key), request(key)),
                    };
                    let patience = Some(rng.u64(MS..3 * SECOND));
                    sim.spawn(async move { drop(client.ask::<Value>(any, &request, patience).await) });
                }
            }
            sim.sleep(0..[10 * MS, 100 * MS, SECOND][rng.usize(..3)]).await;
        }
        sim.world().block(&blocked, -1);
        sim.world().network.latency = 500..MS;
        pass(sim, 8).await;
        come_to_rest(sim).await;
        assert_eq!(open_plans(sim), 0);
        let server = Vec::from_iter(sim.world().replicas(doc))[0];
        for key in 0..16 {
            assert!(author(key).require::<EditReply>(server, &request(key)).await.unwrap().saved);
        }
        let Doc { text, .. } = ada.require(server, &Request::get_in(doc, "")).await.unwrap();
        assert!((0..16).all(|key| text.matches(&format!("w{key}x")).count() == 1), "{text}");
    });
}

#[test]
fn keys_that_are_tried_at_random_while_holders_move_get_one_change_each() {
    seeds(7..11).for_each(|seed| try_at_random(seed, false));
}

#[test]
fn so_do_keys_among_more_than_three_holders() {
    seeds(0..4).for_each(|seed| try_at_random(seed, true));
}

/// Five servers that run only in bursts, on disks that take up to a second, also once the other faults have ended.
#[test]
fn a_starved_cluster_says_safe_once_its_faults_have_ended() {
    for mut rng in seeds(0..2).map(Rng::with_seed) {
        play_on(5, with_grace(if rng.bool() { 6_000 } else { 300_000 }), async move |sim, ada| {
            sim.world().rng.seed(rng.u64(..));
            let (mut docs, admin) = (Vec::new(), Client::new(sim, "operator", Kind::Admin));
            for replicas in [3, 3, 4, 5] {
                docs.push(create(ada, json!({"title": "Terms", "text": TERMS, "replicas": replicas})).await.0);
            }
            let (is_over, [stall, commit]) = (&std::cell::Cell::new(false), [(); 2].map(|()| rng.u64(10 * MS..SECOND)));
            let starve = async |peer: usize| {
                sim.world().peers[peer].disk_latency = MS..commit;
                while !is_over.get() {
                    sim.world().set_paused(peer, true);
                    sim.sleep(0..stall).await;
                    sim.world().set_paused(peer, false);
                    sim.sleep(MS..stall / 4).await;
                }
            };
            let story = async {
                let loss_step = rng.usize(..12);
                for step in 0..12 {
                    let (some, is_cut) = (rng.choose_multiple(0..5, 1 + step % 2), i32::from(rng.bool()));
                    cut_off(sim, &some, is_cut);
                    some.iter().filter(|_| is_cut == 0).for_each(|peer| restart(sim, *peer));
                    (step == loss_step).then(|| replace_disk(sim, some[0]));
                    for attempt in 0..rng.usize(..24) {
                        let (key, peer) = (10 * step + attempt / 3, rng.usize(..5));
                        let request = keyed(docs[key % 4], "/edits", "k", quote("days", "more days"));
                        let author = Client::new(sim, &format!("author{key}"), Kind::Person);
                        sim.spawn(async move { drop(author.ask::<Value>(peer, &request, Some(5 * SECOND)).await) });
                        sim.sleep(0..600 * MS).await;
                    }
                    cut_off(sim, &some, -is_cut);
                }
                let healed = sim.now();
                for peer in 0..5 {
                    let says_safe = async || {
                        let status = admin.ask::<Value>(peer, &Request::get("/v1/cluster"), None).await.result;
                        assert!(sim.now() < healed + 60 * SECOND, "stall {stall}, commit {commit}: {status:?}");
                        status.is_ok_and(|status| status["safe"] == true)
                    };
                    while !says_safe().await {
                        sim.sleep(0..200 * MS).await;
                    }
                }
                is_over.set(true);
            };
            futures_util::future::join(join_all((0..5).map(starve)), story).await;
        });
    }
}
