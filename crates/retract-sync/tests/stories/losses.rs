//! After a server has lost data, whoever may hold the only copy of a saved change is waited for.

use retract_store::MemoryDisk;
use retract_sync::*;

use crate::cluster::{Cluster, Name, creation};
use crate::laptops::office;

fn says_safe(cluster: &mut Cluster, name: Name) -> bool {
    cluster.survey(name, Query::Status).is_safe()
}

fn is_search_whole(cluster: &mut Cluster, name: Name) -> bool {
    let filter = Filter { author: Some(("lou".into(), 0)), limit: 10, ..Filter::default() };
    cluster.survey(name, Query::Documents(filter)).silent.is_empty()
}

/// The laptop saves an edit with Ada alone, and is switched off.
fn strand(cluster: &mut Cluster, doc: DocId) {
    for (near, far) in ["laptop", "ada"].into_iter().flat_map(|near| [(near, "ben"), (near, "cyd")]) {
        cluster.cut(near, far);
    }
    let change = cluster.append("laptop", doc, "lou", None, " Mine.");
    assert!(cluster.is_saved("laptop", doc, change));
    cluster.power_off("laptop");
}

fn assert_waits_for_the_laptop(cluster: &mut Cluster, doc: DocId) {
    cluster.heal();
    cluster.pass(6_000);
    assert!(!says_safe(cluster, "ben") && !is_search_whole(cluster, "ben"));
    assert!(matches!(cluster.drain("ben", "laptop"), Err(Error::Refused(_))));
    for name in ["ben", "cyd"] {
        cluster.power_off(name);
        cluster.start(name);
    }
    cluster.pass(3_000);
    assert!(!says_safe(cluster, "ben"), "a restart has ended the doubt");
    cluster.start("laptop");
    cluster.pass(4_000);
    cluster.power_off("laptop");
    assert!(says_safe(cluster, "ben") && is_search_whole(cluster, "ben"));
    assert_eq!(cluster.read("ben", doc).unwrap(), "Pay. Mine.");
}

#[test]
fn a_new_disk_is_not_safe_until_the_pins_have_been_online() {
    let (mut cluster, doc) = office();
    strand(&mut cluster, doc);
    cluster.restart_with("ada", MemoryDisk::default());
    assert_waits_for_the_laptop(&mut cluster, doc);
}

#[test]
fn nor_is_an_old_disk() {
    let (mut cluster, doc) = office();
    cluster.power_off("ada");
    let old = cluster.peer("ada").disk.durable_copy();
    cluster.start("ada");
    cluster.pass(3_000);
    strand(&mut cluster, doc);
    cluster.restart_with("ada", old);
    assert_waits_for_the_laptop(&mut cluster, doc);
}

#[test]
fn nor_is_a_cluster_that_has_given_a_machine_up() {
    let (mut cluster, doc) = office();
    strand(&mut cluster, doc);
    cluster.power_off("ada");
    cluster.add("dot", |_| {});
    cluster.peer("dot").config.join = vec!["ben".into()];
    cluster.restart_with("dot", MemoryDisk::default());
    cluster.pass(4_000);
    cluster.drain("ben", "ada").unwrap();
    assert_waits_for_the_laptop(&mut cluster, doc);
}

#[test]
fn restarts_and_newcomers_do_not_wait_for_an_offline_laptop() {
    let (mut cluster, _) = office();
    cluster.power_off("laptop");
    cluster.add("dot", |_| {});
    for name in ["ada", "ben", "ada", "dot"] {
        cluster.pass(3_000);
        cluster.power_off(name);
        cluster.start(name);
    }
    cluster.pass(5_000);
    assert!(says_safe(&mut cluster, "ben") && is_search_whole(&mut cluster, "ben"));
}

#[test]
fn an_awaited_laptop_can_be_given_up() {
    let (mut cluster, doc) = office();
    strand(&mut cluster, doc);
    cluster.heal();
    cluster.restart_with("ada", MemoryDisk::default());
    cluster.pass(6_000);
    cluster.order_drain("ben", "laptop", true).unwrap();
    cluster.pass(2_000);
    assert!(says_safe(&mut cluster, "ben"));
}

#[test]
fn a_copy_that_the_homes_do_not_know_of_is_saved_only_with_two_of_them() {
    let (mut cluster, _) = office();
    let doc = cluster.create("ada", "Other.");
    cluster.read("laptop", doc).unwrap();
    cluster.node("laptop").watch(doc).unwrap();
    for (near, far) in ["laptop", "ada"].into_iter().flat_map(|near| [(near, "ben"), (near, "cyd")]) {
        cluster.cut(near, far);
    }
    let change = cluster.append("laptop", doc, "lou", None, " Mine.");
    assert!(!cluster.is_saved("laptop", doc, change));
    cluster.heal();
    cluster.pass(4_000);
    assert!(cluster.is_saved("laptop", doc, change));
}

const FIVE: [Name; 5] = ["ada", "ben", "cyd", "dot", "eve"];

fn five() -> Cluster {
    let mut cluster = Cluster::of(&FIVE);
    (0..20).for_each(|_| _ = cluster.create("ada", "Pay."));
    cluster.pass(4_000);
    cluster
}

#[test]
fn the_second_of_two_machines_that_fell_silent_together_is_given_up_only_on_an_explicit_order() {
    let mut cluster = five();
    ["dot", "eve"].into_iter().for_each(|name| cluster.power_off(name));
    cluster.pass(3_000);
    cluster.drain("ada", "dot").unwrap();
    for name in ["ada", "ben", "cyd"] {
        cluster.pass(3_000);
        cluster.power_off(name);
        cluster.start(name);
    }
    cluster.pass(3_000);
    assert!(matches!(cluster.drain("ben", "eve"), Err(Error::Refused(_))));
    assert!(!says_safe(&mut cluster, "ben"));
    cluster.order_drain("ben", "eve", true).unwrap();
}

#[test]
fn so_is_one_that_was_silent_while_another_lost_its_disk() {
    let mut cluster = five();
    cluster.power_off("eve");
    cluster.restart_with("dot", MemoryDisk::default());
    cluster.pass(5_000);
    assert!(matches!(cluster.drain("ben", "eve"), Err(Error::Refused(_))));
}

#[test]
fn machines_that_die_one_after_the_other_are_given_up_as_usual() {
    let mut cluster = five();
    for name in ["dot", "eve"] {
        cluster.power_off(name);
        cluster.pass(3_000);
        cluster.drain("ada", name).unwrap();
        cluster.pass(4_000);
        assert!(says_safe(&mut cluster, "ada"));
    }
}

#[test]
fn no_search_is_whole_in_the_moment_after_a_new_disk_has_joined() {
    for after_ms in (0..300).step_by(10) {
        let (mut cluster, doc) = office();
        strand(&mut cluster, doc);
        cluster.power_off("ada");
        cluster.heal();
        cluster.peer("ada").config.join = vec!["ben".into()];
        cluster.restart_with("ada", MemoryDisk::default());
        cluster.pass(after_ms);
        assert!(!is_search_whole(&mut cluster, "ben"), "after {after_ms} ms");
    }
}

#[test]
fn after_a_laptop_is_given_up_so_is_a_silent_home_only_on_an_explicit_order() {
    let (mut cluster, doc) = office();
    cluster.add("dot", |_| {});
    cluster.pass(4_000);
    let home = cluster.holders(doc)[0];
    let rest = Vec::from_iter(["ada", "ben", "cyd", "dot"].into_iter().filter(|name| *name != home));
    rest.iter().for_each(|far| [home, "laptop"].into_iter().for_each(|near| cluster.cut(near, far)));
    let change = cluster.append("laptop", doc, "lou", None, " Mine.");
    assert!(cluster.is_saved("laptop", doc, change));
    cluster.pass(4_000);
    cluster.drain(rest[0], "laptop").unwrap();
    cluster.pass(4_000);
    assert!(matches!(cluster.drain(rest[1], home), Err(Error::Refused(_))));
    // Once the others have its edit, it is given up as usual.
    cluster.power_off("laptop");
    cluster.heal();
    cluster.pass(5_000);
    cluster.power_off(home);
    cluster.pass(4_000);
    cluster.drain(rest[1], home).unwrap();
    cluster.pass(4_000);
    assert_eq!(cluster.read(rest[1], doc).unwrap(), "Pay. Mine.");
}

#[test]
fn giving_a_laptop_up_does_not_wait_for_another() {
    let (mut cluster, _) = office();
    cluster.add("other", |profile| profile.owner = Some("max".into()));
    cluster.pass(1_000);
    cluster.power_off("laptop");
    cluster.drain("ben", "other").unwrap();
    cluster.pass(4_000);
    assert!(says_safe(&mut cluster, "ben"));
}

#[test]
#[should_panic(expected = "open: replica-2")]
fn two_machines_are_not_given_up_at_once_through_different_peers() {
    let mut cluster = five();
    ["dot", "eve"].into_iter().for_each(|name| cluster.power_off(name));
    cluster.pass(3_000);
    let (statuses, now) = (cluster.survey("ada", Query::Status).statuses, cluster.now());
    let orders = [("ada", "dot"), ("ben", "eve")].map(|(by, it)| cluster.node(by).drain(now, it, &statuses, false));
    cluster.pass(5_000);
    assert!(orders.iter().any(Result::is_err) || !says_safe(&mut cluster, "cyd"), "open: replica-2");
}

#[test]
#[should_panic(expected = "open: known-5")]
fn a_disk_that_is_put_back_to_a_copy_from_the_same_run_is_not_safe() {
    let (mut cluster, doc) = office();
    let old = cluster.peer("ada").disk.durable_copy();
    strand(&mut cluster, doc);
    cluster.restart_with("ada", old);
    cluster.heal();
    cluster.pass(6_000);
    assert!(!says_safe(&mut cluster, "ben"), "open: known-5");
}

#[test]
fn a_new_disk_that_was_restarted_before_it_met_the_others_is_not_safe_either() {
    let (mut cluster, doc) = office();
    strand(&mut cluster, doc);
    cluster.restart_with("ada", MemoryDisk::default());
    cluster.pass(1_000);
    cluster.power_off("ada");
    cluster.start("ada");
    assert_waits_for_the_laptop(&mut cluster, doc);
}

#[test]
#[should_panic(expected = "open: known-5")]
fn a_start_that_ends_before_it_has_stored_its_roster_is_no_loss() {
    let (mut cluster, _) = office();
    cluster.power_off("laptop");
    for is_stalled in [true, false] {
        cluster.power_off("ada");
        cluster.peer("ada").files_stalled = is_stalled;
        cluster.start("ada");
        cluster.pass(1_000);
    }
    cluster.pass(5_000);
    assert!(says_safe(&mut cluster, "ben"), "open: known-5");
}

#[test]
#[should_panic(expected = "open: known-5")]
fn a_newcomer_that_only_a_lost_disk_knew_of_is_waited_for() {
    let mut cluster = Cluster::of(&["ada", "ben", "cyd"]);
    let doc = cluster.create("ada", "Pay.");
    cluster.pass(3_000);
    ["ben", "cyd"].into_iter().for_each(|name| cluster.power_off(name));
    let docs = Vec::from_iter((0..20).map(|_| cluster.node("ada").new_doc_id()));
    cluster.add("dot", |_| {});
    cluster.pass(4_000);
    let mut saved = 0;
    for new in docs {
        let change = cluster.written("dot", creation(new, "New.", None), 3_000).unwrap();
        saved += usize::from(cluster.is_saved("dot", new, change));
    }
    assert!(saved > 0);
    cluster.power_off("dot");
    cluster.restart_with("ada", MemoryDisk::default());
    ["ben", "cyd"].into_iter().for_each(|name| cluster.start(name));
    cluster.pass(8_000);
    assert_eq!(cluster.read("ben", doc).unwrap(), "Pay.");
    assert!(!says_safe(&mut cluster, "ben"), "open: known-5");
}
