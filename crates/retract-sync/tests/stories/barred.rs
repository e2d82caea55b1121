//! Taking a laptop's owner off a document drops no edit that was saved before, and leaves no wait without ground.

use retract_store::MemoryDisk;
use retract_sync::*;

use crate::cluster::{Cluster, Name};
use crate::laptops::{office, restrict};
use crate::losses::{says_safe, strand};

const SERVERS: [Name; 3] = ["ada", "ben", "cyd"];

fn lose_disk(cluster: &mut Cluster, name: Name) {
    cluster.peer(name).config.join = SERVERS.map(String::from).into();
    cluster.restart_with(name, MemoryDisk::default());
}

fn remove_lou_at_ben(cluster: &mut Cluster, doc: DocId) {
    cluster.read("ben", doc).unwrap();
    let (now, clerk) = (cluster.now(), crate::cluster::writer("clerk"));
    let (signature, access) = (cluster.node("ben").sign(now, &clerk, ""), [(attribute::ACCESS, "max")]);
    cluster.node("ben").write(now, doc, |document| document.set_attributes(&access, &signature, None)).unwrap();
    cluster.pass(10_000);
}

#[test]
fn a_saved_edit_that_is_left_on_a_removed_owners_laptop_is_awaited_until_it_is_let_in_or_given_up() {
    for (is_removed_first, is_let_in) in [(false, true), (true, true), (false, false), (true, false)] {
        let (mut cluster, doc) = office();
        strand(&mut cluster, doc);
        if is_removed_first {
            remove_lou_at_ben(&mut cluster, doc);
        }
        lose_disk(&mut cluster, "ada");
        cluster.heal();
        cluster.pass(6_000);
        if !is_removed_first {
            remove_lou_at_ben(&mut cluster, doc);
        }
        let (laptop, now) = (cluster.id("laptop"), cluster.now());
        assert!(cluster.node("ben").replicas(now, doc).iter().any(|it| it.peer == laptop && !it.in_touch));
        for starting in [&[][..], &["laptop"], &SERVERS] {
            starting.iter().for_each(|name| (cluster.power_off(name), cluster.start(name)).1);
            cluster.pass(10_000);
            assert!(!says_safe(&mut cluster, "ben"), "{is_removed_first} {starting:?}");
            assert!(matches!(cluster.drain("ben", "laptop"), Err(Error::Refused(_))));
        }
        assert_eq!(cluster.read("ada", doc).unwrap(), "Pay.");
        if is_let_in {
            restrict(&mut cluster, doc, "lou");
        } else {
            cluster.order_drain("ben", "laptop", true).unwrap();
        }
        cluster.pass(4_000);
        assert!(says_safe(&mut cluster, "ben"));
        assert_eq!(cluster.read("ben", doc).unwrap(), if is_let_in { "Pay. Mine." } else { "Pay." });
    }
}

#[test]
fn a_laptop_with_nothing_that_the_servers_lack_is_excused_although_the_loss_came_first() {
    let (mut cluster, doc) = office();
    cluster.power_off("laptop");
    lose_disk(&mut cluster, "ada");
    cluster.pass(6_000);
    remove_lou_at_ben(&mut cluster, doc);
    assert!(!says_safe(&mut cluster, "ben"));
    cluster.start("laptop");
    cluster.pass(4_000);
    assert!(says_safe(&mut cluster, "ben"));
}

#[test]
fn its_unsaved_edits_neither_hold_it_up_nor_hide_a_saved_one() {
    for (is_stranded, is_restarted) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut cluster, doc) = office();
        if is_stranded {
            ["ben", "cyd"]
                .into_iter()
                .for_each(|far| ["laptop", "ada"].into_iter().for_each(|near| cluster.cut(near, far)));
        }
        let saved = cluster.append("laptop", doc, "lou", None, " Mine.");
        cluster.pass(1);
        cluster.append("laptop", doc, "lou", None, " And.");
        assert!(cluster.is_saved("laptop", doc, saved));
        cluster.isolate("laptop");
        cluster.append("laptop", doc, "lou", None, " Offline.");
        cluster.power_off("ada");
        lose_disk(&mut cluster, "ada");
        ["ben", "cyd"].into_iter().for_each(|far| cluster.mend("ada", far));
        cluster.pass(6_000);
        remove_lou_at_ben(&mut cluster, doc);
        if is_restarted {
            let now = cluster.now();
            cluster.node("laptop").prepare_to_stop(now);
            cluster.pass(10);
            cluster.power_off("laptop");
            cluster.start("laptop");
        }
        cluster.heal();
        cluster.pass(6_000);
        assert_eq!(says_safe(&mut cluster, "ben"), !is_stranded, "{is_stranded} {is_restarted}");
        assert!(!cluster.read("ben", doc).unwrap().contains("Offline"));
    }
}

#[test]
fn edits_that_a_removed_owner_has_made_since_hold_up_no_later_loss() {
    let (mut cluster, doc) = office();
    remove_lou_at_ben(&mut cluster, doc);
    let change = cluster.append("laptop", doc, "lou", None, " Late.");
    assert!(!cluster.is_saved("laptop", doc, change));
    SERVERS.into_iter().for_each(|name| cluster.power_off(name));
    SERVERS.into_iter().for_each(|name| cluster.start(name));
    cluster.pass(4_000);
    assert!(says_safe(&mut cluster, "ben"));
    for name in SERVERS {
        lose_disk(&mut cluster, name);
        cluster.pass(12_000);
        assert!(says_safe(&mut cluster, "ben"), "{name}");
    }
    assert_eq!(cluster.read("ada", doc).unwrap(), "Pay.");
}

#[test]
fn a_removed_owners_laptop_that_stays_off_is_not_awaited_after_a_later_loss() {
    let (mut cluster, doc) = office();
    cluster.power_off("laptop");
    remove_lou_at_ben(&mut cluster, doc);
    for name in SERVERS {
        lose_disk(&mut cluster, name);
        cluster.pass(6_000);
        assert!(says_safe(&mut cluster, "ben"), "{name}");
    }
}

#[test]
fn nor_do_they_hold_up_a_restart_that_comes_before_the_release_if_the_laptop_crashes() {
    let (mut cluster, doc) = office();
    cluster.isolate("laptop");
    let change = cluster.append("laptop", doc, "lou", None, " Late.");
    assert!(!cluster.is_saved("laptop", doc, change));
    cluster.power_off("laptop");
    SERVERS.into_iter().for_each(|name| cluster.power_off(name));
    cluster.heal();
    SERVERS.into_iter().for_each(|name| cluster.start(name));
    cluster.pass(4_000);
    remove_lou_at_ben(&mut cluster, doc);
    assert!(!says_safe(&mut cluster, "ben"), "the restart has not had the laptop awaited");
    cluster.start("laptop");
    cluster.pass(4_000);
    assert!(says_safe(&mut cluster, "ben"));
}

#[test]
fn nor_a_lost_disk_if_it_crashes_only_after_they_were_answered_as_unsaved() {
    let (mut cluster, doc) = office();
    cluster.isolate("laptop");
    let change = cluster.append("laptop", doc, "lou", None, " Late.");
    assert!(!cluster.is_saved("laptop", doc, change));
    cluster.pass(1_000);
    cluster.power_off("laptop");
    lose_disk(&mut cluster, "ada");
    cluster.heal();
    cluster.pass(6_000);
    remove_lou_at_ben(&mut cluster, doc);
    cluster.start("laptop");
    cluster.pass(4_000);
    assert!(says_safe(&mut cluster, "ben"));
}

#[test]
fn a_saved_edit_on_a_removed_owners_crashed_laptop_is_awaited_if_a_disk_is_put_back_unnoticed() {
    let (mut cluster, doc) = office();
    let old = cluster.peer("ada").disk.durable_copy();
    strand(&mut cluster, doc);
    cluster.restart_with("ada", old);
    cluster.heal();
    cluster.pass(6_000);
    remove_lou_at_ben(&mut cluster, doc);
    cluster.start("laptop");
    cluster.pass(10_000);
    assert!(!says_safe(&mut cluster, "ben"));
}
