//! Disks that are full or hang, and a snapshot too large to take.

use retract_store::MemoryDisk;
use retract_sync::*;

use crate::cluster::{Cluster, Name, OFFICE_ROUND_TRIP_MS};

const TRIO: [Name; 3] = ["ada", "ben", "cyd"];

/// Its one document goes to a new disk as a snapshot.
fn with_long_history(tuning: Tuning) -> (Cluster, DocId) {
    let mut cluster = Cluster::tuned(&TRIO, Tuning { transfer_operations: 1, ..tuning });
    let doc = cluster.create("ada", "Pay");
    cluster.append_saved("ada", doc, " now");
    (cluster, doc)
}

#[test]
fn a_disk_that_fails_while_it_stores_a_snapshot_keeps_nobody_waiting() {
    let mut failures = 0;
    for operations in 0..24 {
        let (mut cluster, doc) = with_long_history(Tuning::default());
        cluster.restart_with("cyd", MemoryDisk::default());
        cluster.peer("cyd").disk.fail_after(Some(operations));
        cluster.pass(3_000);
        failures += u32::from(cluster.node("cyd").hindrance() == Some(Hindrance::DiskFailed));
        cluster.power_off("ada");
        cluster.start("ada");
        cluster.pass(1_000);
        let (since, began_ms) = (cluster.node("ada").moment(), cluster.now().steady_ms);
        assert_eq!(cluster.ask("ada", Need::CaughtUp { doc }, 3_000).map(drop), Ok(()), "after {operations}");
        assert_eq!(cluster.node("ada").unheard(doc, since), [], "after {operations}");
        assert!(cluster.now().steady_ms - began_ms < cluster.tuning.patience_ms, "after {operations}");
    }
    assert!(failures > 5);
}

#[test]
fn a_machine_whose_disk_has_failed_can_be_drained() {
    let mut cluster = Cluster::of(&["ada", "ben", "cyd", "dan"]);
    let docs: Vec<DocId> = (0..8).map(|_| cluster.create("ada", "Pay")).collect();
    cluster.pass(3_000);
    let doc = *docs.iter().find(|doc| cluster.holders(**doc).contains(&"dan")).unwrap();
    cluster.read("dan", doc).unwrap();
    cluster.append_saved("dan", doc, " now");
    cluster.peer("dan").disk.fail_after(Some(0));
    cluster.append("dan", doc, "lawyer", None, " please");
    cluster.pass(1_000);
    cluster.drain("ada", "dan").unwrap();
    cluster.pass(10_000);
    assert_eq!((cluster.node("dan").status().documents, cluster.node("ada").members().count()), (0, 3));
    assert_eq!(cluster.read("ben", doc).unwrap(), "Pay now please");
}

/// A holder can tell what it has, whether or not it can take more.
#[test]
fn a_guest_is_in_touch_with_holders_whose_disks_have_failed() {
    for (small_cluster, failed) in [(2, 2), (2, 3), (64, 3)] {
        let tuning = Tuning { small_cluster, ..Tuning::default() };
        let mut cluster = Cluster::tuned(&["ada", "ben", "cyd", "dan", "eve"], tuning);
        let doc = cluster.create("ada", "Pay");
        cluster.pass(10_000);
        let homes = cluster.holders(doc);
        let guest = cluster.names().into_iter().find(|name| !homes.contains(name)).unwrap();
        homes[..failed].iter().for_each(|home| cluster.peer(home).disk.fail_after(Some(0)));
        cluster.read(homes[0], doc).unwrap();
        cluster.append(homes[0], doc, "lawyer", None, " now");
        cluster.pass(1_000);
        assert!(homes[..failed].iter().all(|home| cluster.node(home).hindrance() == Some(Hindrance::DiskFailed)));
        cluster.ask(guest, Need::Open { doc, stale: true }, 3_000).unwrap();
        let now = cluster.now();
        let replicas = cluster.node(guest).replicas(now, doc);
        assert!(replicas.iter().all(|it| it.in_touch), "{small_cluster} {failed}");
    }
}

#[test]
fn a_server_whose_disk_hangs_sends_its_clients_elsewhere_until_it_answers() {
    let mut cluster = Cluster::of(&TRIO);
    let doc = cluster.create("ada", "Pay");
    cluster.peer("ada").disk_stalled = true;
    cluster.append("ada", doc, "lawyer", None, " now");
    cluster.pass(3_000);
    assert_eq!(cluster.node("ada").hindrance(), None);
    cluster.pass(1_900);
    assert_eq!(cluster.node("ada").hindrance(), Some(Hindrance::DiskFailed));
    assert!(!cluster.node("ada").route(doc).local);
    cluster.append_saved("ben", doc, " please");
    cluster.peer("ada").disk_stalled = false;
    cluster.pass(3_000);
    assert_eq!(cluster.node("ada").hindrance(), None);
    assert_eq!(cluster.read("ada", doc).unwrap(), "Pay now please");
    assert!(cluster.survey("ben", Query::Status).is_safe());
}

#[test]
fn a_home_whose_files_hang_is_waited_for_no_longer_than_a_silent_one() {
    let mut cluster = Cluster::tuned(&TRIO, Tuning { idle_ms: 1_000, ..Tuning::default() });
    let [doc, other] = [(); 2].map(|()| cluster.create("ada", "Pay"));
    cluster.pass(5_000);
    // It has to load the document to answer, since it has more.
    cluster.isolate("cyd");
    cluster.append("cyd", doc, "lawyer", None, " later");
    cluster.pass(5_000);
    assert_eq!(cluster.node("cyd").status().loaded, 0);
    cluster.own_text("cyd", other);
    cluster.peer("cyd").disk_stalled = true;
    cluster.append("cyd", other, "lawyer", None, " now");
    cluster.heal();
    cluster.restart_with("ada", MemoryDisk::default());
    cluster.pass(8_000);
    let began_ms = cluster.now().steady_ms;
    assert_eq!(cluster.ask("ada", Need::CaughtUp { doc }, 10_000).map(drop), Ok(()));
    assert!(cluster.now().steady_ms - began_ms < 2 * cluster.tuning.patience_ms);
    assert_eq!(cluster.read("ada", doc).unwrap(), "Pay");
}

#[test]
fn a_history_whose_snapshot_is_too_large_reaches_a_new_disk_as_changes() {
    let (mut cluster, doc) = with_long_history(Tuning { transfer_bytes: 20, ..Tuning::default() });
    cluster.restart_with("cyd", MemoryDisk::default());
    cluster.pass(4_000);
    assert_eq!((cluster.own_text("cyd", doc).as_str(), cluster.node("cyd").counters().transfers), ("Pay now", 0));
}

#[test]
fn a_guest_that_reaches_only_homes_with_full_disks_asks_the_other_servers() {
    let names = ["ada", "ben", "cyd", "dan", "eve"];
    let mut cluster = Cluster::of(&names);
    let doc = cluster.create("ada", "Pay");
    cluster.pass(15_000);
    let homes = cluster.holders(doc);
    let guests = Vec::from_iter(names.into_iter().filter(|name| !homes.contains(name)));
    for home in &homes[1..] {
        cluster.read(home, doc).unwrap();
        cluster.peer(home).disk.set_full(true);
    }
    cluster.read(guests[0], doc).unwrap();
    cluster.append(guests[0], doc, "lawyer", None, &" now".repeat(100_000));
    cluster.pass(1_000);
    assert!(homes[1..].iter().all(|home| cluster.node(home).hindrance() == Some(Hindrance::DiskFailed)));
    cluster.read(guests[1], doc).unwrap();
    // Such as a removal, which only a guest and the third home get.
    cluster.append(guests[0], doc, "lawyer", None, " please");
    cluster.pass(1_000);
    cluster.power_off(homes[0]);
    cluster.power_off(guests[1]);
    cluster.start(guests[1]);
    cluster.pass(3_000);
    assert!(cluster.read(guests[1], doc).unwrap().ends_with(" please"));
}

#[test]
fn a_pull_whose_slices_the_disk_cannot_keep_up_with_is_asked_again_at_once() {
    let mut cluster = Cluster::tuned(&[], Tuning { slice_bytes: 1_000, unsynced_bytes: 2_000, ..Tuning::default() });
    for name in ["ada", "abe", "ben"] {
        cluster.add(name, |profile| profile.office = name[..1].into());
    }
    cluster.pass(2_000);
    let doc = cluster.create("ada", "Pay");
    cluster.pass(1_000);
    cluster.power_off("ben");
    (0..600).for_each(|_| _ = (cluster.append("ada", doc, "lawyer", None, " now"), cluster.pass(2)));
    let text = cluster.read("ada", doc).unwrap();
    cluster.start("ben");
    let counts =
        Vec::from_iter((0..500).map(|_| (cluster.pass(10), cluster.node("ben").counters().changes_received).1));
    assert_eq!(cluster.own_text("ben", doc), text);
    let standstills = Vec::from_iter(counts.chunk_by(|a, b| a == b).map(|same| 10 * same.len() as u64));
    let longest_ms = standstills[1..standstills.len() - 1].iter().max().unwrap();
    assert!(*longest_ms <= 4 * OFFICE_ROUND_TRIP_MS, "{standstills:?}");
}

#[test]
fn a_server_that_has_lost_its_whole_log_says_so_once_however_soon_it_is_restarted() {
    use retract_store::Disk;
    for is_cut_short in [false, true] {
        let (mut cluster, doc) = crate::laptops::office();
        crate::losses::strand(&mut cluster, doc);
        cluster.power_off("ada");
        let disk = cluster.peer("ada").disk.clone();
        let lost = disk.list().unwrap().into_iter().filter(|name| !name.starts_with("blob-"));
        lost.for_each(|name| disk.remove(&name).unwrap());
        cluster.start("ada");
        if is_cut_short {
            cluster.power_off("ada");
            cluster.start("ada");
        }
        let loss = |cluster: &mut Cluster| cluster.node("ben").members().map(|member| member.marks.lost).max();
        crate::losses::assert_waits_for_the_laptop(&mut cluster, doc);
        let announced = loss(&mut cluster);
        cluster.power_off("ada");
        cluster.start("ada");
        cluster.pass(3_000);
        assert!(announced > Some(0) && loss(&mut cluster) == announced);
    }
}
