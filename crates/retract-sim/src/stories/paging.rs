//! Lists of documents while changes with older dates arrive between the pages.

use http::Method;
use retract_api::{DocCreated, DocList, EditReply};
use retract_store::Options;
use retract_sync::{DocId, Tuning};
use serde_json::json;

use super::claims::cut_off;
use super::{TERMS, add_machine, create, pass, play, play_on, setup};
use crate::calls::{Client, Request, name};
use crate::tasks::Sim;
use crate::world::MS;

/// Seven documents, oldest first.
async fn documents(sim: &Sim, ada: &Client) -> Vec<DocId> {
    let mut docs = Vec::new();
    for _ in 0..7 {
        docs.push(create(ada, json!({"title": "Terms", "text": TERMS})).await.0);
        pass(sim, 1).await;
    }
    docs
}

async fn edit(ada: &Client, peer: usize, doc: DocId) {
    let edit = json!({"edits": [{"find": "30", "replace": "60"}], "wait_ms": 0});
    ada.require::<EditReply>(peer, &Request::post_in(doc, "/edits?stale=true", edit)).await.unwrap();
}

/// `between` runs after the first page.
async fn assert_each_comes_once(ada: &Client, docs: &[DocId], between: impl AsyncFnOnce()) {
    let (mut seen, mut cursor, mut between) = (Vec::<DocId>::new(), Some(String::new()), Some(between));
    while let Some(query) = cursor {
        let page: DocList = ada.require(0, &Request::get(&format!("/v1/docs?limit=2{query}"))).await.unwrap();
        seen.extend(page.docs.iter().map(|doc| name::<DocId>(&doc.id)));
        cursor = page.next.map(|next| format!("&cursor={next}"));
        if let Some(between) = between.take() {
            between().await;
        }
    }
    let counts = Vec::from_iter(docs.iter().map(|doc| seen.iter().filter(|it| *it == doc).count()));
    assert_eq!(counts, vec![1; docs.len()]);
}

#[test]
fn an_offline_edit_that_arrives_between_pages_hides_no_document() {
    for restarts in [false, true] {
        play(async move |sim, ada| {
            let laptop = add_machine(sim, &setup(Tuning::default(), Options::default()), Some("ada"));
            let docs = documents(sim, ada).await;
            let pin = Request { method: Method::PUT, ..Request::get(&format!("/v1/pins/{}", docs[0])) };
            ada.require::<serde_json::Value>(laptop, &pin).await.unwrap();
            pass(sim, 3).await;
            cut_off(sim, &[laptop], 1);
            pass(sim, 10).await;
            edit(ada, laptop, docs[0]).await;
            pass(sim, 1).await;
            let arrive = async || {
                cut_off(sim, &[laptop], -1);
                pass(sim, 30).await;
                if restarts {
                    (0..3).for_each(|peer| sim.world().stop(peer, true));
                    (0..3).for_each(|peer| sim.world().start(peer));
                    pass(sim, 10).await;
                }
            };
            assert_each_comes_once(ada, &docs, arrive).await;
        });
    }
}

#[test]
fn a_server_that_is_back_between_pages_neither_hides_nor_repeats_a_document() {
    play(async |sim, ada| {
        let docs = documents(sim, ada).await;
        cut_off(sim, &[2], 1);
        pass(sim, 5).await;
        edit(ada, 0, docs[1]).await;
        pass(sim, 1).await;
        edit(ada, 2, docs[0]).await;
        pass(sim, 1).await;
        let heal = async || {
            cut_off(sim, &[2], -1);
            pass(sim, 10).await;
        };
        assert_each_comes_once(ada, &docs, heal).await;
    });
}

#[test]
fn copies_that_are_made_between_pages_repeat_no_document() {
    play(async |sim, ada| {
        let docs = documents(sim, ada).await;
        let grow = async || {
            (0..2).for_each(|_| _ = add_machine(sim, &setup(Tuning::default(), Options::default()), None));
            pass(sim, 60).await;
        };
        assert_each_comes_once(ada, &docs, grow).await;
    });
}

#[test]
fn edits_that_were_made_on_a_slow_clock_repeat_no_document() {
    play_on(4, setup(Tuning::default(), Options::default()), async |sim, ada| {
        let docs = documents(sim, ada).await;
        pass(sim, 60).await;
        sim.world().peers[2].set_skew(-30_000);
        for doc in &docs {
            edit(ada, 2, *doc).await;
            pass(sim, 1).await;
        }
        assert_each_comes_once(ada, &docs, async || {}).await;
    });
}

/// After the first page, these clocks are set back to before it, and the first of them dates an edit.
fn assert_that_setting_back_hides_nothing(peers: &'static [usize], restarts: bool) {
    play(async move |sim, ada| {
        let docs = documents(sim, ada).await;
        pass(sim, 60).await;
        let set_back = async || {
            for &peer in peers {
                sim.world().peers[peer].set_skew(-30_000);
                if restarts {
                    sim.world().stop(peer, false);
                    sim.world().start(peer);
                }
            }
            pass(sim, 5).await;
            edit(ada, peers[0], docs[0]).await;
            pass(sim, 1).await;
        };
        assert_each_comes_once(ada, &docs, set_back).await;
    });
}

#[test]
fn a_clock_that_is_set_back_between_pages_hides_no_document() {
    [&[1][..], &[0, 1, 2]].into_iter().for_each(|peers| assert_that_setting_back_hides_nothing(peers, false));
}

#[test]
fn a_clock_that_is_set_back_with_a_restart_between_pages_hides_no_document() {
    [&[1][..], &[0, 1, 2]].into_iter().for_each(|peers| assert_that_setting_back_hides_nothing(peers, true));
}

#[test]
fn a_clock_that_is_steadily_slow_repeats_no_document() {
    play_on(5, setup(Tuning::default(), Options::default()), async |sim, ada| {
        sim.world().stop(2, false);
        sim.world().peers[2].set_skew(-600_000);
        sim.world().start(2);
        pass(sim, 5).await;
        let mut docs = Vec::new();
        // Where the slow server is no home, it soon has only the summary of a copy that it has handed on.
        for _ in 0..20 {
            let created: DocCreated =
                ada.require(2, &Request::post("/v1/docs", json!({"title": "Terms"}))).await.unwrap();
            docs.push(name(&created.id));
        }
        pass(sim, 2).await;
        assert_each_comes_once(ada, &docs, async || {}).await;
    });
}

#[test]
fn a_page_has_the_earlier_documents_while_new_ones_keep_coming() {
    for seed in super::seeds(0..4) {
        play_on(8, setup(Tuning::default(), Options::default()), async move |sim, ada| {
            sim.world().rng.seed(seed);
            sim.world().network.latency = 10 * MS..40 * MS;
            let (saved, limit) = (std::cell::RefCell::new(Vec::new()), [10, 100][seed as usize % 2]);
            let step = async |step: u64| {
                sim.sleep_until(sim.now() + step * 60 * MS).await;
                let create = Request::post("/v1/docs", json!({"title": "Terms", "text": TERMS}));
                let DocCreated { id, .. } = ada.require(ada.any_server(), &create).await.unwrap();
                saved.borrow_mut().push(id);
                let (mut owed, mut query) = (saved.borrow().clone(), step.is_multiple_of(6).then(String::new));
                while let Some(cursor) = query.filter(|_| !owed.is_empty()) {
                    let page = Request::get(&format!("/v1/docs?limit={limit}{cursor}"));
                    let DocList { docs, next, .. } = ada.require(ada.any_server(), &page).await.unwrap();
                    owed.retain(|id| docs.iter().all(|doc| doc.id != *id));
                    assert!(!docs.is_empty() && (next.is_some() || owed.is_empty()), "{docs:?} lacks {owed:?}");
                    query = next.map(|next| format!("&cursor={next}"));
                }
            };
            futures_util::future::join_all((0..60).map(step)).await;
        });
    }
}
