//! Who may do what. The sweeps over routes take them from the spec, so a new route is covered without being listed.

use retract_peer::access::{Claims, ClusterKey, Kind, new_claims};
use retract_peer::now_ms;
use serde_json::{Value, json};

use crate::support::{CONTRACT, Client, Cluster, Live, Reply, column, eventually, string};

/// The method, the path and a well-formed body of every call that takes its token in a header.
pub fn calls(cluster: &Cluster, doc: &str) -> Vec<(String, String, Value)> {
    let (agent, id) = (cluster.agent(0), doc.rsplit('/').next().unwrap());
    let run = agent.open_run(doc);
    let change = agent.replace(doc, Some(&run), "30", "60").ok()["change"].take();
    let revert = string(&agent.revert(doc, json!({"first": change, "last": change})).ok()["revert"]);
    let sweep = string(&cluster.admin(0).post("/v1/sweeps", json!({"author": "nobody"})).ok()["sweep"]);
    let matter = string(&cluster.admin(0).post("/v1/matters", json!({"name": "M"})).status(201)["matter"]);
    let bodies = json!({
        "createDoc": {"title": "T"}, "renameDoc": {"title": "T"}, "shareDoc": {"authors": null},
        "edit": {"edits": [{"find": "England", "replace": "Wales"}]}, "undoOwn": {"first": change, "last": change},
        "revert": {"run": run}, "sweep": {"author": "drafter"}, "sweepDoc": {"action": "revert"},
        "drain": {"machine": "m0"}, "acceptLoss": {"doc": id}, "revoke": {"author": "drafter"},
        "addComment": {"text": "?", "find": "England"}, "addReply": {"text": "?"}, "resolveThread": {"resolved": true},
        "shareComment": {"shared": true}, "acceptRun": {"previewed": change}, "nameVersion": {"name": "V"},
        "exportDoc": {"to": "Acme"}, "nameSender": {"from": "Acme"}, "importReply": {"docx": "", "from": "Acme"},
        "createMatter": {"name": "M"}, "setMembers": {"members": {"eve": "view"}}, "fileDoc": {"matter": matter},
        "setWall": {"author": "eve", "walled": true}, "trashDoc": {"trashed": false}, "createToken": {"name": "Bot"},
        "disableUser": {"disabled": true},
    });
    let names = [
        ("doc", id),
        ("run", &run),
        ("revert", &revert),
        ("sweep", &sweep),
        ("clause", "1"),
        ("place", "p"),
        ("comment", &run),
        ("matter", &matter),
        ("name", "eve"),
    ];
    let mut calls = Vec::new();
    for (template, methods) in retract_peer::openapi()["paths"].as_object().unwrap() {
        let path =
            names.iter().fold(template.clone(), |path, (name, value)| path.replace(&format!("{{{name}}}"), value));
        for (method, call) in methods.as_object().unwrap().iter().filter(|(_, call)| call["security"].is_null()) {
            let body = bodies.get(string(&call["operationId"])).cloned().unwrap_or(json!({}));
            calls.push((method.to_uppercase(), path.clone(), body));
        }
    }
    assert!(calls.len() > 30);
    calls
}

pub fn call(client: &Client, (method, path, body): &(String, String, Value)) -> Reply {
    let body = if method == "GET" { String::new() } else { body.to_string() };
    client.send(method, path, &[], body.as_bytes())
}

#[track_caller]
fn assert_thrown_out(live: &mut Live, code: &str) {
    assert_eq!(live.expect("error")["code"], code);
    assert_eq!(live.next(), None);
}

#[track_caller]
fn assert_not_welcome(client: &Client, doc: &str, code: &str) {
    let mut live = client.socket(doc);
    live.send(&[json!({"hello": {"token": client.token}})]);
    assert_thrown_out(&mut live, code);
    assert!(live.mirror.is_empty());
}

#[test]
fn nothing_but_health_is_served_without_a_good_token() {
    let cluster = Cluster::start(4);
    let doc = cluster.document(CONTRACT);
    let (calls, outsider) = (calls(&cluster, &doc), cluster.holders(&doc).1[0]);
    let foreign = ClusterKey::generate().sign(&new_claims("ada", Kind::Admin));
    let expired = cluster.claiming(0, &Claims { expires_ms: now_ms() - 1, ..new_claims("ada", Kind::Admin) }).token;
    for token in ["", "nonsense", &foreign, &expired] {
        let client = cluster.bearing(outsider, token);
        calls.iter().for_each(|each| drop(call(&client, each).refused(401, "unauthorized")));
        assert_not_welcome(&client, &doc, "unauthorized");
        client.get("/v1/health").ok();
    }
}

#[test]
fn a_restriction_holds_on_every_route_and_peer() {
    let cluster = Cluster::start(4);
    let doc = cluster.document(CONTRACT);
    let (calls, (holders, others)) = (calls(&cluster, &doc), cluster.holders(&doc));
    cluster.agent(0).post(&format!("{doc}/share"), json!({"authors": []})).refused(403, "forbidden");
    cluster.person(0, "ada").post(&format!("{doc}/share"), json!({"authors": ["ben", "clerk"]})).ok();
    let before = (cluster.settled_text(&doc), cluster.admin(0).version(&doc));
    for peer in [holders[0], others[0]] {
        let eve = cluster.person(peer, "eve");
        calls
            .iter()
            .filter(|(_, path, _)| path.starts_with(&doc))
            .for_each(|each| drop(call(&eve, each).refused(403, "forbidden")));
        assert_not_welcome(&eve, &doc, "forbidden");
        assert_eq!(eve.get("/v1/docs?q=Services").ok()["docs"], json!([]));
        assert_eq!(eve.post("/v1/sweeps", json!({"author": "drafter"})).ok()["docs"], json!([]));
        assert_eq!(cluster.person(peer, "ben").get(&doc).ok()["authors"], json!(["ada", "ben", "clerk"]));
        assert_eq!(column(&cluster.person(peer, "ada").get("/v1/docs").ok()["docs"], "restricted"), json!([true]));
    }
    assert_eq!((cluster.settled_text(&doc), cluster.admin(0).version(&doc)), before);
    cluster.person(0, "ben").post(&format!("{doc}/share"), json!({})).refused(400, "bad_request");
    cluster.person(0, "ben").post(&format!("{doc}/share"), json!({"authors": null})).ok();
    cluster.settled_text(&doc);
    cluster.person(1, "eve").get(&doc).ok();
}

#[test]
fn a_read_only_token_changes_nothing() {
    let cluster = Cluster::start(3);
    let doc = cluster.document(CONTRACT);
    let calls = calls(&cluster, &doc);
    let reader = cluster.claiming(0, &Claims { read_only: true, ..new_claims("drafter", Kind::Admin) });
    let before = reader.version(&doc);
    calls
        .iter()
        .filter(|(method, ..)| method != "GET")
        .for_each(|each| drop(call(&reader, each).refused(403, "forbidden")));
    reader.revert(&doc, json!({"author": "drafter", "dry_run": true})).ok();
    let mut live = reader.live(&doc);
    live.send(&[
        json!({"open": {"n": 1}}),
        json!({"edit": {"n": 2, "base": before, "splices": [{"at": 0, "insert": "x"}]}}),
    ]);
    assert_eq!(column(&json!([live.expect("error"), live.expect("error")]), "code"), json!(["forbidden", "forbidden"]));
    assert_eq!(reader.version(&doc), before);
}

#[test]
fn a_token_for_given_documents_reaches_no_other() {
    let cluster = Cluster::start(3);
    let (own, other) = (cluster.document(CONTRACT), cluster.document(CONTRACT));
    let (calls, id) = (calls(&cluster, &other), own.rsplit('/').next().unwrap());
    let agent = cluster.claiming(1, &Claims { docs: Some(vec![id.to_owned()]), ..new_claims("drafter", Kind::Agent) });
    calls
        .iter()
        .filter(|(_, path, _)| path.starts_with(&other))
        .for_each(|each| drop(call(&agent, each).refused(403, "forbidden")));
    assert_not_welcome(&agent, &other, "forbidden");
    agent.post("/v1/docs", json!({"title": "New"})).refused(403, "forbidden");
    agent.get("/v1/cluster").refused(403, "forbidden");
    agent.replace(&own, None, "30", "60").ok();
    assert_eq!(column(&agent.get("/v1/docs?limit=1").ok()["docs"], "id"), json!([id]));
    assert_eq!(
        column(&agent.post("/v1/sweeps", json!({"author": "drafter", "dry_run": true})).ok()["docs"], "doc"),
        json!([id])
    );
    assert_eq!(agent.get("/v1/me").ok()["docs"], json!([id]));
}

#[test]
fn only_its_author_writes_in_a_run_and_only_an_admin_operates() {
    let cluster = Cluster::start(3);
    let doc = cluster.document(CONTRACT);
    let (run, eve) = (cluster.agent(0).open_run(&doc), cluster.person(1, "eve"));
    eve.replace(&doc, Some(&run), "30", "60").refused(403, "forbidden");
    eve.post(&format!("{doc}/runs/{run}/close"), json!({})).refused(403, "forbidden");
    let mut live = eve.live(&doc);
    live.send(&[json!({"edit": {"n": 1, "run": run, "base": live.version, "splices": [{"at": 0, "insert": "x"}]}})]);
    assert_eq!(live.expect("error")["code"], "forbidden");
    eve.post("/v1/cluster/drain", json!({"machine": "m0"})).refused(403, "forbidden");
    eve.post("/v1/tokens/revoke", json!({"author": "ada"})).refused(403, "forbidden");
    assert_eq!(cluster.settled_text(&doc), CONTRACT);
}

#[test]
fn an_open_socket_ends_when_its_bearer_loses_access() {
    let cluster = Cluster::start(3);
    let doc = cluster.document(CONTRACT);
    let (ada, ben, admin) = (cluster.person(1, "ada"), cluster.person(2, "ben"), cluster.admin(0));
    let (mut by_id, mut by_author, mut shut_out) =
        (ada.live(&doc), ben.live(&doc), cluster.person(1, "eve").live(&doc));
    admin.post("/v1/tokens/revoke", json!({"token": ada.get("/v1/me").ok()["token_id"]})).ok();
    assert_thrown_out(&mut by_id, "unauthorized");
    admin.post("/v1/tokens/revoke", json!({"author": "ben"})).ok();
    assert_thrown_out(&mut by_author, "unauthorized");
    eventually("every peer refuses", || {
        (0..3).all(|peer| cluster.bearing(peer, &ada.token).get(&doc).code == 401).then_some(())
    });

    let brief = cluster.claiming(0, &Claims { expires_ms: now_ms() + 3_000, ..new_claims("cy", Kind::Person) });
    assert_thrown_out(&mut brief.live(&doc), "unauthorized");

    admin.post(&format!("{doc}/share"), json!({"authors": []})).ok();
    admin.replace(&doc, None, "30", "a secret number of").ok();
    assert_thrown_out(&mut shut_out, "forbidden");
    assert_eq!(shut_out.text(), CONTRACT);
}

#[test]
fn a_browser_lends_no_credential_to_another_site() {
    let cluster = Cluster::start(3);
    let doc = cluster.document(CONTRACT);
    let (token, stranger) = (cluster.person(0, "ada").token, cluster.bearing(0, ""));
    let cookie = format!("token={token}");
    stranger.send("GET", &format!("{doc}?token={token}"), &[("cookie", &cookie)], b"").refused(401, "unauthorized");
    let asking = [("origin", "https://elsewhere.example"), ("access-control-request-method", "POST")];
    let preflight = stranger.send("OPTIONS", &format!("{doc}/edits"), &asking, b"");
    assert_eq!((preflight.code, preflight.headers["access-control-allow-origin"].as_bytes()), (204, b"*".as_slice()));
    assert!(!preflight.headers.contains_key("access-control-allow-credentials"));
    let read = cluster.bearing(0, &token).get(&doc).headers;
    assert!(
        !read.contains_key("set-cookie")
            && read["cache-control"] == "no-store"
            && read["x-content-type-options"] == "nosniff"
    );
    let page = stranger.get("/").headers;
    let policy = page["content-security-policy"].to_str().unwrap();
    assert!(policy.contains("script-src 'self';") && policy.contains("frame-ancestors 'none'"));
}
