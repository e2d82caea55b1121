//! Whose turn it is to be fetched, when a peer is behind on many documents.

use retract_sync::*;

use crate::cluster::{Cluster, Name, creation, writer};

const TRIO: [Name; 3] = ["ada", "ben", "cyd"];

/// So many documents, in ID order, which every peer has caught up on and then put away.
fn idle_documents(count: usize, tuning: Tuning) -> (Cluster, Vec<DocId>) {
    let mut cluster = Cluster::tuned(&TRIO, Tuning { idle_ms: 3_000, run_pause_ms: 500, ..tuning });
    let mut docs: Vec<DocId> = (0..count).map(|_| cluster.node("ada").new_doc_id()).collect();
    docs.sort_unstable();
    docs.iter().for_each(|doc| _ = cluster.begin("ada", creation(*doc, "", None), 1_000));
    cluster.pass(1_000);
    for name in TRIO {
        docs.iter().for_each(|&doc| _ = cluster.begin(name, Need::Open { doc, stale: false }, 1_000));
    }
    cluster.pass(5_000);
    assert_eq!(cluster.node("cyd").status().loaded, 0);
    (cluster, docs)
}

fn write_to_all(cluster: &mut Cluster, name: Name, docs: &[DocId]) {
    docs.iter().for_each(|doc| _ = cluster.append(name, *doc, "lawyer", None, "x"));
    cluster.pass(6_000);
}

fn has_the_edit(cluster: &mut Cluster, doc: DocId) -> bool {
    cluster.node("cyd").summary(doc).unwrap().chars == 1
}

#[test]
fn a_document_that_comes_into_use_overtakes_a_long_repair() {
    let (mut cluster, docs) = idle_documents(800, Tuning { background_pulls: 1, ..Tuning::default() });
    cluster.isolate("cyd");
    write_to_all(&mut cluster, "ada", &docs);
    cluster.mend("ada", "cyd");
    while cluster.node("cyd").status().behind < 700 {
        cluster.pass(1);
    }
    let last = docs[docs.len() - 1];
    // Opening it would fetch it too.
    cluster.ask("cyd", Need::Version { doc: last, version: Default::default() }, 0).unwrap();
    assert!(!has_the_edit(&mut cluster, last));
    cluster.node("cyd").watch(last).unwrap();
    cluster.pass(600);
    let now = cluster.now();
    assert_eq!(cluster.node("cyd").read(now, last, |document| document.text()).unwrap(), "x");
    assert!(cluster.node("cyd").status().behind > 100, "the repair is still going on");
}

#[test]
fn a_save_that_waits_for_a_known_lag_overtakes_a_long_repair() {
    let (mut cluster, docs) = idle_documents(800, Tuning { background_pulls: 1, ..Tuning::default() });
    cluster.isolate("cyd");
    write_to_all(&mut cluster, "ada", &docs);
    cluster.power_off("ben");
    cluster.mend("ada", "cyd");
    while cluster.node("cyd").status().behind < 700 {
        cluster.pass(1);
    }
    let last = docs[docs.len() - 1];
    let change = cluster.append("ada", last, "lawyer", None, "y");
    assert_eq!(cluster.ask("ada", Need::Saved { doc: last, change }, 100), Ok(Outcome::Saved(true)));
    assert!(cluster.node("cyd").status().behind > 100, "the repair is still going on");
}

#[test]
fn a_peer_that_is_slow_to_answer_does_not_hold_up_pulls_from_another() {
    let (mut cluster, docs) = idle_documents(60, Tuning::default());
    let (bens, adas) = docs.split_at(40);
    TRIO.iter().for_each(|name| cluster.isolate(name));
    write_to_all(&mut cluster, "ben", bens);
    write_to_all(&mut cluster, "ada", adas);
    // Its documents are not in memory, so it can answer for none.
    cluster.peer("ben").disk_stalled = true;
    cluster.mend("ben", "cyd");
    cluster.pass(2_000);
    cluster.mend("ada", "cyd");
    cluster.pass(3_000);
    assert!(!bens.iter().any(|doc| has_the_edit(&mut cluster, *doc)));
    assert!(adas.iter().all(|doc| has_the_edit(&mut cluster, *doc)));
}

#[test]
fn a_pull_from_a_copy_that_is_far_behind_ends_without_a_snapshot() {
    let mut cluster = Cluster::tuned(&TRIO, Tuning { merge_operations: 10, ..Tuning::default() });
    let doc = cluster.create("ada", "");
    (0..100).for_each(|_| cluster.append_saved("ada", doc, "x"));
    cluster.pass(1_000);
    cluster.power_off("cyd");
    (0..1_100).for_each(|_| cluster.append_saved("ada", doc, "x"));
    // Like a guest, Cyd fetches nothing. It has none of the changes by which Ada says what she has.
    cluster.peer("cyd").config.tuning.background_pulls = 0;
    cluster.start("cyd");
    cluster.pass(3_000);
    let since = cluster.node("ada").moment();
    cluster.ask("ada", Need::CaughtUp { doc }, 3_000).unwrap();
    assert_eq!(cluster.node("cyd").summary(doc).unwrap().chars, 100);
    assert_eq!((cluster.node("ada").unheard(doc, since), cluster.node("ada").counters().transfers), (vec![], 0));
}

#[test]
fn a_write_is_not_turned_away_because_the_copy_that_it_waited_for_fills_the_disks_queue() {
    let mut cluster =
        Cluster::tuned(&["ada", "ben", "cyd", "dot"], Tuning { unsynced_bytes: 2_000, ..Tuning::default() });
    let doc = cluster.create("ada", "Pay.");
    cluster.pass(10_000);
    let homes = cluster.holders(doc);
    cluster.append_saved(homes[0], doc, &" And pay.".repeat(1_000));
    let guest = cluster.names().into_iter().find(|name| !homes.contains(name)).unwrap();
    let open = cluster.begin(guest, Need::Open { doc, stale: false }, 5_000);
    // Its disk gets a turn every 20 ms.
    for ms in 0.. {
        cluster.peer(guest).disk_stalled = ms % 20 != 0;
        cluster.pass(1);
        if cluster.result(guest, open).is_some() {
            break;
        }
        assert!(ms < 200);
    }
    let now = cluster.now();
    cluster.node(guest).open_run(now, doc, &writer("lawyer"), "", None).unwrap();
}
