//! Every peer is backed up in turn while documents move.

use std::collections::BTreeMap;

use retract_store::{Disk, MemoryDisk, Options, Store};
use retract_sync::*;

use crate::cluster::{Cluster, Name};

const NAMES: [Name; 10] = ["ada", "ben", "cyd", "dot", "eve", "fay", "gus", "hal", "ivy", "jon"];
const DAY_MS: u64 = 86_400_000;

fn filled(names: &[Name]) -> (Cluster, Vec<DocId>) {
    let mut cluster = Cluster::tuned(names, Tuning { grace_ms: 1_000, ..Tuning::default() });
    let docs = Vec::from_iter((0..12).map(|_| cluster.create("ada", "Pay")));
    cluster.pass(5_000);
    (cluster, docs)
}

fn back_up(cluster: &mut Cluster, name: Name, set: &mut Vec<u8>) {
    let copied = retract_store::backup(&cluster.peer(name).disk.durable_copy(), set).unwrap();
    assert_eq!(copied.problems, [""; 0]);
}

fn restored(set: &[u8]) -> BTreeMap<DocId, String> {
    let (disk, mut texts) = (MemoryDisk::default(), BTreeMap::new());
    retract_store::restore(set, &mut Store::open(disk.clone(), Options::default()).unwrap().0).unwrap();
    retract_store::for_each_document(&disk, |doc, it| Ok(_ = texts.insert(DocId(doc), it.rebuild().0.text()))).unwrap();
    texts
}

fn moved_files(cluster: &mut Cluster, name: Name) -> usize {
    cluster.peer(name).disk.list().unwrap().iter().filter(|file| file.starts_with("moved-")).count()
}

#[test]
fn a_set_holds_every_edit_that_was_saved_before_it_while_machines_join_leave_and_restart() {
    for seed in 0..12 {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut joined = random.usize(6..8);
        let (mut cluster, docs) = filled(&NAMES[..joined]);
        for doc in &docs {
            let home = cluster.holders(*doc)[0];
            cluster.append_saved(home, *doc, " now");
        }
        let (mut turns, mut set) = (NAMES[..joined].to_vec(), Vec::new());
        random.shuffle(&mut turns);
        while let Some(name) = turns.pop() {
            back_up(&mut cluster, name, &mut set);
            for &other in turns.iter().filter(|_| turns.len() <= 4) {
                match random.usize(..6) {
                    0 if joined < NAMES.len() => {
                        cluster.add(NAMES[joined], |_| {});
                        joined += 1;
                    }
                    1 => {
                        cluster.power_off(other);
                        cluster.pass(random.u64(..3_000));
                        cluster.start(other);
                    }
                    _ => _ = cluster.drain(name, other),
                }
                cluster.pass(random.u64(..1_500));
            }
        }
        let whole = BTreeMap::from_iter(docs.iter().map(|doc| (*doc, "Pay now".to_owned())));
        assert_eq!(restored(&set), whole, "seed {seed}");
    }
}

#[test]
fn a_copy_goes_only_once_it_is_kept_for_backups() {
    let (mut cluster, _) = filled(&NAMES[..4]);
    let held = cluster.node("dot").status().documents;
    cluster.drain("ada", "dot").unwrap();
    cluster.peer("dot").files_stalled = true;
    cluster.pass(3_000);
    assert_eq!(cluster.node("dot").status().documents, held);
    cluster.peer("dot").files_stalled = false;
    cluster.pass(3_000);
    let kept = Node::back_up(&cluster.peer("dot").disk.durable_copy(), Vec::new()).unwrap().moved;
    assert_eq!((cluster.node("dot").status().documents, kept), (0, held));
    assert!((moved_files(&mut cluster, "dot") as u64) < held / 2, "those that wait share a file");
}

#[test]
fn a_new_document_leaves_no_copy_on_the_way_to_its_homes() {
    let (mut cluster, docs) = filled(&NAMES[..6]);
    assert!(docs.iter().any(|doc| !cluster.holders(*doc).contains(&"ada")));
    assert_eq!(moved_files(&mut cluster, "ada"), 0);
}

#[test]
fn moved_copies_stay_for_seven_days_and_are_gone_after_eight() {
    for (days, stay) in [(7, true), (8, false)] {
        let (mut cluster, _) = filled(&NAMES[..4]);
        cluster.drain("ada", "dot").unwrap();
        cluster.pass(3_000);
        let Time { steady_ms, unix_ms } = cluster.now();
        let later = Time { steady_ms: steady_ms + days * DAY_MS, unix_ms: unix_ms + days * DAY_MS };
        cluster.node("dot").handle_tick(later);
        cluster.pass(10);
        assert_eq!(moved_files(&mut cluster, "dot") > 0, stay);
    }
}
