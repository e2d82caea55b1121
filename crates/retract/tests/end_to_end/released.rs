//! Opens what each release stored, and compares with what that release said of it. `tests/released/make.py` made both.

use std::collections::BTreeMap;
use std::process::Command;

use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use crate::claims::*;
use crate::cluster::{Cluster, SOON, eventually, retract, succeed};

mod cases;

const ARCHIVES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/released");
const FIRST: &str = "ab9a881";

/// Makes each of these a test for each of those releases.
macro_rules! for_releases {
    ($releases:tt: $($test:ident),* $(,)?) => {
        $(for_releases!($test $releases);)*
    };
    ($test:ident [$($name:ident),*]) => {
        mod $test {$(
            #[tokio::test(flavor = "multi_thread")]
            async fn $name() {
                super::$test(&stringify!($name)["of_".len()..]).await;
            }
        )*}
    };
}

for_releases!(
    [of_ab9a881, of_099a588, of_ff5ea87e, of_e710879b, of_492499d6, of_f89a2b2c]:
    old_folders_open_whole_and_their_reverts_can_be_undone,
    an_old_backup_restores_whole_and_its_reverts_can_be_undone,
    an_old_laptop_keeps_its_pin_with_no_server_in_reach,
    an_old_laptop_keeps_its_pin_under_a_new_credential,
    it_shows_once_also_when_the_old_copy_turns_up_after_the_new,
);

// The first release's changes say nothing of their requests.
for_releases!(
    [of_099a588, of_ff5ea87e, of_e710879b, of_492499d6, of_f89a2b2c]:
    a_request_that_the_old_release_took_shows_once_when_it_is_sent_again,
);

#[derive(Deserialize)]
struct Record {
    docs: Vec<Stored>,
    in_flight: Vec<InFlight>,
    /// Keyed requests that the holders had yet to agree on.
    #[serde(default)]
    plans: Vec<InFlight>,
    pin: String,
    laptop_token: String,
    /// Tokens that were revoked, and others of the same authors that were not.
    #[serde(default)]
    revoked: Vec<String>,
    #[serde(default)]
    spared: Vec<String>,
    sweep: String,
    #[serde(default)]
    more_sweeps: Vec<Swept>,
    /// Each document's text once its `undos` and then the sweeps are undone.
    after_its_undo: BTreeMap<String, String>,
}

#[derive(Deserialize)]
struct Swept {
    sweep: String,
    request: Value,
    doc: String,
}

#[derive(Deserialize)]
struct Stored {
    id: String,
    doc: Value,
    versions: BTreeMap<String, String>,
    runs: Value,
    reverts: Value,
    authorship: Value,
    access: Option<Value>,
    #[serde(default)]
    keyed: Vec<Keyed>,
    /// Parts of further replies, by their paths.
    #[serde(default)]
    reads: BTreeMap<String, Value>,
    has_places: bool,
    undos: Vec<Undo>,
}

impl Stored {
    /// Release ff5ea87e took back an author with an undo for each of their steps. One that wrote no level no longer counts,
    /// and is not listed. So the step that it names stands again, beside the revert that held the run anyway.
    fn drop_blank_lifts(&mut self) {
        let reverts = self.reverts.as_array_mut().unwrap();
        let all = reverts.clone();
        let is_companion = |it: &Value| all.iter().any(|other| other != it && other["time_ms"] == it["time_ms"]);
        let is_blank = |it: &mut Value| it["redundant"] == true && !it["undoes"].is_null() && is_companion(it);
        for lift in Vec::from_iter(reverts.extract_if(.., is_blank)) {
            let step = reverts.iter_mut().find(|it| it["revert"] == lift["undoes"]).unwrap();
            step["undone_by"].take();
            let run = self.runs.as_array_mut().unwrap().iter_mut().find(|it| it["run"] == step["runs"][0]).unwrap();
            run["reverted_by"].as_array_mut().unwrap().insert(0, json!({"revert": step["revert"]}));
        }
    }
}

#[derive(Deserialize)]
struct Keyed {
    path: String,
    by: String,
    request: Value,
    receipt: Value,
}

#[derive(Deserialize)]
struct Undo {
    revert: String,
    text: String,
}

/// The last request of an open run, and the text with it. Only peer 0 had received it.
#[derive(Deserialize)]
struct InFlight {
    doc: String,
    by: String,
    request: Value,
    text: String,
}

/// A cluster that has the old key and folders, none of whose peers runs yet.
async fn unpack<T: DeserializeOwned>(name: &str, servers: usize) -> (Cluster, T) {
    let cluster = Cluster::plan(servers, &[]).await;
    let archive = format!("{ARCHIVES}/{name}.tar.gz");
    succeed(Command::new("tar").args(["-xzf", &archive, "--no-same-owner", "-C"]).arg(cluster.dir.path()));
    let record = serde_json::from_slice(&std::fs::read(cluster.dir.path().join("record.json")).unwrap()).unwrap();
    (cluster, record)
}

async fn unpacked(release: &str) -> (Cluster, Record) {
    let (cluster, mut record) = unpack::<Record>(release, 3).await;
    record.docs.iter_mut().for_each(Stored::drop_blank_lifts);
    (cluster, record)
}

/// Plain HTTP, since the requests and replies are those of the old release's clients.
async fn attempt(url: &str, token: &str, path: &str, body: Option<&Value>) -> Value {
    let (http, url) = (crate::settings::http().build().unwrap(), format!("{url}/v1{path}"));
    let request = body.map_or_else(|| http.get(&url), |body| http.post(&url).body(body.to_string()));
    serde_json::from_str(&request.bearer_auth(token).send().await.unwrap().text().await.unwrap()).unwrap()
}

async fn call(url: &str, token: &str, path: &str, body: Option<&Value>) -> Value {
    let reply = attempt(url, token, path, body).await;
    assert!(reply["error"].is_null(), "{path} with {body:?}: {reply}");
    reply
}

async fn get(cluster: &Cluster, peer: usize, path: &str) -> Value {
    call(&cluster.peers[peer].url, &cluster.token("admin"), path, None).await
}

/// Later releases may add fields to a reply, and nothing else.
fn says(now: &Value, then: &Value) -> bool {
    match (now, then) {
        (Value::Object(_), Value::Object(then)) => then.iter().all(|(key, value)| says(&now[key], value)),
        (Value::Array(now), Value::Array(then)) => {
            now.len() == then.len() && now.iter().zip(then).all(|(now, then)| says(now, then))
        }
        _ => now == then,
    }
}

async fn is_as_recorded(cluster: &Cluster, peer: usize, stored: &Stored) {
    let get = async |path: &str| get(cluster, peer, &format!("/docs/{}{path}", stored.id)).await;
    let title = &stored.doc["title"];
    for Keyed { path, by, request, receipt } in &stored.keyed {
        let again = call(&cluster.peers[peer].url, &cluster.token(by), path, Some(request)).await;
        assert!(says(&again, receipt), "{request} on peer {peer} gives\n{again}\nand gave\n{receipt}");
    }
    if let Some(then) = &stored.access {
        let now = get("/access").await;
        assert!(says(&now, then), "{title} on peer {peer} has\n{now}\nand had\n{then}");
    }
    for (now, then) in [
        (&get("").await, &stored.doc),
        (&get("/runs").await["runs"], &stored.runs),
        (&get("/reverts").await["reverts"], &stored.reverts),
        (&get("/authorship").await["stretches"], &stored.authorship),
    ] {
        assert!(says(now, then), "{title} on peer {peer} has\n{now}\nand had\n{then}");
    }
    for (path, then) in &stored.reads {
        let now = get(path).await;
        assert!(says(&now, then), "{title} on peer {peer} has\n{now}\nand had\n{then}");
    }
    for (version, text) in &stored.versions {
        assert_eq!(get(&format!("?at={version}")).await["text"], *text, "{title} on peer {peer} at {version}");
    }
    let places = &get("/places").await["places"];
    assert_eq!(*places != json!([]), stored.has_places, "{title} on peer {peer} has the unsettled places {places}");
}

async fn undos_give_the_old_texts(cluster: &Cluster, record: &Record) {
    let token = cluster.token("rae");
    // Their authors have written since, and neither a resume nor a retry takes that.
    for Swept { sweep, request, doc } in &record.more_sweeps {
        let (url, text) = (&cluster.peers[2].url, cluster.agreed(doc, 0..3, SOON).await.text);
        let mut reply = call(url, &token, &format!("/sweeps/{sweep}/resume"), Some(&json!({}))).await;
        if !request["key"].is_null() {
            reply = call(url, &token, "/sweeps", Some(request)).await;
        }
        assert!(reply["complete"] == true && reply["docs"][0]["state"] == "reverted", "{reply}");
        assert_eq!(cluster.agreed(doc, 0..3, SOON).await.text, text);
    }
    for stored in &record.docs {
        for (index, Undo { revert, text }) in stored.undos.iter().enumerate() {
            let path = format!("/docs/{}/reverts/{revert}/undo", stored.id);
            call(&cluster.peers[index % 3].url, &token, &path, Some(&json!({}))).await;
            assert_eq!(
                cluster.agreed(&stored.id, 0..3, SOON).await.text,
                *text,
                "{}, undo {index}",
                stored.doc["title"]
            );
        }
    }
    for sweep in [&record.sweep].into_iter().chain(record.more_sweeps.iter().map(|it| &it.sweep)) {
        let undone = call(&cluster.peers[1].url, &token, &format!("/sweeps/{sweep}/undo"), Some(&json!({}))).await;
        assert_eq!(undone["complete"], true, "{undone}");
    }
    for (doc, text) in &record.after_its_undo {
        assert_eq!(cluster.agreed(doc, 0..3, SOON).await.text, *text);
    }
}

async fn resend(cluster: &Cluster, peer: usize, record: &Record) {
    for InFlight { doc, by, request, .. } in &record.in_flight {
        call(&cluster.peers[peer].url, &cluster.token(by), &format!("/docs/{doc}/edits"), Some(request)).await;
    }
}

async fn each_request_shows_once(cluster: &Cluster, record: &Record) {
    assert!(!record.in_flight.is_empty());
    for InFlight { doc, request, text, .. } in &record.in_flight {
        assert_eq!(cluster.agreed(doc, 0..3, SOON).await.text, *text, "{request}");
    }
}

async fn old_folders_open_whole_and_their_reverts_can_be_undone(release: &str) {
    let (mut cluster, record) = unpacked(release).await;
    for peer in &cluster.peers {
        succeed(retract().args(["verify", "--dir"]).arg(&peer.dir));
    }
    cluster.start_all().await;
    for stored in &record.docs {
        for peer in 0..3 {
            is_as_recorded(&cluster, peer, stored).await;
        }
    }
    for peer in &cluster.peers {
        for token in &record.revoked {
            assert_eq!(attempt(&peer.url, token, "/me", None).await["error"]["code"], "unauthorized");
        }
        for token in &record.spared {
            call(&peer.url, token, "/me", None).await;
        }
    }
    undos_give_the_old_texts(&cluster, &record).await;

    // The revert that ab9a881 made of this run gave `paidknown`, and its versions still read so.
    let stored = &record.docs[0];
    let run = &stored.runs.as_array().unwrap().iter().find(|run| run["author"] == "agent").unwrap()["run"];
    let (path, revert) = (format!("/docs/{}/reverts", stored.id), json!({"run": run}));
    call(&cluster.peers[0].url, &cluster.token("rae"), &path, Some(&revert)).await;
    let text = cluster.agreed(&stored.id, 0..3, SOON).await.text;
    assert!(text.contains("capped at the fees paid known"), "{text}");
}

async fn an_old_backup_restores_whole_and_its_reverts_can_be_undone(release: &str) {
    let (old, record) = unpacked(release).await;
    let mut cluster = Cluster::plan(3, &[]).await;
    succeed(retract().args(["restore", "--dir"]).arg(&cluster.peers[0].dir).arg(old.dir.path().join("backup")));
    cluster.start_all().await;
    for stored in &record.docs {
        cluster.agreed(&stored.id, 0..3, SOON).await;
        is_as_recorded(&cluster, 2, stored).await;
    }
    each_request_shows_once(&cluster, &record).await;
    if release != FIRST {
        resend(&cluster, 1, &record).await;
        each_request_shows_once(&cluster, &record).await;
    }
    undos_give_the_old_texts(&cluster, &record).await;
}

async fn an_old_laptop_keeps_its_pin_with_no_server_in_reach(release: &str) {
    let (mut cluster, record) = unpacked(release).await;
    let laptop = cluster.plan_laptop(&cluster.dir.path().join("laptop.key"));
    cluster.spawn(laptop);
    eventually(SOON, async || cluster.only(laptop, "lee").health().await).await;
    let path = format!("/docs/{}?stale=true", record.pin);
    let doc = call(&cluster.peers[laptop].url, &record.laptop_token, &path, None).await;
    assert!(says(&doc, &record.docs[0].doc), "{doc}");
}

async fn an_old_laptop_keeps_its_pin_under_a_new_credential(release: &str) {
    let (mut cluster, record) = unpacked(release).await;
    cluster.start_all().await;
    let (credential, token) = cluster.enrol("lee");
    let laptop = cluster.plan_laptop(&credential);
    cluster.spawn(laptop);
    cluster.ready(laptop).await;
    assert_eq!(call(&cluster.peers[laptop].url, &token, "/pins", None).await["docs"], json!([record.pin]));
    cluster.status_where(0, |status| status.safe && status.peers.len() == 4).await;
}

async fn a_request_that_the_old_release_took_shows_once_when_it_is_sent_again(release: &str) {
    let (mut cluster, record) = unpacked(release).await;
    cluster.start_all().await;
    each_request_shows_once(&cluster, &record).await;
    for peer in 0..3 {
        resend(&cluster, peer, &record).await;
    }
    each_request_shows_once(&cluster, &record).await;
}

async fn it_shows_once_also_when_the_old_copy_turns_up_after_the_new(release: &str) {
    let (mut cluster, record) = unpacked(release).await;
    cluster.spawn(1);
    cluster.spawn(2);
    cluster.ready(1).await;
    cluster.ready(2).await;
    // A peer may take the request, or put it off. If it calls an automatic run closed, the editor opens another.
    for InFlight { doc, by, request, .. } in &record.in_flight {
        let (url, token, mut request) = (&cluster.peers[1].url, cluster.token(by), request.clone());
        let (edits, runs) = (format!("/docs/{doc}/edits"), format!("/docs/{doc}/runs"));
        request["wait_ms"] = json!(200);
        if attempt(url, &token, &edits, Some(&request)).await["error"]["code"] == "run_closed" && by != "agent" {
            request["run"] = call(url, &token, &runs, Some(&json!({}))).await["run"].take();
            attempt(url, &token, &edits, Some(&request)).await;
        }
    }
    cluster.spawn(0);
    cluster.ready(0).await;
    each_request_shows_once(&cluster, &record).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_plan_that_the_old_release_left_open_has_one_effect() {
    for release in ["e710879b", "492499d6", "f89a2b2c"] {
        let (mut cluster, mut record) = unpacked(release).await;
        record.in_flight = std::mem::take(&mut record.plans);
        cluster.start_all().await;
        for peer in [1, 0, 2] {
            resend(&cluster, peer, &record).await;
        }
        each_request_shows_once(&cluster, &record).await;
    }
}

/// The answer to a request's splices on a new live connection: an `error`, or the `change` that they made.
fn send_live(url: &str, token: &str, doc: &str, request: &Value) -> Value {
    let (mut socket, _) =
        tungstenite::connect(format!("{}/v1/docs/{doc}/live", url.replacen("http", "ws", 1))).unwrap();
    let hello = json!({"hello": {"token": token, "unit": "scalar", "write_only": true}});
    let edit = json!({"edit": {"n": 1, "run": request["run"], "base": request["base"], "splices": request["edits"]}});
    socket.send(format!("{hello}\n{edit}").into()).unwrap();
    loop {
        let frame = socket.read().unwrap();
        let mut messages = frame.to_text().unwrap().lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
        if let Some(answer) = messages.find(|message| !message["error"].is_null() || message["change"]["n"] == 1) {
            return answer;
        }
    }
}

/// The answers to a request over HTTP, and on the live socket if it can go there.
async fn answers(cluster: &Cluster, peer: usize, sent: &InFlight) -> Vec<Value> {
    let (url, token) = (&cluster.peers[peer].url, cluster.token(&sent.by));
    let mut answers = vec![attempt(url, &token, &format!("/docs/{}/edits", sent.doc), Some(&sent.request)).await];
    if sent.request["key"].is_null() && sent.request["edits"][0]["find"].is_null() {
        let (url, doc, request) = (url.clone(), sent.doc.clone(), sent.request.clone());
        answers.push(tokio::task::spawn_blocking(move || send_live(&url, &token, &doc, &request)).await.unwrap());
    }
    answers
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_run_is_called_closed_only_when_no_replica_can_hold_the_edit() {
    let (mut cluster, mut record) = unpacked("492499d6").await;
    (1..3).for_each(|peer| cluster.spawn(peer));
    cluster.ready(1).await;
    cluster.ready(2).await;
    record.in_flight.iter_mut().for_each(|sent| sent.request["wait_ms"] = json!(100));
    let put_off = record.in_flight.iter().map(|sent| answers(&cluster, 1, sent));
    for answer in futures_util::future::join_all(put_off).await.concat() {
        let names_it = answer["error"]["message"].as_str().is_some_and(|message| message.contains("peer m0-"));
        assert!(answer["error"]["code"] == "unavailable" && names_it, "{answer}");
    }

    cluster.spawn(0);
    cluster.ready(0).await;
    for sent in &mut record.in_flight {
        sent.request["wait_ms"] = json!(5_000);
        for answer in answers(&cluster, 1, sent).await {
            assert!(answer["error"].is_null(), "{}: {answer}", sent.request);
        }
    }
    each_request_shows_once(&cluster, &record).await;

    for sent in &mut record.in_flight {
        let old_run = sent.request["run"].clone();
        sent.request =
            json!({"run": old_run, "base": sent.request["base"], "edits": [{"at": 0, "delete": 0, "insert": "New: "}]});
        for answer in answers(&cluster, 2, sent).await {
            assert_eq!(answer["error"]["code"], "run_closed", "{answer}");
        }
        sent.request["run"].take();
        let (path, token) = (format!("/docs/{}/edits", sent.doc), cluster.token(&sent.by));
        assert_ne!(call(&cluster.peers[0].url, &token, &path, Some(&sent.request)).await["run"], old_run);
        sent.text.insert_str(0, "New: ");
    }
    each_request_shows_once(&cluster, &record).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn old_folders_are_trusted_no_further_than_their_evidence() {
    let (mut cluster, record) = unpacked(FIRST).await;
    let (admin, late) = (cluster.only(1, "admin"), &record.in_flight[0]);
    let docs: Vec<String> = record.docs.iter().map(|stored| stored.id.clone()).collect();
    let claims = async || {
        let read = gives_as_current(&admin, &late.doc, &late.text);
        <[bool; 3]>::from(tokio::join!(says_safe(&admin), lists_all(&admin, &docs), read))
    };
    // Only peer 0 has the last edits. Nothing in the other folders says so, nor do newcomers that copy them know.
    cluster.spawn(1);
    add_six_machines(&mut cluster).await;
    until("nine machines", async || admin.health().await.is_ok_and(|health| health.peers >= 9)).await;
    assert_eq!(claims().await, [false; 3]);
    let alone = for_each(&record.in_flight, async |sent| answer(glance(&admin, &sent.doc).await)).await;
    assert!(alone.iter().all(Option::is_none), "one old copy vouched for itself: {alone:?}");

    cluster.spawn(2);
    for InFlight { doc, .. } in &record.in_flight {
        let read = cluster.client(1, "admin").doc(doc).read().await.unwrap();
        assert!(out_of_touch(&read).contains(&"m0"), "{:?}", read.replicas);
    }
    assert_eq!(claims().await, [false; 3]);

    cluster.spawn(0);
    until("safe", async || says_safe(&admin).await && lists_all(&admin, &docs).await).await;
    for InFlight { doc, text, .. } in &record.in_flight {
        until("in touch", async || gives_as_current(&admin, doc, text).await).await;
    }
}
