//! Questions about all documents, asked while a clock is wrong or a server has yet to hear of a wall.

use retract_api::{DocList, Findings, Queue};
use retract_service::access::Kind;
use serde_json::{Value, json};

use super::leaving::{heal, part};
use super::revoking::{post_in, write_on};
use super::walls::{Case, restart, usual};
use super::{TERMS, create, pass, play, play_on};
use crate::calls::{Client, Request};

#[test]
fn a_follower_of_activity_hears_of_each_change_once_although_a_clock_is_wrong() {
    for (skew_ms, asked) in [-3_600_000, -2_000, 60_000].into_iter().flat_map(|ms| [(ms, 0), (ms, 2)]) {
        play_on(5, usual(), async move |sim, ada| {
            let mut docs = Vec::new();
            for _ in 0..8 {
                docs.push(create(ada, json!({"title": "Terms", "text": TERMS})).await.0);
            }
            sim.world().peers[2].set_skew(skew_ms);
            pass(sim, 5).await;
            let mut since_ms = 0;
            let mut news = async || {
                let list = Request::get(&format!("/v1/docs?active_since={since_ms}"));
                let DocList { docs, whole, .. } = ada.require(asked, &list).await.unwrap();
                assert!(whole);
                since_ms = docs.iter().filter_map(|it| it.active_ms).max().unwrap_or(since_ms);
                Vec::from_iter(docs.into_iter().map(|it| it.id))
            };
            assert_eq!(news().await.len(), docs.len());
            for doc in docs {
                let comment = post_in(doc, "/comments", json!({"find": "days", "text": "Why?"}));
                ada.require::<Value>(1, &comment).await.unwrap();
                pass(sim, 1).await;
                assert_eq!(news().await, [doc.to_string()], "{skew_ms} on p{asked}");
            }
        });
    }
}

#[test]
fn pages_of_a_search_have_each_document_once_although_a_clock_is_wrong() {
    for (skew_ms, asked, edited) in [(60_000, 2, 0), (-60_000, 0, 2), (-60_000, 2, 0), (60_000, 0, 2)] {
        play(async move |sim, ada| {
            let mut docs = Vec::new();
            for _ in 0..6 {
                docs.push(create(ada, json!({"title": "Terms", "text": TERMS})).await.0);
                pass(sim, 12).await;
            }
            sim.world().peers[2].set_skew(skew_ms);
            pass(sim, 5).await;
            let page = async |more: &str| {
                ada.require::<Findings>(asked, &Request::get(&format!("/v1/search?q=days&{more}"))).await.unwrap()
            };
            let first = page("limit=2").await;
            for doc in &docs {
                write_on(edited, ada, *doc, "30", "60").await;
            }
            let rest = page(&format!("cursor={}", first.next.unwrap())).await;
            let mut found = Vec::from_iter(first.docs.into_iter().chain(rest.docs).map(|it| it.id));
            found.sort();
            docs.sort();
            assert_eq!(found, Vec::from_iter(docs.iter().map(ToString::to_string)), "{skew_ms} on p{asked}");
        });
    }
}

#[test]
fn the_queue_keeps_to_a_wall_after_a_cut_and_on_an_old_disk() {
    play(async |sim, ada| {
        let case = Case::open(sim, ada).await;
        case.set(0, json!({"drafter": "edit"})).await;
        write_on(0, &Client::new(sim, "drafter", Kind::Agent), case.doc, "30", "60").await;
        pass(sim, 3).await;
        let waiting = async |client: &Client, peer| {
            let queue: Value = client.require(peer, &Request::get("/v1/review")).await.unwrap();
            json!([queue["runs"].as_array().unwrap().len(), queue["total"]])
        };
        assert_eq!(waiting(&case.eve, 2).await, json!([1, 1]));
        let old = sim.world().peers[2].disk.durable_copy();
        part(sim, &[2]).await;
        case.wall(0, true).await;
        assert_eq!([waiting(&case.eve, 0).await, waiting(ada, 0).await], [json!([0, 0]), json!([1, 1])]);
        heal(sim, &[2]).await;
        restart(sim, 2, Some(old));
        assert_eq!([waiting(&case.eve, 2).await, waiting(ada, 2).await], [json!([0, 0]), json!([1, 1])]);
    });
}

#[test]
fn a_whole_list_has_saved_work_although_the_largest_copy_lacks_it() {
    for is_typed_on in [false, true] {
        play_on(4, usual(), async move |sim, ada| {
            let mut docs = Vec::new();
            while docs.len() < 6 {
                let (doc, base) = create(ada, json!({"title": "Terms", "text": TERMS})).await;
                pass(sim, 1).await;
                docs.extend((!Vec::from_iter(sim.world().replicas(doc)).contains(&3)).then_some((doc, base)));
            }
            let trash = |trashed| post_in(docs[0].0, "/trash", json!({"trashed": trashed}));
            ada.require::<Value>(0, &trash(true)).await.unwrap();
            pass(sim, 5).await;
            let lines = [(1, 0), (0, 1), (1, 2), (2, 1)];
            sim.world().block(&lines, 1);
            ada.require::<Value>(0, &trash(false)).await.unwrap();
            for (doc, base) in &docs {
                write_on(0, &Client::new(sim, "drafter", Kind::Agent), *doc, "30", "sixty").await;
                if is_typed_on && *doc != docs[0].0 {
                    let typed =
                        json!({"base": base, "edits": vec![json!({"at": 0, "insert": "Now, "}); 20], "wait_ms": 0});
                    ada.require::<Value>(1, &post_in(*doc, "/edits", typed)).await.unwrap();
                }
            }
            for is_healed in [false, true] {
                let queue: Queue = ada.require(3, &Request::get("/v1/review")).await.unwrap();
                assert_eq!(queue.whole, is_healed || !is_typed_on);
                assert!(
                    if queue.whole { queue.runs.len() == docs.len() } else { !queue.unreachable.is_empty() },
                    "{queue:?}"
                );
                for peer in [1, 3] {
                    let found: Findings = ada.require(peer, &Request::get("/v1/search?q=sixty")).await.unwrap();
                    assert!(if found.whole { found.docs.len() == docs.len() } else { !is_healed }, "{found:?}");
                }
                sim.world().block(&lines, -i32::from(!is_healed));
                pass(sim, 20).await;
            }
        });
    }
}

#[test]
fn pages_skip_no_document_for_a_comment_or_for_an_edit_that_arrives_between_them() {
    for is_late in [false, true] {
        play(async move |sim, ada| {
            let mut docs = Vec::new();
            for _ in 0..6 {
                docs.push(create(ada, json!({"title": "Terms", "text": TERMS})).await.0);
                pass(sim, 12).await;
            }
            let comment = post_in(docs[0], "/comments", json!({"find": "days", "text": "Why?"}));
            ada.require::<Value>(0, &comment).await.unwrap();
            part(sim, &[2]).await;
            if is_late {
                write_on(2, ada, docs[0], "30", "60").await;
                pass(sim, 1).await;
            }
            let mut pages = Vec::new();
            for path in ["/v1/search?q=days", "/v1/docs?active_since=0"] {
                pages.push((path, ada.require::<Value>(0, &Request::get(&format!("{path}&limit=2"))).await.unwrap()));
            }
            if !is_late {
                write_on(0, ada, docs[0], "30", "60").await;
            }
            heal(sim, &[2]).await;
            for (path, first) in pages {
                let next = Request::get(&format!("{path}&cursor={}", first["next"].as_str().unwrap()));
                let both = [first, ada.require::<Value>(0, &next).await.unwrap()];
                let found = both.iter().flat_map(|page| page["docs"].as_array().unwrap()).map(|it| it["id"].as_str());
                let latest_first = docs.iter().rev().map(ToString::to_string);
                assert_eq!(Vec::from_iter(found.flatten()), Vec::from_iter(latest_first), "{path} {is_late}");
            }
        });
    }
}

#[test]
fn a_follower_of_activity_hears_of_an_edit_from_a_cut_once_it_is_saved() {
    play(async |sim, ada| {
        let made = async || create(ada, json!({"title": "Terms", "text": TERMS})).await.0;
        let (quiet, busy) = (made().await, made().await);
        let news = async |since_ms: u64| {
            ada.require::<DocList>(0, &Request::get(&format!("/v1/docs?active_since={since_ms}"))).await.unwrap().docs
        };
        part(sim, &[2]).await;
        write_on(2, ada, quiet, "30", "60").await;
        pass(sim, 1).await;
        write_on(0, ada, busy, "30", "45").await;
        pass(sim, 1).await;
        let since_ms = news(0).await.iter().filter_map(|it| it.active_ms).max().unwrap();
        heal(sim, &[2]).await;
        assert_eq!(Vec::from_iter(news(since_ms).await.into_iter().map(|it| it.id)), [quiet.to_string()]);
    });
}
