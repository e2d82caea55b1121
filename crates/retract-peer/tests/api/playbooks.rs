//! Edits in one call, dry runs, `all`, tasks and notes.

use serde_json::{Value, json};

use crate::support::{Client, Cluster, column, list, string};

pub const TERMS: &str = "## 1. Fees\n\nPay in 30 days, or in **30 days** of a reminder, never in 130 days.\n\n\
    ## 2. Notice\n\nGive 30\u{a0}days\u{2019} notice \u{1f600} in writing.\n";

pub fn rule(find: &str, replace: &str) -> Value {
    json!({"label": "Playbook", "task": "terms", "edits": [{"find": find, "replace": replace, "all": true}]})
}

pub fn with(mut request: Value, more: Value) -> Value {
    request.as_object_mut().unwrap().extend(more.as_object().unwrap().clone());
    request
}

pub fn passages(client: &Client, doc: &str, run: &Value) -> Value {
    client.get(&format!("{doc}/runs/{}/passages", string(run))).ok()["passages"].take()
}

fn runs(client: &Client, doc: &str) -> usize {
    list(&client.get(&format!("{doc}/runs?kind=agent")).ok()["runs"]).len()
}

#[test]
fn one_call_opens_a_run_replaces_every_match_and_closes_it() {
    let cluster = Cluster::start(3);
    for key in [json!(null), json!("k")] {
        let (doc, agent) = (cluster.document(TERMS), cluster.agent(1));
        let request = with(rule("30 days", "45 days"), json!({"key": key, "note": "House terms"}));
        let reply = agent.post(&format!("{doc}/edits"), request.clone()).ok();
        assert_eq!((&reply["matches"], &reply["saved"]), (&json!(3), &json!(true)));
        assert_eq!(cluster.settled_text(&doc), TERMS.replace("30", "45").replace("145", "130"));
        let run = cluster.person(2, "ada").get(&format!("{doc}/runs/{}", string(&reply["run"]))).ok();
        assert_eq!(json!([run["label"], run["task"], run["open"]]), json!(["Playbook", "terms", false]));
        assert_eq!(column(&passages(&cluster.agent(2), &doc, &reply["run"]), "notes"), json!(vec![["House terms"]; 3]));
        if key.is_string() {
            let again = cluster.agent(2).post(&format!("{doc}/edits"), request.clone()).ok();
            assert_eq!(
                json!([again["change"], again["repeated"], again["matches"]]),
                json!([reply["change"], true, 3])
            );
            agent.post(&format!("{doc}/edits"), with(request, json!({"task": "other"}))).refused(409, "key_reused");
        }
        assert_eq!(runs(&agent, &doc), 1);
    }
}

#[test]
fn all_keeps_to_its_clause_and_its_base_and_never_matches_its_own_words() {
    let cluster = Cluster::start(3);
    let (doc, agent, ada) = (cluster.document(TERMS), cluster.agent(0), cluster.person(0, "ada"));
    let base = agent.version(&doc);
    ada.replace(&doc, None, "never", "not 30 days later, never").ok();
    let edits = json!([{"find": "30 days", "replace": "30 days or 30 days more", "clause": "1", "all": true}]);
    let reply = agent.post(&format!("{doc}/edits"), json!({"label": "More", "base": base, "edits": edits})).ok();
    assert_eq!(reply["matches"], 2);
    let text = cluster.settled_text(&doc);
    assert_eq!(text.matches("30 days or 30 days more").count(), 2);
    assert!(text.contains("not 30 days later") && text.contains("Give 30\u{a0}days\u{2019} notice"), "{text}");
}

#[test]
fn a_refusal_a_dry_run_and_an_edit_that_changes_nothing_leave_no_run() {
    let cluster = Cluster::start(3);
    let (doc, agent) = (cluster.document(TERMS), cluster.agent(0));
    let (version, send) = (agent.version(&doc), |request| agent.post(&format!("{doc}/edits"), request));
    send(rule("90 days", "45 days")).refused(409, "no_match");
    let late = json!([{"find": "Fees", "replace": "Price"}, {"find": "30 days", "replace": "45 days"}]);
    assert_eq!(send(json!({"label": "Two", "key": "k", "edits": late})).refused(409, "ambiguous")["edit"], 1);
    send(json!({"label": "Far", "base": version, "edits": [{"at": 999, "insert": "x"}]})).refused(400, "bad_request");
    for bad in [json!({"note": "n".repeat(1001)}), json!({"label": "l".repeat(1001)})] {
        assert!([400, 413].contains(&send(with(rule("30 days", "45 days"), bad)).code));
    }
    send(with(rule("30 days", "45 days"), json!({"task": " "}))).refused(400, "bad_request");
    send(json!({"label": "x", "edits": [{"find": "Fees", "replace": "", "note": "n", "al": true}]}))
        .refused(400, "bad_request");
    assert_eq!(send(rule("Fees", "Fees")).ok()["changed"], false);

    let tried = send(with(rule("in writing", "by post"), json!({"dry_run": true, "unit": "utf16", "key": "k"}))).ok();
    let at = TERMS[..TERMS.find("in writing").unwrap()].encode_utf16().count();
    assert_eq!(json!([tried["hunks"][0]["at"], tried["changed"], tried["matches"]]), json!([at, true, 1]));
    assert!(string(&list(&tried["hunks"]).last().unwrap()["inserted"]).ends_with("post"));
    let run = agent.open_run(&doc);
    send(with(rule("Fees", "Price"), json!({"run": run}))).refused(400, "bad_request");
    let opened = agent.version(&doc);
    let in_run = json!({"run": run, "base": opened, "dry_run": true, "edits": [{"at": 0, "insert": "x"}]});
    assert_eq!(column(&send(in_run).ok()["hunks"], "inserted"), json!(["x"]));
    assert_eq!((agent.version(&doc), runs(&agent, &doc)), (opened, 1));
}

#[test]
fn each_passage_lists_the_notes_of_its_own_edits_on_every_replica() {
    let cluster = Cluster::start(3);
    let (doc, agent) = (cluster.document(TERMS), cluster.agent(0));
    let run =
        agent.post(&format!("{doc}/runs"), json!({"label": "Redraft", "task": "style"})).status(201)["run"].take();
    let edits = json!([
        {"find": "in writing", "replace": "by post", "note": "Post only"},
        {"find": "reminder", "replace": "demand"},
        {"at": 6, "delete": 4, "insert": "Price", "note": "<b>Our word</b>"},
    ]);
    let request = json!({"run": run, "base": agent.version(&doc), "note": "Tidy", "edits": edits});
    agent.post(&format!("{doc}/edits"), request).ok();
    // One key takes a shorter way through the engine, and a resend of it is still one change.
    let key = json!({"run": run, "base": agent.version(&doc), "note": "Plural", "edits": [{"at": 11, "insert": "s"}]});
    let first = agent.post(&format!("{doc}/edits"), key.clone()).ok();
    assert_eq!(cluster.agent(1).post(&format!("{doc}/edits"), key).ok()["change"], first["change"]);
    assert!(cluster.settled_text(&doc).starts_with("## 1. Prices\n"));
    let notes = json!([["Tidy", "<b>Our word</b>", "Plural"], ["Tidy"], ["Tidy", "Post only"]]);
    (0..3).for_each(|peer| assert_eq!(column(&passages(&cluster.agent(peer), &doc, &run), "notes"), notes));
}
