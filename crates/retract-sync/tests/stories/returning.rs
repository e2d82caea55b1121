//! Peers that come back, or begin again, while the others know more.

use retract_store::MemoryDisk;
use retract_sync::*;

use crate::cluster::{Cluster, Name};

const TRIO: [Name; 3] = ["ada", "ben", "cyd"];

fn is_all_in_touch(cluster: &mut Cluster, name: Name, doc: DocId) -> bool {
    let now = cluster.now();
    cluster.node(name).replicas(now, doc).iter().all(|replica| replica.in_touch)
}

#[test]
fn a_peer_that_was_cut_off_opens_nothing_old_once_it_is_back_and_holds_up_no_other() {
    let mut cluster = Cluster::in_offices(&["a1", "a2", "b1"]);
    let doc = cluster.create("a1", "Old.");
    cluster.pass(1_000);
    cluster.isolate("b1");
    cluster.pass(4_000);
    cluster.append_saved("a1", doc, " New.");
    assert_eq!(cluster.read("b1", doc).unwrap(), "Old.");
    cluster.heal();
    while cluster.node("b1").is_cut_off() {
        cluster.pass(1);
        assert!(cluster.node("a1").is_open(doc));
    }
    assert!(!cluster.node("b1").is_open(doc));
    assert_eq!(cluster.read("b1", doc).unwrap(), "Old. New.");
    assert!(cluster.node("b1").is_open(doc));
}

#[derive(Clone, Copy, Debug)]
enum Absence {
    Stopped,
    Paused,
    CutOff,
    HungDisk,
    FullDisk,
    UnwritableDisk,
}

impl Absence {
    fn set(self, cluster: &mut Cluster, name: Name, is_away: bool) {
        match self {
            Self::Stopped if is_away => cluster.power_off(name),
            Self::Stopped => cluster.start(name),
            Self::Paused | Self::CutOff => {
                cluster.peer(name).is_paused = is_away && matches!(self, Self::Paused);
                if is_away { cluster.isolate(name) } else { cluster.heal() }
            }
            Self::HungDisk => cluster.peer(name).disk_stalled = is_away,
            Self::FullDisk => cluster.peer(name).disk.set_full(is_away),
            Self::UnwritableDisk => cluster.peer(name).disk.fail_after(is_away.then_some(0)),
        }
        // After a failed write, only a restart helps.
        if !is_away && matches!(self, Self::FullDisk | Self::UnwritableDisk) {
            cluster.power_off(name);
            cluster.start(name);
        }
    }
}

#[test]
fn however_a_server_comes_back_it_opens_nothing_without_the_removal_and_the_edit_that_it_missed() {
    use Absence::*;
    for absence in [Stopped, Paused, CutOff, HungDisk, FullDisk, UnwritableDisk] {
        // A failing disk drops what is pushed from its first moment on. A silent link takes a while to count as lost.
        let lasting: &[u64] = if matches!(absence, Paused | CutOff) { &[5_000] } else { &[10, 5_000] };
        for &lasts_ms in lasting {
            let mut cluster = Cluster::of(&TRIO);
            let [doc, other] = [(); 2].map(|()| cluster.create("ada", "Pay in 30 days."));
            cluster.pass(3_000);
            [doc, other].into_iter().for_each(|doc| _ = cluster.read("cyd", doc).unwrap());
            absence.set(&mut cluster, "cyd", true);
            let has_failing_disk = matches!(absence, HungDisk | FullDisk | UnwritableDisk);
            if has_failing_disk {
                cluster.append("cyd", other, "lawyer", None, &" More.".repeat(100_000));
                cluster.pass(5_000);
                assert_eq!(cluster.node("cyd").hindrance(), Some(Hindrance::DiskFailed), "{absence:?}");
            }
            crate::laptops::restrict(&mut cluster, doc, "amy");
            cluster.append_saved("ada", doc, " Or in 90.");
            cluster.pass(lasts_ms);

            absence.set(&mut cluster, "cyd", false);
            let told = format!("{absence:?} for {lasts_ms} ms");
            let is_back = |_| {
                cluster.pass(1);
                !cluster.node("cyd").is_cut_off() && cluster.node("cyd").hindrance() != Some(Hindrance::DiskFailed)
            };
            assert!((0..10_000).any(is_back), "{told}");
            assert_eq!(cluster.read("cyd", doc).unwrap(), "Pay in 30 days. Or in 90.", "{told}");
            assert_eq!(cluster.node("cyd").summary(doc).unwrap().access, ["amy"], "{told}");
        }
    }
}

#[test]
fn the_side_with_more_revocations_waits_for_the_others_too() {
    let (near, far) = (["a1", "a2"], ["b1", "b2"]);
    let mut cluster = Cluster::in_offices(&["a1", "a2", "b1", "b2"]);
    near.into_iter().for_each(|one| far.into_iter().for_each(|other| cluster.cut(one, other)));
    cluster.pass(4_000);
    let now = cluster.now();
    ["one", "two", "three"].into_iter().for_each(|name| cluster.node("a1").revoke(now, name).unwrap());
    cluster.node("b1").revoke(now, "eve").unwrap();
    cluster.pass(1_000);
    cluster.heal();
    let mut let_in_ms = 0;
    while !cluster.node("a1").is_revoked("eve") {
        let (now, node) = (cluster.now(), cluster.node("a1"));
        let_in_ms += u64::from(node.status().links > 1 && node.is_briefed(now));
        cluster.pass(1);
    }
    // Nothing has come from the other side until then.
    assert!(let_in_ms <= crate::cluster::OFFICE_ROUND_TRIP_MS / 2 + 1, "{let_in_ms}");
}

#[test]
fn peers_that_have_met_only_each_other_are_not_in_touch_with_the_cluster() {
    let mut cluster = Cluster::of(&TRIO);
    let doc = cluster.create("ada", "Old.");
    cluster.pass(1_000);
    let backups = ["ben", "cyd"].map(|name| (name, cluster.peer(name).disk.durable_copy()));
    cluster.append_saved("ada", doc, " New.");
    cluster.isolate("ada");
    ["ben", "cyd"].into_iter().for_each(|name| cluster.power_off(name));
    for (name, disk) in backups {
        cluster.peer(name).config.join = TRIO.map(String::from).into();
        cluster.restart_with(name, restored_from(disk));
    }
    cluster.pass(5_000);
    assert_eq!(cluster.own_text("ben", doc), "Old.");
    assert!(!is_all_in_touch(&mut cluster, "ben", doc));
    cluster.heal();
    cluster.pass(5_000);
    assert!(cluster.read("ben", doc).unwrap() == "Old. New." && is_all_in_touch(&mut cluster, "ben", doc));
}

/// As `restore` leaves a folder.
fn restored_from(disk: MemoryDisk) -> MemoryDisk {
    let (mut backup, restored) = (Vec::new(), MemoryDisk::default());
    retract_store::backup(&disk, &mut backup).unwrap();
    let (mut store, _) = retract_store::Store::open(restored.clone(), Default::default()).unwrap();
    retract_store::restore(&backup[..], &mut store).unwrap();
    restored
}

#[test]
fn lists_do_not_go_by_the_access_that_an_earlier_release_worked_out() {
    let mut cluster = Cluster::of(&TRIO);
    let doc = cluster.create("ada", "Pay.");
    crate::laptops::restrict(&mut cluster, doc, "amy");
    cluster.pass(10_000);
    for name in TRIO {
        let mut summary = cluster.node(name).summary(doc).unwrap().clone();
        summary.access = vec!["zed".into()];
        cluster.power_off(name);
        // The format, the summary, no unsaved changes and no open runs.
        let summary = postcard::to_extend(&(summary, 0u64, false), vec![2]).unwrap();
        let (mut store, _) = retract_store::Store::open(cluster.peer(name).disk.clone(), Default::default()).unwrap();
        store.submit(retract_store::Request::Summarize { doc: doc.0, summary });
        store.settle();
    }
    for loads in [1, 0] {
        TRIO.into_iter().for_each(|name| cluster.start(name));
        cluster.pass(10_000);
        let listed = ["amy", "zed"].map(|reader| {
            let filter = Filter { reader: Some(reader.into()), limit: 10, ..Filter::default() };
            cluster.survey("ada", Query::Documents(filter)).documents.len()
        });
        assert_eq!((listed, cluster.node("ada").counters().loads), ([1, 0], loads));
        TRIO.into_iter().for_each(|name| cluster.power_off(name));
    }
}

#[test]
fn a_guest_that_starts_takes_neither_another_guest_nor_a_failed_disk_for_a_witness() {
    for (small_cluster, readers) in [(2, 1), (64, 1), (2, 2), (64, 2)] {
        let names = ["ada", "ben", "cyd", "dan", "eve"];
        let mut cluster = Cluster::tuned(&names, Tuning { small_cluster, ..Tuning::default() });
        let doc = cluster.create("ada", "Old.");
        cluster.pass(5_000);
        let (homes, guests): (Vec<Name>, Vec<_>) = names.into_iter().partition(|it| cluster.holders(doc).contains(it));
        cluster.peer(homes[2]).disk.fail_after(Some(0));
        cluster.append_saved(homes[0], doc, " Seen.");
        cluster.pass(100);
        assert!(cluster.node(homes[2]).status().disk_failure.is_some());
        guests[..readers].iter().for_each(|name| _ = cluster.read(name, doc).unwrap());

        let (now, removal) = (cluster.now(), [(attribute::ACCESS, "clerk")]);
        let by = cluster.node(homes[0]).sign(now, &crate::cluster::writer("clerk"), "");
        let removal = cluster.node(homes[0]).write(now, doc, |it| it.set_attributes(&removal, &by, None)).unwrap();
        assert!(cluster.is_saved(homes[0], doc, removal));
        [homes[0], homes[1], guests[0]].into_iter().for_each(|name| cluster.power_off(name));
        cluster.start(guests[0]);
        cluster.pass(1_000);
        assert_eq!(cluster.read(guests[0], doc), Err(Error::CatchingUp), "{small_cluster} {readers}");
        assert_eq!(cluster.own_text(guests[0], doc), "Old. Seen.");

        cluster.start(homes[0]);
        cluster.pass(2_000);
        cluster.read(guests[0], doc).unwrap();
        assert_eq!(cluster.node(guests[0]).summary(doc).unwrap().access, ["clerk"]);
    }
}
