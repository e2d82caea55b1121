//! A document lists its holders: how they are seated, leave and are struck.

use retract_store::{MemoryDisk, Options, Store};
use retract_sync::*;

use crate::cluster::{Cluster, Name, founded, writer};
use crate::laptops::office;
use crate::losses::says_safe;

const TRIO: [Name; 3] = ["ada", "ben", "cyd"];
const FIVE: [Name; 5] = ["ada", "ben", "cyd", "dot", "eve"];
const NEWCOMERS: [Name; 6] = ["n1", "n2", "n3", "n4", "n5", "n6"];

fn filled(names: &[Name], grace_ms: u64) -> (Cluster, Vec<DocId>) {
    let mut cluster = Cluster::tuned(names, Tuning { grace_ms, ..Tuning::default() });
    let docs = (0..24).map(|_| cluster.create("ada", "Pay")).collect();
    cluster.pass(5_000);
    (cluster, docs)
}

fn list(cluster: &mut Cluster, name: Name, doc: DocId) -> Vec<(Name, Stage)> {
    let tenures = cluster.node(name).tenures(doc);
    let name_of = |peer| cluster.names().into_iter().find(|name| cluster.id(name) == peer).unwrap_or("a stranger");
    let mut list = Vec::from_iter(tenures.iter().map(|tenure| (name_of(tenure.peer), tenure.stage)));
    list.sort_unstable();
    list
}

/// Each copy lists just the three that there are, and all of them are seated.
fn assert_at_rest(cluster: &mut Cluster, docs: &[DocId]) {
    for &doc in docs {
        let holders = cluster.holders(doc);
        assert_eq!(holders.len(), 3, "{doc}");
        for name in &holders {
            assert_eq!(
                list(cluster, name, doc),
                Vec::from_iter(holders.iter().map(|it| (*it, Stage::Seated))),
                "{name}"
            );
        }
    }
}

fn changes_written(cluster: &mut Cluster) -> u64 {
    cluster.names().into_iter().map(|name| cluster.node(name).counters().changes_written).sum()
}

fn saves(cluster: &mut Cluster, name: Name, doc: DocId) -> bool {
    let change = cluster.append(name, doc, "lawyer", None, " now");
    cluster.is_saved(name, doc, change)
}

#[test]
fn a_copy_that_moves_takes_three_changes_and_one_that_stays_takes_none() {
    let (mut cluster, docs) = filled(&FIVE, 300_000);
    assert_at_rest(&mut cluster, &docs);
    let (before, written) =
        (Vec::from_iter(docs.iter().map(|doc| cluster.holders(*doc))), changes_written(&mut cluster));
    cluster.add("fay", |_| {});
    cluster.pass(8_000);
    assert_at_rest(&mut cluster, &docs);
    let moved = |(doc, old): (&DocId, &Vec<Name>)| cluster.holders(*doc).iter().filter(|it| !old.contains(it)).count();
    let moved = docs.iter().zip(&before).map(moved).sum::<usize>() as u64;
    assert!(moved > 0);
    assert_eq!(changes_written(&mut cluster) - written, 3 * moved);
}

#[test]
fn a_former_home_confirms_until_the_new_ones_are_seated() {
    let (mut cluster, docs) = filled(&TRIO, 300_000);
    for name in NEWCOMERS {
        cluster.add(name, |_| {});
    }
    cluster.pass(100);
    NEWCOMERS.into_iter().for_each(|name| cluster.peer(name).disk_stalled = true);
    cluster.pass(1_000);
    for &doc in &docs {
        let holder = TRIO.into_iter().find(|name| cluster.node(name).is_seated(doc)).unwrap();
        assert!(saves(&mut cluster, holder, doc));
    }
}

#[test]
fn one_holder_seats_a_new_home_only_once_the_others_are_marked_down() {
    let (mut cluster, docs) = filled(&FIVE, 10_000);
    let doc = docs[0];
    let holders = cluster.holders(doc);
    holders[1..].iter().for_each(|name| cluster.power_off(name));
    NEWCOMERS.into_iter().for_each(|name| cluster.add(name, |_| {}));
    cluster.pass(6_000);
    let stages = list(&mut cluster, holders[0], doc);
    assert!(stages.len() > 3 && stages.iter().all(|(name, stage)| holders.contains(name) || *stage == Stage::In));
    assert!(!saves(&mut cluster, holders[0], doc));
    cluster.pass(10_000);
    let home = cluster.holders(doc)[0];
    assert!(saves(&mut cluster, home, doc));
}

#[test]
fn a_new_disk_is_seated_and_saves_while_another_holder_is_silent() {
    let (mut cluster, docs) = filled(&TRIO, 300_000);
    cluster.power_off("cyd");
    cluster.restart_with("ben", MemoryDisk::default());
    cluster.pass(5_000);
    assert!(docs.iter().all(|doc| saves(&mut cluster, "ada", *doc)));
    let stages = list(&mut cluster, "ada", docs[0]);
    assert!(stages.contains(&("ben", Stage::Lost)), "the old disk is struck only when every holder knows: {stages:?}");
    cluster.start("cyd");
    cluster.pass(5_000);
    assert_at_rest(&mut cluster, &docs);
}

#[test]
fn a_machine_that_is_given_up_is_struck() {
    let (mut cluster, docs) = filled(&FIVE, 300_000);
    cluster.power_off("eve");
    cluster.pass(4_000);
    cluster.drain("ada", "eve").unwrap();
    cluster.pass(5_000);
    assert_at_rest(&mut cluster, &docs);
    assert!(says_safe(&mut cluster, "ada"));
}

#[test]
fn holders_that_have_left_are_not_seated_again_or_heard_by_an_old_copy() {
    let (mut cluster, docs) = filled(&TRIO, 3_000);
    cluster.power_off("cyd");
    NEWCOMERS.into_iter().for_each(|name| cluster.add(name, |_| {}));
    cluster.pass(15_000);
    let moved =
        Vec::from_iter(docs.into_iter().filter(|doc| cluster.holders(*doc).iter().all(|it| it.starts_with('n'))));
    assert!(!moved.is_empty());
    for name in ["ada", "ben"] {
        cluster.power_off(name);
        cluster.start(name);
    }
    for old in TRIO {
        NEWCOMERS.into_iter().for_each(|new| cluster.cut(old, new));
    }
    cluster.start("cyd");
    cluster.pass(5_000);
    for &doc in &moved {
        assert!(!saves(&mut cluster, "cyd", doc));
        assert!(!cluster.node("ada").is_seated(doc) && !cluster.node("ben").is_seated(doc));
        let since = cluster.node("cyd").moment();
        _ = cluster.ask("cyd", Need::Open { doc, stale: false }, 500);
        let unheard = cluster.node("cyd").unheard(doc, since);
        assert!(NEWCOMERS.iter().all(|name| unheard.contains(&cluster.id(name))), "any of them may be a holder");
    }
    cluster.heal();
    cluster.pass(15_000);
    assert_at_rest(&mut cluster, &moved);
}

#[test]
fn a_holder_stays_listed_until_its_departure_is_on_its_disk() {
    let (mut cluster, docs) = filled(&FIVE, 300_000);
    let held = Vec::from_iter(docs.iter().copied().filter(|doc| cluster.holders(*doc).contains(&"eve")));
    cluster.peer("eve").files_stalled = true;
    cluster.drain("ada", "eve").unwrap();
    cluster.pass(3_000);
    for &doc in &held {
        assert!(
            !cluster.node("eve").is_seated(doc) && list(&mut cluster, "eve", doc).contains(&("eve", Stage::Seated))
        );
    }
    cluster.peer("eve").files_stalled = false;
    cluster.pass(5_000);
    assert_at_rest(&mut cluster, &docs);
}

/// Two clusters that were upgraded have the same ID.
#[test]
fn a_backup_gets_new_holders_in_another_cluster_whatever_its_id() {
    for id in [1, 2] {
        let (mut old, docs) = filled(&TRIO, 300_000);
        let (old_id, mut backup) = (old.node("ada").cluster().unwrap().0, Vec::new());
        retract_store::backup(&old.peer("ada").disk.durable_copy(), &mut backup).unwrap();
        let disk = founded(old_id * id);
        retract_store::restore(&backup[..], &mut Store::open(disk.clone(), Options::default()).unwrap().0).unwrap();
        let mut new = Cluster::default();
        new.add("n1", |_| {});
        new.restart_with("n1", disk);
        NEWCOMERS[1..4].iter().for_each(|name| new.add(name, |_| {}));
        new.pass(15_000);
        assert_at_rest(&mut new, &docs);
        assert!(says_safe(&mut new, "n2"));
        for doc in docs {
            let home = new.holders(doc)[0];
            assert!(saves(&mut new, home, doc));
            assert_eq!(new.read(home, doc).unwrap(), "Pay now");
        }
    }
}

#[test]
fn a_laptop_cannot_write_the_list() {
    let (mut cluster, doc) = office();
    let (before, now) = (cluster.node("ada").tenures(doc), cluster.now());
    let Tenure { cluster: ClusterId(id), peer, disk: DiskId(disk), .. } = before[0];
    let name = format!("{}{id:x}/{peer}/{disk:x}/0/gone", attribute::HOLDER);
    cluster.read("laptop", doc).unwrap();
    let laptop = cluster.node("laptop");
    let signature = laptop.sign(now, &writer("lou"), "");
    let change = laptop.write(now, doc, |it| it.set_attributes(&[(&name, "")], &signature, None)).unwrap();
    assert_eq!(laptop.tenures(doc).len(), 2);
    assert!(!cluster.is_saved("laptop", doc, change));
    assert_eq!(cluster.node("ada").tenures(doc), before);
}
