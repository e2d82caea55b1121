//! A laptop outlives its cluster, which is founded anew from backups and with another key.

use retract_store::{MemoryDisk, Store};
use retract_sync::*;

use crate::cluster::{Cluster, Name, founded, writer};

const SERVERS: [Name; 3] = ["ada", "ben", "cyd"];

pub fn back_up(cluster: &mut Cluster) -> Vec<u8> {
    let mut backup = Vec::new();
    Node::back_up(&cluster.peer("ada").disk.durable_copy(), &mut backup).unwrap();
    backup
}

pub fn rebuild(cluster: &mut Cluster, backup: &[u8]) {
    cluster.names().into_iter().for_each(|name| cluster.power_off(name));
    SERVERS.into_iter().for_each(|name| cluster.peer(name).disk = MemoryDisk::default());
    cluster.peer("ada").disk = founded(2);
    Node::restore(backup, &mut Store::open(cluster.peer("ada").disk.clone(), Default::default()).unwrap().0).unwrap();
    for name in cluster.names() {
        cluster.peer(name).config.key_mark = [1; 8];
        cluster.start(name);
    }
    cluster.pass(10_000);
}

#[test]
fn a_restriction_behind_a_colleagues_edit_keeps_back_what_came_before_it_until_that_edit_is_believed() {
    for (is_in_backup, slice_bytes) in [(false, 200), (false, 64 << 10), (true, 200), (true, 64 << 10)] {
        let mut cluster = Cluster::tuned(&SERVERS, Tuning { slice_bytes, ..Tuning::default() });
        cluster.add("laptop", |profile| profile.owner = Some("lou".into()));
        cluster.pass(1_000);
        cluster.node("laptop").keep_proof("clerk".into(), "token of clerk".into());
        let empty = back_up(&mut cluster);
        let doc = cluster.create("ada", "Pay.");
        let backup = if is_in_backup { back_up(&mut cluster) } else { empty };
        cluster.written("laptop", Need::Pin { doc, pinned: true }, 1_000).unwrap();
        cluster.pass(1_000);
        (0..10).for_each(|_| _ = cluster.append("ada", doc, "lou", None, " Secret."));
        cluster.append("ada", doc, "kim", None, " Hers.");
        let now = cluster.now();
        let by = cluster.node("ada").sign(now, &writer("lou"), "");
        let only_lou = |it: &mut retract_text::Document| {
            Access::write(it, Access::of(it).change_to(Some(&["lou".to_owned()]), &by).as_ref(), &by, None)
        };
        cluster.node("ada").write(now, doc, only_lou).unwrap();
        cluster.pass(1_000);
        let text = cluster.own_text("laptop", doc);

        rebuild(&mut cluster, &backup);
        assert_eq!(cluster.read("ben", doc).ok().as_deref(), is_in_backup.then_some("Pay."), "{slice_bytes}");
        assert!(!cluster.survey("ben", Query::Status).is_safe());
        cluster.node("laptop").keep_proof("kim".into(), "token of kim".into());
        cluster.pass(10_000);
        assert_eq!(cluster.read("ben", doc).unwrap(), text);
        assert_eq!(cluster.node("ben").summary(doc).unwrap().access, ["lou"]);
        assert!(cluster.survey("ben", Query::Status).is_safe());
    }
}

#[test]
fn homes_that_have_each_restored_a_document_count_it_once() {
    let mut cluster = Cluster::of(&SERVERS);
    (0..40).for_each(|_| _ = cluster.create("ada", "Pay."));
    cluster.pass(1_000);
    let backup = back_up(&mut cluster);
    for name in SERVERS {
        cluster.power_off(name);
        let peer = cluster.peer(name);
        peer.disk = if name == "ada" { founded(2) } else { MemoryDisk::default() };
        Node::restore(&backup[..], &mut Store::open(peer.disk.clone(), Default::default()).unwrap().0).unwrap();
        // So that their receipts are late.
        (peer.files_every_ms, peer.receives_late_ms) = (200, 150);
    }
    SERVERS.into_iter().for_each(|name| cluster.start(name));
    let mut surveys = Vec::new();
    for _ in 0..200 {
        surveys.push(cluster.begin("ada", Need::Survey(Query::Status), 1_500));
        cluster.pass(100);
    }
    cluster.pass(10_000);
    let count = |ticket| {
        let Some(Ok(Outcome::Surveyed(survey))) = cluster.result("ada", ticket) else { panic!("it has no answer") };
        let sum = |figure: fn(&Status) -> u64| survey.statuses.iter().map(figure).sum::<u64>();
        [sum(|it| it.short_of_copies), sum(|it| it.first_home_of)]
    };
    let mut counts = Vec::from_iter(surveys.into_iter().map(count));
    counts.dedup();
    assert_eq!(counts, [[40, 40], [0, 40]]);
}
