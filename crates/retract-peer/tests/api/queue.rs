//! The review queue, sweeps by task, and lists by activity.

use serde_json::{Value, json};

use crate::playbooks::{TERMS, passages, rule, with};
use crate::support::{Client, Cluster, column, eventually, list, string};

/// Every page of one field.
pub fn paged(client: &Client, path: &str, field: &str) -> Vec<Value> {
    let (mut all, mut cursor) = (Vec::new(), String::new());
    loop {
        let page = client.get(&format!("{path}{cursor}")).ok();
        all.extend_from_slice(list(&page[field]));
        let Some(next) = page["next"].as_str() else { return all };
        cursor = format!("&cursor={next}");
    }
}

fn await_queue(client: &Client, query: &str, runs: &[&Value]) {
    let is_so =
        || (column(&client.get(&format!("/v1/review?{query}")).ok()["runs"], "run") == json!(runs)).then_some(());
    eventually(&format!("the queue for {query:?} is {runs:?}"), is_so);
}

#[test]
fn a_run_waits_until_all_of_it_is_decided_and_again_when_it_goes_on() {
    let cluster = Cluster::start(3);
    let (doc, agent, ada) = (cluster.document(TERMS), cluster.agent(0), cluster.person(1, "ada"));
    ada.replace(&doc, None, "Fees", "Price").ok();
    let run = json!(agent.open_run(&doc));
    await_queue(&ada, "", &[]);
    let write = |find, replace| agent.replace(&doc, run.as_str(), find, replace).ok()["version"].take();
    write("reminder", "demand");
    let seen = write("writing", "person");
    cluster.settled_text(&doc);
    await_queue(&ada, "", &[&run]);
    let ids = column(&passages(&ada, &doc, &run), "id");
    let revert = ada.revert(&doc, json!({"run": run, "passages": [ids[0]], "reason": "No"})).ok()["revert"].take();
    let own =
        with(ada.get(&format!("{doc}/runs/{}", string(&run))).ok(), json!({"doc": doc[9..], "title": "Services"}));
    eventually("it is listed as in its document", || {
        (ada.get("/v1/review").ok()["runs"] == json!([own])).then_some(())
    });
    ada.post(&format!("{doc}/runs/{}/accept", string(&run)), json!({"previewed": seen, "passages": [ids[1]]})).ok();
    await_queue(&ada, "", &[]);
    write("Notice", "Notices");
    await_queue(&ada, "", &[&run]);
    let whole = ada.revert(&doc, json!({"run": run})).ok()["revert"].take();
    await_queue(&ada, "", &[]);
    [whole, revert].iter().for_each(|it| _ = ada.post(&format!("{doc}/reverts/{}/undo", string(it)), json!({})).ok());
    await_queue(&ada, "", &[&run]);
    assert_eq!(column(&ada.get(&format!("{doc}/runs?waiting=true")).ok()["runs"], "run"), json!([run]));
}

#[test]
fn the_queue_is_narrowed_paged_and_counted_with_a_machine_dead() {
    let mut cluster = Cluster::start(5);
    let (agent, ada) = (cluster.agent(0), cluster.person(1, "ada"));
    let docs = Vec::from_iter((0..12).map(|_| cluster.document(TERMS)));
    let edit = |doc: &String, request| agent.post(&format!("{doc}/edits"), request).ok()["run"].take();
    let mut runs = Vec::from_iter(docs.iter().map(|doc| edit(doc, rule("30 days", "45 days"))));
    let other = edit(&docs[0], with(rule("Fees", "Price"), json!({"task": "names"})));
    runs.push(other.clone());
    runs.reverse();
    await_queue(&ada, "task=names", &[&other]);
    await_queue(&ada, "kind=outside", &[]);
    await_queue(&ada, "author=nobody", &[]);
    await_queue(&ada, "since=2999-01-01T00:00:00Z", &[]);
    for bad in ["cursor=x", "since=soon", "limit=0", "kind=robot", "matter=%20", "tsak=x"] {
        ada.get(&format!("/v1/review?{bad}")).refused(400, "bad_request");
    }
    ada.post("/v1/held", json!({})).refused(404, "not_found");

    cluster.stop(4);
    let page = ada.get("/v1/review?limit=5&author=drafter&kind=agent").ok();
    assert_eq!(json!([page["total"], page["whole"], list(&page["unreachable"]).len()]), json!([13, true, 1]));
    assert_eq!(column(&json!(paged(&ada, "/v1/review?limit=5", "runs")), "run"), json!(runs));

    let swept = ada.post("/v1/sweeps", json!({"author": "drafter", "task": "names", "wait_ms": 20_000})).body;
    assert_eq!(column(&swept["docs"], "runs"), json!([[other]]));
    await_queue(&ada, "", &Vec::from_iter(&runs[1..]));
    cluster.stop(3);
    assert_eq!(ada.get("/v1/review").ok()["whole"], false);
}

#[test]
fn the_queue_has_only_what_its_caller_may_open_now() {
    let cluster = Cluster::start(4);
    let (doc, ada, ben) = (cluster.document(TERMS), cluster.person(0, "ada"), cluster.person(3, "ben"));
    let run = cluster.agent(0).post(&format!("{doc}/edits"), rule("30 days", "45 days")).ok()["run"].take();
    await_queue(&ben, "", &[&run]);
    ada.post(&format!("{doc}/share"), json!({"authors": ["ada", "clerk"]})).ok();
    let queue = ben.get("/v1/review").ok();
    assert_eq!(json!([queue["runs"], queue["total"]]), json!([[], 0]));
    assert_eq!(ben.get("/v1/docs?active_since=0").ok()["docs"], json!([]));
    await_queue(&ada, "", &[&run]);
}

#[test]
fn a_list_by_activity_has_comments_and_acceptances_and_waits_for_one() {
    let cluster = Cluster::start(3);
    let (docs, ada) = ([(); 3].map(|()| cluster.document(TERMS)), cluster.person(1, "ada"));
    let edited = cluster.agent(0).post(&format!("{}/edits", docs[1]), rule("30 days", "45 days")).ok();
    let active = |query: String| ada.get(&format!("/v1/docs?active_since={query}")).ok()["docs"].take();
    assert_eq!(paged(&ada, "/v1/docs?active_since=0&limit=2", "docs").len(), 3);
    let latest = |all: &Value| list(all).iter().filter_map(|it| it["active_ms"].as_u64()).max().unwrap();
    let mut since = eventually("all is quiet", || {
        let since = latest(&active("0".into()));
        list(&active(format!("{since}&wait_ms=500"))).is_empty().then_some(since)
    });
    let accept = format!("{}/runs/{}/accept", docs[1], string(&edited["run"]));
    let comment = (format!("{}/comments", docs[2]), json!({"find": "reminder", "text": "Why?"}));
    for (doc, (path, body)) in docs[1..].iter().zip([(accept, json!({"previewed": edited["version"]})), comment]) {
        let found = std::thread::scope(|scope| {
            let waiting = scope.spawn(|| active(format!("{since}&wait_ms=20000")));
            assert!(ada.post(&path, body).code < 300);
            waiting.join().unwrap()
        });
        assert_eq!(column(&found, "id"), json!([doc[9..]]));
        since = latest(&found);
    }
}
