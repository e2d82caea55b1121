//! The tries of one keyed step, and the names on their receipts and in history.

use futures_util::future::join_all;
use retract_api::{Doc, Revert, RevertList, Run, RunList};
use retract_service::access::Kind;
use retract_sync::DocId;
use serde_json::{Value, json};

use super::claims::cut_off;
use super::keys::{ask, edited, keyed, quote};
use super::{TERMS, create, pass, play, play_on, setup, terms, texts};
use crate::calls::{Client, Request};
use crate::world::MS;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Revert,
    TakeBack,
    Restore,
    UndoOfRestore,
    Undo,
    Settlement,
}

const STEPS: [Step; 6] =
    [Step::Revert, Step::TakeBack, Step::Restore, Step::UndoOfRestore, Step::Undo, Step::Settlement];

async fn post(client: &Client, peer: usize, doc: DocId, rest: &str, mut body: Value) -> Value {
    body["wait_ms"] = 100.into();
    client.require(peer, &Request::post_in(doc, rest, body)).await.unwrap()
}

fn undoing(receipt: &Value) -> String {
    format!("/reverts/{}/undo", step_of(receipt))
}

fn step_of(receipt: &Value) -> &str {
    receipt["revert"].as_str().or(receipt["run"].as_str()).unwrap()
}

/// Gives the keyed request, in a document that every peer has whole.
async fn prepare(ada: &Client, step: Step) -> (DocId, Request) {
    let (doc, _) = terms(ada).await;
    let of_run = json!({"run": edited(&ada.sim, doc).await.run});
    let Doc { version, .. } = ada.require(0, &Request::get_in(doc, "")).await.unwrap();
    let restore = json!({"base": version, "edits": [{"restore": "original"}]});
    let (rest, body) = match step {
        Step::Revert => ("/reverts".into(), of_run),
        Step::TakeBack => ("/reverts".into(), json!({"author": "agent"})),
        Step::Restore => ("/edits".into(), restore),
        Step::UndoOfRestore => {
            let change = &post(ada, 0, doc, "/edits", restore).await["change"];
            ("/edits/undo".into(), json!({"first": change, "last": change}))
        }
        Step::Undo => (undoing(&post(ada, 0, doc, "/reverts", of_run).await), json!({})),
        Step::Settlement => {
            post(&Client::new(&ada.sim, "ben", Kind::Person), 0, doc, "/edits", quote("45", "60")).await;
            let revert = post(ada, 0, doc, "/reverts", of_run).await;
            let rest = format!("/places/{}/settle", revert["kept"][0]["id"].as_str().unwrap());
            (rest, json!({"action": "restore", "previewed": revert["version"]}))
        }
    };
    pass(&ada.sim, 1).await;
    (doc, keyed(doc, &rest, "k", body))
}

/// Oldest first. Every peer must give the same, and name no step that it does not list.
async fn history(ada: &Client, doc: DocId) -> Vec<Revert> {
    let mut lists = Vec::new();
    for peer in 0..3 {
        let RevertList { reverts, .. } = ada.require(peer, &Request::get_in(doc, "/reverts")).await.unwrap();
        let RunList { runs, .. } = ada.require(peer, &Request::get_in(doc, "/runs")).await.unwrap();
        let signed = runs.iter().flat_map(|Run { reverted_by, .. }| reverted_by);
        let signed = signed.chain(reverts.iter().flat_map(|it| &it.undone_by)).map(|it| &it.revert);
        for name in signed.chain(reverts.iter().flat_map(|it| it.undoes.iter().chain(&it.lifts))) {
            assert!(reverts.iter().any(|it| it.revert == *name), "{name} is not among {reverts:#?}");
        }
        lists.push(reverts);
    }
    assert!(lists.iter().all(|it| *it == lists[0]));
    lists.remove(0).into_iter().rev().collect()
}

/// Each try is a peer, its delay and its query.
fn try_twice(step: Step, tries: [(usize, u64, &'static str); 2], changes: usize) {
    play(async move |sim, ada| {
        let (doc, request) = prepare(ada, step).await;
        let before = history(ada, doc).await.len();
        sim.world().network.latency = 50 * MS..51 * MS;
        pass(sim, 2).await;
        let send = async |(peer, delay_ms, query)| {
            sim.sleep_until(sim.now() + delay_ms * MS).await;
            ask(ada, peer, &request, query).await.result.unwrap()
        };
        let receipts = join_all(tries.map(send)).await;
        assert!(receipts.iter().all(|it| it["saved"] == true));
        assert_eq!(step_of(&receipts[0]), step_of(&receipts[1]), "{step:?}");
        pass(sim, 1).await;
        let listed = Vec::from_iter(history(ada, doc).await.into_iter().skip(before).map(|it| it.revert));
        assert_eq!(listed, [step_of(&receipts[0])], "{step:?}");
        let stored = sim.world().with_node(2, |node, now| node.read(now, doc, |it| it.reverts().count()).unwrap());
        assert!(stored <= before + changes, "{step:?}");
    });
}

#[test]
fn a_resent_revert_finds_a_try_that_is_still_on_its_way() {
    try_twice(Step::Revert, [(0, 0, ""), (1, 10, "resent=true")], 1);
}

#[test]
fn tries_on_two_peers_at_once_have_one_name_and_are_listed_once() {
    STEPS.into_iter().for_each(|step| try_twice(step, [(0, 0, ""), (1, 10, "")], 2));
}

/// Either copy may be the later one, and the second may be undone before or after the two meet.
#[test]
fn tries_across_a_cut_are_listed_once_and_so_are_their_undos() {
    for (step, variant) in STEPS.into_iter().flat_map(|step| (0..4).map(move |variant| (step, variant))) {
        play(async move |sim, ada| {
            let (doc, request) = prepare(ada, step).await;
            let (before, undone) = (history(ada, doc).await.len(), texts(ada, doc).await);
            let (order, is_late) = (if variant % 2 == 0 { [0, 1] } else { [1, 0] }, variant >= 2);
            cut_off(sim, &[0], 1);
            pass(sim, 3).await;
            let mut receipts = [Value::Null, Value::Null];
            for peer in order {
                receipts[peer] = ask(ada, peer, &request, "").await.result.unwrap();
            }
            assert_ne!(step_of(&receipts[0]), step_of(&receipts[1]));
            if is_late {
                post(ada, 1, doc, &undoing(&receipts[1]), json!({})).await;
            }
            cut_off(sim, &[0], -1);
            pass(sim, 6).await;
            if !is_late {
                assert_eq!(history(ada, doc).await.len(), before + 1, "{step:?} {variant}");
                post(ada, 1, doc, &undoing(&receipts[1]), json!({})).await;
                pass(sim, 1).await;
            }
            assert_eq!(texts(ada, doc).await, undone, "{step:?} {variant}");
            let (listed, again) = (history(ada, doc).await, ask(ada, 2, &request, "").await.result.unwrap());
            let [own, undo] = &listed[before..] else { panic!("{step:?} {variant}: {listed:#?}") };
            let undo = if own.undoes.as_ref() == Some(&undo.revert) { own } else { undo };
            assert_eq!(undo.undoes.as_deref(), Some(step_of(&again)), "{step:?} {variant}");
            for name in receipts.iter().map(step_of) {
                let by_name = Request::get_in(doc, &format!("/reverts?prefix={name}"));
                assert_eq!(ada.require::<RevertList>(2, &by_name).await.unwrap().reverts.len(), 1);
            }
        });
    }
}

/// Its report has places that the other's lacks.
#[test]
fn a_copy_that_took_back_more_stays_listed() {
    play(async |sim, ada| {
        let (doc, request) = prepare(ada, Step::TakeBack).await;
        cut_off(sim, &[0], 1);
        pass(sim, 3).await;
        let more = post(&Client::new(sim, "agent", Kind::Agent), 0, doc, "/edits", quote("Pay", "Remit")).await;
        ask(ada, 0, &request, "").await.result.unwrap();
        ask(ada, 1, &request, "resent=true").await.result.unwrap();
        cut_off(sim, &[0], -1);
        pass(sim, 6).await;
        assert_eq!(texts(ada, doc).await, [TERMS; 3]);
        assert!(history(ada, doc).await.iter().any(|it| it.runs.iter().any(|run| *run == more["run"])));
    });
}

/// The retry took a run that began after the first try, and gives that back when the two meet.
#[test]
fn a_copy_that_gave_way_is_not_listed() {
    play(async |sim, ada| {
        let (doc, request) = prepare(ada, Step::TakeBack).await;
        cut_off(sim, &[0], 1);
        pass(sim, 3).await;
        let first = ask(ada, 1, &request, "").await.result.unwrap();
        post(&Client::new(sim, "agent", Kind::Agent), 0, doc, "/edits", quote("Pay", "Remit")).await;
        ask(ada, 0, &request, "").await.result.unwrap();
        cut_off(sim, &[0], -1);
        pass(sim, 6).await;
        assert_eq!(texts(ada, doc).await, ["Remit in 30 days."; 3]);
        assert_eq!(Vec::from_iter(history(ada, doc).await.into_iter().map(|it| it.revert)), [step_of(&first)]);
    });
}

#[test]
#[should_panic = "they have two names"]
fn tries_that_are_saved_on_both_sides_of_a_cut_have_one_name() {
    play_on(5, setup(Default::default(), Default::default()), async |sim, ada| {
        let (doc, _) = create(ada, json!({"title": "Terms", "text": TERMS, "replicas": 5})).await;
        let request = keyed(doc, "/reverts", "k", json!({"run": edited(sim, doc).await.run, "include_unseen": true}));
        pass(sim, 2).await;
        cut_off(sim, &[0, 1], 1);
        let receipts = join_all([0, 2].map(async |peer| ask(ada, peer, &request, "").await.result.unwrap())).await;
        assert!(receipts.iter().all(|it| it["saved"] == true));
        assert!(step_of(&receipts[0]) == step_of(&receipts[1]), "they have two names");
    });
}
