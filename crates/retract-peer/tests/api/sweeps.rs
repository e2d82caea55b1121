//! One agent taken back in many documents.

use retract_peer::access::{Kind, new_claims};
use serde_json::{Value, json};

use crate::support::{CONTRACT, Cluster, HOUR_MS, column, eventually, list, string};

#[test]
fn a_sweep_is_previewed_made_followed_and_undone_on_different_peers() {
    let cluster = Cluster::start(5);
    let docs: Vec<String> = (0..12).map(|_| cluster.document(CONTRACT)).collect();
    let (agent, ada) = (cluster.agent(1), cluster.person(2, "ada"));
    for doc in &docs[..10] {
        agent.replace(doc, None, "30", "60").ok();
        ada.replace(doc, None, "England", "Wales").ok();
    }
    cluster.person(0, "ben").post(&format!("{}/share", docs[9]), json!({"authors": ["clerk", "drafter"]})).ok();
    let with_both = CONTRACT.replace("England", "Wales").replace("30", "60");
    let all_are = |docs: &[String], text: &str| docs.iter().for_each(|doc| assert_eq!(cluster.settled_text(doc), text));
    all_are(&docs[..10], &with_both);

    let preview = ada.post("/v1/sweeps", json!({"author": "drafter", "dry_run": true})).ok();
    assert_eq!((&preview["sweep"], column(&preview["docs"], "edits")), (&json!(null), json!(vec![1; 9])));
    all_are(&docs[..10], &with_both);

    let body = json!({"author": "drafter", "reason": "Bad prompt", "key": "k"});
    let made = ada.post("/v1/sweeps", body.clone()).ok();
    assert_eq!((&made["complete"], column(&made["docs"], "state")), (&json!(true), json!(vec!["reverted"; 9])));
    all_are(&docs[..9], &CONTRACT.replace("England", "Wales"));
    all_are(&docs[9..10], &with_both);
    assert_eq!(cluster.person(3, "ada").post("/v1/sweeps", body).ok()["docs"], made["docs"]);

    let sweep = format!("/v1/sweeps/{}", string(&made["sweep"]));
    let resumed = cluster.person(4, "ben").post(&format!("{sweep}/resume"), json!({})).ok();
    assert_eq!(list(&resumed["docs"]).len(), 10, "ben may also open the restricted document");
    assert_eq!(list(&ada.get(&format!("{}/reverts", docs[0])).ok()["reverts"]).len(), 1);
    let undone = cluster.admin(0).post(&format!("{sweep}/undo"), json!({})).ok();
    assert_eq!(column(&undone["docs"], "state"), json!(vec!["restored"; 10]));
    ada.post(&format!("{sweep}/resume"), json!({})).ok();
    all_are(&docs[..10], &with_both);
}

#[test]
fn a_sweep_goes_on_after_its_reply_and_spares_later_work() {
    let cluster = Cluster::start(3);
    let docs: Vec<String> = (0..5).map(|_| cluster.document(CONTRACT)).collect();
    let (agent, ada) = (cluster.agent(0), cluster.person(1, "ada"));
    docs.iter().for_each(|doc| drop(agent.replace(doc, None, "30", "60").ok()));
    let begun = ada.post("/v1/sweeps", json!({"author": "drafter", "wait_ms": 0})).body;
    let sweep = format!("/v1/sweeps/{}", string(&begun["sweep"]));
    eventually("it completes", || (cluster.person(2, "ben").get(&sweep).ok()["complete"] == true).then_some(()));
    assert!(docs.iter().all(|doc| cluster.settled_text(doc) == CONTRACT));
    let later = cluster.document(CONTRACT);
    agent.replace(&later, None, "30", "60").ok();
    assert_eq!(list(&ada.post(&format!("{sweep}/resume"), json!({})).ok()["docs"]).len(), 5);
    assert!(cluster.settled_text(&later).contains("60 days"));
}

#[test]
fn a_retry_spares_work_begun_since_even_if_the_first_found_none() {
    let cluster = Cluster::start(5);
    let (doc, body) = (cluster.document(CONTRACT), json!({"author": "drafter", "key": "k"}));
    let first = cluster.person(0, "ada").post("/v1/sweeps", body.clone()).ok();
    assert_eq!((&first["complete"], &first["docs"]), (&json!(true), &json!([])));
    // Times are in whole milliseconds, and the run has to begin in a later one.
    std::thread::sleep(std::time::Duration::from_millis(2));
    cluster.agent(1).replace(&doc, None, "30", "60").ok();
    for peer in 0..5 {
        assert_eq!(cluster.person(peer, "ada").post("/v1/sweeps", body.clone()).ok(), first);
    }
    assert_eq!(cluster.settled_text(&doc), CONTRACT.replace("30", "60"));
    cluster.person(2, "ada").post("/v1/sweeps", json!({"author": "ben", "key": "k"})).refused(409, "key_reused");
    assert_eq!(list(&cluster.admin(3).get("/v1/docs").ok()["docs"]).len(), 1, "the key's record is in no list");
}

#[test]
fn a_sweep_takes_all_work_so_far_and_none_later_whatever_the_clocks() {
    for (sweeper, later_peer) in [(0, 1), (1, 0), (2, 0), (2, 1)] {
        let cluster = Cluster::with_clock_errors(&[-HOUR_MS, 0, HOUR_MS]);
        let docs = [0, 1, 2].map(|peer| {
            let doc = cluster.document(CONTRACT);
            cluster.agent(peer).replace(&doc, None, "30", "60").ok();
            cluster.settled_text(&doc);
            doc
        });
        let later = cluster.document(CONTRACT);
        let sweep = cluster.person(sweeper, "ada").post("/v1/sweeps", json!({"author": "drafter"})).ok();
        assert_eq!(docs.map(|doc| cluster.settled_text(&doc)), [CONTRACT; 3]);
        std::thread::sleep(std::time::Duration::from_millis(2));
        cluster.agent(later_peer).replace(&later, None, "30", "60").ok();
        let resume = format!("/v1/sweeps/{}/resume", string(&sweep["sweep"]));
        assert_eq!(list(&cluster.person(1, "ben").post(&resume, json!({})).ok()["docs"]).len(), 3);
        assert!(cluster.settled_text(&later).contains("60 days"));
    }
}

#[test]
fn a_confirmation_does_no_more_than_was_previewed() {
    let cluster = Cluster::with_clock_errors(&[0, 0, 0, 0, -HOUR_MS]);
    let [one, two, three] = [(); 3].map(|()| cluster.document(CONTRACT));
    let (ada, agent) = (cluster.person(0, "ada"), cluster.agent(4));
    let rewrite = |doc: &str, find, replace| agent.replace(doc, Some(&agent.open_run(doc)), find, replace).ok();
    rewrite(&one, "30", "60");
    rewrite(&two, "30", "60");
    let preview = ada.post("/v1/sweeps", json!({"author": "drafter", "dry_run": true})).ok();
    rewrite(&two, "England", "Wales");
    rewrite(&three, "England", "Wales");
    ada.post("/v1/sweeps", json!({"author": "ben", "previewed": preview["preview"]})).refused(400, "bad_request");
    ada.post("/v1/sweeps", json!({"author": "drafter", "previewed": "p1"})).refused(400, "bad_request");
    let sweep = ada.post("/v1/sweeps", json!({"author": "drafter", "previewed": preview["preview"]})).ok();
    assert_eq!(column(&sweep["docs"], "runs"), column(&preview["docs"], "runs"));
    for peer in 0..5 {
        let (ben, name) = (cluster.person(peer, "ben"), string(&sweep["sweep"]));
        assert_eq!(ben.post(&format!("/v1/sweeps/{name}/resume"), json!({})).ok()["docs"], sweep["docs"]);
        ben.post(&format!("{three}/sweeps/{name}"), json!({"action": "revert"})).ok();
    }
    let wales = CONTRACT.replace("England", "Wales");
    assert_eq!([one, two, three].map(|doc| cluster.settled_text(&doc)), [CONTRACT, &wales, &wales]);
    ada.post("/v1/sweeps", json!({"author": "Drafter"})).refused(400, "bad_request");
}

#[test]
fn undoing_a_sweep_restores_a_toggled_document_or_says_why_not() {
    let cluster = Cluster::start(3);
    let [toggled, reverted_anew] = [(); 2].map(|()| cluster.document(CONTRACT));
    let (agent, ada, ben) = (cluster.agent(0), cluster.person(0, "ada"), cluster.person(0, "ben"));
    [&toggled, &reverted_anew].iter().for_each(|doc| drop(agent.replace(doc, None, "30", "60").ok()));
    let sweep = ada.post("/v1/sweeps", json!({"author": "drafter"})).ok();
    let entry = |sweep: &Value, doc: &str| {
        list(&sweep["docs"]).iter().find(|entry| doc.ends_with(&string(&entry["doc"]))).unwrap().clone()
    };
    let undo =
        |doc: &str, it: Value| ben.post(&format!("{doc}/reverts/{}/undo", string(&it["revert"])), json!({})).ok();
    (0..4).fold(entry(&sweep, &toggled), |last, _| undo(&toggled, last));
    undo(&reverted_anew, entry(&sweep, &reverted_anew));
    let anew = ben.revert(&reverted_anew, json!({"author": "drafter"})).ok();

    let undo_all = || ada.post(&format!("/v1/sweeps/{}/undo", string(&sweep["sweep"])), json!({}));
    let undone = undo_all().status(202);
    assert_eq!(entry(&undone, &toggled)["state"], "restored");
    let why = string(&entry(&undone, &reverted_anew)["error"]["message"]);
    assert!(why.contains("ben") && why.contains(&string(&anew["revert"])), "{why}");
    assert_eq!(cluster.settled_text(&reverted_anew), CONTRACT);
    undo(&reverted_anew, anew);
    undo_all().ok();
    assert!([toggled, reverted_anew].iter().all(|doc| cluster.settled_text(doc).contains("60 days")));
}

#[test]
fn a_sweep_says_what_is_left_to_decide_in_each_document() {
    let cluster = Cluster::start(3);
    let (doc, ada) = (cluster.document(CONTRACT), cluster.person(0, "ada"));
    cluster.agent(0).replace(&doc, None, "30", "60").ok();
    ada.replace(&doc, None, "60", "45").ok();
    for dry_run in [true, false] {
        let sweep = ada.post("/v1/sweeps", json!({"author": "drafter", "dry_run": dry_run})).ok();
        assert_eq!(column(&sweep["docs"][0]["spots"], "present"), json!(["45"]));
    }
}

#[test]
fn a_key_is_refused_with_another_preview_or_reason() {
    let cluster = Cluster::start(3);
    let (doc, agent, ada) = (cluster.document(CONTRACT), cluster.agent(0), cluster.person(0, "ada"));
    let preview = || ada.post("/v1/sweeps", json!({"author": "drafter", "dry_run": true})).ok()["preview"].take();
    let sweep = |previewed: &serde_json::Value, reason: &str| {
        ada.post("/v1/sweeps", json!({"author": "drafter", "key": "k", "previewed": previewed, "reason": reason}))
    };
    agent.replace(&doc, None, "30 days", "60 days").ok();
    let first = preview();
    let name = sweep(&first, "Wrong").ok()["sweep"].take();
    agent.replace(&doc, Some(&agent.open_run(&doc)), "England", "Wales").ok();
    sweep(&preview(), "Wrong").refused(409, "key_reused");
    sweep(&first, "Rude").refused(409, "key_reused");
    assert_eq!(sweep(&first, "Wrong").ok()["sweep"], name);
}

#[test]
fn a_resumed_sweep_spares_a_later_run_that_a_slow_peer_dates_before_the_swept_ones() {
    let cluster = Cluster::with_clock_errors(&[-HOUR_MS, 0, 0]);
    let ([swept, clean], ada) = ([(); 2].map(|()| cluster.document(CONTRACT)), cluster.person(1, "ada"));
    cluster.agent(1).replace(&swept, None, "30", "60").ok();
    let run = cluster.agent(1).replace(&clean, None, "30", "60").ok()["run"].take();
    ada.revert(&clean, json!({"run": run})).ok();
    let request = json!({"author": "drafter", "key": "once"});
    let name = string(&ada.post("/v1/sweeps", request.clone()).ok()["sweep"]);
    std::thread::sleep(std::time::Duration::from_millis(2));
    for doc in [&swept, &clean] {
        assert_eq!(cluster.settled_text(doc), CONTRACT);
        cluster.agent(0).replace(doc, Some(&cluster.agent(0).open_run(doc)), "England", "Wales").ok();
    }
    for (path, body) in [(format!("/v1/sweeps/{name}/resume"), json!({})), ("/v1/sweeps".to_owned(), request)] {
        assert_eq!(cluster.person(2, "ada").post(&path, body).ok()["complete"], true);
        let wales = CONTRACT.replace("England", "Wales");
        assert_eq!([&swept, &clean].map(|doc| cluster.settled_text(doc)), [wales.as_str(); 2]);
    }
}

#[test]
fn a_name_in_two_encodings_is_one_author() {
    let (cluster, composed, decomposed) = (Cluster::start(3), "Zo\u{eb}", "Zoe\u{308}");
    let agent = |peer, name| cluster.claiming(peer, &new_claims(name, Kind::Agent));
    let (ada, docs) = (cluster.person(0, "ada"), [(); 3].map(|()| cluster.document(CONTRACT)));
    ada.post(&format!("{}/share", docs[0]), json!({"authors": ["clerk", composed]})).ok();
    agent(0, composed).replace(&docs[0], None, "30", "60").ok();
    agent(0, decomposed).replace(&docs[0], None, "England", "Wales").ok();
    agent(1, decomposed).replace(&docs[1], None, "30", "60").ok();
    let run = string(&agent(1, composed).replace(&docs[2], None, "30", "60").ok()["run"]);
    docs.iter().for_each(|doc| assert_ne!(cluster.settled_text(doc), CONTRACT));
    assert_eq!(list(&ada.get(&format!("{}/runs?author=Zo%C3%AB", docs[0])).ok()["runs"]).len(), 2);

    for name in [composed, decomposed] {
        let swept = ada.post("/v1/sweeps", json!({"author": name})).ok();
        docs.iter().for_each(|doc| assert_eq!(cluster.settled_text(doc), CONTRACT, "after a sweep of {name:?}"));
        ada.post(&format!("/v1/sweeps/{}/undo", string(&swept["sweep"])), json!({})).ok();
    }
    agent(2, decomposed).revert(&docs[2], json!({"run": run})).ok();
    assert_eq!(cluster.settled_text(&docs[2]), CONTRACT);
}
