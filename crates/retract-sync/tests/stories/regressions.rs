//! Bugs that the simulator found. Its seeds play out differently as the protocol changes, and these do not.

use retract_store::{Disk, MemoryDisk};
use retract_sync::*;

use crate::cluster::Cluster;

fn impatient() -> Tuning {
    Tuning { grace_ms: 5_000, ..Tuning::default() }
}

#[test]
fn a_guest_that_becomes_a_home_forgets_what_it_heard_as_a_guest() {
    let names = ["ada", "ben", "cyd", "dot"];
    let mut cluster = Cluster::tuned(&names, impatient());
    let doc = cluster.create("ada", "Old");
    cluster.pass(5_000);
    let homes = cluster.holders(doc);
    let guest = names.into_iter().find(|name| !homes.contains(name)).unwrap();
    assert_eq!(cluster.read(guest, doc).unwrap(), "Old");
    // Watching keeps the guest's copy from being handed back.
    cluster.node(guest).watch(doc).unwrap();
    cluster.append_saved(homes[0], doc, " and new");
    cluster.power_off(homes[2]);
    while !cluster.node(guest).route(doc).local {
        cluster.pass(1);
    }
    assert_eq!(cluster.read(guest, doc).unwrap(), "Old and new");
}

#[test]
fn a_dead_machine_with_half_the_peers_is_declared_down() {
    let mut cluster = Cluster::tuned(&["ada", "ben", "cyd"], impatient());
    let crowd = ["x1", "x2", "x3"];
    crowd.into_iter().for_each(|name| cluster.add(name, |profile| profile.machine = "x".into()));
    cluster.pass(2_000);
    crowd.into_iter().for_each(|name| cluster.power_off(name));
    cluster.pass(10_000);
    assert_eq!(cluster.node("ada").members().filter(|member| member.down).count(), 3);
}

#[test]
fn a_wiped_machine_whose_peers_find_only_each_other_denies_nothing() {
    let mut cluster = Cluster::default();
    let wiped = ["a1", "a2"];
    wiped.into_iter().for_each(|name| cluster.add(name, |profile| profile.machine = "a".into()));
    ["ben", "cyd"].into_iter().for_each(|name| cluster.add(name, |_| {}));
    cluster.pass(2_000);
    let doc = cluster.create("ben", "Terms");
    for name in wiped {
        ["ben", "cyd"].into_iter().for_each(|other| cluster.cut(name, other));
        cluster.power_off(name);
    }
    wiped.into_iter().for_each(|name| cluster.restart_with(name, MemoryDisk::default()));
    cluster.pass(5_000);
    assert_eq!(cluster.node("a1").members().count(), 2);
    assert_eq!(cluster.read("a1", doc), Err(Error::CatchingUp));
}

#[test]
fn a_wiped_founder_denies_nothing_while_its_newcomer_was_told_of_others() {
    let mut cluster = Cluster::of(&["ada", "ben", "cyd"]);
    let doc = cluster.create("ben", "Terms");
    cluster.add("new", |_| {});
    cluster.peer("new").config.join = vec!["ada".into(), "ben".into()];
    for name in ["ada", "new"] {
        ["ben", "cyd"].into_iter().for_each(|other| cluster.cut(name, other));
        cluster.restart_with(name, MemoryDisk::default());
    }
    cluster.pass(5_000);
    assert_eq!(cluster.node("ada").members().count(), 2);
    assert_eq!([cluster.read("ada", doc), cluster.read("new", doc)], [Err(Error::CatchingUp), Err(Error::CatchingUp)]);
    cluster.heal();
    cluster.pass(3_000);
    assert_eq!(cluster.read("ada", doc).unwrap(), "Terms");
    assert_eq!(cluster.read("ada", DocId([1; 16])), Err(Error::NoSuchDocument));
}

#[test]
fn a_restart_does_not_make_a_cut_off_pair_sure_that_it_is_the_cluster() {
    let mut cluster = Cluster::of(&["ada", "ben", "cyd"]);
    let doc = cluster.create("ben", "Terms");
    cluster.add("new", |_| {});
    for name in ["ada", "new"] {
        cluster.peer(name).config.join = vec!["ada".into(), "ben".into(), "new".into()];
        ["ben", "cyd"].into_iter().for_each(|other| cluster.cut(name, other));
        cluster.restart_with(name, MemoryDisk::default());
    }
    cluster.pass(3_000);
    cluster.create("new", "Made meanwhile");
    cluster.power_off("new");
    cluster.start("new");
    cluster.pass(3_000);
    assert_eq!(cluster.read("new", doc), Err(Error::CatchingUp));
}

#[test]
fn a_stale_address_to_join_raises_no_doubt_in_a_cluster_that_remembers_itself() {
    let mut cluster = Cluster::of(&["ada", "ben", "cyd"]);
    cluster.create("ben", "Terms");
    cluster.pass(2_000);
    cluster.power_off("cyd");
    cluster.start("cyd");
    cluster.add("new", |_| {});
    cluster.add("gone", |_| {});
    cluster.power_off("gone");
    cluster.peer("new").config.join.push("gone".into());
    cluster.restart_with("new", MemoryDisk::default());
    cluster.pass(4_000);
    assert_eq!(cluster.node("new").members().count(), 4);
    assert_eq!(cluster.read("ada", DocId([1; 16])), Err(Error::NoSuchDocument));
}

#[test]
fn a_peer_on_another_release_is_dialled_seldom_and_joined_once_it_is_upgraded() {
    let mut cluster = Cluster::of(&["ada"]);
    cluster.peer("ada").other_release = true;
    cluster.add("ben", |_| {});
    cluster.pass(25_000);
    let refused = cluster.node("ada").counters().bad_frames;
    assert!((5..10).contains(&refused), "{refused} links");
    assert!(!cluster.node("ben").is_ready());
    cluster.peer("ada").other_release = false;
    cluster.pass(10_000);
    assert_eq!(cluster.node("ben").members().count(), 2);
}

#[test]
fn nothing_is_denied_while_a_server_that_could_hold_it_is_down() {
    let mut cluster = Cluster::tuned(&["ada", "ben", "cyd", "dot"], impatient());
    cluster.power_off("dot");
    cluster.pass(10_000);
    assert_eq!(cluster.read("ada", DocId([1; 16])), Err(Error::CatchingUp));
    let (now, dot) = (cluster.now(), cluster.id("dot"));
    cluster.node("ada").drain(now, dot).unwrap();
    cluster.pass(1_000);
    assert_eq!(cluster.read("ada", DocId([1; 16])), Err(Error::NoSuchDocument));
}

#[test]
fn damage_to_a_document_that_nobody_opens_is_mended() {
    let tuning = Tuning { snapshot_after_bytes: 0, idle_ms: 1_000, scrub_ms: 60_000, ..Tuning::default() };
    let mut cluster = Cluster::tuned(&["ada", "ben", "cyd"], tuning);
    cluster.create("ada", "Terms");
    cluster.pass(10_000);
    assert_eq!(cluster.node("cyd").status().loaded, 0);
    let disk = cluster.peer("cyd").disk.clone();
    let snapshot = disk.list().unwrap().into_iter().find(|name| name.starts_with("doc-")).unwrap();
    disk.tamper(&snapshot, |bytes| bytes[20] ^= 1);
    assert_eq!(retract_store::verify(&disk).unwrap().problems.len(), 1);
    cluster.pass(60_000);
    let verified = retract_store::verify(&disk).unwrap();
    assert_eq!((verified.documents, verified.problems), (1, vec![]));
}
