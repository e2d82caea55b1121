//! Lists and comparisons that are made in slices, while the documents change between those.

use std::collections::BTreeSet;

use futures_util::future::join;
use retract_api::{ClusterStatus, DocList, Receipt};
use retract_service::access::Kind;
use retract_store::Options;
use retract_sync::{DocId, Tuning};
use serde_json::json;

use super::{create, pass, play_on, setup};
use crate::calls::{Client, Request, name};
use crate::world::MS;

/// With debug assertions, each peer also holds every answer against a look at all its copies.
#[test]
fn searches_and_comparisons_in_slices_miss_nothing() {
    for walk_documents in [1, 2, 7] {
        play_on(3, setup(Tuning { walk_documents, ..Tuning::default() }, Options::default()), async |sim, ada| {
            let (mut leases, mut others) = (BTreeSet::new(), Vec::new());
            for _ in 0..60 {
                match sim.chance(0.2) {
                    true => _ = leases.insert(create(ada, json!({"title": "Lease"})).await.0),
                    false => others.push(create(ada, json!({"title": "Sale"})).await.0),
                }
            }
            let rename = async |doc, title: &str| {
                ada.require::<Receipt>(0, &Request::post_in(doc, "/rename", json!({"title": title}))).await;
            };
            let search = async |peer, word: &str| {
                let (mut found, mut cursor) = (BTreeSet::new(), Some(String::new()));
                while let Some(from) = cursor {
                    let request = Request::get(&format!("/v1/docs?q={word}&limit=3{from}"));
                    let page: DocList = ada.require(peer, &request).await.unwrap();
                    assert_eq!(page.unreachable, Vec::<String>::new());
                    found.extend(page.docs.iter().map(|doc| name::<DocId>(&doc.id)));
                    cursor = page.next.map(|next| format!("&cursor={next}"));
                }
                found
            };
            (0..3).for_each(|peer| sim.world().set_slice_cost(peer, MS));
            let churn = async {
                for _ in 0..100 {
                    rename(sim.pick(others.clone()).unwrap(), if sim.chance(0.2) { "Lease" } else { "Sale" }).await;
                    sim.sleep(0..100 * MS).await;
                }
            };
            let searches = async {
                for peer in 0..3 {
                    assert!(search(peer, "lease").await.is_superset(&leases));
                }
            };
            join(churn, searches).await;

            sim.world().stop(2, false);
            for &doc in &others {
                rename(doc, "Deed").await;
            }
            sim.world().start(2);
            pass(sim, 5).await;
            let is_renamed = |doc| sim.world().peers[2].peek(|node| node.summary(doc).unwrap().title == "Deed");
            assert!(others.iter().all(|doc| is_renamed(*doc) == Some(true)));
            assert_eq!(search(2, "lease").await, leases);
            let admin = Client::new(sim, "root", Kind::Admin);
            let status: ClusterStatus = admin.require(2, &Request::get("/v1/cluster")).await.unwrap();
            assert_eq!((status.safe, status.documents), (true, 60));
        });
    }
}
