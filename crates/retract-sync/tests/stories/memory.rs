//! Idle documents: out of memory, off the network, and back when needed.

use retract_store::Disk;
use retract_sync::*;

use crate::cluster::{Cluster, writer};

const TRIO: [&str; 3] = ["ada", "ben", "cyd"];

fn bytes_sent_in_ten_seconds(cluster: &mut Cluster) -> u64 {
    let before = cluster.node("ada").counters().bytes_sent;
    cluster.pass(10_000);
    cluster.node("ada").counters().bytes_sent - before
}

#[test]
fn idle_documents_cost_no_traffic_and_no_loads_at_a_start() {
    let mut cluster = Cluster::tuned(&TRIO, Tuning { idle_ms: 1_000, ..Tuning::default() });
    cluster.create("ada", "First.");
    cluster.pass(5_000);
    let with_one = bytes_sent_in_ten_seconds(&mut cluster);
    let docs: Vec<DocId> = (0..200).map(|number| cluster.create("ada", &format!("Text {number}"))).collect();
    cluster.pass(5_000);
    assert_eq!(cluster.node("ada").status().loaded, 0);
    assert!(bytes_sent_in_ten_seconds(&mut cluster) < with_one * 5 / 4);

    cluster.power_off("ada");
    cluster.start("ada");
    cluster.pass(3_000);
    assert_eq!((cluster.node("ada").status().documents, cluster.node("ada").counters().loads), (201, 0));
    assert_eq!(cluster.read("ada", docs[7]).unwrap(), "Text 7");
    assert_eq!(cluster.node("ben").counters().loads, 0);
}

#[test]
fn over_budget_a_large_watched_document_leaves_memory_and_its_watchers_miss_no_change() {
    let mut cluster = Cluster::tuned(&TRIO, Tuning { memory_budget_bytes: 300_000, ..Tuning::default() });
    let text = "Pay. ".repeat(20_000);
    let mut watch = |_| {
        let doc = cluster.create("ada", &text);
        cluster.node("ada").watch(doc).unwrap();
        doc
    };
    let docs: Vec<DocId> = (0..5).map(&mut watch).collect();
    cluster.pass(200_000);
    assert_eq!(cluster.node("ada").status().loaded, 1);
    cluster.isolate("ada");
    cluster.append_saved("ben", docs[0], " Cut off.");
    cluster.pass(5_000);
    cluster.heal();
    cluster.pass(5_000);
    cluster.append_saved("ben", docs[1], " Pushed.");
    cluster.pass(100);
    let changed = cluster.peer("ada").changed.iter().filter(|changed| !changed.patches.is_empty());
    assert_eq!(changed.map(|changed| changed.doc).collect::<Vec<_>>(), docs[..2]);
    assert!(cluster.peer("ada").dismissed.is_empty());
}

#[test]
fn over_budget_only_watched_documents_stay_and_edits_bring_others_back() {
    let mut cluster = Cluster::tuned(&TRIO, Tuning { memory_budget_bytes: 0, ..Tuning::default() });
    let (watched, idle) = (cluster.create("ada", "Watched."), cluster.create("ada", "Idle."));
    cluster.node("ada").watch(watched).unwrap();
    cluster.pass(5_000);
    assert!(cluster.node("ada").is_open(watched) && !cluster.node("ada").is_open(idle));
    cluster.append_saved("ben", idle, " Woken.");
    cluster.pass(10);
    assert_eq!(cluster.own_text("ada", idle), "Idle. Woken.");
}

#[test]
fn small_documents_leave_early_when_there_are_many_unless_a_run_is_open() {
    let mut cluster = Cluster::tuned(&TRIO, Tuning { resting_bytes: 0, ..Tuning::default() });
    let (typed, imported) = (cluster.create("ada", "Typed."), cluster.create("ada", "Imported."));
    cluster.append_saved("ada", typed, " More.");
    cluster.pass(30_000);
    assert!(cluster.node("ada").is_open(typed) && !cluster.node("ada").is_open(imported));
}

#[test]
fn a_spell_of_typing_costs_a_replica_one_snapshot_and_no_load() {
    let mut cluster = Cluster::tuned(&TRIO, Tuning { resting_bytes: 0, ..Tuning::default() });
    let (typed, touched) = (cluster.create("ada", ""), cluster.create("ada", ""));
    (0..200).for_each(|_| cluster.append_saved("ada", typed, "x"));
    cluster.pass(30_000);
    assert!(cluster.node("ben").is_open(typed) && !cluster.node("ben").is_open(touched));
    cluster.pass(60_000);
    for name in TRIO {
        let Counters { loads, snapshots, .. } = cluster.node(name).counters();
        assert_eq!((loads, snapshots, cluster.node(name).status().loaded), (0, 1, 0), "{name}");
    }
    assert_eq!(cluster.read("ben", typed).unwrap(), "x".repeat(200));
}

#[test]
fn snapshots_keep_everything_through_a_restart() {
    snapshot_and_restart(usize::MAX);
}

#[test]
fn so_do_snapshots_made_from_the_stored_bytes() {
    snapshot_and_restart(0);
}

#[test]
fn a_document_gets_its_snapshot_when_the_typing_pauses() {
    let mut cluster = Cluster::tuned(&TRIO, Tuning { snapshot_after_bytes: 1_000, ..Tuning::default() });
    let doc = cluster.create("ada", "");
    for _ in 0..100 {
        cluster.append_saved("ada", doc, "x");
        cluster.pass(20);
    }
    assert_eq!(cluster.node("ada").counters().snapshots, 0);
    cluster.pass(4_000);
    assert_eq!(cluster.node("ada").counters().snapshots, 1);
}

fn snapshot_and_restart(copy_bytes: usize) {
    let tuning = Tuning { snapshot_after_bytes: 1_000, snapshot_gap_ms: 1_000, copy_bytes, ..Tuning::default() };
    let mut cluster = Cluster::tuned(&TRIO, tuning);
    let doc = cluster.create("ada", "");
    for _ in 0..300 {
        cluster.append_saved("ada", doc, "x");
        cluster.pass(10);
    }
    assert!(cluster.node("ada").counters().snapshots > 1);
    cluster.isolate("ada");
    cluster.power_off("ada");
    cluster.start("ada");
    assert_eq!(cluster.own_text("ada", doc), "x".repeat(300));
}

#[test]
fn refilling_a_disk_keeps_every_peer_near_its_budget() {
    const BUDGET: usize = 8 << 20;
    let mut cluster = Cluster::tuned(&TRIO, Tuning { memory_budget_bytes: BUDGET, ..Tuning::default() });
    let docs: Vec<DocId> = (0..80).map(|_| cluster.create("ada", &"x".repeat(200_000))).collect();
    for name in ["ada", "ben"] {
        cluster.pass(5_000);
        cluster.power_off(name);
        cluster.start(name);
    }
    cluster.restart_with("cyd", Default::default());
    let mut most_loaded = 0;
    for _ in 0..5_000 {
        cluster.pass(1);
        most_loaded = TRIO.map(|name| cluster.node(name).status().loaded).into_iter().fold(most_loaded, u64::max);
    }
    assert!(docs.iter().all(|doc| cluster.holders(*doc) == TRIO));
    assert!(most_loaded as usize * 400_000 <= BUDGET, "{most_loaded} documents were in memory at once");
}

#[test]
fn a_heal_makes_one_copy_of_a_large_document_at_a_time() {
    assert!(heal_a_large_document(6 << 20) > 0);
}

#[test]
fn a_document_whose_copies_would_not_fit_the_budget_heals_without_any() {
    assert_eq!(heal_a_large_document(3 << 20), 0);
}

/// Of about 2 MiB in memory. Gives the number of snapshots that the peer which was cut off has merged.
fn heal_a_large_document(memory_budget_bytes: usize) -> u64 {
    let names = ["ada", "ben", "cyd", "dot", "eve", "fay", "gus"];
    let tuning = Tuning { memory_budget_bytes, merge_operations: 10, ..Tuning::default() };
    let mut cluster = Cluster::tuned(&names, tuning);
    let doc = cluster.node("ada").new_doc_id();
    let content = NewDocument {
        title: "Long".into(),
        text: "x".repeat(1 << 20),
        replicas: 7,
        access: Vec::new(),
        ..Default::default()
    };
    cluster.written("ada", Need::Create { doc, content, writer: writer("clerk"), key: None }, 1_000).unwrap();
    cluster.pass(5_000);
    for name in names {
        cluster.read(name, doc).unwrap();
        cluster.node(name).watch(doc).unwrap();
    }
    cluster.isolate("gus");
    for (name, mark) in [("ada", "<"), ("gus", ">")] {
        (0..30).for_each(|_| _ = cluster.append(name, doc, name, None, mark));
    }
    cluster.pass(4_000);
    cluster.peer("gus").job_ms = 200;
    cluster.heal();
    for _ in 0..5_000 {
        cluster.pass(1);
        assert!(cluster.peer("gus").jobs.len() <= 1, "each job holds a copy");
    }
    let text = cluster.own_text("gus", doc);
    assert!(text.len() == (1 << 20) + 60 && names.iter().all(|name| cluster.own_text(name, doc) == text));
    cluster.node("gus").counters().transfers
}

#[test]
fn a_guests_copy_stays_until_its_merge_has_ended() {
    let names = ["ada", "ben", "cyd", "dot"];
    let mut cluster = Cluster::tuned(&names, Tuning { merge_operations: 10, ..Tuning::default() });
    let doc = cluster.create("ada", "|");
    cluster.pass(10_000);
    let homes = cluster.holders(doc);
    let guest = names.into_iter().find(|name| !homes.contains(name)).unwrap();
    cluster.read(guest, doc).unwrap();
    (0..50).for_each(|_| cluster.append_saved(homes[0], doc, "x"));
    cluster.peer(guest).job_ms = 8_000;
    let ticket = cluster.begin(guest, Need::Open { doc, stale: false }, 100);
    cluster.pass(50);
    assert!(cluster.node(guest).withdraw(ticket));
    cluster.pass(7_000);
    assert!(cluster.peer(guest).jobs.len() == 1 && cluster.holders(doc).contains(&guest));
    cluster.pass(10_000);
    assert_eq!(cluster.holders(doc), homes);
}

#[test]
fn an_import_that_outgrows_the_log_costs_no_load_or_snapshot_and_leaves_few_files() {
    let mut cluster = Cluster::tuned(&TRIO, Tuning { resting_bytes: 0, ..Tuning::default() });
    let text = |number| format!("Text {number}. ").repeat(200);
    let docs = Vec::from_iter((0..600).map(|number| cluster.create("ada", &text(number))));
    cluster.pass(10_000);
    for name in TRIO {
        let Counters { loads, snapshots, .. } = cluster.node(name).counters();
        let files = cluster.peer(name).disk.list().unwrap();
        let count = |prefix| files.iter().filter(|file| file.starts_with(prefix)).count();
        assert_eq!((loads, snapshots, count("doc-")), (0, 0, 0), "{name}");
        assert!((1..60).contains(&count("pack-")) && count("log-") < 45, "{files:?}");
    }
    let syncs = cluster.peer("ben").disk.syncs();
    cluster.pass(10_000);
    assert_eq!(cluster.peer("ben").disk.syncs(), syncs, "an idle peer rests");
    cluster.power_off("ben");
    cluster.start("ben");
    cluster.isolate("ben");
    (0..600).step_by(37).for_each(|number| assert_eq!(cluster.own_text("ben", docs[number]), text(number)));
}
