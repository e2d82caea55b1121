//! Releases of two format levels in one cluster.

use retract_store::MemoryDisk;
use retract_sync::*;

use crate::cluster::{Cluster, Name, founded};
use crate::laptops::office;

const TRIO: [Name; 3] = ["ada", "ben", "cyd"];
const OLD: Level = Level::NEWEST;
const NEW: Level = Level(OLD.0 + 1);

fn install(cluster: &mut Cluster, name: Name, level: Level) {
    cluster.power_off(name);
    cluster.peer(name).config.release.level = level;
    assert!(!matches!(membership(cluster, name, level), Membership::Later(_)));
    cluster.start(name);
    cluster.pass(4_000);
}

fn membership(cluster: &mut Cluster, name: Name, listed: Level) -> Membership {
    Membership::of(&retract_store::read_blobs(&cluster.peer(name).disk.durable_copy()).unwrap(), listed)
}

fn save(cluster: &mut Cluster, name: Name, doc: DocId, insert: &str) {
    let change = cluster.append(name, doc, "lou", None, insert);
    assert!(cluster.is_saved(name, doc, change));
}

fn levels(cluster: &mut Cluster) -> [Level; 3] {
    TRIO.map(|name| cluster.node(name).level())
}

#[test]
fn a_new_cluster_begins_at_its_founders_level() {
    for level in [Level::FIRST, NEW] {
        let mut cluster = Cluster::of(&["ada"]);
        cluster.peer("ada").config.release.level = level;
        cluster.restart_with("ada", founded(2));
        assert_eq!(cluster.node("ada").level(), level);
    }
}

#[test]
fn the_level_rises_with_the_last_server_and_until_then_any_can_go_back() {
    let (mut cluster, doc) = office();
    for (name, level) in [("laptop", NEW), ("ada", NEW), ("ben", NEW), ("ada", OLD), ("cyd", NEW), ("ada", NEW)] {
        assert_eq!(levels(&mut cluster), [OLD; 3]);
        install(&mut cluster, name, level);
        save(&mut cluster, name, doc, " a");
        save(&mut cluster, "laptop", doc, " a");
    }
    assert_eq!((levels(&mut cluster), cluster.node("laptop").level()), ([NEW; 3], NEW));
    for name in cluster.names() {
        assert_eq!(cluster.read(name, doc).unwrap(), format!("Pay.{}", " a".repeat(12)));
        assert_eq!(membership(&mut cluster, name, OLD), Membership::Later(NEW));
    }
}

#[test]
fn a_server_that_is_down_holds_the_level_until_it_is_given_up() {
    let mut cluster = Cluster::tuned(&["ada", "ben", "cyd", "dan"], Tuning { grace_ms: 5_000, ..Tuning::default() });
    cluster.pass(3_000);
    cluster.power_off("dan");
    TRIO.into_iter().for_each(|name| install(&mut cluster, name, NEW));
    cluster.pass(30_000);
    let dan = cluster.id("dan");
    assert!(cluster.node("ada").member(dan).unwrap().down);
    assert_eq!(levels(&mut cluster), [OLD; 3]);
    cluster.order_drain("ada", "dan", true).unwrap();
    cluster.pass(4_000);
    assert_eq!(levels(&mut cluster), [NEW; 3]);
}

#[test]
fn an_older_laptop_syncs_until_the_level_rises_and_then_keeps_its_edits_for_its_upgrade() {
    let (mut cluster, doc) = office();
    ["ada", "ben"].into_iter().for_each(|name| install(&mut cluster, name, NEW));
    save(&mut cluster, "laptop", doc, " One.");
    install(&mut cluster, "cyd", NEW);
    assert_eq!(cluster.node("laptop").hindrance(), Some(Hindrance::Outdated));
    let change = cluster.append("laptop", doc, "lou", None, " Two.");
    assert!(!cluster.is_saved("laptop", doc, change));
    install(&mut cluster, "laptop", OLD);
    assert_eq!((cluster.node("laptop").outdated_by(), cluster.node("laptop").status().links), (Some(NEW), 0));
    assert_eq!([cluster.own_text("laptop", doc), cluster.own_text("ada", doc)], ["Pay. One. Two.", "Pay. One."]);
    install(&mut cluster, "laptop", NEW);
    assert!(cluster.is_saved("laptop", doc, change));
    assert_eq!(cluster.read("ben", doc).unwrap(), "Pay. One. Two.");
}

#[test]
fn an_old_or_empty_disk_takes_the_level_up_again_or_with_the_old_release_stays_out() {
    for is_empty in [false, true] {
        let (mut cluster, doc) = office();
        let disk = if is_empty { MemoryDisk::default() } else { cluster.peer("cyd").disk.durable_copy() };
        TRIO.into_iter().for_each(|name| install(&mut cluster, name, NEW));
        cluster.peer("cyd").config.release.level = OLD;
        cluster.restart_with("cyd", disk);
        cluster.append_saved("ada", doc, " Now.");
        cluster.pass(3_000);
        assert_eq!(cluster.node("cyd").hindrance(), Some(Hindrance::Outdated));
        let stored = if is_empty { Level::FIRST } else { OLD };
        assert_eq!((levels(&mut cluster), cluster.read("cyd", doc)), ([NEW, NEW, stored], Err(Error::CatchingUp)));
        install(&mut cluster, "cyd", NEW);
        assert_eq!((levels(&mut cluster), cluster.read("cyd", doc)), ([NEW; 3], Ok("Pay. Now.".into())));
    }
}

#[test]
fn a_disk_from_before_the_others_joined_raises_nothing() {
    let mut cluster = Cluster::of(&["ada"]);
    let early = cluster.peer("ada").disk.durable_copy();
    ["ben", "cyd"].into_iter().for_each(|name| cluster.add(name, |_| {}));
    cluster.pass(3_000);
    cluster.isolate("ada");
    cluster.restart_with("ada", early);
    install(&mut cluster, "ada", NEW);
    cluster.heal();
    cluster.pass(5_000);
    assert_eq!((levels(&mut cluster), TRIO.map(|name| cluster.node(name).hindrance())), ([OLD; 3], [None; 3]));
}

#[test]
fn a_server_that_goes_back_behind_a_partition_is_not_shut_out() {
    let mut cluster = Cluster::of(&TRIO);
    ["ada", "cyd"].into_iter().for_each(|name| install(&mut cluster, name, NEW));
    cluster.isolate("cyd");
    install(&mut cluster, "cyd", OLD);
    install(&mut cluster, "ben", NEW);
    cluster.heal();
    cluster.pass(5_000);
    assert_eq!((levels(&mut cluster), cluster.node("cyd").hindrance()), ([OLD; 3], None));
}

#[test]
fn a_peer_writes_by_a_level_only_once_that_is_on_its_disk() {
    let mut cluster = Cluster::of(&TRIO);
    ["ada", "ben"].into_iter().for_each(|name| install(&mut cluster, name, NEW));
    cluster.peer("ada").files_stalled = true;
    install(&mut cluster, "cyd", NEW);
    assert_eq!((levels(&mut cluster), cluster.node("ada").status().links), ([OLD, NEW, NEW], 2));
    cluster.peer("ada").files_stalled = false;
    cluster.pass(1_000);
    assert_eq!(levels(&mut cluster), [NEW; 3]);
}

#[test]
fn neither_a_laptop_nor_another_cluster_raises_the_level_or_outdates_a_server() {
    let (mut cluster, _) = office();
    cluster.names().into_iter().for_each(|name| install(&mut cluster, name, NEW));
    cluster.power_off("cyd");
    for (name, disk) in [("ada", founded(2)), ("ben", MemoryDisk::default())] {
        cluster.peer(name).config.release.level = OLD;
        cluster.restart_with(name, disk);
    }
    cluster.pass(3_000);
    assert_eq!(cluster.node("laptop").hindrance(), Some(Hindrance::CutOff));
    cluster.start("cyd");
    install(&mut cluster, "ben", NEW);
    assert_eq!(levels(&mut cluster), [OLD, OLD, NEW]);
    assert_eq!(["ada", "ben"].map(|name| cluster.node(name).hindrance()), [None; 2]);
}

#[test]
#[should_panic = "open: the way back"]
fn a_laptop_links_to_a_cluster_that_is_rebuilt_with_the_earlier_release() {
    let (mut cluster, _) = office();
    cluster.names().into_iter().for_each(|name| install(&mut cluster, name, NEW));
    for (name, disk) in [("ada", founded(2)), ("ben", MemoryDisk::default()), ("cyd", MemoryDisk::default())] {
        cluster.peer(name).config.release.level = OLD;
        cluster.restart_with(name, disk);
    }
    cluster.pass(10_000);
    assert!(cluster.node("laptop").hindrance().is_none(), "open: the way back");
}
