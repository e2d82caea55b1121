//! Sweeps that are resumed or undone with work that they have yet to reach.

use http::Method;
use retract_api::{EditReply, RevertList, RevertReply, Sweep, SweptState};
use retract_service::access::Kind;
use retract_store::Options;
use retract_sync::{DocId, Tuning};
use serde_json::{Value, json};

use super::claims::cut_off;
use super::{add_machine, pass, play, setup, terms, texts};
use crate::calls::{Client, Request};
use crate::tasks::Sim;

/// One closed run on the first peer.
async fn write(client: &Client, doc: DocId, find: &str, replace: &str) -> String {
    let edit = Request::post_in(doc, "/edits", json!({"edits": [{"find": find, "replace": replace}]}));
    let run = client.require::<EditReply>(0, &edit).await.unwrap().run;
    client.require::<Value>(0, &Request::post_in(doc, &format!("/runs/{run}/close"), json!({}))).await.unwrap();
    run
}

async fn start(client: &Client, peer: usize) -> String {
    let start = Request::post("/v1/sweeps", json!({"author": "agent", "wait_ms": 300}));
    let sweep = client.require::<Sweep>(peer, &start).await.unwrap();
    assert!(!sweep.complete);
    sweep.sweep.unwrap()
}

async fn step(client: &Client, name: &str, step: &str) -> Sweep {
    let (step, body) = if step == "take" { ("resume", json!({"unsure": "take"})) } else { (step, json!({})) };
    client.require(1, &Request::post(&format!("/v1/sweeps/{name}/{step}"), body)).await.unwrap()
}

#[test]
fn a_resume_lifts_the_reverts_and_undos_that_the_author_made_across_a_cut() {
    for undoes_own in [false, true] {
        play(async move |sim, ada| {
            let ((doc, _), agent) = (terms(ada).await, Client::reviewing_agent(sim, "agent"));
            let adas = write(ada, doc, "30", "45").await;
            write(&agent, doc, "Pay", "Waive").await;
            let own = json!({"run": write(&agent, doc, "days", "years").await});
            let own: RevertReply = agent.require(0, &Request::post_in(doc, "/reverts", own)).await.unwrap();
            pass(sim, 2).await;
            cut_off(sim, &[2], 1);
            pass(sim, 5).await;
            let (far, undone_text) = if undoes_own {
                let undo = format!("/reverts/{}/undo", own.revert.unwrap());
                (Request::post_in(doc, &undo, json!({"wait_ms": 300})), "Waive in 45 years.")
            } else {
                let revert = json!({"run": adas, "wait_ms": 300});
                (Request::post_in(doc, "/reverts", revert), "Waive in 30 days.")
            };
            agent.require::<Value>(2, &far).await.unwrap();
            pass(sim, 1).await;
            let name = start(ada, 0).await;
            cut_off(sim, &[2], -1);
            pass(sim, 10).await;
            assert!(matches!(&step(ada, &name, "resume").await.docs[0].unsure[..], [far] if far.is_revert));
            for (action, text) in [("take", "Pay in 45 days."), ("resume", "Pay in 45 days."), ("undo", undone_text)] {
                pass(sim, 10).await;
                let sweep = step(ada, &name, action).await;
                pass(sim, 1).await;
                assert_eq!((sweep.complete, sweep.docs[0].lifts.len()), (true, 2));
                assert_eq!(texts(ada, doc).await, [text; 3], "{undoes_own} {action}");
            }
        });
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Sweeper {
    Stays,
    Restarts,
    IsLaptop,
}

/// The first server is off at the sweep, with a run that only it has. It takes two more after its return.
fn write_after_a_return(sweeper: Sweeper) {
    play(async move |sim, ada| {
        let laptop = (sweeper == Sweeper::IsLaptop)
            .then(|| add_machine(sim, &setup(Tuning::default(), Options::default()), Some("ada")));
        let ((doc, _), agent) = (terms(ada).await, Client::new(sim, "agent", Kind::Agent));
        cut_off(sim, &[0], 1);
        pass(sim, 5).await;
        let earlier = write(&agent, doc, "30", "60").await;
        sim.world().stop(0, false);
        cut_off(sim, &[0], -1);
        let name = start(ada, laptop.unwrap_or(2)).await;
        if sweeper == Sweeper::Restarts {
            sim.world().stop(2, false);
            sim.world().start(2);
        }
        pass(sim, 20).await;
        sim.world().start(0);
        pass(sim, 5).await;
        let watches = |peer: usize| sim.world().peers[peer].process.as_ref().unwrap().core.watches();
        assert_eq!([0, 1, 2].map(watches), [1; 3], "each waits only for new records");
        let (new, _) = terms(ada).await;
        for doc in [doc, new] {
            write(&agent, doc, "Pay", "Settle").await;
        }
        let asked = step(ada, &name, "resume").await.docs.into_iter().flat_map(|doc| doc.unsure);
        assert_eq!(Vec::from_iter(asked.map(|run| run.id)), [earlier]);
        assert!(step(ada, &name, "take").await.complete);
        pass(sim, 1).await;
        assert_eq!(texts(ada, doc).await, ["Settle in 30 days."; 3]);
        assert_eq!(texts(ada, new).await, ["Settle in 30 days."; 3]);
    });
}

#[test]
fn a_sweep_leaves_the_runs_that_a_server_takes_after_its_return() {
    write_after_a_return(Sweeper::Stays);
}

#[test]
fn a_sweep_leaves_later_runs_although_its_own_server_has_restarted() {
    write_after_a_return(Sweeper::Restarts);
}

#[test]
fn a_sweep_leaves_later_runs_although_it_began_on_a_laptop() {
    write_after_a_return(Sweeper::IsLaptop);
}

#[test]
fn a_sweep_asks_about_a_run_that_its_origin_has_forgotten_and_a_silent_server_has() {
    play(async |sim, ada| {
        let ((doc, _), agent) = (terms(ada).await, Client::new(sim, "agent", Kind::Agent));
        pass(sim, 5).await;
        cut_off(sim, &[1], 1);
        pass(sim, 10).await;
        let old = sim.world().peers[0].disk.durable_copy();
        let run = write(&agent, doc, "30", "60").await;
        [0, 2].into_iter().for_each(|peer| sim.world().stop(peer, false));
        sim.world().peers[0].disk = old;
        cut_off(sim, &[1], -1);
        sim.world().start(0);
        pass(sim, 15).await;
        let name = start(ada, 1).await;
        sim.world().start(2);
        pass(sim, 15).await;
        let asked = step(ada, &name, "resume").await.docs.into_iter().flat_map(|doc| doc.unsure);
        assert_eq!(Vec::from_iter(asked.map(|run| run.id)), [run]);
        assert!(step(ada, &name, "take").await.complete);
        pass(sim, 1).await;
        assert_eq!(texts(ada, doc).await, ["Pay in 30 days."; 3]);
    });
}

#[test]
fn a_sweep_that_is_undone_takes_back_nothing_in_a_document_that_it_reaches_afterwards() {
    play(async |sim, ada| {
        let ((doc, _), agent) = (terms(ada).await, Client::new(sim, "agent", Kind::Agent));
        cut_off(sim, &[2], 1);
        pass(sim, 5).await;
        write(&agent, doc, "30", "60").await;
        pass(sim, 1).await;
        let name = start(ada, 2).await;
        cut_off(sim, &[2], -1);
        pass(sim, 10).await;
        assert!(step(ada, &name, "undo").await.complete);
        let late = Request::post_in(doc, &format!("/sweeps/{name}"), json!({"action": "revert"}));
        ada.require::<Value>(2, &late).await.unwrap();
        pass(sim, 1).await;
        assert_eq!(texts(ada, doc).await, ["Pay in 60 days."; 3]);
        let reverts: RevertList = ada.require(0, &Request::get_in(doc, "/reverts")).await.unwrap();
        assert!(reverts.reverts.is_empty());
        assert!(step(ada, &name, "resume").await.complete);
    });
}

#[test]
fn an_undo_stops_a_sweep_whose_record_it_cannot_read() {
    play(async |sim, ada| {
        let ((doc, _), agent) = (terms(ada).await, Client::new(sim, "agent", Kind::Agent));
        cut_off(sim, &[2], 1);
        pass(sim, 5).await;
        write(&agent, doc, "30", "60").await;
        pass(sim, 1).await;
        let look = Request::post("/v1/sweeps", json!({"author": "agent", "dry_run": true}));
        let preview = ada.require::<Sweep>(0, &look).await.unwrap().preview;
        let start = Request::post("/v1/sweeps", json!({"author": "agent", "previewed": preview, "wait_ms": 300}));
        let name = ada.require::<Sweep>(2, &start).await.unwrap().sweep.unwrap();
        assert!(!step(ada, &name, "undo").await.complete);
        cut_off(sim, &[2], -1);
        pass(sim, 10).await;
        assert!(step(ada, &name, "resume").await.complete);
        pass(sim, 1).await;
        assert_eq!(texts(ada, doc).await, ["Pay in 60 days."; 3]);
    });
}

#[test]
fn a_retry_leaves_a_run_that_was_taken_back_before_the_sweep_and_restored_since() {
    play(async |sim, ada| {
        let ((doc, _), agent) = (terms(ada).await, Client::new(sim, "agent", Kind::Agent));
        let revert = Request::post_in(doc, "/reverts", json!({"run": write(&agent, doc, "30", "60").await}));
        let revert = ada.require::<RevertReply>(0, &revert).await.unwrap().revert.unwrap();
        let start = Request::post("/v1/sweeps", json!({"author": "agent", "key": "once"}));
        assert!(ada.require::<Sweep>(0, &start).await.unwrap().complete);
        ada.require::<Value>(0, &Request::post_in(doc, &format!("/reverts/{revert}/undo"), json!({}))).await.unwrap();
        assert!(ada.require::<Sweep>(1, &start).await.unwrap().complete);
        pass(sim, 1).await;
        assert_eq!(texts(ada, doc).await, ["Pay in 60 days."; 3]);
    });
}

#[test]
fn an_author_does_not_escape_a_resume_by_reverting_a_run_and_undoing_that() {
    play(async |sim, ada| {
        let ((doc, _), agent) = (terms(ada).await, Client::new(sim, "agent", Kind::Agent));
        cut_off(sim, &[2], 1);
        pass(sim, 5).await;
        let revert = Request::post_in(doc, "/reverts", json!({"run": write(&agent, doc, "30", "60").await}));
        pass(sim, 1).await;
        let name = start(ada, 2).await;
        pass(sim, 3).await;
        let revert = agent.require::<RevertReply>(0, &revert).await.unwrap().revert.unwrap();
        agent.require::<Value>(0, &Request::post_in(doc, &format!("/reverts/{revert}/undo"), json!({}))).await.unwrap();
        cut_off(sim, &[2], -1);
        pass(sim, 10).await;
        assert!(!step(ada, &name, "resume").await.complete);
        assert!(step(ada, &name, "take").await.complete);
        pass(sim, 1).await;
        assert_eq!(texts(ada, doc).await, ["Pay in 30 days."; 3]);
    });
}

#[test]
fn a_sweep_that_is_undone_on_a_server_stays_undone_when_its_offline_laptop_returns() {
    for is_reverted_again in [false, true] {
        play(async move |sim, ada| {
            let laptop = add_machine(sim, &setup(Tuning::default(), Options::default()), Some("ada"));
            let ((doc, _), agent) = (terms(ada).await, Client::reviewing_agent(sim, "agent"));
            let (run, adas) = (write(&agent, doc, "30", "60").await, write(ada, doc, "days", "weeks").await);
            agent.require::<Value>(0, &Request::post_in(doc, "/reverts", json!({"run": adas}))).await.unwrap();
            pass(sim, 3).await;
            let pin = Request { method: Method::PUT, ..Request::get(&format!("/v1/pins/{doc}")) };
            ada.require::<Value>(laptop, &pin).await.unwrap();
            cut_off(sim, &[laptop], 1);
            pass(sim, 5).await;
            let name = start(ada, laptop).await;
            pass(sim, 5).await;
            assert!(!step(ada, &name, "undo").await.complete, "only the laptop has the record");
            if is_reverted_again {
                ada.require::<Value>(0, &Request::post_in(doc, "/reverts", json!({"run": run}))).await.unwrap();
            }
            cut_off(sim, &[laptop], -1);
            pass(sim, 15).await;
            let text = if is_reverted_again { "Pay in 30 days." } else { "Pay in 60 days." };
            assert_eq!(texts(ada, doc).await, [text; 3]);
            let reverts: RevertList = ada.require(0, &Request::get_in(doc, "/reverts")).await.unwrap();
            assert!(reverts.reverts.len() > 2, "the laptop has swept nothing");
            if !is_reverted_again {
                let sweep: Sweep = ada.require(1, &Request::get(&format!("/v1/sweeps/{name}"))).await.unwrap();
                assert!(sweep.complete && sweep.docs[0].state == SweptState::Restored, "{sweep:?}");
                assert!(step(ada, &name, "resume").await.complete);
                assert_eq!(texts(ada, doc).await, [text; 3]);
            }
        });
    }
}

/// A sweep that began with the first server off, which alone had a run in each of some documents.
async fn missing_runs(sim: &Sim, ada: &Client, docs: &[DocId]) -> String {
    cut_off(sim, &[0], 1);
    pass(sim, 5).await;
    for &doc in docs {
        let edit = Request::post_in(doc, "/edits", json!({"edits": [{"find": "30", "replace": "60"}], "wait_ms": 300}));
        Client::new(sim, "agent", Kind::Agent).require::<Value>(0, &edit).await.unwrap();
    }
    let name = start(ada, 1).await;
    cut_off(sim, &[0], -1);
    pass(sim, 15).await;
    name
}

fn asking(sweep: &Sweep) -> usize {
    sweep.docs.iter().filter(|doc| !doc.unsure.is_empty()).count()
}

#[test]
fn no_reply_lists_a_part_of_what_an_answer_settles() {
    play(async |sim, ada| {
        let mut docs = Vec::new();
        for _ in 0..60 {
            docs.push(terms(ada).await.0);
        }
        let resume = format!("/v1/sweeps/{}/resume", missing_runs(sim, ada, &docs).await);
        let mut counts = std::collections::BTreeSet::new();
        for wait_ms in (0..20).chain([5_000]) {
            let request = Request::post(&resume, json!({"wait_ms": wait_ms}));
            counts.insert(asking(&ada.require(1, &request).await.unwrap()));
            pass(sim, 1).await;
        }
        assert_eq!(counts, [0, docs.len()].into());
    });
}

#[test]
fn an_answer_leaves_unsure_what_has_turned_up_since_its_preview() {
    play(async |sim, ada| {
        let ((doc, _), agent) = (terms(ada).await, Client::new(sim, "agent", Kind::Agent));
        cut_off(sim, &[0], 1);
        cut_off(sim, &[2], 1);
        pass(sim, 5).await;
        write(&agent, doc, "30", "60").await;
        let edit = json!({"edits": [{"find": "Pay", "replace": "Waive"}], "wait_ms": 300});
        agent.require::<Value>(2, &Request::post_in(doc, "/edits", edit)).await.unwrap();
        let name = start(ada, 1).await;
        let mut preview = None;
        for (peer, text) in [(0, "Pay in 60 days."), (2, "Waive in 30 days.")] {
            cut_off(sim, &[peer], -1);
            pass(sim, 15).await;
            let answer = preview.map_or(json!({}), |it| json!({"unsure": "take", "previewed": it}));
            let sweep: Sweep =
                ada.require(1, &Request::post(&format!("/v1/sweeps/{name}/resume"), answer)).await.unwrap();
            pass(sim, 1).await;
            assert_eq!((sweep.complete, sweep.docs[0].unsure.len()), (false, 1));
            assert_eq!(texts(ada, doc).await[1], text);
            preview = sweep.preview;
        }
        let answer = json!({"unsure": "leave", "previewed": preview.unwrap()});
        let sweep: Sweep = ada.require(1, &Request::post(&format!("/v1/sweeps/{name}/resume"), answer)).await.unwrap();
        assert!(sweep.complete);
        assert_eq!(texts(ada, doc).await, ["Waive in 30 days."; 3]);
    });
}

#[test]
fn an_answer_settles_nothing_in_a_document_that_its_caller_cannot_read() {
    play(async |sim, ada| {
        let (doc, bob) = (terms(ada).await.0, Client::new(sim, "bob", Kind::Person));
        let share = Request::post_in(doc, "/share", json!({"authors": ["ada", "agent"]}));
        ada.require::<Value>(0, &share).await.unwrap();
        let name = missing_runs(sim, ada, &[doc]).await;
        let leave = Request::post(&format!("/v1/sweeps/{name}/resume"), json!({"unsure": "leave"}));
        assert_eq!(asking(&bob.require(1, &leave).await.unwrap()), 0);
        assert_eq!(asking(&step(ada, &name, "resume").await), 1);
    });
}

#[test]
#[should_panic = "it asks about a later run"]
fn a_sweep_leaves_a_run_that_a_server_takes_just_after_its_return() {
    play(async |sim, ada| {
        let ((doc, _), agent) = (terms(ada).await, Client::new(sim, "agent", Kind::Agent));
        sim.world().stop(0, false);
        let name = start(ada, 2).await;
        pass(sim, 20).await;
        cut_off(sim, &[0], 1);
        sim.world().start(0);
        let edit = json!({"edits": [{"find": "30", "replace": "60"}], "wait_ms": 0});
        agent.require::<EditReply>(0, &Request::post_in(doc, "/edits?stale=true", edit)).await.unwrap();
        cut_off(sim, &[0], -1);
        pass(sim, 10).await;
        let docs = step(ada, &name, "resume").await.docs;
        assert!(docs.iter().all(|doc| doc.unsure.is_empty()), "it asks about a later run");
    });
}
