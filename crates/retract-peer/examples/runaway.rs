//! Times a lawyer's keystrokes while one agent floods the same peer from many connections, in several ways.
//!
//! `cargo run --release -p retract-peer --example runaway`

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/api/support.rs"]
mod support;

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use retract_peer::access::{Kind, new_claims};
use serde_json::{Value, json};
use support::{CONTRACT, Client, Cluster, string};

const CONNECTIONS: usize = 16;
/// Long enough for the agent to spend its burst, which the figures include.
const KEYSTROKES: u64 = 1_500;
const PAUSE: Duration = Duration::from_millis(5);

/// Makes one call or a few, and says whether the peer took them.
type Flood = fn(&Client, &str) -> bool;

fn offsets(agent: &Client, doc: &str, count: usize) -> bool {
    let base = agent.get(&format!("{doc}?brief=true")).body["version"].take();
    let edits: Vec<Value> = (0..count).map(|edit| json!({"at": edit * 9, "delete": 1, "insert": "x"})).collect();
    base.is_string() && agent.post(&format!("{doc}/edits"), json!({"base": base, "edits": edits})).code < 300
}

fn whole_text(agent: &Client, doc: &str) -> bool {
    let read = agent.get(doc);
    let rewrite = |text: String| text.replace("lot", "Lot").replace("Lot 1", "lot 1");
    read.code == 200 && {
        let edits = json!([{"text": format!("Draft {}", rewrite(string(&read.body["text"])))}]);
        agent.post(&format!("{doc}/edits"), json!({"base": read.body["version"], "edits": edits})).code < 300
    }
}

fn keystroke_waits(cluster: &Cluster) -> Vec<Duration> {
    let mut live = cluster.person(0, "ada").live(&cluster.document(CONTRACT));
    live.open_run(0);
    let keystroke = |n: u64| {
        std::thread::sleep(PAUSE);
        let start = Instant::now();
        live.send(&[json!({"edit": {"n": n, "base": live.version, "splices": [{"at": n - 1, "insert": "a"}]}})]);
        live.await_saved(n);
        start.elapsed()
    };
    let mut waits: Vec<Duration> = (1..=KEYSTROKES).map(keystroke).collect();
    waits.sort();
    waits
}

fn main() {
    let floods: [(&str, usize, Flood); 6] = [
        ("nothing", 0, |_, _| true),
        ("single edits", CONNECTIONS, |agent, doc| offsets(agent, doc, 1)),
        ("reads", CONNECTIONS, |agent, doc| agent.get(doc).code == 200),
        ("whole texts", CONNECTIONS, whole_text),
        ("1,000 edits to a request", CONNECTIONS, |agent, doc| offsets(agent, doc, 1_000)),
        ("10,000 edits to a request", CONNECTIONS, |agent, doc| offsets(agent, doc, 10_000)),
    ];
    println!(
        "| The agent sends | Taken | Refused | Keystroke saved: p50, ms | p99 | worst |\n| --- |{}",
        " --: |".repeat(5)
    );
    for (name, connections, flood) in floods {
        let cluster = Cluster::start(3);
        let doc = cluster.document(
            &(0..25_000).map(|lot| format!("The Supplier shall deliver lot {lot} now.\n")).collect::<String>(),
        );
        let (done, counts) = (AtomicBool::new(false), [AtomicUsize::new(0), AtomicUsize::new(0)]);
        let waits = std::thread::scope(|scope| {
            for agent in (0..connections).map(|_| cluster.claiming(0, &new_claims("runaway", Kind::Agent))) {
                let (doc, done, counts) = (&doc, &done, &counts);
                scope.spawn(move || {
                    while !done.load(Ordering::Relaxed) {
                        counts[usize::from(flood(&agent, doc))].fetch_add(1, Ordering::Relaxed);
                    }
                });
            }
            let waits = keystroke_waits(&cluster);
            done.store(true, Ordering::Relaxed);
            waits
        });
        let ms = |percent: usize| waits[(waits.len() - 1) * percent / 100].as_secs_f64() * 1e3;
        let [refused, taken] = counts.map(AtomicUsize::into_inner);
        println!("| {name} | {taken} | {refused} | {:.1} | {:.1} | {:.1} |", ms(50), ms(99), ms(100));
    }
}
