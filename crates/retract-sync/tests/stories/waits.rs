//! The waits that guard against a loss all end: clusters form, and restarts leave no laptop awaited without ground.

use retract_store::{Disk, DiskFile, MemoryDisk};
use retract_sync::*;

use crate::cluster::{Cluster, Name};
use crate::laptops::{office, restrict};
use crate::losses::{assert_waits_for_the_laptop, saves, says_safe, strand};

fn names(count: usize) -> Vec<Name> {
    (0..count).map(|number| &*format!("m{number:02}").leak()).collect()
}

fn restart(cluster: &mut Cluster, name: Name) {
    cluster.power_off(name);
    cluster.start(name);
}

#[test]
fn clusters_form_at_once_or_one_by_one() {
    for (count, gap_ms) in [2, 3, 5, 20, 70].into_iter().flat_map(|count| [0, 3, 40].map(|gap_ms| (count, gap_ms))) {
        let (mut cluster, names) = (Cluster::default(), names(count));
        for name in &names {
            cluster.add(name, |_| {});
            cluster.pass(gap_ms);
        }
        cluster.pass(3_000);
        for name in &names {
            assert_eq!(cluster.node(name).hindrance(), None, "{name} of {count}, {gap_ms} ms apart");
        }
        assert_eq!(saves(&mut cluster, names[count - 1]), 8);
    }
}

#[test]
fn a_cluster_of_one_grows_to_two() {
    let mut cluster = Cluster::of(&["ada"]);
    assert_eq!(saves(&mut cluster, "ada"), 0);
    restart(&mut cluster, "ada");
    cluster.add("ben", |_| {});
    cluster.pass(3_000);
    assert_eq!(["ada", "ben"].map(|name| saves(&mut cluster, name)), [8; 2]);
    assert_eq!(cluster.node("ada").status().unsaved_changes, 0);
}

#[test]
fn a_newcomer_joins_while_a_machine_is_dead_or_full() {
    for (count, is_full) in [(3, false), (3, true), (20, false), (20, true)] {
        let names = names(count);
        let mut cluster = Cluster::of(&names);
        cluster.create(names[0], "Pay.");
        if is_full {
            cluster.peer(names[1]).disk.set_full(true)
        } else {
            cluster.power_off(names[1])
        }
        cluster.add("new", |_| {});
        cluster.pass(3_000);
        assert_eq!((cluster.node("new").hindrance(), saves(&mut cluster, "new")), (None, 8));
    }
}

#[test]
fn a_newcomer_finds_the_last_two_machines_of_twenty() {
    let names = names(20);
    let mut cluster = Cluster::of(&names);
    names[1..19].iter().for_each(|name| cluster.power_off(name));
    cluster.add("new", |_| {});
    cluster.pass(60_000);
    assert_eq!(cluster.node("new").hindrance(), None);
}

#[test]
fn rolling_restarts_end_safe_whenever_the_laptop_is_there_for_the_last() {
    let (mut cluster, doc) = office();
    let other = cluster.create("ada", "Other.");
    cluster.written("laptop", Need::Pin { doc: other, pinned: true }, 1_000).unwrap();
    cluster.pass(1_000);
    restrict(&mut cluster, other, "max");
    for (round, name) in ["ada", "ben", "cyd"].into_iter().cycle().take(9).enumerate() {
        cluster.append("laptop", doc, "lou", None, " More.");
        cluster.pass(round as u64 * 3);
        cluster.power_off("laptop");
        restart(&mut cluster, name);
        cluster.pass(round as u64 * 200);
        cluster.start("laptop");
        cluster.pass(3_000);
        assert!(says_safe(&mut cluster, "ben"), "round {round}");
    }
}

/// Ada is off for a minute. The laptop works on for half of that.
fn is_safe_after_an_outage(meanwhile: impl Fn(&mut Cluster)) -> bool {
    let (mut cluster, doc) = office();
    cluster.power_off("ada");
    cluster.pass(30_000);
    let change = cluster.append("laptop", doc, "lou", None, " Mine.");
    assert!(cluster.is_saved("laptop", doc, change));
    cluster.power_off("laptop");
    cluster.pass(3_000);
    meanwhile(&mut cluster);
    cluster.pass(30_000);
    cluster.start("ada");
    cluster.pass(5_000);
    says_safe(&mut cluster, "ben")
}

#[test]
fn a_laptop_that_has_worked_on_without_a_server_is_not_awaited_when_that_returns() {
    assert!(is_safe_after_an_outage(|_| {}));
}

#[test]
fn a_server_that_was_off_while_another_restarted_awaits_no_laptop_that_has_left_since() {
    assert!(is_safe_after_an_outage(|cluster| restart(cluster, "ben")));
    assert!(is_safe_after_an_outage(|cluster| {
        for name in ["ben", "cyd", "ben", "ben"] {
            cluster.start("laptop");
            cluster.pass(3_000);
            restart(cluster, name);
            cluster.pass(3_000);
            cluster.power_off("laptop");
            cluster.pass(3_000);
        }
    }));
}

#[test]
fn nor_one_that_was_there_for_the_restart_and_has_shown_its_copies_since() {
    for is_off in [true, false] {
        let (mut cluster, _) = office();
        if is_off {
            cluster.power_off("ada")
        } else {
            cluster.isolate("ada")
        }
        cluster.pass(15_000);
        restart(&mut cluster, "ben");
        cluster.pass(3_000);
        cluster.power_off("laptop");
        cluster.pass(3_000);
        if is_off {
            cluster.start("ada")
        } else {
            cluster.heal()
        }
        cluster.pass(5_000);
        assert!(says_safe(&mut cluster, "ben"), "{is_off}");
    }
}

/// Only Cyd has stored that the laptop is with Ada. Ada's old disk says that it had left, or knows nothing of it.
#[test]
fn but_an_older_list_on_a_disk_that_was_put_back_releases_no_laptop() {
    for (is_copied_in_the_visit, is_altered) in [(false, false), (false, true), (true, false)] {
        let (mut cluster, doc) = office();
        // Its disk says that the pin is saved only after another start.
        restart(&mut cluster, "laptop");
        cluster.pass(3_000);
        cluster.power_off("laptop");
        cluster.pass(3_000);
        let mut old = cluster.peer("ada").disk.durable_copy();
        [("ada", "ben"), ("laptop", "ben"), ("laptop", "cyd")].into_iter().for_each(|(a, b)| cluster.cut(a, b));
        cluster.start("laptop");
        cluster.pass(4_000);
        if is_copied_in_the_visit {
            old = cluster.peer("ada").disk.durable_copy();
        }
        strand(&mut cluster, doc);
        cluster.pass(if is_altered { 15_000 } else { 0 });
        cluster.power_off("cyd");
        cluster.restart_with("ada", old);
        cluster.heal();
        cluster.pass(5_000);
        cluster.start("cyd");
        assert_waits_for_the_laptop(&mut cluster, doc);
    }
}

#[test]
fn a_laptop_that_left_during_a_partition_is_not_awaited() {
    let (mut cluster, _) = office();
    cluster.isolate("ada");
    cluster.power_off("laptop");
    cluster.pass(30_000);
    cluster.heal();
    cluster.pass(5_000);
    assert!(says_safe(&mut cluster, "ben"));
}

#[test]
fn but_it_is_if_it_was_off_all_that_time_or_has_come_back_to_that_server() {
    for was_released in [false, true] {
        let (mut cluster, doc) = office();
        if was_released {
            cluster.isolate("ada");
            cluster.pass(30_000);
            cluster.heal();
            cluster.pass(3_000);
        }
        let old = cluster.peer("ada").disk.durable_copy();
        strand(&mut cluster, doc);
        cluster.power_off("ada");
        cluster.pass(30_000);
        cluster.restart_with("ada", old);
        assert_waits_for_the_laptop(&mut cluster, doc);
    }
}

#[test]
fn and_if_only_that_server_has_confirmed_its_copy() {
    let (mut cluster, doc) = office();
    let old = cluster.peer("ada").disk.durable_copy();
    ["ada", "laptop"].into_iter().for_each(|near| cluster.cut(near, "cyd"));
    // Ben keeps up with Ada and passes the roster on, but stores nothing.
    cluster.peer("ben").disk_stalled = true;
    let change = cluster.append("laptop", doc, "lou", None, " Mine.");
    assert!(cluster.is_saved("laptop", doc, change));
    restart(&mut cluster, "laptop");
    cluster.pass(30_000);
    ["laptop", "ben"].into_iter().for_each(|name| cluster.power_off(name));
    cluster.restart_with("ada", old);
    cluster.heal();
    cluster.pass(6_000);
    assert_eq!(cluster.node("cyd").status().awaited, [cluster.id("laptop")]);
}

#[test]
fn a_disk_that_is_put_back_forgets_no_number_that_a_laptop_has_to_show() {
    for name in ["ben", "cyd"] {
        let (mut cluster, _) = office();
        cluster.peer(name).receives_late_ms = 50;
        cluster.power_off("laptop");
        cluster.pass(3_000);
        let before_its_visit = cluster.peer(name).disk.durable_copy();
        ["ben", "cyd"].into_iter().for_each(|far| cluster.cut("laptop", far));
        cluster.start("laptop");
        cluster.pass(3_000);
        cluster.power_off("laptop");
        restart(&mut cluster, "ada");
        cluster.pass(3_000);
        cluster.restart_with(name, before_its_visit);
        cluster.heal();
        cluster.pass(3_000);
        cluster.start("laptop");
        cluster.pass(5_000);
        assert!(says_safe(&mut cluster, "ada"), "{name}");
    }
}

#[test]
fn a_new_disk_while_laptops_come_and_go_ends_safe() {
    let (mut cluster, _) = office();
    for name in ["ada", "ben", "cyd"] {
        cluster.peer(name).config.join = vec!["ada".into(), "ben".into(), "cyd".into()];
        cluster.power_off("laptop");
        cluster.restart_with(name, MemoryDisk::default());
        cluster.pass(2_000);
        cluster.start("laptop");
        cluster.pass(4_000);
        assert!(says_safe(&mut cluster, name));
    }
}

#[test]
fn a_visit_ends_under_load_and_past_a_machine_that_is_dead_or_full() {
    for is_full in [false, true] {
        let (mut cluster, doc) = office();
        if is_full {
            cluster.peer("cyd").disk.set_full(true)
        } else {
            cluster.power_off("cyd")
        }
        cluster.pass(if is_full { 0 } else { 15_000 });
        cluster.power_off("laptop");
        for _ in 0..1_000 {
            ["ada", "ben"].into_iter().for_each(|name| _ = cluster.append(name, doc, name, None, "."));
            cluster.pass(4);
        }
        restart(&mut cluster, "ada");
        cluster.pass(3_000);
        assert_eq!(cluster.node("ben").status().awaited, []);
    }
}

#[test]
fn in_a_large_cluster_restarts_await_no_laptop_that_has_left_and_hinder_no_later_drain() {
    let names = names(70);
    let mut cluster = Cluster::of(&names);
    cluster.add("laptop", |profile| profile.owner = Some("lou".into()));
    cluster.pass(5_000);
    let doc = cluster.create(names[0], "Pay.");
    cluster.written("laptop", Need::Pin { doc, pinned: true }, 3_000).unwrap();
    cluster.pass(3_000);
    let change = cluster.append("laptop", doc, "lou", None, " Mine.");
    assert!(cluster.is_saved("laptop", doc, change));
    cluster.power_off("laptop");
    cluster.pass(4_000);
    names.iter().for_each(|name| (restart(&mut cluster, name), cluster.pass(30)).1);
    cluster.pass(6_000);
    assert!(says_safe(&mut cluster, names[0]));
    cluster.power_off(names[9]);
    cluster.pass(3_000);
    cluster.drain(names[0], names[9]).unwrap();
}

/// So a laptop that goes off just as a server stops must be awaited, also if nothing was lost.
#[test]
fn a_power_cut_leaves_the_servers_the_same_bytes_as_a_disk_that_has_forgotten_a_laptops_saved_edit() {
    let [after_power_cut, after_loss] = [false, true].map(|is_lost| {
        let (mut cluster, doc) = office();
        let (disk, end_ms) = (cluster.peer("ada").disk.durable_copy(), cluster.now().steady_ms + 100);
        if is_lost {
            strand(&mut cluster, doc);
        } else {
            ["ben", "cyd"]
                .into_iter()
                .for_each(|far| ["ada", "laptop"].into_iter().for_each(|it| cluster.cut(it, far)));
            ["ada", "laptop"].into_iter().for_each(|name| cluster.power_off(name));
        }
        cluster.pass(end_ms - cluster.now().steady_ms);
        cluster.restart_with("ada", disk);
        cluster.heal();
        cluster.pass(10_000);
        assert!(!says_safe(&mut cluster, "ben"));
        ["ada", "ben", "cyd"].map(|name| {
            let disk = &cluster.peer(name).disk;
            let read = |file: String| (disk.open(&file).unwrap().read_all().unwrap(), file);
            Vec::from_iter(disk.list().unwrap().into_iter().map(read))
        })
    });
    assert!(after_power_cut == after_loss);
}

#[test]
#[should_panic(expected = "open: known-5")]
fn no_laptop_is_awaited_that_worked_on_while_two_servers_were_off() {
    let (mut cluster, _) = office();
    cluster.add("dot", |_| {});
    cluster.add("eve", |_| {});
    cluster.pass(4_000);
    let away = ["ada", "ben"];
    away.into_iter().for_each(|name| cluster.power_off(name));
    cluster.pass(30_000);
    cluster.power_off("laptop");
    cluster.pass(3_000);
    away.into_iter().for_each(|name| cluster.start(name));
    cluster.pass(6_000);
    assert!(says_safe(&mut cluster, "cyd"), "open: known-5");
}
