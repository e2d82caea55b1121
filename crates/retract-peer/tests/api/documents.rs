//! Making, finding and reading documents, on peers that hold them and on peers that do not.

use serde_json::json;

use crate::support::{CONTRACT, Cluster, column, eventually, list, string};

#[test]
fn every_peer_serves_a_document_byte_for_byte() {
    let cluster = Cluster::start(5);
    let text = "\u{feff}Line one\r\n<script>\u{1f600}\u{0}\t\u{6f22}</script>\r\n";
    let doc = cluster.document(text);
    let (holders, others) = cluster.holders(&doc);
    assert_eq!((holders.len(), others.len()), (3, 2));
    assert_eq!(cluster.settled_text(&doc), text);
    cluster.person(others[0], "ada").replace(&doc, None, "one", "two").ok();
    assert_eq!(cluster.settled_text(&doc), text.replace("one", "two"));
}

#[test]
fn creating_twice_with_one_key_makes_one_document_on_any_peer() {
    let cluster = Cluster::start(5);
    let body = json!({"title": "Lease", "text": "Rent is due.", "replicas": 4, "key": "k"});
    let made: Vec<_> =
        (0..5).map(|peer| cluster.person(peer, "ada").post("/v1/docs", body.clone()).status(201)).collect();
    assert!(made.iter().all(|each| each["id"] == made[0]["id"] && each["saved"] == true));
    assert_eq!(list(&made[0]["replicas"]).len(), 4);
    let ada = cluster.person(1, "ada");
    ada.post("/v1/docs", json!({"title": "Lease", "text": "Other.", "key": "k"})).refused(409, "key_reused");
    assert_eq!(cluster.settled_text(&format!("/v1/docs/{}", string(&made[0]["id"]))), "Rent is due.");
    assert_ne!(cluster.person(0, "ben").post("/v1/docs", body).status(201)["id"], made[0]["id"]);
}

#[test]
fn racing_creates_with_one_key_never_join_their_texts() {
    let cluster = Cluster::start(3);
    for round in 0..20 {
        let replies = std::thread::scope(|scope| {
            let send = |(peer, text)| {
                let (ada, body) =
                    (cluster.person(peer, "ada"), json!({"title": "", "text": text, "key": round.to_string()}));
                scope.spawn(move || (text, ada.post("/v1/docs", body)))
            };
            [(0, "Pay."), (1, "Wait.")].map(send).map(|sent| sent.join().unwrap())
        });
        let (made, refused): (Vec<_>, Vec<_>) = replies.into_iter().partition(|(_, reply)| reply.code == 201);
        assert!(!made.is_empty());
        refused.into_iter().for_each(|(_, reply)| drop(reply.refused(409, "key_reused")));
        for (text, reply) in made {
            assert_eq!(cluster.settled_text(&format!("/v1/docs/{}", string(&reply.status(201)["id"]))), text);
        }
    }
}

#[test]
fn the_version_of_a_new_document_is_the_one_that_reads_give() {
    let cluster = Cluster::start(3);
    let ada = cluster.person(0, "ada");
    let made = ada.post("/v1/docs", json!({"title": "", "text": ""})).status(201);
    assert_eq!(ada.version(&format!("/v1/docs/{}", string(&made["id"]))), made["version"]);
}

#[test]
fn lists_page_and_search_across_the_cluster() {
    let cluster = Cluster::start(5);
    let ada = cluster.person(2, "ada");
    let ids: Vec<String> = (0..12)
        .map(|index| json!({"title": format!("{} {index}", ["Supply Deal", "Lease"][index % 2]), "text": "x"}))
        .map(|body| string(&ada.post("/v1/docs", body).status(201)["id"]))
        .collect();
    let mut expected = ids.clone();
    expected.sort();
    eventually("the pages hold each document once", || {
        let (mut seen, mut query) = (Vec::new(), String::new());
        loop {
            let page = ada.get(&format!("/v1/docs?limit=5{query}")).ok();
            seen.extend(list(&page["docs"]).iter().map(|doc| string(&doc["id"])));
            let Some(next) = page["next"].as_str() else { break };
            query = format!("&cursor={next}");
        }
        seen.sort();
        (seen == expected).then_some(())
    });
    assert_eq!(list(&ada.get("/v1/docs?q=deal+SUPPLY").ok()["docs"]).len(), 6);
    assert_eq!(column(&ada.get(&format!("/v1/docs?prefix={}", &ids[3][..12])).ok()["docs"], "id"), json!([ids[3]]));
    ada.post(&format!("/v1/docs/{}/rename", ids[0]), json!({"title": "Charter"})).ok();
    eventually("the new title is found", || {
        (column(&ada.get("/v1/docs?q=charter").ok()["docs"], "id") == json!([ids[0]])).then_some(())
    });
}

#[test]
fn a_reader_can_ask_for_a_part() {
    let cluster = Cluster::start(3);
    let doc = cluster.document(&CONTRACT.replace("Services", "\u{1f600}"));
    let agent = cluster.agent(1);
    let outline = agent.get(&format!("{doc}/outline")).ok();
    assert_eq!(column(&outline["clauses"], "name"), json!(["\u{1f600} Agreement", "1", "2", "3"]));
    let law = agent.get(&format!("{doc}/clauses/Law")).ok();
    assert_eq!(law["text"], "## 3. Law\n\nThe law of England governs.");
    let in_utf16 = agent.get(&format!("{doc}/clauses/3?unit=utf16")).ok();
    assert_eq!(in_utf16["clause"]["at"], law["clause"]["at"].as_u64().unwrap() + 1);
    agent.get(&format!("{doc}/clauses/9")).refused(404, "not_found");
    let found = agent.get(&format!("{doc}/search?q=DAYS&limit=1")).ok();
    assert_eq!((&found["total"], column(&found["matches"], "clause")), (&json!(2), json!(["1"])));
}

#[test]
fn the_past_can_be_read_and_compared() {
    let cluster = Cluster::start(3);
    let doc = cluster.document(CONTRACT);
    let (ada, ben) = (cluster.person(0, "ada"), cluster.person(1, "ben"));
    let before = ada.version(&doc);
    let edit = ada.replace(&doc, None, "England", "Scotland").ok();
    let after = string(&edit["version"]);
    assert_eq!(ben.get(&format!("{doc}?after={after}")).ok()["text"], CONTRACT.replace("England", "Scotland"));
    assert_eq!(ben.get(&format!("{doc}?at={before}")).ok()["text"], CONTRACT);
    assert_eq!(ben.get(&format!("{doc}?brief=true")).ok()["text"], "");
    let hunks = ben.get(&format!("{doc}/changes?since={before}")).ok()["hunks"].take();
    assert_eq!((column(&hunks, "removed"), column(&hunks, "inserted")), (json!(["England"]), json!(["Scotland"])));
    assert!(string(&hunks[0]["before"]).ends_with("The law of ") && hunks[0]["after"] == " governs.\n");
    let authorship = ben.get(&format!("{doc}/authorship")).ok();
    assert_eq!(column(&authorship["writers"], "author"), json!(["clerk", "ada"]));
    assert_eq!(authorship["stretches"][1], json!({"len": 8, "writer": 1}));
}

#[test]
fn a_write_on_a_lone_peer_is_kept_but_not_called_saved() {
    let mut cluster = Cluster::start(3);
    let doc = cluster.document(CONTRACT);
    cluster.settled_text(&doc);
    let is_safe = |status: &serde_json::Value| status["safe"] == true && status["documents"] == 1;
    eventually("all is safe", || Some(cluster.admin(0).get("/v1/cluster").ok()).filter(is_safe));
    cluster.stop(1);
    cluster.stop(2);
    let ada = cluster.person(0, "ada");
    let body = json!({"edits": [{"find": "England", "replace": "Wales"}], "wait_ms": 50});
    assert_eq!(ada.post(&format!("{doc}/edits"), body).status(202)["saved"], false);
    assert!(string(&ada.get(&doc).ok()["text"]).contains("Wales"));
    let status = eventually("the risk shows", || {
        Some(ada.get("/v1/cluster").ok()).filter(|status| status["short_of_copies"] == 1)
    });
    assert_eq!((&status["safe"], column(&status["peers"], "up")), (&json!(false), json!([true, false, false])));
    assert_eq!(column(&status["at_risk"], "copies"), json!([1]));
}

#[test]
fn a_drained_machine_leaves_its_documents_to_others() {
    let cluster = Cluster::start(4);
    let doc = cluster.document(CONTRACT);
    let (holders, others) = cluster.holders(&doc);
    let admin = cluster.admin(others[0]);
    admin.post("/v1/cluster/drain", json!({"machine": "none"})).refused(404, "not_found");
    let machine = format!("m{}", holders[0]);
    assert_eq!(list(&admin.post("/v1/cluster/drain", json!({"machine": machine})).ok()["peers"]).len(), 1);
    eventually("it has left", || (admin.get("/v1/health").ok()["peers"] == 3).then_some(()));
    let read = admin.get(&doc).ok();
    assert_eq!(read["text"], CONTRACT);
    assert!(!list(&column(&read["replicas"], "machine")).contains(&json!(machine)));
    admin.send("PUT", &doc.replace("docs", "pins"), &[], b"{}").refused(409, "conflict");
    assert_eq!(admin.get("/v1/pins").ok(), json!({"docs": []}));
}

#[test]
fn changes_come_in_pages_that_add_up_to_all_of_them() {
    let cluster = Cluster::start(3);
    let (doc, ada) = (cluster.document(CONTRACT), cluster.person(0, "ada"));
    let changes = format!("{doc}/changes?since={}", ada.version(&doc));
    for (find, replace) in [("30", "three hundred"), ("one year", "a day"), ("England", "Wales")] {
        ada.replace(&doc, None, find, replace).ok();
    }
    let all = ada.get(&changes).ok()["hunks"].take();
    for (skip, wanted) in [(0, 0..2), (2, 2..3), (9, 3..3)] {
        let page = ada.get(&format!("{changes}&skip={skip}&limit=2")).ok();
        assert_eq!((list(&page["hunks"]), &page["total"]), (&list(&all)[wanted], &json!(3)));
    }
}
