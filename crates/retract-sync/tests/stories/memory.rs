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

/// Sixty documents of over 1 MiB in memory, and a short one. None is in memory, and there is room for a few.
fn long_documents() -> (Cluster, Vec<DocId>, DocId) {
    let tuning = Tuning { memory_budget_bytes: 4 << 20, overdraft_bytes: 4 << 20, idle_ms: 1_000, ..Tuning::default() };
    let (mut cluster, text) = (Cluster::tuned(&TRIO, tuning), "Pay. ".repeat(120_000));
    let (long, short) = ((0..60).map(|_| cluster.create("ada", &text)).collect(), cluster.create("ada", "Pay."));
    cluster.pass(10_000);
    assert_eq!(TRIO.map(|name| cluster.node(name).status().loaded), [0; 3]);
    (cluster, long, short)
}

fn open_as(cluster: &mut Cluster, owner: u64, doc: DocId) -> Ticket {
    let now = cluster.now();
    cluster.node("ada").request_on(now, Owner(owner), Need::Open { doc, stale: false }, 1_000, false)
}

#[test]
fn loads_wait_for_room_and_their_owners_take_turns() {
    let (mut cluster, long, short) = long_documents();
    let flood = Vec::from_iter(long[1..].iter().map(|doc| open_as(&mut cluster, 1, *doc)));
    cluster.pass(100);
    let (persons_long, persons_short) = (open_as(&mut cluster, 2, long[0]), open_as(&mut cluster, 2, short));
    for tenths in 1..290 {
        cluster.pass(100);
        assert!(cluster.node("ada").memory_bytes() < 10 << 20);
        assert_eq!(cluster.result("ada", persons_short), Some(Ok(Outcome::Ready)));
        assert!(tenths < 30 || cluster.result("ada", persons_long) == Some(Ok(Outcome::Ready)));
    }
    assert!(flood.into_iter().all(|ticket| cluster.result("ada", ticket) == Some(Ok(Outcome::Ready))));
}

#[test]
fn nothing_is_loaded_for_callers_who_have_gone() {
    let (mut cluster, long, _) = long_documents();
    let tickets = Vec::from_iter(long.iter().map(|doc| open_as(&mut cluster, 1, *doc)));
    cluster.pass(100);
    let loads = cluster.node("ada").counters().loads;
    assert!(tickets.into_iter().filter(|ticket| cluster.node("ada").withdraw(*ticket)).count() > 40);
    cluster.pass(10_000);
    assert_eq!(cluster.node("ada").counters().loads, loads);
    assert!(cluster.read("ada", long[59]).is_ok());
}

/// One server writes to all of them at once. Gives the most that another's documents take, once all has arrived there.
fn memory_under_pushes() -> usize {
    let (mut cluster, long, _) = long_documents();
    cluster.peer("ada").config.tuning.memory_budget_bytes = 1 << 30;
    cluster.power_off("ada");
    cluster.start("ada");
    cluster.pass(3_000);
    let changes = Vec::from_iter(long.iter().map(|doc| cluster.append("ada", *doc, "lou", None, "!")));
    let mut most = 0;
    for _ in 0..200 {
        most = most.max(cluster.node("ben").memory_bytes());
        cluster.pass(100);
    }
    for (doc, change) in long.into_iter().zip(changes) {
        assert!(cluster.is_saved("ada", doc, change) && cluster.own_text("ben", doc).ends_with('!'));
    }
    most
}

#[test]
fn pushes_that_wait_for_room_all_arrive() {
    assert!(memory_under_pushes() < 60 << 20, "all were in memory at once");
}

/// Open. Most likely, a document that is loaded to answer a pull takes its waiting push, and then counts as in use.
#[test]
#[should_panic(expected = "more than their room")]
fn pushes_keep_to_their_room() {
    assert!(memory_under_pushes() < 20 << 20, "they take more than their room");
}

#[test]
fn imports_that_keep_the_memory_full_shut_out_no_load() {
    let (mut cluster, long, _) = long_documents();
    let text = "Pay. ".repeat(120_000);
    let hot = Vec::from_iter((0..12).map(|_| {
        let doc = cluster.create("ada", &text);
        cluster.own_text("ada", doc);
        doc
    }));
    for _ in 0..5 {
        hot.iter().for_each(|doc| _ = cluster.own_text("ada", *doc));
        cluster.pass(200);
    }
    assert!(cluster.node("ada").memory_bytes() > 8 << 20);
    let ticket = open_as(&mut cluster, 1, long[0]);
    cluster.pass(100);
    assert_eq!(cluster.result("ada", ticket), Some(Ok(Outcome::Ready)));
}
