//! What calls make of reverts, undos and the changes that must follow an edit.

use retract_api::{Code, Doc, EditReply, RevertReply, Run, RunOpened, Sweep, SweptState};
use retract_service::access::Kind;
use retract_sync::DocId;
use retract_text::Version;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use super::claims::cut_off;
use super::{TERMS, create, pass, play, terms};
use crate::calls::{Client, Request, name};

async fn post<T: DeserializeOwned>(client: &Client, doc: DocId, path: &str, body: Value) -> T {
    client.require(0, &Request::post_in(doc, path, body)).await.unwrap()
}

async fn read(client: &Client, doc: DocId) -> Doc {
    client.require(0, &Request::get_in(doc, "")).await.unwrap()
}

async fn replace(client: &Client, doc: DocId, find: &str, replace: &str) -> EditReply {
    post(client, doc, "/edits", json!({"edits": [{"find": find, "replace": replace}]})).await
}

async fn restore(client: &Client, doc: DocId, version: &str) -> String {
    let body = json!({"base": read(client, doc).await.version, "edits": [{"restore": version}]});
    post::<EditReply>(client, doc, "/edits", body).await.revert.unwrap()
}

#[test]
fn an_agent_takes_out_nobodys_words_by_undoing_what_brought_them_back() {
    for restores in [true, false] {
        play(async move |sim, ada| {
            let ((doc, _), checker) = (terms(ada).await, Client::reviewing_agent(sim, "checker"));
            let edit = replace(ada, doc, "30", "90").await;
            post::<RevertReply>(&checker, doc, "/reverts", json!({"run": edit.run})).await;
            let step = match restores {
                true => restore(&checker, doc, &edit.version).await,
                false => {
                    post::<RevertReply>(&checker, doc, "/reverts", json!({"author": "checker"})).await.revert.unwrap()
                }
            };
            let undo = Request::post_in(doc, &format!("/reverts/{step}/undo"), json!({}));
            let answer = Client::new(sim, "agent", Kind::Agent).ask::<RevertReply>(0, &undo, None).await;
            assert_eq!((answer.refusal(), &*read(ada, doc).await.text), (Some(Code::Forbidden), "Pay in 90 days."));
        });
    }
}

#[test]
fn the_undo_of_a_sweep_fails_where_its_run_was_restored_and_taken_back_anew() {
    play(async |sim, ada| {
        let ((doc, _), bob) = (terms(ada).await, Client::new(sim, "bob", Kind::Person));
        let edit = replace(&Client::new(sim, "agent", Kind::Agent), doc, "30", "90").await;
        let sweep: Sweep = ada.require(0, &Request::post("/v1/sweeps", json!({"author": "agent"}))).await.unwrap();
        restore(&bob, doc, &edit.version).await;
        post::<RevertReply>(&bob, doc, "/reverts", json!({"run": edit.run})).await;
        let undo = Request::post(&format!("/v1/sweeps/{}/undo", sweep.sweep.unwrap()), json!({}));
        let undone: Sweep = ada.require(0, &undo).await.unwrap();
        assert_eq!((undone.docs[0].state, &*read(ada, doc).await.text), (SweptState::Failed, TERMS));
    });
}

#[test]
fn a_listed_span_waits_for_all_the_edits_that_named_one_base() {
    // Which of them the run lists as its last goes by their hashes.
    for held in ["Pay", "30", "days"] {
        play(async move |sim, ada| {
            let (doc, base) = terms(ada).await;
            let run = post::<RunOpened>(ada, doc, "/runs", json!({})).await.run;
            let edit = |find| json!({"run": run, "base": base, "edits": [{"find": find, "replace": "x"}]});
            post::<EditReply>(ada, doc, "/edits", edit(held)).await;
            pass(sim, 1).await;
            cut_off(sim, &[2], 1);
            for find in ["Pay", "30", "days"].into_iter().filter(|it| *it != held) {
                post::<EditReply>(ada, doc, "/edits", edit(find)).await;
            }
            let Run { first, last, .. } = ada.require(0, &Request::get_in(doc, &format!("/runs/{run}"))).await.unwrap();
            let revert = Request::post_in(doc, "/reverts", json!({"first": first, "last": last}));
            assert_eq!(ada.ask::<RevertReply>(2, &revert, None).await.refusal(), Some(Code::MissingChanges));
            cut_off(sim, &[2], -1);
            pass(sim, 5).await;
            assert!(ada.require::<RevertReply>(2, &revert).await.unwrap().saved);
            pass(sim, 1).await;
            assert_eq!(read(ada, doc).await.text, TERMS);
        });
    }
}

#[test]
fn a_keyed_edit_lets_go_of_a_reverted_word_that_it_sets_apart() {
    play(async |sim, ada| {
        let (doc, base) = create(ada, json!({"title": "Lease", "text": "Rent is due monthly."})).await;
        let sentence =
            json!({"base": base, "edits": [{"at": 0, "insert": "Late rent bears 12% interest without notice. "}]});
        let run = post::<EditReply>(&Client::new(sim, "agent", Kind::Agent), doc, "/edits", sentence).await.run;
        let type_in = async |letters: &str, start: usize, is_keyed: bool| {
            for (at, letter) in (start..).zip(letters.chars()) {
                let (base, key) = (read(ada, doc).await.version, is_keyed.then(|| at.to_string()));
                let edit = json!({"base": base, "key": key, "edits": [{"at": at, "insert": letter}]});
                post::<EditReply>(ada, doc, "/edits", edit).await;
            }
        };
        type_in("at mos", 16, false).await;
        post::<RevertReply>(ada, doc, "/reverts", json!({"run": run})).await;
        assert_eq!(read(ada, doc).await.text, "at mos12% Rent is due monthly.");
        type_in("t ", 6, true).await;
        assert_eq!(read(ada, doc).await.text, "at most Rent is due monthly.");
    });
}

#[test]
fn keyed_edits_with_one_base_keep_the_version_short() {
    play(async |_, ada| {
        let (doc, base) = terms(ada).await;
        for n in 0..80 {
            let edit = json!({"base": base, "key": n.to_string(), "edits": [{"at": 0, "insert": format!("w{n} ")}]});
            post::<EditReply>(ada, doc, "/edits", edit).await;
        }
        assert!(name::<Version>(&read(ada, doc).await.version).heads().len() <= 64);
    });
}
