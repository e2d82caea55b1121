//! Pairs of histories that leave the running machines with the same bytes. They must then do the same in both, so what
//! would be wrong in one cannot be asked of them in the other.

use std::collections::BTreeMap;

use retract_store::{Disk, DiskFile, MemoryDisk};
use retract_sync::*;

use crate::cluster::{Cluster, Name};
use crate::losses::says_safe;

fn files(cluster: &mut Cluster, name: Name) -> BTreeMap<String, Vec<u8>> {
    let disk = cluster.peer(name).disk.durable_copy();
    disk.list().unwrap().into_iter().map(|file| (file.clone(), disk.open(&file).unwrap().read_all().unwrap())).collect()
}

/// So giving that machine up takes `--accept-loss`, even where nothing would be lost.
#[test]
fn a_machine_that_died_in_a_power_cut_looks_like_one_with_the_only_copy_of_a_saved_edit() {
    const FIVE: [Name; 5] = ["ada", "ben", "cyd", "dot", "eve"];
    let play = |has_edit: bool| {
        let mut cluster = Cluster::of(&FIVE);
        let doc = cluster.create("ada", "Pay.");
        cluster.pass(15_000);
        let [dead, partner, ..] = cluster.holders(doc)[..] else { panic!("it has three homes") };
        let rest = Vec::from_iter(FIVE.into_iter().filter(|name| *name != dead));
        let copy = cluster.peer(partner).disk.durable_copy();
        rest.iter().filter(|name| **name != partner).for_each(|name| cluster.power_off(name));
        if has_edit {
            cluster.append_saved(dead, doc, " Mine.");
        }
        [dead, partner].into_iter().for_each(|name| cluster.power_off(name));
        if has_edit {
            cluster.peer(partner).disk = copy;
        }
        let disks = Vec::from_iter(rest.iter().map(|name| files(&mut cluster, name)));
        rest.iter().for_each(|name| cluster.start(name));
        cluster.pass(5_000);
        assert!(matches!(cluster.drain(partner, dead), Err(Error::Refused(_))));
        cluster.start(dead);
        cluster.pass(5_000);
        (disks, cluster.read(partner, doc).unwrap())
    };
    let [(plain_disks, plain_text), (disks, text)] = [false, true].map(play);
    assert!(disks == plain_disks);
    assert_eq!([plain_text, text], ["Pay.", "Pay. Mine."]);
}

/// One replaced disk must end in Safe, which would be false if Ada had saved anything with Cyd. So a newcomer saves
/// nothing while Ada alone may know of it.
#[test]
fn a_newcomer_that_only_a_lost_disk_knew_of_looks_like_none() {
    let play = |has_newcomer: bool| {
        let mut cluster = Cluster::tuned(&["ada", "ben"], Tuning { grace_ms: 10_000, ..Tuning::default() });
        cluster.create("ada", "Pay.");
        cluster.power_off("ben");
        if has_newcomer {
            cluster.add("cyd", |_| {});
        }
        cluster.pass(25_000);
        cluster.names().into_iter().for_each(|name| cluster.power_off(name));
        cluster.peer("ada").disk = MemoryDisk::default();
        let disks = ["ada", "ben"].map(|name| files(&mut cluster, name));
        ["ada", "ben"].into_iter().for_each(|name| cluster.start(name));
        cluster.add("dot", |_| {});
        cluster.pass(8_000);
        assert!(says_safe(&mut cluster, "ben"));
        disks
    };
    assert!(play(false) == play(true));
}
