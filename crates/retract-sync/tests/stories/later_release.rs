//! Disks that a later release has written to, as after a rollback.

use std::collections::BTreeMap;

use retract_store::{Appends, Options, Request, Store, Stored, for_each_document};
use retract_sync::*;

use crate::cluster::{Cluster, Name};

const TRIO: [Name; 3] = ["ada", "ben", "cyd"];

/// A change's first four bits are its format.
fn later_change(doc: DocId) -> Request {
    Request::Append(Appends::of(doc.0, [[0xf0, 1, 2, 3]], 1))
}

/// A snapshot's fifth byte is its format.
fn later_snapshot(doc: DocId) -> Request {
    let bytes = b"RTXT\xff in a format to come".to_vec();
    Request::Snapshot { doc: doc.0, through: 0, bytes, summary: vec![u8::MAX] }
}

/// Restarts the peer with this on its disk, and gives all that it then stores of the document.
fn roll_back(cluster: &mut Cluster, name: Name, doc: DocId, written: Request) -> Option<Stored> {
    cluster.power_off(name);
    let (mut store, _) = Store::open(cluster.peer(name).disk.clone(), Options::default()).unwrap();
    store.submit(written);
    store.settle();
    cluster.start(name);
    stored(cluster, name, doc)
}

fn stored(cluster: &mut Cluster, name: Name, doc: DocId) -> Option<Stored> {
    let mut all = BTreeMap::new();
    for_each_document(&cluster.peer(name).disk, |key, stored| Ok(_ = all.insert(key, stored))).unwrap();
    all.remove(&doc.0)
}

#[test]
fn a_copy_in_a_later_format_is_neither_mended_nor_served_and_holds_nobody_up() {
    for written in [later_change, later_snapshot] {
        let mut cluster = Cluster::of(&TRIO);
        let [doc, other] = ["Pay.", "Wait."].map(|text| cluster.create("ada", text));
        cluster.pass(3_000);
        let before = roll_back(&mut cluster, "ben", doc, written(doc));
        cluster.power_off("ada");
        cluster.start("ada");
        cluster.pass(3_000);
        cluster.append_saved("ada", doc, " Now.");
        cluster.append_saved("ben", other, " Here.");
        cluster.pass(20_000);
        assert_eq!(cluster.read("ben", doc), Err(retract_text::Error::NeedsUpgrade.into()));
        assert_eq!((stored(&mut cluster, "ben", doc), cluster.node("ben").status().damaged), (before, 0));
    }
}

#[test]
fn a_document_that_no_replica_can_read_is_not_denied_or_dropped() {
    let names = ["ada", "ben", "cyd", "dan", "eve"];
    for written in [later_change, later_snapshot] {
        let mut cluster = Cluster::of(&names);
        let doc = cluster.create("ada", "Pay.");
        cluster.pass(10_000);
        let (homes, others): (Vec<Name>, Vec<Name>) =
            names.into_iter().partition(|name| cluster.holders(doc).contains(name));
        // One of the others has a copy too, which it would hand over and drop if it could read it.
        let holders = [&homes[..], &others[..1]].concat();
        let before: Vec<_> = holders.iter().map(|name| roll_back(&mut cluster, name, doc, written(doc))).collect();
        cluster.pass(20_000);
        for (name, before) in holders.into_iter().zip(before) {
            assert_eq!(cluster.read(name, doc), Err(retract_text::Error::NeedsUpgrade.into()));
            assert_eq!(stored(&mut cluster, name, doc), before);
        }
        assert_eq!(cluster.read(others[1], doc), Err(Error::CatchingUp));
    }
}
