//! While two machines are marked down, a copy that missed their last edits waits, and every other is served.

use retract_store::MemoryDisk;
use retract_sync::*;

use crate::cluster::{Cluster, Name, writer};

const FIVE: [Name; 5] = ["ada", "ben", "cyd", "dot", "eve"];
const LEFT: [Name; 3] = ["ada", "ben", "cyd"];

/// Gives documents of every placement, and one whose homes are Cyd, Dot and Eve.
fn filled() -> (Cluster, Vec<DocId>, DocId) {
    let mut cluster = Cluster::tuned(&FIVE, Tuning { grace_ms: 5_000, ..Tuning::default() });
    let docs = Vec::from_iter((0..30).map(|_| cluster.create("ada", "Old")));
    cluster.pass(5_000);
    let doc = docs.iter().copied().find(|doc| cluster.holders(*doc) == ["cyd", "dot", "eve"]).unwrap();
    (cluster, docs, doc)
}

fn restart_all(cluster: &mut Cluster) {
    LEFT.into_iter().for_each(|name| cluster.power_off(name));
    LEFT.into_iter().for_each(|name| cluster.start(name));
    cluster.pass(4_000);
}

fn assert_open(cluster: &mut Cluster, docs: &[DocId]) {
    for name in LEFT {
        assert!(docs.iter().all(|doc| cluster.read(name, *doc) == Ok("Old".into())), "{name}");
    }
}

#[test]
fn an_old_disk_that_returns_after_the_newer_homes_are_marked_down_waits_for_them_and_holds_up_no_new_document() {
    return_with_an_old_disk(false);
}

/// Dot cannot know that Eve and the disk that is gone saved nothing together.
#[test]
fn if_that_disk_is_then_lost_it_takes_both_of_them() {
    return_with_an_old_disk(true);
}

fn return_with_an_old_disk(is_lost: bool) {
    let (mut cluster, _, doc) = filled();
    cluster.power_off("cyd");
    cluster.append_saved("dot", doc, " and new");
    ["dot", "eve"].into_iter().for_each(|name| cluster.power_off(name));
    cluster.start("cyd");
    cluster.pass(20_000);
    let old = cluster.peer("cyd").disk.durable_copy();
    let new = Vec::from_iter((0..20).map(|_| cluster.create("ada", "Old")));
    cluster.pass(2_000);
    for disk in [old, MemoryDisk::default()] {
        restart_all(&mut cluster);
        assert!(LEFT.iter().all(|name| cluster.read(name, doc) == Err(Error::CatchingUp)));
        assert_open(&mut cluster, &new);
        if is_lost {
            cluster.restart_with("cyd", disk);
        }
        cluster.pass(5_000);
    }
    assert!(LEFT.iter().all(|name| cluster.read(name, doc) == Err(Error::CatchingUp)));
    cluster.start("dot");
    cluster.pass(5_000);
    if is_lost {
        assert!(LEFT.iter().all(|name| cluster.read(name, doc) == Err(Error::CatchingUp)));
        cluster.start("eve");
        cluster.pass(5_000);
    }
    assert!(LEFT.iter().all(|name| cluster.read(name, doc) == Ok("Old and new".into())));
}

#[test]
fn every_document_opens_after_two_machines_died_at_once_whatever_restarts_or_is_replaced_later() {
    let (mut cluster, docs, _) = filled();
    let old = cluster.peer("cyd").disk.durable_copy();
    ["dot", "eve"].into_iter().for_each(|name| cluster.power_off(name));
    cluster.pass(20_000);
    restart_all(&mut cluster);
    assert_open(&mut cluster, &docs);
    for (name, disk) in [("cyd", old), ("ben", MemoryDisk::default())] {
        cluster.restart_with(name, disk);
        cluster.pass(5_000);
        restart_all(&mut cluster);
        assert_open(&mut cluster, &docs);
    }
}

/// Seven homes, of which only Fay and Gus have the last edits. Those two are off, and 65 servers have just joined.
fn outrun() -> (Cluster, Vec<DocId>) {
    let old = ["ada", "ben", "cyd", "dot", "eve", "fay", "gus"];
    let mut cluster = Cluster::of(&old);
    let docs = Vec::from_iter((0..30).map(|_| cluster.node("ada").new_doc_id()));
    for &doc in &docs {
        let content = NewDocument {
            title: "Terms".into(),
            text: "Old".into(),
            replicas: 7,
            access: Vec::new(),
            ..Default::default()
        };
        cluster.written("ada", Need::Create { doc, content, writer: writer("clerk"), key: None }, 0).unwrap();
    }
    cluster.pass(3_000);
    docs.iter().for_each(|doc| _ = cluster.read("fay", *doc));
    old[..5].iter().for_each(|name| cluster.power_off(name));
    docs.iter().for_each(|doc| cluster.append_saved("fay", *doc, " and new"));
    cluster.pass(2_100);
    old[5..].iter().for_each(|name| cluster.power_off(name));
    old[..5].iter().for_each(|name| cluster.start(name));
    (0..65).for_each(|number| cluster.add(format!("n{number}").leak(), |_| {}));
    (cluster, docs)
}

/// Says how many of the documents were in touch at the end.
fn assert_old_text_is_doubted(cluster: &mut Cluster, docs: &[DocId], for_ms: u64) -> usize {
    let mut in_touch = 0;
    for _ in 0..for_ms / 100 {
        cluster.pass(100);
        in_touch = 0;
        for (doc, name) in Vec::from_iter(docs.iter().flat_map(|doc| Some(*doc).zip(cluster.holders(*doc).pop()))) {
            let now = cluster.now();
            if cluster.node(name).replicas(now, doc).iter().all(|it| it.in_touch) {
                // The summary trails a copy that is in memory.
                let summed = cluster.node(name).summary(doc).unwrap().chars as usize;
                let chars = cluster.node(name).read(now, doc, |it| it.text().len()).unwrap_or(summed);
                assert_eq!(chars, "Old and new".len());
                in_touch += 1;
            }
        }
    }
    in_touch
}

#[test]
fn in_a_large_cluster_a_former_home_is_named_from_the_moment_that_it_falls_silent() {
    let (mut cluster, docs) = outrun();
    assert_eq!(assert_old_text_is_doubted(&mut cluster, &docs, 8_000), 0);
}

#[test]
fn in_a_large_cluster_a_former_home_that_is_back_is_named_until_it_reaches_the_new_ones() {
    let (mut cluster, docs) = outrun();
    cluster.pass(8_000);
    let cuts = Vec::from_iter(docs.iter().take(3).flat_map(|doc| cluster.holders(*doc)));
    for name in ["fay", "gus"] {
        cuts.iter().for_each(|home| cluster.cut(name, home));
        cluster.start(name);
    }
    assert_old_text_is_doubted(&mut cluster, &docs, 8_000);
    cluster.heal();
    assert_eq!(assert_old_text_is_doubted(&mut cluster, &docs, 8_000), docs.len());
}
