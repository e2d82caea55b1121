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

/// The reply to an agent's edit at a version from before a lawyer replaced `typed[0]` with `typed[1]`, key by key.
fn after_a_lawyer(cluster: &Cluster, text: &str, typed: &[[&str; 2]], edit: Value) -> (crate::support::Reply, String) {
    let (doc, agent, lee) = (cluster.document(text), cluster.agent(0), cluster.person(0, "lee"));
    let (run, base) = (agent.open_run(&doc), agent.version(&doc));
    for [old, new] in typed {
        let same = old.bytes().zip(new.bytes()).take_while(|(old, new)| old == new).count();
        let at = cluster.settled_text(&doc).find(old).unwrap() + same;
        let splice = json!({"at": at, "delete": old.len() - same, "insert": new[same..]});
        lee.post(&format!("{doc}/edits"), json!({"base": lee.version(&doc), "edits": [splice]})).ok();
    }
    let send = |base: &Value| agent.post(&format!("{doc}/edits"), json!({"run": run, "base": base, "edits": [edit]}));
    let mut reply = send(&base.into());
    // As the clients do.
    let error = &reply.body["error"];
    if error["code"] == "no_match" && error["edit"].is_null() {
        reply = send(&error["version"]);
    }
    (reply, cluster.settled_text(&doc))
}

#[test]
fn typing_at_the_edge_of_a_quote_or_clause_makes_it_stale_if_it_now_means_more() {
    let cluster = Cluster::start(3);
    let text = "1. Fees. The cap is $500 in all.\n(a) one.\n2. Law. Ohio.\n";
    let sum = json!({"find": "$500", "replace": "$750"});
    let (rewrite, delete) =
        (json!({"clause": "2", "text": "Utah."}), json!({"clause": "1", "text": "", "read": {"at": 0, "len": 41}}));
    for (typed, edit) in [
        (["$500", "$500,000"], &sum),
        (["$500", "$500 million"], &sum),
        (["$500", "$500.50"], &json!({"move": {"find": "in all"}, "after": {"find": "is $500"}})),
        (["Ohio.", "Ohio. And no other."], &rewrite),
        (["Ohio.\n", "Ohio.\nAnd no other.\n"], &rewrite),
        (["one.", "one.\n(b) two."], &delete),
    ] {
        let (reply, now) = after_a_lawyer(&cluster, text, &[typed], edit.clone());
        reply.refused(409, "no_match");
        assert_eq!(now, text.replace(typed[0], typed[1]));
    }
    for (typed, edit, made) in [
        (["$500", "$500 a year"], &sum, ["$500", "$750"]),
        (["Ohio.", "Ohio.\n3. Term. One year."], &rewrite, ["Ohio", "Utah"]),
        (["one.", "one.\n(b) two."], &rewrite, ["Ohio", "Utah"]),
    ] {
        let (reply, now) = after_a_lawyer(&cluster, text, &[typed], edit.clone());
        reply.ok();
        assert_eq!(now, text.replace(typed[0], typed[1]).replace(made[0], made[1]));
    }
    let moved = json!({"move": {"clause": "1"}, "after": {"clause": "2"}});
    let (reply, now) = after_a_lawyer(&cluster, text, &[["Ohio.\n", "Ohio.\nAnd no other.\n"]], moved);
    reply.ok();
    assert_eq!(now, "2. Law. Ohio.\nAnd no other.\n1. Fees. The cap is $500 in all.\n(a) one.\n");
}

#[test]
fn a_name_that_has_passed_to_another_clause_is_refused_with_both() {
    let cluster = Cluster::start(3);
    let text = "1. Fees. Pay in 30 days.\n2. Term. Give 30 days.\n3. Law. Ohio.\n";
    let renumbered = [["3. Law", "4. Law"], ["2. Term", "2. Scope. Allow 30 days.\n3. Term"]];
    let quote = json!({"find": "30 days", "replace": "60 days", "clause": "2"});
    let only_now = json!({"find": "Allow", "replace": "Take", "clause": "2"});
    let moved = json!({"move": {"clause": "1"}, "after": {"clause": "2"}});
    for edit in [&quote, &only_now, &moved] {
        let (reply, now) = after_a_lawyer(&cluster, text, &renumbered, edit.clone());
        assert_eq!(column(&reply.refused(409, "conflict")["passages"], "clause"), json!(["3", "2"]));
        assert_eq!(now, "1. Fees. Pay in 30 days.\n2. Scope. Allow 30 days.\n3. Term. Give 30 days.\n4. Law. Ohio.\n");
    }
    let deleted = [["2. Term. Give 30 days.\n3. ", "2. "]];
    after_a_lawyer(&cluster, text, &deleted, moved).0.refused(409, "conflict");
    let by_title = json!({"find": "30 days", "replace": "60 days", "clause": "Term"});
    for (typed, edit) in [(&renumbered[..], by_title), (&[["Term. Give", "Notice. Send"]], quote)] {
        let (reply, now) = after_a_lawyer(&cluster, text, typed, edit);
        reply.ok();
        assert!(now.contains("Give 60 days") || now.contains("Send 60 days"), "{now}");
    }
}

#[test]
fn a_whole_text_is_refused_if_its_base_lacks_the_runs_own_edits() {
    let cluster = Cluster::start(3);
    let (doc, agent) = (cluster.document("Pay in 30 days.\nWrite by post.\n"), cluster.agent(0));
    let (read, run) = (json!(agent.version(&doc)), agent.open_run(&doc));
    let send = |base: &Value, text| {
        agent.post(&format!("{doc}/edits"), json!({"run": run, "base": base, "edits": [{"text": text}]}))
    };
    let first = send(&read, "Pay in 60 days.\nWrite by post.\n").ok();
    send(&read, "Pay in 60 days.\nWrite by email.\n").refused(409, "conflict");
    assert_eq!(send(&read, "Pay in 60 days.\nWrite by post.\n").ok()["change"], first["change"]);
    send(&first["version"], "Pay in 60 days.\nWrite by email.\n").ok();
    assert_eq!(cluster.settled_text(&doc), "Pay in 60 days.\nWrite by email.\n");
}

#[test]
fn a_quote_past_its_limit_is_refused_wherever_it_stands() {
    let cluster = Cluster::start(3);
    let (doc, ada) = (cluster.document("Pay now."), cluster.person(0, "ada"));
    let long = "\u{fdfa}".repeat(1_000_001);
    for edit in [json!({"find": long, "replace": ""}), json!({"move": {"find": "Pay"}, "after": {"find": long}})] {
        ada.post(&format!("{doc}/edits"), json!({"edits": [edit]})).refused(413, "too_large");
    }
}
