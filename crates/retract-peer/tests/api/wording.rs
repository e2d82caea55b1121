//! Quotes and clause rewrites change what they name, and keep the document's own style.

use serde_json::{Value, json};

use crate::support::{Cluster, column, string};

/// The text after one edit of a new document.
fn edited(cluster: &Cluster, text: &str, edit: Value) -> String {
    let (doc, agent) = (cluster.document(text), cluster.agent(0));
    let request = json!({"run": agent.open_run(&doc), "base": agent.version(&doc), "edits": [edit]});
    agent.post(&format!("{doc}/edits"), request).ok();
    cluster.settled_text(&doc)
}

#[test]
fn an_edit_changes_only_the_words_that_differ() {
    let cluster = Cluster::start(3);
    let text = "## 1. Fees\r\n\r\nThe **Seller** bills within\r\n30 days.\r\n\r\n## 2. Law\r\n\r\nEnglish law.\r\n\r\nBy: Ada\r\n";
    let quote = json!({"find": "Seller bills within 30", "replace": "Seller bills within 60"});
    assert_eq!(edited(&cluster, text, quote), text.replace("30", "60"));
    let whole = json!({"text": text.replace("\r\n", "\n").replace("30", "60")});
    assert_eq!(edited(&cluster, text, whole), text.replace("30", "60"));
    let body = json!({"clause": "2", "text": "Welsh law.\n"});
    assert_eq!(edited(&cluster, text, body), text.replace("English", "Welsh"));
}

#[test]
fn an_agents_plain_quotes_and_spaces_take_the_documents_style() {
    let cluster = Cluster::start(3);
    let text = "1.\tFees. Seller’s “Price” is due in 30\u{a0}days.\n\n2.\tLaw. English law.\n";
    let quote = json!({"find": "Seller's \"Price\"", "replace": "Buyer's \"Fee\""});
    assert_eq!(edited(&cluster, text, quote), text.replace("Seller’s “Price”", "Buyer’s “Fee”"));
    let clause = json!({"clause": "1", "text": "1. Fees. Seller's \"Price\" is due in 60 days.\n"});
    assert_eq!(edited(&cluster, text, clause), text.replace("30", "60"));
}

#[test]
fn a_rewrite_in_doubt_is_refused_with_what_it_would_delete() {
    let cluster = Cluster::start(3);
    let text = "## 1. Late Fees\n\nPay.\n\n### 1.1 Tax\n\nExtra.\n\n### 1.2 Delay\n\nInterest.\n";
    let (doc, ada) = (cluster.document(text), cluster.person(0, "ada"));
    let send = |edits| ada.post(&format!("{doc}/edits"), json!({"base": ada.version(&doc), "edits": edits}));
    let error = send(json!([{"clause": "1", "text": "Pay now."}])).refused(409, "ambiguous");
    assert_eq!(column(&error["passages"], "clause"), json!(["1.1", "1.2"]));
    let error = send(json!([{"clause": "Fees", "text": ""}])).refused(404, "not_found");
    assert_eq!(column(&error["passages"], "clause"), json!(["1"]));
    assert_eq!(cluster.settled_text(&doc), text);
    let asked =
        json!([{"clause": "1.2", "text": ""}, {"clause": "1.1", "text": ""}, {"clause": "1", "text": "Pay now."}]);
    send(asked).ok();
    assert_eq!(cluster.settled_text(&doc).trim_end(), "## 1. Late Fees\n\nPay now.");
}

#[test]
fn a_rewrite_after_ones_own_edit_is_told_which_version_to_send() {
    let cluster = Cluster::start(3);
    let (doc, agent) = (cluster.document("1. Fees. Pay in 30 days.\n"), cluster.agent(0));
    let (run, read) = (agent.open_run(&doc), json!(agent.version(&doc)));
    let send =
        |base: &Value, edit| agent.post(&format!("{doc}/edits"), json!({"run": run, "base": base, "edits": [edit]}));
    send(&read, json!({"find": "30", "replace": "45"})).ok();
    let rewrite = json!({"clause": "1", "text": "Pay in 60 days."});
    let error = send(&read, rewrite.clone()).refused(409, "no_match");
    let message = string(&error["message"]);
    assert!(message.contains("this reply's `version`") && !message.contains("`base`"), "{message}");
    send(&error["version"], rewrite).ok();
    assert_eq!(cluster.settled_text(&doc), "1. Fees. Pay in 60 days.\n");
}

#[test]
fn a_title_is_found_without_its_accents_and_curly_quotes() {
    let cluster = Cluster::start(3);
    let ada = cluster.person(0, "ada");
    ada.post("/v1/docs", json!({"title": "Société Hirer’s Terms", "text": ""})).status(201);
    for typed in ["societe", "hirer%27s", "SOCI%C3%89T%C3%89"] {
        let found = ada.get(&format!("/v1/docs?q={typed}")).ok();
        assert_eq!(column(&found["docs"], "title"), json!(["Société Hirer’s Terms"]), "{typed}");
    }
}
