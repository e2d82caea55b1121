//! Edits by offset, quote and whole text, and what a retry of each does.

use serde_json::json;

use crate::support::{CONTRACT, Cluster, column, list, string};

#[test]
fn offsets_refer_to_their_base_however_old() {
    let cluster = Cluster::start(3);
    let doc = cluster.document("\u{1f600} one two");
    let (ada, ben, edits) = (cluster.person(0, "ada"), cluster.person(1, "ben"), format!("{doc}/edits"));
    let base = ada.version(&doc);
    ben.post(&edits, json!({"base": base, "edits": [{"at": 0, "delete": 0, "insert": "First: "}]})).ok();
    cluster.settled_text(&doc);
    let reply = ada
        .post(&edits, json!({"base": base, "unit": "utf16", "edits": [{"at": 3, "delete": 3, "insert": "six"}]}))
        .ok();
    ada.post(&edits, json!({"base": reply["version"], "edits": [{"at": 9, "insert": "!"}]})).ok();
    assert_eq!(cluster.settled_text(&doc), "First: \u{1f600} six two!");
}

#[test]
fn a_request_is_all_or_nothing() {
    let cluster = Cluster::start(3);
    let doc = cluster.document(CONTRACT);
    let (ada, edits) = (cluster.person(0, "ada"), format!("{doc}/edits"));
    let quotes =
        json!([{"find": "one year", "replace": "two years"}, {"find": "The law of Englund governs", "replace": "x"}]);
    let error = ada.post(&edits, json!({"edits": quotes})).refused(409, "no_match");
    assert_eq!(error["edit"], 1);
    assert!(string(&error["passages"][0]["text"]).contains("England"));
    let splices = json!([{"at": 0, "insert": "x"}, {"at": 9_999, "delete": 1}]);
    assert_eq!(
        ada.post(&edits, json!({"base": ada.version(&doc), "edits": splices})).refused(400, "bad_request")["edit"],
        1
    );
    assert_eq!(cluster.settled_text(&doc), CONTRACT);
}

#[test]
fn an_ambiguous_quote_lists_its_places_and_a_clause_settles_it() {
    let cluster = Cluster::start(3);
    let doc = cluster.document(CONTRACT);
    let agent = cluster.agent(0);
    let error = agent.replace(&doc, None, "days", "weeks").refused(409, "ambiguous");
    assert_eq!(column(&error["passages"], "clause"), json!(["1", "2"]));
    let edits = json!([{"find": "days", "replace": "weeks", "clause": "1"}, {"find": "90 days' notice", "replace": "60 days' notice"}]);
    agent.post(&format!("{doc}/edits"), json!({"edits": edits})).ok();
    assert_eq!(cluster.settled_text(&doc), CONTRACT.replace("30 days", "30 weeks").replace("90", "60"));
}

#[test]
fn staleness_is_judged_on_the_passage() {
    let cluster = Cluster::start(3);
    let doc = cluster.document(CONTRACT);
    let (agent, edits) = (cluster.agent(0), format!("{doc}/edits"));
    let (run, base) = (agent.open_run(&doc), agent.version(&doc));
    cluster.person(0, "ada").replace(&doc, None, "30 days", "45 days").ok();
    let send = |edit| agent.post(&edits, json!({"run": run, "base": base, "edits": [edit]}));
    send(json!({"find": "one year", "replace": "two years"})).ok();
    let stale = send(json!({"find": "within 30 days", "replace": "at once"})).refused(409, "no_match");
    assert!(string(&stale["passages"][0]["text"]).contains("45 days"));
    let stale = send(json!({"clause": "1", "text": "## 1. Fees\n\nNone."})).refused(409, "no_match");
    assert!(string(&stale["passages"][0]["text"]).ends_with("45 days of the invoice."));
    assert_eq!(stale["version"], agent.version(&doc));
    send(json!({"clause": "3", "text": "## 3. Law\n\nThe law of Wales governs."})).ok();
    send(json!({"find": "45 days", "replace": "50 days"})).ok();
    let expected = CONTRACT.replace("30", "50").replace("one year", "two years").replace("England", "Wales");
    assert_eq!(cluster.settled_text(&doc), expected);
}

#[test]
fn a_quote_of_words_that_were_changed_and_changed_back_replaces_them() {
    let cluster = Cluster::start(3);
    let doc = cluster.document(CONTRACT);
    let (agent, ada) = (cluster.agent(0), cluster.person(0, "ada"));
    let (run, base) = (agent.open_run(&doc), agent.version(&doc));
    ada.replace(&doc, None, "30 days", "45 days").ok();
    cluster.person(0, "ben").replace(&doc, None, "45 days", "30 days").ok();
    let edits = json!([{"find": "30 days", "replace": "60 days"}]);
    let send = |base: &str| agent.post(&format!("{doc}/edits"), json!({"run": run, "base": base, "edits": edits}));
    let refusal = send(&base).refused(409, "no_match");
    assert!(refusal["edit"].is_null());
    send(&string(&refusal["version"])).ok();
    assert_eq!(cluster.settled_text(&doc), CONTRACT.replace("30", "60"));
}

#[test]
fn a_whole_text_changes_only_its_own_words() {
    let cluster = Cluster::start(3);
    let doc = cluster.document(CONTRACT);
    let agent = cluster.agent(1);
    let base = agent.version(&doc);
    cluster.person(1, "ada").replace(&doc, None, "England", "Wales").ok();
    let edit = agent
        .post(&format!("{doc}/edits"), json!({"base": base, "edits": [{"text": CONTRACT.replace("30", "60")}]}))
        .ok();
    assert_eq!(cluster.settled_text(&doc), CONTRACT.replace("30", "60").replace("England", "Wales"));
    let run = agent.get(&format!("{doc}/runs/{}", string(&edit["run"]))).ok();
    assert_eq!((&run["inserted"], &run["deleted"], &run["automatic"]), (&json!(2), &json!(2), &json!(true)));
}

#[test]
fn an_edit_that_changes_nothing_says_so() {
    let cluster = Cluster::start(3);
    let doc = cluster.document(CONTRACT);
    let agent = cluster.agent(0);
    assert_eq!(agent.replace(&doc, None, "one year", "one year").ok()["changed"], false);
    for edit in [json!({"text": CONTRACT}), json!({"at": 2, "delete": 8, "insert": "Services"})] {
        let body = json!({"base": agent.version(&doc), "edits": [edit]});
        assert_eq!(agent.post(&format!("{doc}/edits"), body).ok()["changed"], false);
    }
    assert_eq!(agent.replace(&doc, None, "one year", "a year").ok()["changed"], true);
}

#[test]
fn a_retry_on_any_peer_gives_the_first_receipt() {
    let cluster = Cluster::start(3);
    let doc = cluster.document(CONTRACT);
    let (run, edits) = (cluster.agent(0).open_run(&doc), format!("{doc}/edits"));
    let forms = [json!({"at": 0, "insert": "!"}), json!({"find": "England", "replace": "England and Wales"})];
    for (edit, key) in forms.iter().zip([None, None]).chain([(&json!({"find": "30", "replace": "60"}), Some("k"))]) {
        let body = json!({"run": run, "base": cluster.agent(0).version(&doc), "key": key, "edits": [edit]});
        let first = cluster.agent(0).post(&edits, body.clone()).ok();
        assert_eq!(first["repeated"], false);
        cluster.settled_text(&doc);
        for peer in 0..3 {
            let again = cluster.agent(peer).post(&edits, body.clone()).ok();
            assert_eq!(
                (&again["change"], &again["repeated"], &again["saved"]),
                (&first["change"], &json!(true), &json!(true))
            );
        }
    }
    let other = json!({"run": run, "key": "k", "edits": [{"find": "60", "replace": "70"}]});
    cluster.agent(1).post(&edits, other).refused(409, "key_reused");
    assert_eq!(
        cluster.settled_text(&doc),
        format!("!{}", CONTRACT.replace("30", "60").replace("England", "England and Wales"))
    );
}

#[test]
fn copies_of_one_request_that_race_on_three_peers_show_once() {
    let cluster = Cluster::start(3);
    let doc = cluster.document("Fees: none.");
    let run = cluster.agent(0).open_run(&doc);
    for round in 0..20 {
        cluster.settled_text(&doc);
        let edit = json!({"find": "Fees:", "replace": format!("Fees: n{round}")});
        let body = json!({"run": run, "base": cluster.agent(0).version(&doc), "edits": [edit]});
        std::thread::scope(|scope| {
            for agent in (0..3).map(|peer| cluster.agent(peer)) {
                let (doc, body) = (&doc, body.clone());
                scope.spawn(move || agent.post(&format!("{doc}/edits"), body).ok());
            }
        });
    }
    let words: String = (0..20).rev().map(|round| format!("n{round} ")).collect();
    assert_eq!(cluster.settled_text(&doc), format!("Fees: {words}none."));
}

#[test]
fn runs_open_close_and_page() {
    let cluster = Cluster::start(3);
    let doc = cluster.document(CONTRACT);
    let agent = cluster.agent(0);
    let open = || agent.post(&format!("{doc}/runs"), json!({"label": "Fees", "key": "k"})).status(201)["run"].take();
    let run = string(&open());
    assert_eq!(open(), run);
    let first = cluster.agent(1).replace(&doc, Some(&run), "30", "60").ok();
    cluster.settled_text(&doc);
    let last = agent.replace(&doc, Some(&run), "England", "Wales").ok();
    let closed = agent.post(&format!("{doc}/runs/{run}/close"), json!({})).ok();
    assert_eq!((&closed["first"], &closed["last"]), (&first["change"], &last["change"]));
    agent.replace(&doc, Some(&run), "Wales", "Ireland").refused(409, "run_closed");
    let newest = agent.get(&format!("{doc}/runs?limit=1")).ok();
    let expected = json!({"run": run, "author": "drafter", "kind": "agent", "label": "Fees", "edits": 2, "open": false, "reverted": false});
    for (field, value) in expected.as_object().unwrap() {
        assert_eq!(&newest["runs"][0][field], value, "{field}");
    }
    let rest = agent.get(&format!("{doc}/runs?cursor={}", string(&newest["next"]))).ok();
    assert_eq!((column(&rest["runs"], "author"), &rest["next"]), (json!(["clerk"]), &json!(null)));
    assert_eq!(list(&agent.get(&format!("{doc}/runs?author=nobody")).ok()["runs"]).len(), 0);
}

#[test]
fn ctrl_z_takes_back_only_ones_own_change_and_is_no_revert() {
    let cluster = Cluster::start(3);
    let doc = cluster.document(CONTRACT);
    let (ada, ben, undo) = (cluster.person(0, "ada"), cluster.person(0, "ben"), format!("{doc}/edits/undo"));
    let change = ada.replace(&doc, None, "30", "45").ok()["change"].take();
    ben.replace(&doc, None, "England", "Wales").ok();
    ben.post(&undo, json!({"first": change, "last": change})).refused(403, "forbidden");
    ada.post(&undo, json!({"first": change, "last": change})).ok();
    assert_eq!(cluster.settled_text(&doc), CONTRACT.replace("England", "Wales"));
    ada.post(&undo, json!({"first": change, "last": change, "redo": true})).ok();
    assert_eq!(cluster.settled_text(&doc), CONTRACT.replace("England", "Wales").replace("30", "45"));
    assert_eq!(ada.get(&format!("{doc}/reverts")).ok()["reverts"], json!([]));
}

#[test]
fn a_base_far_in_the_past_works_like_any_other() {
    let cluster = Cluster::start(3);
    let doc = cluster.document(CONTRACT);
    let (ada, edits) = (cluster.person(0, "ada"), format!("{doc}/edits"));
    let (base, end) = (ada.version(&doc), CONTRACT.chars().count());
    let typing: Vec<_> = (0..60_000).map(|key| json!({"at": end + key, "insert": "x"})).collect();
    cluster.person(0, "ben").post(&edits, json!({"base": base, "edits": typing})).ok();
    assert_eq!(ada.get(&format!("{doc}?at={base}")).ok()["text"], CONTRACT);
    assert_eq!(list(&ada.get(&format!("{doc}/changes?since={base}")).ok()["hunks"]).len(), 1);

    let run = ada.open_run(&doc);
    let body = json!({"run": run, "base": base, "edits": [{"at": 0, "insert": "!"}]});
    cluster.person(0, "eve").post(&edits, body.clone()).refused(403, "forbidden");
    let first = ada.post(&edits, body.clone()).ok();
    assert_eq!(cluster.person(1, "ada").post(&edits, body).ok()["change"], first["change"]);
    ada.post(&edits, json!({"base": base, "edits": [{"at": end + 1, "insert": "?"}]})).refused(400, "bad_request");
    ada.post(&edits, json!({"base": base, "edits": [{"find": "England", "replace": "Wales"}]})).ok();
    let mut live = ada.live(&doc);
    live.send(&[
        json!({"edit": {"n": 1, "run": run, "base": first["version"], "splices": [{"at": 1, "insert": "a"}]}}),
        json!({"edit": {"n": 2, "splices": [{"at": 2, "insert": "b"}]}}),
    ]);
    live.await_saved(2);
    let expected = format!("!ab{}{}", CONTRACT.replace("England", "Wales"), "x".repeat(60_000));
    assert!(cluster.settled_text(&doc) == expected && live.text() == expected);
}

#[test]
fn edits_with_one_base_keep_their_clients_after_short() {
    let cluster = Cluster::start(3);
    let (doc, agent) = (cluster.document(&"word ".repeat(80)), cluster.agent(0));
    let (run, base) = (agent.open_run(&doc), agent.version(&doc));
    let mut after = base.clone();
    for word in 0..80 {
        let edit = json!({"run": run, "base": base, "edits": [{"at": 5 * word, "delete": 4, "insert": "term"}]});
        let reply = agent.post(&format!("{doc}/edits?after={after}"), edit);
        after = reply.headers["retract-after"].to_str().unwrap().to_owned();
        assert!(after.len() < 1_000, "after {word} edits");
    }
    assert_eq!(agent.get(&format!("{doc}?at={after}")).ok()["text"], "term ".repeat(80));
}
