//! New documents that begin as another is.

use serde_json::{Value, json};

use super::Case;
use crate::support::{CONTRACT, Client, Cluster, list, string};

fn copy(client: &Client, doc: &str, mut request: Value) -> crate::support::Reply {
    request["copy"] = json!(doc.rsplit('/').next());
    client.post("/v1/docs", request)
}

fn path(made: Value) -> String {
    format!("/v1/docs/{}", string(&made["id"]))
}

#[test]
fn a_copy_has_the_present_text_and_no_past_and_its_retry_makes_no_other() {
    let cluster = Cluster::start(5);
    let (doc, ada) = (cluster.document("Pay a secret fee."), cluster.person(0, "ada"));
    ada.replace(&doc, None, "a secret", "the").ok();
    cluster.settled_text(&doc);
    let made = path(copy(&ada, &doc, json!({"key": "k"})).status(201));
    assert_eq!(ada.get(&made).ok()["text"], "Pay the fee.");
    assert_eq!(list(&ada.get(&format!("{made}/runs")).ok()["runs"]).len(), 1);
    ada.replace(&doc, None, "fee", "price").ok();
    cluster.settled_text(&doc);
    for peer in 0..5 {
        assert_eq!(path(copy(&cluster.person(peer, "ada"), &doc, json!({"key": "k"})).status(201)), made);
    }
    assert_eq!(ada.get(&made).ok()["text"], "Pay the fee.");
    copy(&ada, &doc, json!({"key": "k", "title": "Other"})).refused(409, "key_reused");
    copy(&ada, &doc, json!({"text": "More"})).refused(400, "bad_request");

    let docx = ada.post(&format!("{doc}/exports"), json!({})).ok()["docx"].take();
    let word = path(ada.post("/v1/docs", json!({"title": "Word", "docx": docx})).status(201));
    ada.replace(&word, None, "price", "sum").ok();
    let text = cluster.settled_text(&word);
    let made = ada.get(&path(copy(&ada, &word, json!({})).status(201))).ok();
    assert_eq!(json!([made["title"], made["format"], made["text"]]), json!(["Word", "docx", text]));
}

#[test]
fn a_copy_is_open_to_nobody_else_unless_an_owner_says_so() {
    let cluster = Cluster::start(4);
    let (case, other) = (
        Case::open(&cluster, json!({"ben": "edit", "cy": "view"})),
        Case::open(&cluster, json!({"ben": "own", "di": "view"})),
    );
    let [ada, ben, cy, di] =
        [(0, "ada"), (1, "ben"), (2, "cy"), (3, "di")].map(|(peer, name)| cluster.person(peer, name));
    for outsider in [&cy, &di] {
        copy(outsider, &case.doc, json!({})).refused(403, "forbidden");
    }
    let made = path(copy(&ben, &case.doc, json!({})).status(201));
    assert_eq!(cy.get(&made).ok()["text"], CONTRACT);
    di.get(&made).refused(403, "forbidden");
    let elsewhere = json!({"matter": other.id});
    copy(&ben, &case.doc, elsewhere.clone()).refused(403, "forbidden");
    di.get(&path(copy(&ada, &case.doc, elsewhere.clone()).status(201))).ok();

    ada.post(&format!("{}/share", case.doc), json!({"authors": ["ada", "ben"]})).ok();
    cy.get(&path(copy(&ada, &case.doc, json!({})).status(201))).refused(403, "forbidden");
    copy(&ben, &case.doc, json!({"authors": ["cy"]})).refused(403, "forbidden");
    case.wall(&cluster, "di", true);
    copy(&ada, &case.doc, elsewhere).refused(403, "forbidden");
}
