//! Times every call on a small document and on a huge one, with how long each keeps the peer from serving others.
//!
//! `cargo run --release -p retract-peer --example time_calls [KEYSTROKES]`

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/api/support.rs"]
mod support;

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use support::{Client, Cluster, string};

const REPEATS: usize = 7;
const RUN_EDITS: usize = 2_000;
/// The keystrokes in one run of typing, and at one place in the text.
const STINT: usize = 500;
const BURST: usize = 25;

/// A document with its history, and the names that the calls need.
struct Subject {
    doc: String,
    first_version: String,
    run: String,
}

fn contract(clauses: usize) -> String {
    let clause = |number| {
        let sentence =
            format!("The Supplier shall deliver lot {number} within thirty days of the Customer\u{2019}s order. ");
        format!("## {number}. Lot {number}\n\nMarker{number}x applies. {}\n\n", sentence.repeat(12))
    };
    (1..=clauses).map(clause).collect()
}

/// Types bursts at scattered places in the second half, and backspaces over most of each.
fn type_history(cluster: &Cluster, doc: &str, keystrokes: usize) {
    let mut live = cluster.person(0, "typist").live(doc);
    for stint in 0..keystrokes / STINT {
        let n = (stint * (STINT + 1)) as u64;
        live.open_run(n);
        let half = live.mirror.len() / 2;
        let splice = |key: usize| {
            let (at, key, typed) = (half + (stint * STINT + key) / BURST * 7_919 % half, key % BURST, BURST / 2 + 1);
            match key.checked_sub(typed) {
                None => json!({"at": at + key, "insert": if key % 6 == 5 { " " } else { "w" }}),
                Some(back) => json!({"at": at + typed - back - 1, "delete": 1}),
            }
        };
        let edit = |key| json!({"edit": {"n": n + 1 + key as u64, "base": (key == 0).then_some(&live.version), "splices": [splice(key)]}});
        let edits: Vec<Value> = (0..STINT).map(edit).collect();
        live.send(&edits);
        live.await_saved(n + STINT as u64);
    }
}

fn build(cluster: &Cluster, clauses: usize, keystrokes: usize) -> Subject {
    let doc = cluster.document(&contract(clauses));
    let agent = cluster.agent(0);
    let first_version = agent.version(&doc);
    type_history(cluster, &doc, keystrokes);
    let run = agent.open_run(&doc);
    let mut base = agent.version(&doc);
    for edit in 0..RUN_EDITS {
        let at = 40 + edit / 50 * 400 + edit % 50 * 5;
        let body = json!({"run": run, "base": base, "edits": [{"at": at, "delete": 3, "insert": "new  "}]});
        base = string(&agent.post(&format!("{doc}/edits"), body).ok()["version"]);
    }
    let overwrite = json!({"base": base, "edits": [{"at": 45, "delete": 3, "insert": "old"}]});
    cluster.person(0, "ada").post(&format!("{doc}/edits"), overwrite).ok();
    type_history(cluster, &doc, keystrokes / 40);
    Subject { doc, first_version, run }
}

/// The median time of the call, and the median of the longest wait of a neighbour who keeps asking for health.
fn measure(neighbour: &Client, call: &mut dyn FnMut()) -> (Duration, Duration) {
    let (mut times, mut stalls) = (Vec::new(), Vec::new());
    for _ in 0..REPEATS {
        let done = AtomicBool::new(false);
        std::thread::scope(|scope| {
            let longest_wait = scope.spawn(|| {
                let mut longest = Duration::ZERO;
                while !done.load(Ordering::Relaxed) {
                    longest = longest.max(timed(|| drop(neighbour.get("/v1/health"))));
                }
                longest
            });
            times.push(timed(&mut *call));
            done.store(true, Ordering::Relaxed);
            stalls.push(longest_wait.join().unwrap());
        });
    }
    times.sort();
    stalls.sort();
    (times[REPEATS / 2], stalls[REPEATS / 2])
}

fn timed(work: impl FnOnce()) -> Duration {
    let start = Instant::now();
    work();
    start.elapsed()
}

fn time_calls(
    cluster: &Cluster,
    Subject { doc, first_version, run }: &Subject,
) -> Vec<(&'static str, (Duration, Duration))> {
    let (neighbour, mut rows) = (cluster.bearing(0, ""), Vec::new());
    // An author for each row, so that none is slowed for what another row cost.
    let mut time = |name: &'static str, call: &mut dyn FnMut(&Client)| {
        let client = cluster.person(0, name);
        rows.push((name, measure(&neighbour, &mut || call(&client))));
    };
    let get = |client: &Client, path: &str| client.get(&format!("{doc}{path}")).ok();
    let post = |client: &Client, path: &str, body| client.post(&format!("{doc}{path}"), body).ok();
    let now = |client: &Client| get(client, "?brief=true")["version"].take();
    let reads = [
        ("read", String::new()),
        ("read at the first version", format!("?at={first_version}")),
        ("changes since the first version", format!("/changes?since={first_version}")),
        ("outline", "/outline".to_owned()),
        ("one clause", "/clauses/22".to_owned()),
        ("search", "/search?q=lot+7+within".to_owned()),
        ("authorship", "/authorship".to_owned()),
        ("list runs", "/runs".to_owned()),
        ("redline", format!("/runs/{run}/passages")),
    ];
    for (name, path) in reads {
        time(name, &mut |client| drop(get(client, &path)));
    }
    time("open a live socket", &mut |client| drop(client.live(doc)));
    time("preview", &mut |client| drop(post(client, "/reverts", json!({"run": run, "dry_run": true}))));
    let mut revert = string(&post(&cluster.admin(0), "/reverts", json!({"run": run}))["revert"]);
    for (name, path) in [("report", format!("/reverts/{revert}")), ("effect", format!("/reverts/{revert}/effect"))] {
        time(name, &mut |client| drop(get(client, &path)));
    }
    time("unsettled places", &mut |client| drop(get(client, "/places")));
    time("undo, or undo the undo", &mut |client| {
        revert = string(&post(client, &format!("/reverts/{revert}/undo"), json!({}))["revert"])
    });
    time("revert and undo", &mut |client| {
        let revert = string(&post(client, "/reverts", json!({"run": run}))["revert"]);
        post(client, &format!("/reverts/{revert}/undo"), json!({}));
    });
    let splice = json!([{"at": 0, "insert": "\n"}]);
    time("edit by offset", &mut |client| drop(post(client, "/edits", json!({"base": now(client), "edits": splice}))));
    time("edit at the first version", &mut |client| {
        post(
            client,
            "/edits",
            json!({"base": first_version, "edits": [{"at": 0, "insert": format!("{}\n", now(client))}]}),
        );
    });
    let quote = json!([{"find": "Marker23x applies", "replace": "Marker23x applies now"}]);
    time("edit by quote", &mut |client| drop(post(client, "/edits", json!({"base": now(client), "edits": quote}))));
    time("quote that fails", &mut |client| {
        drop(client.replace(doc, None, "Marker23x never applied", "").refused(409, "no_match"))
    });
    time("read and send a whole text", &mut |client| {
        let read = get(client, "");
        post(
            client,
            "/edits",
            json!({"base": read["version"], "edits": [{"text": format!("Draft {}", string(&read["text"]))}]}),
        );
    });
    time("rename", &mut |client| drop(post(client, "/rename", json!({"title": "Supply"}))));
    time("list documents", &mut |client| drop(client.get("/v1/docs").ok()));
    rows
}

fn main() {
    let keystrokes = std::env::args().nth(1).map_or(3_000_000, |count| count.parse().expect("a number of keystrokes"));
    let cluster = Cluster::start(3);
    let [small, huge] = [(50, 5_000), (900, keystrokes)].map(|(clauses, keystrokes)| {
        let subject = build(&cluster, clauses, keystrokes);
        println!("{} characters after {keystrokes} keystrokes", cluster.settled_text(&subject.doc).chars().count());
        time_calls(&cluster, &subject)
    });
    println!("| Call | Small, ms | Huge, ms | Huge: others wait, ms |\n| --- | --: | --: | --: |");
    let ms = |time: Duration| time.as_secs_f64() * 1e3;
    for ((name, (small, _)), (_, (huge, stall))) in small.into_iter().zip(huge) {
        println!("| {name} | {:.1} | {:.1} | {:.1} |", ms(small), ms(huge), ms(stall));
    }
}
