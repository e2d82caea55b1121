//! The access log, and what a load balancer asks.

use std::collections::HashSet;

use serde_json::{Value, json};

use super::Case;
use crate::support::{Cluster, eventually, string};

/// Of peers that have stopped.
fn lines(cluster: &Cluster, peers: impl Iterator<Item = usize>) -> Vec<Value> {
    let files =
        peers.flat_map(|peer| std::fs::read_dir(cluster.folder(peer)).unwrap()).map(|entry| entry.unwrap().path());
    let logs = files.filter(|path| path.extension().is_some_and(|it| it == "jsonl"));
    let text = String::from_iter(logs.map(|path| std::fs::read_to_string(path).unwrap()));
    assert!(["Secret", "Customer", "Merger", "rt1."].iter().all(|words| !text.contains(words)), "{text}");
    text.lines().map(|line| line.parse().unwrap()).collect()
}

#[test]
fn the_peer_that_decides_logs_equal_calls_once_and_each_change_of_rights() {
    let mut cluster = Cluster::start(4);
    let case = Case::open(&cluster, json!({"ben": "view"}));
    let (id, stranger) = (case.doc.rsplit('/').next().unwrap(), cluster.holders(&case.doc).1[0]);
    let (ben, eve) = (cluster.person(stranger, "ben"), cluster.person(stranger, "eve"));
    let agent =
        cluster.bearing(stranger, &string(&ben.post("/v1/tokens", json!({"name": "Claude"})).status(201)["token"]));
    for _ in 0..3 {
        ben.send("GET", &case.doc, &[("retract-address", "10.9.9.9")], b"").ok();
        agent.get(&format!("{}/search?q=Customer", case.doc)).ok();
        eve.send("GET", &case.doc, &[("x-forwarded-for", "10.1.1.1, 192.0.2.7")], b"").refused(403, "forbidden");
        case.wall(&cluster, "eve", true);
    }
    ben.post(&format!("{}/exports", case.doc), json!({})).ok();
    drop(ben.live(&case.doc));
    let ben_id = ben.get("/v1/me").ok()["token_id"].take();
    (0..4).for_each(|peer| cluster.stop(peer));

    let about_doc = |line: &Value| line["doc"] == id && line["author"] != "operator" && line["action"] != "createDoc";
    assert!(!lines(&cluster, [stranger].into_iter()).iter().any(about_doc), "it only passed them on");
    let mut all = lines(&cluster, 0..4);
    all.sort_by_key(|line| line["time_ms"].as_u64());
    let brief = |it: &Value| json!([it["action"], it["status"], it["author"], it["for"], it["address"]]);
    let expected = json!([
        ["readDoc", 200, "ben", null, "127.0.0.1"],
        ["searchDoc", 200, "Claude (for ben)", "ben", "127.0.0.1"],
        ["readDoc", 403, "eve", null, "192.0.2.7 via 127.0.0.1"],
        ["exportDoc", 200, "ben", null, "127.0.0.1"],
        ["live", 101, "ben", null, "127.0.0.1"],
    ]);
    let distinct = |lines: &[Value]| {
        let (all, mut seen) = (lines.iter().filter(|it| about_doc(it)).map(brief), HashSet::new());
        Vec::from_iter(all.filter(|it| seen.insert(it.to_string())))
    };
    assert_eq!(Value::from(distinct(&all)), expected);
    for once in ["exportDoc", "live"] {
        assert_eq!(all.iter().filter(|it| about_doc(it) && it["action"] == once).count(), 1, "{once}");
    }
    // A call can be passed on to any replica, and each keeps its own log.
    for own in (0..4).map(|peer| lines(&cluster, [peer].into_iter())) {
        assert_eq!(distinct(&own).len(), own.iter().filter(|it| about_doc(it)).count(), "{own:?}");
    }
    assert!(
        all.iter()
            .filter(|it| about_doc(it))
            .all(|it| it["matter"] == case.id && (it["author"] != "ben" || it["token_id"] == ben_id))
    );
    assert!(all.iter().any(|it| it["action"] == "createDoc" && it["doc"] == id && it["author"] == "ada"));
    assert_eq!(all.iter().filter(|it| it["action"] == "setWall" && it["matter"] == case.id).count(), 3);
}

#[test]
fn ready_is_health_with_a_status_for_a_load_balancer() {
    let mut cluster = Cluster::start(2);
    let anyone = cluster.bearing(0, "");
    assert_eq!(anyone.get("/v1/ready").ok(), anyone.get("/v1/health").ok());
    cluster.stop(1);
    let body = eventually("it is cut off", || Some(anyone.get("/v1/ready")).filter(|it| it.code == 503)).body;
    assert_eq!((&body["reason"], &body), (&json!("cut_off"), &anyone.get("/v1/health").ok()));
}

#[test]
fn the_queue_and_a_search_go_by_matter_wall_and_trash_and_log_each_document_that_they_show() {
    let mut cluster = Cluster::start(3);
    let members = json!({"eve": "view", "drafter": "edit"});
    let [case, other] = [(); 2].map(|()| Case::open(&cluster, members.clone()));
    for doc in [&case.doc, &other.doc] {
        cluster.agent(0).replace(doc, None, "30", "60").ok();
        cluster.settled_text(doc);
    }
    let eve = cluster.person(1, "eve");
    let shown = |only: &str| {
        [("review?limit=9", "runs"), ("search?q=Customer", "docs"), ("docs?active_since=1", "docs")]
            .map(|(call, field)| eve.get(&format!("/v1/{call}{only}")).ok()[field].as_array().unwrap().len())
    };
    eventually("both are indexed", || (shown("") == [2; 3]).then_some(()));
    assert_eq!(shown(&format!("&matter={}", case.id)), [1; 3]);
    case.wall(&cluster, "eve", true);
    assert_eq!((shown(""), shown(&format!("&matter={}", case.id))), ([1; 3], [0; 3]));
    cluster.person(0, "ada").post(&format!("{}/trash", other.doc), json!({"trashed": true})).ok();
    eventually("the trash is left out", || (shown("") == [0; 3]).then_some(()));

    (0..3).for_each(|peer| cluster.stop(peer));
    let all = lines(&cluster, 1..2);
    for action in ["readQueue", "searchAll"] {
        assert!(all.iter().any(|it| it["action"] == action && it["author"] == "eve" && it["matter"] == case.id[..]));
    }
}
