//! Damage that takes a saved change always raises an alarm, and one that takes only unsaved work raises none.

use fastrand::Rng;
use retract_store::{Disk, MemoryDisk};
use retract_sync::*;

use crate::cluster::{Cluster, Name};
use crate::damage::{is_safe, restore, spoil, wipe_from};
use crate::laptops::office;
use crate::losses::strand;

/// Ada's stopped folder loses " first", and perhaps its roster.
fn damage_ada(cluster: &mut Cluster, dice: &mut Rng) {
    if dice.bool() {
        wipe_from(cluster, "ada", "first")
    } else {
        spoil(cluster, "ada", "first")
    }
    if dice.u8(..4) == 0 {
        cluster.peer("ada").disk.remove("blob-roster").unwrap();
    }
}

/// Ada comes back, through cuts and crashes.
fn bring_ada_back(cluster: &mut Cluster, dice: &mut Rng) {
    cluster.start("ada");
    for _ in 0..dice.usize(..4) {
        cluster.heal();
        dice.choice(cluster.names()).into_iter().for_each(|name| cluster.isolate(name));
        cluster.pass(dice.choice([5, 300, 1_600, 2_100, 9_000]).unwrap());
        if dice.bool() {
            cluster.power_off("ada");
            cluster.start("ada");
        }
    }
    cluster.heal();
    cluster.pass(12_000);
}

#[test]
fn however_the_damaged_server_returns_it_raises_an_alarm_just_for_a_saved_edit() {
    let mut verdicts = [0, 0];
    for seed in 0..60 {
        let (dice, tuning) = (&mut Rng::with_seed(seed), Tuning { grace_ms: 6_000, ..Tuning::default() });
        let mut cluster = Cluster::tuned(&["ada", "ben", "cyd"], tuning);
        cluster.peer("ben").config.join = vec!["cyd".into()];
        let doc = cluster.create("ada", &"Pay".repeat(50));
        if dice.bool() {
            // What Ben may have forgotten here is made up for long before the damage.
            let disk = if dice.bool() { cluster.peer("ben").disk.durable_copy() } else { MemoryDisk::default() };
            cluster.restart_with("ben", disk);
        }
        cluster.pass(4_000);
        let (is_saved, old) = (dice.bool(), cluster.peer("ben").disk.durable_copy());
        cluster.isolate(if is_saved { "cyd" } else { "ada" });
        let first = cluster.append("ada", doc, "amy", None, " first");
        assert_eq!(cluster.is_saved("ada", doc, first), is_saved);
        dice.bool().then(|| cluster.append("ada", doc, "amy", None, " second"));
        cluster.pass(dice.choice([50, 3_000]).unwrap());
        cluster.power_off("ada");
        damage_ada(&mut cluster, dice);
        if is_saved {
            cluster.restart_with("ben", if dice.bool() { old } else { MemoryDisk::default() });
        }
        cluster.heal();
        if dice.u8(..3) == 0 {
            replace_ben(&mut cluster);
        }
        bring_ada_back(&mut cluster, dice);
        assert!(!cluster.read("cyd", doc).unwrap().contains("first"), "seed {seed}");
        let alarms = ["ada", "cyd"].map(|name| cluster.node(name).has_lost_changes(doc));
        assert_eq!((alarms, is_safe(&mut cluster)), ([is_saved; 2], !is_saved), "seed {seed}");
        verdicts[usize::from(is_saved)] += 1;
    }
    assert!(verdicts.iter().all(|count| *count >= 20), "{verdicts:?}");
}

fn replace_ben(cluster: &mut Cluster) {
    for new in ["dan", "eve"] {
        cluster.add(new, |_| {});
        cluster.peer(new).config.join = vec!["cyd".into()];
        cluster.restart_with(new, MemoryDisk::default());
    }
    cluster.pass(3_000);
    _ = cluster.drain("cyd", "ben");
    cluster.pass(12_000);
}

#[test]
fn so_it_does_for_one_that_only_a_restore_had_brought() {
    for is_handed_on in [false, true] {
        let (mut cluster, mut backup) = (Cluster::of(&["ada", "ben", "cyd"]), Vec::new());
        let mut earlier = Cluster::of(&["old1", "old2"]);
        let restored = earlier.create("old1", "Pay");
        retract_store::backup(&earlier.peer("old1").disk, &mut backup).unwrap();
        let doc = cluster.create("ada", &"Pay".repeat(50));
        cluster.pass(3_000);
        if !is_handed_on {
            cluster.isolate("ada");
        }
        restore(&mut cluster, "ada", &backup);
        cluster.pass(10_000);
        cluster.isolate("ada");
        cluster.append("ada", doc, "amy", None, " first");
        cluster.pass(50);
        cluster.power_off("ada");
        spoil(&mut cluster, "ada", "first");
        let disk = cluster.peer("ada").disk.clone();
        disk.list().unwrap().iter().filter(|file| file.starts_with("doc-")).for_each(|file| disk.remove(file).unwrap());
        cluster.heal();
        cluster.start("ada");
        cluster.pass(12_000);
        assert_eq!([cluster.node("ada").has_lost_changes(restored), !is_safe(&mut cluster)], [!is_handed_on; 2]);
    }
}

#[test]
fn and_for_one_that_it_saved_with_a_laptop_unless_that_brings_it_back() {
    const SERVERS: [Name; 3] = ["ada", "ben", "cyd"];
    for disk in ["same", "old", "empty"] {
        let (mut cluster, doc) = office();
        let old = cluster.peer("laptop").disk.durable_copy();
        strand(&mut cluster, doc);
        cluster.power_off("ada");
        spoil(&mut cluster, "ada", "Mine");
        cluster.heal();
        cluster.start("ada");
        cluster.pass(12_000);
        assert!(!is_safe(&mut cluster));
        match disk {
            "same" => cluster.start("laptop"),
            "old" => cluster.restart_with("laptop", old),
            _ => cluster.restart_with("laptop", MemoryDisk::default()),
        }
        cluster.pass(12_000);
        assert_eq!(SERVERS.map(|name| cluster.node(name).has_lost_changes(doc)), [disk != "same"; 3], "{disk}");
        assert_eq!(cluster.read("ben", doc).unwrap().contains("Mine"), disk == "same");
    }
}
