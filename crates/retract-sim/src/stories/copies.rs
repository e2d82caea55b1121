//! Copies of documents behind walls, and retries that meet a changed original or the trash.

use retract_api::{Code, Doc, DocCreated};
use serde_json::{Value, json};

use super::leaving::{heal, part};
use super::revoking::{post_in, write_on};
use super::walls::{Case, new_matter, usual};
use super::{TERMS, pass, play, play_on};
use crate::calls::{Request, name};

fn copy(case: &Case, mut request: Value) -> Request {
    request["copy"] = case.doc.to_string().into();
    Request::post("/v1/docs", request)
}

#[test]
fn an_offline_laptop_copies_nothing_past_a_wall_that_it_has_heard_of() {
    for walled in [false, true] {
        play(async move |sim, ada| {
            let case = Case::open(sim, ada).await;
            case.set(0, json!({"eve": "own"})).await;
            let (other, laptop) = (new_matter(&case.eve, json!({})).await, case.laptop().await);
            let wall = json!({"author": "ben", "walled": walled});
            let wall = Request::post(&format!("/v1/matters/{}/walls", case.matter), wall);
            case.admin.require::<Value>(0, &wall).await.unwrap();
            pass(sim, 2).await;
            part(sim, &[laptop]).await;
            pass(sim, 10).await;
            let request = copy(&case, json!({"matter": other, "key": "k", "wait_ms": 300}));
            let made = case.eve.ask::<DocCreated>(laptop, &request, None).await;
            assert_eq!((made.refusal(), made.result.is_ok()), (walled.then_some(Code::Forbidden), !walled));
        });
    }
}

#[test]
fn a_copy_is_in_both_matters_of_filings_that_have_raced() {
    play(async |sim, ada| {
        let case = Case::open(sim, ada).await;
        let members = json!({"eve": "edit"});
        let both = [new_matter(ada, members.clone()).await, new_matter(ada, members).await];
        part(sim, &[2]).await;
        case.file(ada, 0, &both[0]).await;
        case.file(ada, 2, &both[1]).await;
        heal(sim, &[2]).await;
        assert_eq!(case.matters().await.len(), 2);
        for client in [&case.admin, &case.eve] {
            let made: DocCreated = client.require(0, &copy(&case, json!({"key": "k"}))).await.unwrap();
            let read: Doc = ada.require(1, &Request::get_in(name(&made.id), "")).await.unwrap();
            assert_eq!(read.matters, case.matters().await);
        }
    });
}

#[test]
fn a_retry_gets_its_first_receipt_after_an_edit_and_from_the_trash() {
    play_on(7, usual(), async |sim, ada| {
        let case = Case::open(sim, ada).await;
        let copying = |key| copy(&case, json!({"key": key}));
        let edit = |key| post_in(case.doc, "/edits", json!({"edits": [{"find": "30", "replace": "120"}], "key": key}));
        let first: DocCreated = ada.require(0, &copying("copy")).await.unwrap();
        let edited: Value = ada.require(0, &edit("edit")).await.unwrap();
        write_on(0, ada, name(&first.id), "Pay", "Settle").await;
        ada.require::<Value>(0, &post_in(case.doc, "/rename", json!({"title": "Later"}))).await.unwrap();
        for trashed in [true, false] {
            ada.require::<Value>(0, &post_in(case.doc, "/trash", json!({"trashed": trashed}))).await.unwrap();
            pass(sim, 2).await;
            for peer in 0..7 {
                let again: DocCreated = ada.require(peer, &copying("copy")).await.unwrap();
                assert_eq!((&again.id, &again.version, &again.title[..]), (&first.id, &first.version, "Terms"));
                assert_eq!((again.chars, again.repeated, first.repeated), (TERMS.len(), true, false));
                assert_eq!(ada.require::<Value>(peer, &edit("edit")).await.unwrap()["change"], edited["change"]);
                for new in [copying("new"), edit("new")].iter().filter(|_| trashed) {
                    assert_eq!(ada.ask::<Value>(peer, new, None).await.refusal(), Some(Code::Trashed));
                }
            }
        }
    });
}
