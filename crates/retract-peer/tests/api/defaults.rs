//! A call that leaves something out, or names something unknown, does no harm that its sender has not seen.

use std::collections::BTreeSet;

use serde_json::{Value, json};

use crate::support::{CONTRACT, Cluster, list, string};

#[test]
fn an_agent_takes_back_only_its_own_work_by_every_selection() {
    let cluster = Cluster::start(3);
    let (agent, ada) = (cluster.agent(0), cluster.person(0, "ada"));
    for (writer, may) in [(&ada, false), (&agent, true)] {
        for way in 0..5 {
            let doc = cluster.document(CONTRACT);
            let run = writer.open_run(&doc);
            let change = writer.replace(&doc, Some(&run), "England", "Wales").ok()["change"].take();
            let passage = ada.get(&format!("{doc}/runs/{run}/passages")).ok()["passages"][0]["id"].take();
            let selections = [
                json!({"run": run}),
                json!({"run": run, "include_unseen": true}),
                json!({"run": run, "through": change}),
                json!({"run": run, "passages": [passage]}),
                json!({"first": change, "last": change}),
            ];
            assert_eq!(agent.revert(&doc, selections[way].clone()).code, if may { 200 } else { 403 }, "{way}");
            assert_eq!(cluster.settled_text(&doc) == CONTRACT, may);
        }
    }
    let doc = cluster.document(CONTRACT);
    let import = list(&agent.get(&format!("{doc}/runs")).ok()["runs"]).last().unwrap()["run"].clone();
    agent.revert(&doc, json!({"run": import})).refused(403, "forbidden");
    let undo = |step: &Value| format!("{doc}/reverts/{}/undo", string(&step["revert"]));
    let checker = cluster.reviewing_agent(0);
    let restored = checker.post(&undo(&checker.revert(&doc, json!({"run": import})).ok()), json!({})).ok();
    agent.post(&undo(&restored), json!({})).refused(403, "forbidden");
}

#[test]
fn others_words_go_only_with_a_version_at_which_they_were_seen() {
    let cluster = Cluster::start(3);
    let (agent, ada, ben) = (cluster.agent(0), cluster.person(0, "ada"), cluster.person(0, "ben"));
    let corrections = [("twelve", "ninety"), ("twelve calendar", "twelve full calendar"), ("calendar", "calendars")];
    for ((find, replace), way) in corrections.into_iter().flat_map(|it| (0..4).map(move |way| (it, way))) {
        let doc = cluster.document("Pay within thirty days of notice.");
        let run = agent.open_run(&doc);
        agent.replace(&doc, Some(&run), "thirty days", "twelve calendar weeks in all").ok();
        ada.replace(&doc, None, find, replace).ok();
        let preview = ben.revert(&doc, json!({"run": run, "dry_run": true})).ok();
        let (path, mut body) = match way {
            0 => (format!("{doc}/reverts"), json!({"run": run, "contested": "original"})),
            1 => {
                let choices = json!({string(&preview["contested"][0]["id"]): "original"});
                (format!("{doc}/reverts"), json!({"run": run, "choices": choices}))
            }
            _ => {
                let spot = ben.revert(&doc, json!({"run": run})).ok()["spots"][0].take();
                let action = if way == 2 { "restore" } else { "remove" };
                if !list(&spot["actions"]).contains(&action.into()) {
                    continue;
                }
                (
                    format!("{doc}/places/{}/settle", string(&spot["ids"][0])),
                    json!({"action": action, "whole_spot": true}),
                )
            }
        };
        let before = cluster.settled_text(&doc);
        ben.post(&path, body.clone()).refused(409, "conflict");
        assert_eq!(cluster.settled_text(&doc), before);
        body["previewed"] = ben.version(&doc).into();
        ben.post(&path, body).ok();
        assert!(!cluster.settled_text(&doc).contains(replace.trim_start_matches("twelve ").split(' ').next().unwrap()));
    }
    let doc = cluster.document(CONTRACT);
    let run = agent.open_run(&doc);
    agent.replace(&doc, Some(&run), "30", "60").ok();
    ben.revert(&doc, json!({"run": run, "contested": "original"})).ok();
    assert_eq!(cluster.settled_text(&doc), CONTRACT, "where nobody's words go, no preview is needed");
}

#[test]
fn only_a_name_in_add_or_a_list_that_was_seen_readmits_anyone() {
    let cluster = Cluster::start(3);
    let owner = cluster.person(0, "owner");
    for seed in 0..6 {
        let mut dice = fastrand::Rng::with_seed(seed);
        let created = owner.post("/v1/docs", json!({"title": "Terms", "text": CONTRACT, "authors": ["kim"]}));
        let doc = format!("/v1/docs/{}", string(&created.status(201)["id"]));
        let (mut now, mut ever) = (BTreeSet::from(["kim", "owner"]), BTreeSet::from(["kim", "owner"]));
        for _ in 0..25 {
            let (name, mut wanted) = (dice.choice(["kim", "lee", "max", "noa"]).unwrap(), now.clone());
            let seen = owner.get(&format!("{doc}/access")).ok()["revision"].take();
            let (body, is_taken) = match dice.u8(..4) {
                0 => (json!({"add": [name]}), wanted.insert(name) || now.contains(name)),
                1 => (json!({"remove": [name]}), wanted.remove(name) || ever.contains(name)),
                2 => (
                    json!({"authors": wanted.iter().chain([&name]).collect::<Vec<_>>(), "seen": seen}),
                    wanted.insert(name) || now.contains(name),
                ),
                _ => {
                    wanted.insert(name);
                    (json!({"authors": wanted}), now.contains(name) || !ever.contains(name))
                }
            };
            assert_eq!(
                owner.post(&format!("{doc}/share"), body.clone()).code,
                if is_taken { 200 } else { 409 },
                "{body}"
            );
            now = if is_taken { wanted } else { now };
            ever.extend(&now);
            assert_eq!(owner.get(&doc).ok()["authors"], json!(now), "seed {seed}: {body}");
        }
        for body in
            [json!({}), json!({"add": []}), json!({"authors": null, "add": ["kim"]}), json!({"remove": ["owner"]})]
        {
            owner.post(&format!("{doc}/share"), body).refused(400, "bad_request");
        }
    }
    owner.post(&format!("{}/share", cluster.document(CONTRACT)), json!({"remove": ["kim"]})).refused(409, "conflict");
}

#[test]
fn every_call_refuses_a_parameter_that_it_does_not_know() {
    let cluster = Cluster::start(1);
    let (admin, spec) = (cluster.admin(0), retract_peer::openapi());
    let mut tried = 0;
    for (path, operations) in spec["paths"].as_object().unwrap() {
        let needs_token = |(_, operation): &(&String, &Value)| operation.get("security").is_none();
        for (method, _) in operations.as_object().unwrap().iter().filter(needs_token) {
            let path = format!("{}?changed_since=1", path.replace(['{', '}'], ""));
            let error = admin.send(&method.to_uppercase(), &path, &[], b"").refused(400, "bad_request");
            assert!(string(&error["message"]).contains("changed_since"), "{method} {path}: {error}");
            tried += 1;
        }
    }
    assert!(tried > 30);
}
