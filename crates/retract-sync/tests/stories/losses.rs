//! After a server has lost data, whoever may hold the only copy of a saved change is waited for.

use retract_store::MemoryDisk;
use retract_sync::*;

use crate::cluster::{Cluster, Name, creation};
use crate::laptops::office;

pub fn says_safe(cluster: &mut Cluster, name: Name) -> bool {
    cluster.survey(name, Query::Status).is_safe()
}

fn is_search_whole(cluster: &mut Cluster, name: Name) -> bool {
    let filter = Filter { author: Some(("lou".into(), 0)), limit: 10, ..Filter::default() };
    cluster.survey(name, Query::Documents(filter)).silent.is_empty()
}

/// The laptop saves an edit with Ada alone, and is switched off.
pub fn strand(cluster: &mut Cluster, doc: DocId) {
    for (near, far) in ["laptop", "ada"].into_iter().flat_map(|near| [(near, "ben"), (near, "cyd")]) {
        cluster.cut(near, far);
    }
    let change = cluster.append("laptop", doc, "lou", None, " Mine.");
    assert!(cluster.is_saved("laptop", doc, change));
    cluster.power_off("laptop");
}

pub fn assert_waits_for_the_laptop(cluster: &mut Cluster, doc: DocId) {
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
fn a_list_names_an_awaited_laptop_if_a_rename_or_a_share_there_could_add_to_it() {
    let (mut cluster, doc) = office();
    crate::laptops::restrict(&mut cluster, doc, "lou");
    strand(&mut cluster, doc);
    cluster.restart_with("ada", MemoryDisk::default());
    cluster.heal();
    cluster.pass(6_000);
    let cases = [("", None, false), ("terms", Some("lou"), false), ("merger", None, true), ("", Some("max"), true)];
    for (title, reader, may_miss) in cases {
        let filter = Filter { title: title.into(), reader: reader.map(String::from), limit: 9, ..Filter::default() };
        let list = cluster.survey("ben", Query::Documents(filter));
        assert_eq!(
            (list.may_hide, list.silent.contains(&cluster.id("laptop"))),
            (may_miss, may_miss),
            "{title} {reader:?}"
        );
    }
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
    for accept_loss in [false, true] {
        let (mut cluster, doc) = office();
        strand(&mut cluster, doc);
        cluster.power_off("ada");
        cluster.add("dot", |_| {});
        cluster.peer("dot").config.join = vec!["ben".into()];
        cluster.restart_with("dot", MemoryDisk::default());
        cluster.pass(4_000);
        cluster.order_drain("ben", "ada", accept_loss).unwrap();
        if accept_loss {
            assert_waits_for_the_laptop(&mut cluster, doc);
            continue;
        }
        cluster.heal();
        cluster.pass(6_000);
        assert!(!says_safe(&mut cluster, "ben") && !is_search_whole(&mut cluster, "ben"));
        assert!(matches!(cluster.drain("ben", "laptop"), Err(Error::Refused(_))));
        // The laptop may be back on an old disk, which would leave Ada with the only copy.
        cluster.start("laptop");
        cluster.pass(4_000);
        assert_eq!(cluster.read("ben", doc).unwrap(), "Pay. Mine.");
        assert!(!says_safe(&mut cluster, "ben") && cluster.drain("ben", "ada").is_err());
    }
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
fn a_machine_that_dies_just_after_a_restarted_cluster_is_safe_needs_no_explicit_order() {
    for heals_at in [1, 20, 100] {
        let mut cluster = Cluster::of(&FIVE);
        let doc = cluster.create("ada", "Pay.");
        cluster.pass(5_000);
        let homes = cluster.holders(doc);
        let rest = Vec::from_iter(FIVE.into_iter().filter(|name| !homes.contains(name)));
        FIVE.iter().for_each(|name| cluster.power_off(name));
        // These two share no document, and their first dials fail.
        cluster.cut(rest[0], rest[1]);
        FIVE.iter().for_each(|name| cluster.start(name));
        let mut is_safe = |turn| {
            if turn == heals_at {
                cluster.heal();
            }
            cluster.pass(50);
            says_safe(&mut cluster, homes[0])
        };
        assert!((0..heals_at + 100).any(&mut is_safe));
        cluster.power_off(rest[0]);
        cluster.heal();
        cluster.pass(3_000);
        cluster.drain(homes[0], rest[0]).unwrap();
        cluster.pass(5_000);
        assert!(says_safe(&mut cluster, homes[0]));
    }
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

#[test]
#[should_panic = "open: K59"]
fn an_edit_is_saved_with_one_home_although_its_laptop_started_during_the_cut() {
    let (mut cluster, doc) = office();
    cluster.power_off("laptop");
    cluster.pass(10_000);
    for (near, far) in ["laptop", "ada"].into_iter().flat_map(|near| [(near, "ben"), (near, "cyd")]) {
        cluster.cut(near, far);
    }
    cluster.start("laptop");
    cluster.pass(5_000);
    let change = cluster.append("laptop", doc, "lou", None, " Mine.");
    cluster.pass(2_000);
    assert!(cluster.own_text("ada", doc).ends_with(" Mine."));
    assert!(cluster.is_saved("laptop", doc, change), "open: K59");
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

/// Gives each up through its own peer, before any has heard of another's order.
fn give_up_at_once(cluster: &mut Cluster, orders: &[(Name, Name)]) {
    let (statuses, now) = (cluster.survey(orders[0].0, Query::Status).statuses, cluster.now());
    orders.iter().for_each(|(by, it)| _ = cluster.node(by).drain(now, it, &statuses, false).unwrap());
}

#[test]
fn two_machines_are_not_given_up_at_once_through_different_peers() {
    for apart_ms in [0, 4_000] {
        let mut cluster = five();
        ["dot", "eve"].into_iter().for_each(|name| cluster.power_off(name));
        cluster.pass(3_000);
        give_up_at_once(&mut cluster, &[("ada", "dot"), ("ben", "eve")]);
        cluster.isolate("ada");
        cluster.pass(apart_ms);
        cluster.heal();
        assert!((0..50).all(|_| (cluster.pass(100), !says_safe(&mut cluster, "cyd")).1));
        let is_waited_for = |name: &Name| cluster.node("cyd").members().any(|it| it.profile.name == *name);
        let [second] = Vec::from_iter(["dot", "eve"].into_iter().filter(is_waited_for))[..] else { panic!("not one") };
        assert!(matches!(cluster.drain("cyd", second), Err(Error::Refused(_))));
        cluster.order_drain("cyd", second, true).unwrap();
        cluster.pass(5_000);
        assert!(says_safe(&mut cluster, "ada"));
    }
}

#[test]
fn nor_are_a_laptop_and_its_home() {
    for first in ["laptop", "ada"] {
        let (mut cluster, doc) = office();
        strand(&mut cluster, doc);
        cluster.power_off("ada");
        cluster.add("dot", |_| {});
        cluster.peer("dot").config.join = vec!["ben".into()];
        cluster.restart_with("dot", MemoryDisk::default());
        cluster.pass(4_000);
        let statuses = cluster.survey("ben", Query::Status).statuses;
        cluster.cut("ben", "cyd");
        cluster.cut("ben", "dot");
        for (by, it) in [("ben", first), ("cyd", if first == "ada" { "laptop" } else { "ada" })] {
            let now = cluster.now();
            cluster.node(by).drain(now, it, &statuses, false).unwrap();
            cluster.pass(5);
        }
        cluster.heal();
        cluster.pass(8_000);
        assert!(!says_safe(&mut cluster, "ben"), "{first} first");
    }
}

#[test]
fn a_disk_that_is_put_back_to_a_copy_from_the_same_run_is_not_safe() {
    for restarted in [&[][..], &["ben", "cyd"]] {
        let (mut cluster, doc) = office();
        let old = cluster.peer("ada").disk.durable_copy();
        strand(&mut cluster, doc);
        for name in restarted {
            cluster.power_off(name);
            cluster.start(name);
        }
        cluster.restart_with("ada", old);
        assert_waits_for_the_laptop(&mut cluster, doc);
    }
}

#[test]
fn a_laptop_that_comes_just_as_its_home_is_cut_off_saves_nothing_that_could_be_forgotten() {
    let mut saved = 0;
    for linked_ms in (0..1_500).step_by(100) {
        let (mut cluster, doc) = office();
        // Its disk says that the pin is saved only after another start.
        cluster.power_off("laptop");
        cluster.start("laptop");
        cluster.pass(3_000);
        cluster.power_off("laptop");
        cluster.pass(3_000);
        let old = cluster.peer("ada").disk.durable_copy();
        ["ben", "cyd"].into_iter().for_each(|far| cluster.cut("laptop", far));
        cluster.start("laptop");
        cluster.pass(linked_ms);
        ["ben", "cyd"].into_iter().for_each(|far| cluster.cut("ada", far));
        let change = cluster.append("laptop", doc, "lou", None, " Mine.");
        if cluster.is_saved("laptop", doc, change) {
            saved += 1;
            cluster.power_off("laptop");
            cluster.restart_with("ada", old);
            assert_waits_for_the_laptop(&mut cluster, doc);
        }
    }
    assert!(saved > 5);
}

#[test]
fn a_restart_waits_only_for_the_laptops_that_were_with_that_server() {
    let (mut cluster, _) = office();
    cluster.add("other", |profile| profile.owner = Some("max".into()));
    cluster.power_off("laptop");
    cluster.pass(3_000);
    cluster.power_off("ada");
    cluster.start("ada");
    cluster.pass(3_000);
    assert!(says_safe(&mut cluster, "ben"));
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
fn a_start_that_ends_before_it_has_stored_its_roster_is_no_loss() {
    let (mut cluster, _) = office();
    cluster.power_off("laptop");
    cluster.pass(3_000);
    for is_stalled in [true, true, false] {
        cluster.power_off("ada");
        cluster.peer("ada").files_stalled = is_stalled;
        cluster.start("ada");
        cluster.pass(1_000);
    }
    cluster.pass(5_000);
    assert!(says_safe(&mut cluster, "ben"));
}

#[test]
fn but_it_hides_no_older_disk() {
    let mut cluster = five();
    let old = cluster.peer("dot").disk.durable_copy();
    for is_stalled in [false, true] {
        cluster.power_off("dot");
        cluster.peer("dot").files_stalled = is_stalled;
        cluster.start("dot");
        cluster.pass(1_000);
    }
    cluster.power_off("eve");
    cluster.peer("dot").files_stalled = false;
    cluster.restart_with("dot", old);
    cluster.pass(5_000);
    assert!(matches!(cluster.drain("ben", "eve"), Err(Error::Refused(_))));
}

/// How many of some new documents are saved at once.
pub fn saves(cluster: &mut Cluster, name: Name) -> usize {
    let is_saved = |_: &u32| {
        let new = cluster.node(name).new_doc_id();
        let change = cluster.written(name, creation(new, "New.", None), 3_000).unwrap();
        cluster.is_saved(name, new, change)
    };
    (0..8).filter(is_saved).count()
}

#[test]
fn newcomers_that_one_lost_disk_would_leave_forgotten_save_nothing() {
    let mut cluster = Cluster::of(&["ada", "ben", "cyd"]);
    cluster.create("ada", "Pay.");
    cluster.pass(3_000);
    ["ben", "cyd"].into_iter().for_each(|name| cluster.power_off(name));
    ["dot", "eve"].into_iter().for_each(|name| cluster.add(name, |_| {}));
    cluster.pass(4_000);
    assert_eq!(["ada", "dot", "eve"].map(|name| saves(&mut cluster, name)), [0; 3]);
    assert_eq!(cluster.node("dot").hindrance(), Some(Hindrance::Joining));
    cluster.start("ben");
    cluster.pass(3_000);
    assert_eq!((saves(&mut cluster, "dot"), cluster.node("dot").hindrance()), (8, None));
    ["ben", "dot", "eve"].into_iter().for_each(|name| cluster.power_off(name));
    cluster.restart_with("ada", MemoryDisk::default());
    ["ben", "cyd"].into_iter().for_each(|name| cluster.start(name));
    cluster.pass(8_000);
    assert!(cluster.survey("cyd", Query::Status).silent.contains(&cluster.id("dot")));
}

#[test]
fn a_newcomer_stands_in_for_machines_that_are_given_up() {
    let mut cluster = Cluster::of(&["ada", "ben"]);
    cluster.create("ada", "Pay.");
    cluster.power_off("ben");
    cluster.add("cyd", |_| {});
    cluster.pass(4_000);
    cluster.drain("ada", "ben").unwrap();
    cluster.pass(2_000);
    assert_eq!(saves(&mut cluster, "cyd"), 8);
}

/// Otherwise Ben would know nothing of what it holds, if Ada then lost her disk.
#[test]
fn but_not_for_one_of_two_that_is_only_marked_down() {
    for is_given_up in [false, true] {
        let mut cluster = Cluster::tuned(&["ada", "ben"], Tuning { grace_ms: 10_000, ..Tuning::default() });
        cluster.create("ada", "Pay.");
        cluster.power_off("ben");
        cluster.add("cyd", |_| {});
        cluster.pass(25_000);
        assert_eq!(["ada", "cyd"].map(|name| saves(&mut cluster, name)), [0; 2]);
        assert_eq!(cluster.node("cyd").hindrance(), Some(Hindrance::Joining));
        if is_given_up {
            cluster.drain("ada", "ben").unwrap();
        } else {
            cluster.start("ben");
        }
        cluster.pass(3_000);
        assert_eq!(saves(&mut cluster, "cyd"), 8);
        if !is_given_up {
            cluster.power_off("cyd");
            cluster.restart_with("ada", MemoryDisk::default());
            cluster.pass(8_000);
            assert!(!says_safe(&mut cluster, "ben") && !is_search_whole(&mut cluster, "ben"));
        }
    }
}

#[test]
fn a_new_disk_is_no_newcomer() {
    let mut cluster = Cluster::of(&["ada", "ben", "cyd"]);
    cluster.create("ada", "Pay.");
    cluster.power_off("ben");
    cluster.restart_with("cyd", MemoryDisk::default());
    cluster.pass(4_000);
    assert_eq!(saves(&mut cluster, "ada"), 8);
}

const DOC: DocId = DocId([7; 16]);

/// Two homes save an edit alone. The first dies, and the second is put back to a copy that was made before `meanwhile`.
/// Gives the first, and the machines that are no homes of that edit.
fn lose_one_and_put_one_back(
    before: impl Fn(&mut Cluster, Name),
    meanwhile: impl Fn(&mut Cluster, Name),
) -> (Cluster, Name, Vec<Name>) {
    let mut cluster = five();
    cluster.written("ada", creation(DOC, "Pay.", None), 1_000).unwrap();
    cluster.pass(15_000);
    let homes = cluster.holders(DOC);
    let rest = Vec::from_iter(FIVE.into_iter().filter(|name| !homes[..2].contains(name)));
    before(&mut cluster, homes[0]);
    let old = cluster.peer(homes[1]).disk.durable_copy();
    meanwhile(&mut cluster, homes[0]);
    rest.iter().for_each(|far| homes[..2].iter().for_each(|near| cluster.cut(near, far)));
    cluster.append_saved(homes[0], DOC, " Mine.");
    cluster.power_off(homes[0]);
    cluster.restart_with(homes[1], old);
    cluster.heal();
    cluster.pass(5_000);
    cluster.power_off(homes[1]);
    cluster.start(homes[1]);
    cluster.pass(5_000);
    (cluster, homes[0], rest)
}

#[test]
fn a_machine_that_was_silent_while_another_was_put_back_to_a_recent_copy_needs_an_explicit_order() {
    let (mut cluster, dead, rest) = lose_one_and_put_one_back(|_, _| {}, |_, _| {});
    assert!(matches!(cluster.drain(rest[0], dead), Err(Error::Refused(_))));
    cluster.order_drain(rest[0], dead, true).unwrap();
    cluster.pass(6_000);
    assert!(says_safe(&mut cluster, rest[0]));
}

#[test]
fn so_does_one_that_was_off_when_that_copy_was_made() {
    let (mut cluster, dead, rest) = lose_one_and_put_one_back(
        |cluster, name| (cluster.power_off(name), cluster.pass(5_000)).1,
        |cluster, name| (cluster.start(name), cluster.pass(3_000)).1,
    );
    assert!(matches!(cluster.drain(rest[0], dead), Err(Error::Refused(_))));
}

fn may_hide(cluster: &mut Cluster, name: Name) -> bool {
    cluster.survey(name, Query::Documents(Filter { limit: 99, ..Filter::default() })).may_hide
}

#[test]
fn and_one_that_was_cut_off_then() {
    // If it comes back to that one alone, no other machine sees anything but a restart.
    for is_seen in [true, false] {
        let (mut cluster, dead, rest) = lose_one_and_put_one_back(
            |cluster, name| (cluster.isolate(name), cluster.pass(8_000)).1,
            |cluster, name| {
                cluster.heal();
                if !is_seen {
                    let homes = cluster.holders(DOC);
                    for far in FIVE.into_iter().filter(|far| !homes[..2].contains(far)) {
                        [name, homes[1]].into_iter().for_each(|near| cluster.cut(near, far));
                    }
                }
                cluster.pass(3_000);
            },
        );
        assert!(cluster.drain(rest[0], dead).is_err() && may_hide(&mut cluster, rest[0]), "{is_seen}");
    }
}

#[test]
fn no_list_is_whole_without_a_machine_that_was_silent_while_another_was_put_back() {
    let (mut cluster, dead, rest) = lose_one_and_put_one_back(|_, _| {}, |_, _| {});
    assert!(rest.iter().all(|name| may_hide(&mut cluster, name)));
    cluster.start(dead);
    cluster.pass(4_000);
    cluster.power_off(dead);
    cluster.pass(3_000);
    assert!(!may_hide(&mut cluster, rest[0]));
    assert_eq!(cluster.read(rest[0], DOC).unwrap(), "Pay. Mine.");
}

#[test]
fn nor_without_one_that_had_not_joined_or_was_marked_down_when_the_copy_was_made() {
    for (has_joined, small_cluster) in [(false, 64), (true, 64), (false, 2), (true, 2)] {
        let mut cluster = Cluster::tuned(&FIVE[..4], Tuning { grace_ms: 10_000, small_cluster, ..Tuning::default() });
        if has_joined {
            cluster.add("eve", |_| {});
            cluster.pass(3_000);
            cluster.power_off("eve");
        }
        cluster.pass(25_000);
        let old = cluster.peer("dot").disk.durable_copy();
        if has_joined {
            cluster.start("eve")
        } else {
            cluster.add("eve", |_| {})
        }
        cluster.pass(6_000);
        cluster.power_off("eve");
        cluster.restart_with("dot", old);
        cluster.pass(5_000);
        assert!(cluster.drain("ada", "eve").is_err() && may_hide(&mut cluster, "ada"), "{has_joined} {small_cluster}");
    }
}

#[test]
fn restarts_before_a_machine_has_died_and_joins_after_it_need_no_explicit_order() {
    let mut cluster = five();
    FIVE.into_iter().for_each(|name| cluster.power_off(name));
    FIVE.into_iter().for_each(|name| cluster.start(name));
    assert!((0..100).any(|_| says_safe(&mut cluster, "ada")));
    cluster.power_off("eve");
    cluster.pass(5_000);
    cluster.add("fay", |_| {});
    cluster.pass(3_000);
    assert!(!may_hide(&mut cluster, "ada"));
    cluster.drain("ada", "eve").unwrap();
}

#[test]
fn an_order_is_void_if_it_counted_on_a_machine_that_comes_back_with_another_disk() {
    for (is_emptied, is_heard_late) in [(true, false), (false, false), (true, true), (false, true)] {
        let mut cluster = five();
        cluster.written("ada", creation(DOC, "Pay.", None), 1_000).unwrap();
        cluster.pass(5_000);
        let homes = cluster.holders(DOC);
        let rest = Vec::from_iter(FIVE.into_iter().filter(|name| !homes[..2].contains(name)));
        let old = if is_emptied { MemoryDisk::default() } else { cluster.peer(homes[1]).disk.durable_copy() };
        rest.iter().for_each(|far| homes[..2].iter().for_each(|near| cluster.cut(near, far)));
        cluster.append_saved(homes[0], DOC, " Mine.");
        homes[..2].iter().for_each(|name| cluster.power_off(name));
        cluster.heal();
        if is_heard_late {
            rest[..2].iter().for_each(|near| [rest[2], homes[1]].into_iter().for_each(|far| cluster.cut(near, far)));
        }
        cluster.pass(3_000);
        cluster.drain(rest[0], homes[0]).unwrap();
        cluster.pass(3_000);
        cluster.peer(homes[1]).config.join = vec![rest[2].into()];
        cluster.restart_with(homes[1], old);
        if is_heard_late {
            cluster.pass(5_000);
            cluster.heal();
        }
        let case = format!("{is_emptied} {is_heard_late}");
        assert!((0..60).all(|_| (cluster.pass(100), !says_safe(&mut cluster, rest[0])).1), "{case}");
        assert!(matches!(cluster.drain(rest[0], homes[0]), Err(Error::Refused(_))), "{case}");
        cluster.start(homes[0]);
        cluster.pass(6_000);
        assert!(says_safe(&mut cluster, rest[0]), "{case}");
        assert_eq!(cluster.read(rest[0], DOC).unwrap(), "Pay. Mine.");
    }
}

#[test]
fn so_is_one_for_a_laptop_whose_home_was_off() {
    for copy in 0..3 {
        let (mut cluster, doc) = office();
        // Its disk says that the pin is saved only after another start.
        cluster.power_off("laptop");
        cluster.start("laptop");
        cluster.pass(3_000);
        cluster.power_off("laptop");
        cluster.pass(3_000);
        let before_its_visit = cluster.peer("ada").disk.durable_copy();
        cluster.start("laptop");
        cluster.pass(3_000);
        let old = [MemoryDisk::default(), before_its_visit, cluster.peer("ada").disk.durable_copy()][copy].clone();
        strand(&mut cluster, doc);
        cluster.power_off("ada");
        cluster.heal();
        cluster.pass(3_000);
        cluster.drain("ben", "laptop").unwrap();
        cluster.pass(3_000);
        cluster.restart_with("ada", old);
        assert_waits_for_the_laptop(&mut cluster, doc);
    }
}

#[test]
fn but_an_order_that_all_have_seen_through_outlasts_any_restart_or_new_disk() {
    let mut cluster = five();
    let old = cluster.peer("dot").disk.durable_copy();
    cluster.power_off("eve");
    cluster.pass(3_000);
    cluster.drain("ada", "eve").unwrap();
    assert!((0..100).any(|_| (cluster.pass(100), says_safe(&mut cluster, "ada")).1));
    let own = cluster.peer("dot").disk.durable_copy();
    for disk in [own, old, MemoryDisk::default(), MemoryDisk::default()] {
        cluster.restart_with("dot", disk);
        cluster.pass(60);
    }
    cluster.add("fay", |_| {});
    cluster.pass(1_000);
    cluster.power_off("fay");
    cluster.start("fay");
    cluster.pass(6_000);
    assert!(says_safe(&mut cluster, "ada"));
}

#[test]
fn a_laptop_that_loses_its_disk_leaves_its_home_with_the_only_copy() {
    for (copy, is_given_up_first) in (0..3).flat_map(|copy| [(copy, false), (copy, true)]) {
        let (mut cluster, doc) = office();
        cluster.peer("laptop").config.join = vec!["ben".into()];
        cluster.power_off("laptop");
        let of_an_earlier_run = cluster.peer("laptop").disk.durable_copy();
        cluster.start("laptop");
        cluster.add("dot", |_| {});
        cluster.pass(4_000);
        let old = [MemoryDisk::default(), of_an_earlier_run, cluster.peer("laptop").disk.durable_copy()][copy].clone();
        let home = cluster.holders(doc)[0];
        let rest = Vec::from_iter(["ada", "ben", "cyd", "dot"].into_iter().filter(|name| *name != home));
        rest.iter().for_each(|far| [home, "laptop"].into_iter().for_each(|near| cluster.cut(near, far)));
        let change = cluster.append("laptop", doc, "lou", None, " Mine.");
        assert!(cluster.is_saved("laptop", doc, change));
        [home, "laptop"].into_iter().for_each(|name| cluster.power_off(name));
        cluster.heal();
        cluster.pass(4_000);
        if is_given_up_first {
            cluster.drain(rest[0], home).unwrap();
            cluster.pass(4_000);
        }
        cluster.peer("laptop").config.join = vec![rest[0].into()];
        cluster.restart_with("laptop", old);
        cluster.pass(6_000);
        let case = format!("{copy} {is_given_up_first}");
        assert!(!says_safe(&mut cluster, rest[0]), "{case}");
        assert!(matches!(cluster.drain(rest[0], home), Err(Error::Refused(_))), "{case}");
        cluster.start(home);
        cluster.pass(6_000);
        assert!(says_safe(&mut cluster, rest[0]), "{case}");
        assert_eq!(cluster.read(rest[0], doc).unwrap(), "Pay. Mine.");
    }
}

#[test]
fn but_it_hinders_no_drain_that_was_seen_through_or_comes_later() {
    let (mut cluster, _) = office();
    ["dot", "eve"].into_iter().for_each(|name| cluster.add(name, |_| {}));
    for name in ["dot", "eve"] {
        cluster.pass(4_000);
        cluster.power_off(name);
        cluster.pass(3_000);
        cluster.drain("ada", name).unwrap();
        for _ in 0..2 {
            cluster.pass(4_000);
            cluster.restart_with("laptop", MemoryDisk::default());
        }
        cluster.pass(4_000);
        assert!(says_safe(&mut cluster, "ada"), "{name}");
    }
}

#[test]
fn nor_does_a_restart_of_a_laptop_that_has_worked_on_without_that_home() {
    for is_given_up_first in [false, true] {
        let (mut cluster, doc) = office();
        cluster.add("dot", |_| {});
        cluster.pass(4_000);
        let home = *cluster.holders(doc).iter().find(|name| **name != "ada").unwrap();
        cluster.power_off(home);
        cluster.pass(if is_given_up_first { 3_000 } else { 12_000 });
        for is_due in [is_given_up_first, !is_given_up_first] {
            if is_due {
                cluster.drain("ada", home).unwrap();
            } else {
                cluster.power_off("laptop");
                cluster.start("laptop");
            }
            cluster.pass(4_000);
        }
        assert!(says_safe(&mut cluster, "ada"), "{is_given_up_first}");
    }
}

#[test]
fn a_laptop_that_was_given_up_and_stays_linked_is_not_let_in_again_by_a_restart() {
    let (mut cluster, _) = office();
    cluster.drain("ben", "laptop").unwrap();
    for (name, disk) in [("ada", None), ("cyd", Some(MemoryDisk::default()))] {
        cluster.pass(4_000);
        let disk = disk.unwrap_or(cluster.peer(name).disk.durable_copy());
        cluster.restart_with(name, disk);
    }
    cluster.pass(4_000);
    assert!(cluster.node("ben").members().all(|member| !member.is_laptop()));
}

#[test]
fn an_order_is_void_also_if_the_new_disk_has_restarted_or_was_replaced_before_it_heard() {
    for is_replaced in [false, true] {
        let mut cluster = five();
        cluster.written("ada", creation(DOC, "Pay.", None), 1_000).unwrap();
        cluster.pass(5_000);
        let homes = cluster.holders(DOC);
        let rest = Vec::from_iter(FIVE.into_iter().filter(|name| !homes.contains(name)));
        for near in [homes[0], homes[1], rest[0]] {
            [homes[2], rest[1]].into_iter().for_each(|far| cluster.cut(near, far));
        }
        cluster.append_saved(homes[0], DOC, " Mine.");
        homes[..2].iter().for_each(|name| cluster.power_off(name));
        cluster.pass(3_000);
        cluster.drain(homes[2], homes[0]).unwrap();
        cluster.pass(1_000);
        cluster.peer(homes[1]).config.join = vec![rest[0].into()];
        cluster.restart_with(homes[1], MemoryDisk::default());
        cluster.pass(8_000);
        let disk = if is_replaced { MemoryDisk::default() } else { cluster.peer(homes[1]).disk.durable_copy() };
        cluster.restart_with(homes[1], disk);
        cluster.pass(3_000);
        cluster.heal();
        assert!((0..60).all(|_| (cluster.pass(100), !says_safe(&mut cluster, homes[2])).1), "{is_replaced}");
        cluster.start(homes[0]);
        cluster.pass(6_000);
        assert!(says_safe(&mut cluster, homes[2]));
        assert_eq!(cluster.read(homes[2], DOC).unwrap(), "Pay. Mine.");
    }
}

#[test]
fn a_power_cut_the_moment_after_safe_voids_no_order() {
    let mut cluster = five();
    cluster.power_off("eve");
    cluster.pass(3_000);
    cluster.drain("ada", "eve").unwrap();
    assert!((0..100).any(|_| says_safe(&mut cluster, "ada")));
    FIVE[..4].iter().for_each(|name| cluster.power_off(name));
    FIVE[..4].iter().for_each(|name| cluster.start(name));
    cluster.pass(6_000);
    assert!(says_safe(&mut cluster, "ada"));
}

#[test]
fn a_laptop_with_a_new_disk_shows_its_copies_again_for_restarts_that_no_entry_tells_of_any_more() {
    for (first, second) in [("ada", "ada"), ("ada", "ben"), ("ben", "ada"), ("ben", "ben"), ("cyd", "cyd")] {
        let (mut cluster, doc) = office();
        cluster.add("tablet", |profile| profile.owner = Some("max".into()));
        cluster.pass(1_000);
        cluster.written("tablet", Need::Pin { doc, pinned: true }, 1_000).unwrap();
        let restart = |cluster: &mut Cluster, name| {
            cluster.pass(10_000);
            cluster.power_off(name);
            cluster.start(name);
            cluster.pass(10_000);
        };
        restart(&mut cluster, first);
        cluster.power_off("laptop");
        restart(&mut cluster, second);
        assert!(says_safe(&mut cluster, "ben"), "{first} {second}");
        cluster.peer("laptop").config.join = ["ada", "ben", "cyd"].map(String::from).into();
        cluster.restart_with("laptop", MemoryDisk::default());
        cluster.pass(10_000);
        assert!(says_safe(&mut cluster, "ben"), "{first} {second}");
    }
}
