//! Every call in the table of routes, against a wall, a role and the trash. A new call is covered without being named here.

use retract_peer::access::{Claims, Kind, new_claims};
use serde_json::{Value, json};

use super::{Case, in_groups, titles};
use crate::support::{CONTRACT, Client, Cluster, Reply, list, string};

/// One call, with real names in its path.
struct Call {
    name: String,
    method: String,
    path: String,
    /// Its path names the document or the matter.
    is_about_case: bool,
}

/// With `q=Customer` or the like in each that takes it.
fn calls(cluster: &Cluster, case: &Case, names: &[(&str, &str)]) -> Vec<Call> {
    let spec = cluster.admin(0).get("/v1/openapi.json").ok();
    let mut calls = Vec::new();
    for (pattern, methods) in spec["paths"].as_object().unwrap() {
        let own = [("{doc}", case.doc.rsplit('/').next().unwrap()), ("{matter}", &case.id)];
        let fill =
            |part| names.iter().chain(&own).find(|it| it.0 == part).map_or(part, |it| it.1).replace(['{', '}'], "");
        let path = Vec::from_iter(pattern.split('/').map(fill)).join("/");
        for (method, call) in methods.as_object().unwrap().iter().filter(|(_, it)| it["operationId"] != "live") {
            let needs_words = list(&call["parameters"]).iter().any(|it| it["name"] == "q" && it["required"] == true);
            calls.push(Call {
                name: string(&call["operationId"]),
                method: method.to_uppercase(),
                path: path.clone() + if needs_words { "?q=Customer" } else { "" },
                is_about_case: pattern.contains("{doc}") || pattern.contains("{matter}"),
            });
        }
    }
    assert!(calls.len() > 60);
    calls
}

impl Call {
    fn send(&self, client: &Client) -> Reply {
        let body = match &self.name[..] {
            "sweepDoc" => json!({"action": "revert"}),
            "sweep" => json!({"author": "drafter"}),
            "setMembers" => json!({"members": {"eve": "own"}}),
            "setWall" => json!({"author": "eve", "walled": false}),
            _ => json!({}),
        };
        client.send(
            &self.method,
            &self.path,
            &[],
            if self.method == "GET" { vec![] } else { body.to_string().into() }.as_slice(),
        )
    }
}

/// The drafter has a run in the document, and a sweep of it has been undone.
fn at_work(cluster: &Cluster, members: Value) -> (Case, Vec<Call>) {
    let (case, ada) = (Case::open(cluster, members), cluster.person(0, "ada"));
    ada.post(&format!("{}/members", case.matter), json!({"members": {"drafter": "edit"}})).ok();
    let run = string(&cluster.agent(0).replace(&case.doc, None, "30", "60").ok()["run"]);
    let sweep = string(&ada.post("/v1/sweeps", json!({"author": "drafter"})).ok()["sweep"]);
    let revert = string(&ada.post(&format!("/v1/sweeps/{sweep}/undo"), json!({})).ok()["docs"][0]["revert"]);
    let calls =
        calls(cluster, &case, &[("{run}", &run), ("{sweep}", &sweep), ("{revert}", &revert), ("{clause}", "1")]);
    (case, calls)
}

#[test]
fn a_wall_holds_on_every_route_against_every_way_in() {
    let mut cluster = Cluster::start(4);
    let (case, calls) =
        at_work(&cluster, json!({"eve": "own", "group:*": "edit", "group:partners": "own", "bot": "edit"}));
    let (eve, id) = (in_groups("eve", &["partners"]), case.doc.rsplit('/').next().unwrap());
    let laptop = cluster.add_laptop(&eve);
    cluster.claiming(laptop, &eve).send("PUT", &format!("/v1/pins/{id}"), &[], b"").ok();
    let bot = Claims { reviewer: true, ..new_claims("bot", Kind::Agent).working_for("Eve") };
    let limited = Claims { docs: Some(vec![id.into()]), ..eve.clone() };
    let ways = [eve, new_claims("EVE", Kind::Person), new_claims("eve", Kind::Admin), bot, limited];
    let (holders, others) = cluster.holders(&case.doc);
    let peers = [holders[1], *others.iter().find(|&&it| it != laptop).unwrap(), laptop];
    let mut sockets = Vec::from_iter(peers.map(|peer| cluster.claiming(peer, &ways[0]).live(&case.doc)));
    ways.iter().for_each(|claims| assert_eq!(titles(&cluster.claiming(0, claims), ""), json!(["Secret"])));

    case.wall(&cluster, " eve ", true);
    for socket in &mut sockets {
        let last = std::iter::from_fn(|| socket.next()).last().unwrap();
        assert_eq!((&last.0[..], &last.1["code"]), ("error", &json!("forbidden")));
    }
    for client in ways.iter().flat_map(|claims| peers.map(|peer| cluster.claiming(peer, claims))) {
        for call in &calls {
            let (Reply { code, body, .. }, name) = (call.send(&client), &call.name);
            // A server pins nothing, whoever asks.
            let is_pin = call.path.starts_with("/v1/pins") && code == 409;
            assert!(!call.is_about_case || code == 403 || is_pin, "{name} answers {code} {body}");
            let said = if name == "me" || name == "readSpec" { String::new() } else { body.to_string() };
            assert!(
                [id, "Secret", "Customer shall", "Merger"].iter().all(|it| !said.contains(it)),
                "{name} says {said}"
            );
        }
        let mut socket = client.socket(&case.doc);
        socket.send(&[json!({"hello": {"token": client.token}})]);
        assert_eq!(socket.next().unwrap().1["code"], "forbidden");
    }
    assert_eq!(cluster.settled_text(&case.doc), CONTRACT.replace("30", "60"));
}

#[test]
fn a_viewer_reads_on_every_route_and_changes_nothing() {
    let cluster = Cluster::start(3);
    let ((case, calls), eve) = (at_work(&cluster, json!({"eve": "view"})), cluster.person(1, "eve"));
    let (run, before) = (eve.get(&format!("{}/runs", case.doc)).ok()["runs"][0]["run"].take(), eve.version(&case.doc));
    for call in calls.iter().filter(|call| !call.path.starts_with("/v1/pins")) {
        let (Reply { code, body, .. }, name) = (call.send(&eve), &call.name);
        let may = call.method == "GET" || name == "exportDoc";
        assert!(!call.is_about_case || (code == 403) != may, "{name} answers {code} {body}");
    }
    eve.revert(&case.doc, json!({"run": run, "dry_run": true})).ok();
    eve.revert(&case.doc, json!({"run": run})).refused(403, "forbidden");
    eve.post(&format!("{}/exports", case.doc), json!({"to": "Acme"})).refused(403, "forbidden");
    eve.post("/v1/docs", json!({"title": "Mine", "matter": case.id})).refused(403, "forbidden");
    let mut socket = eve.socket(&case.doc);
    socket.send(&[json!({"hello": {"token": eve.token}}), json!({"open": {"n": 1, "automatic": true}})]);
    assert_eq!(socket.expect("welcome")["read_only"], true);
    assert_eq!(socket.expect("error")["code"], "forbidden");
    assert_eq!(eve.version(&case.doc), before);
}

#[test]
fn the_trash_is_read_and_swept_but_in_no_list_and_takes_no_edit() {
    let cluster = Cluster::start(3);
    let ((case, calls), ada) = (at_work(&cluster, json!({"eve": "edit"})), cluster.person(0, "ada"));
    let (trash, mut socket) = (format!("{}/trash", case.doc), ada.live(&case.doc));
    socket.open_run(1);
    cluster.person(0, "eve").post(&trash, json!({"trashed": true})).refused(403, "forbidden");
    ada.post(&trash, json!({"trashed": true})).ok();
    assert_eq!((titles(&ada, ""), titles(&ada, "?trashed=true")), (json!([]), json!(["Secret"])));
    assert_eq!(ada.get(&case.doc).ok()["trashed"], true);
    socket.send(&[json!({"edit": {"n": 2, "base": socket.version, "splices": [{"at": 0, "insert": "x"}]}})]);
    assert_eq!(socket.expect("error")["code"], "trashed");

    let still = ["exportDoc", "revert", "undoRevert", "closeRun", "sweepDoc", "shareDoc", "fileDoc", "trashDoc"];
    for call in calls.iter().filter(|call| call.path.starts_with(&case.doc) && call.name != "undoRevert") {
        let (Reply { body, .. }, name) = (call.send(&ada), &call.name);
        let may = call.method == "GET" || still.contains(&&name[..]);
        assert_eq!(body["error"]["code"] != "trashed", may, "{name} answers {body}");
    }
    ada.post("/v1/sweeps", json!({"author": "drafter"})).ok();
    assert_eq!(cluster.settled_text(&case.doc), CONTRACT);
    ada.post(&trash, json!({"trashed": false})).ok();
    ada.replace(&case.doc, None, "England", "Wales").ok();
    assert_eq!((titles(&ada, ""), titles(&ada, "?trashed=true")), (json!(["Secret"]), json!([])));
}

#[test]
fn a_monitor_and_a_disabled_user_get_through_no_route() {
    let cluster = Cluster::start(3);
    let ((_, calls), eve) = (at_work(&cluster, json!({"eve": "own"})), cluster.person(1, "eve"));
    let monitor = cluster.claiming(1, &new_claims("prometheus", Kind::Monitor));
    cluster.admin(0).post("/v1/users/Eve/disable", json!({"disabled": true})).ok();
    for call in calls.iter().filter(|call| !["health", "ready"].contains(&&call.name[..])) {
        assert_eq!((call.send(&monitor).code, call.send(&eve).code), (403, 401), "{}", call.name);
    }
    assert_eq!((monitor.get("/metrics").code, eve.get("/metrics").code), (200, 401));
}
