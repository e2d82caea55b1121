//! The recorded workload and the load generator, on peers that are killed, paused, cut apart and given old or empty
//! disks. `docs/testing.md` describes the same on real machines.

use std::ops::Range;
use std::process::Command;
use std::time::Duration;

use clap::Parser;
use retract_bench::{drill, load, now_us, record};
use retract_check::{Event, Fault, FaultKind, Hazard, Promise, Status, Verdict};
use tokio::time::sleep;

use crate::cluster::{CONVERGENCE, Cluster, binary, succeed};

const CORES: [usize; 5] = [3, 2, 3, 1, 1];
const PEERS: usize = CORES.len();
const CALM: Duration = CONVERGENCE.saturating_add(Duration::from_secs(2));

/// Parses a command line of `retract-bench` that is aimed at this cluster.
pub fn options<T: clap::Args>(cluster: &Cluster, file_flag: &str, rest: &str) -> T {
    #[derive(Parser)]
    struct Line<T: clap::Args> {
        #[command(flatten)]
        options: T,
    }
    let urls = cluster.peers.iter().map(|peer| peer.url.as_str()).collect::<Vec<_>>().join(",");
    let [key, file] = [cluster.key(), cluster.dir.path().join("file")].map(|path| path.display().to_string());
    let start = ["bench", "--url", &urls, "--retract", &binary(), "--key", &key, file_flag, &file];
    Line::parse_from(start.into_iter().chain(rest.split(' '))).options
}

/// Keeps a fault in force for so long. A partition parts the victims from the rest, or if they are all, from each other.
pub async fn inflict(cluster: &mut Cluster, kind: FaultKind, victims: &[usize], time: Duration) -> Vec<Event> {
    inflict_during(cluster, kind, victims, async |_| sleep(time).await).await
}

async fn inflict_during(
    cluster: &mut Cluster,
    kind: FaultKind,
    victims: &[usize],
    meanwhile: impl AsyncFnOnce(&mut Cluster),
) -> Vec<Event> {
    match kind {
        FaultKind::Pause => victims.iter().for_each(|&index| cluster.freeze(index)),
        FaultKind::Partition if victims.len() == PEERS => cluster.cut(true),
        FaultKind::Partition => cluster.split(victims),
        _ => cluster.kill(victims.iter().copied()),
    }
    let from_us = now_us();
    meanwhile(cluster).await;
    let until_us = now_us();
    for &index in victims {
        let dir = &cluster.peers[index].dir;
        if matches!(kind, FaultKind::Replaced | FaultKind::OldDisk) {
            std::fs::remove_dir_all(dir).unwrap();
        }
        if kind == FaultKind::OldDisk {
            std::fs::rename(dir.with_extension("old"), dir).unwrap();
        }
        match kind {
            FaultKind::Pause => cluster.thaw(index),
            FaultKind::Partition => cluster.cut(false),
            _ => cluster.spawn(index),
        }
    }
    let fault = |side: &[usize]| {
        Event::Fault(Fault {
            kind,
            machines: side.iter().map(|index| format!("m{index}")).collect(),
            from_us,
            until_us,
        })
    };
    victims.chunks(if victims.len() == PEERS { 1 } else { PEERS }).map(fault).collect()
}

/// A fault of two seconds. The calm after it gives the checker reads to hold against the heal.
pub async fn suffer(cluster: &mut Cluster, kind: FaultKind, victims: Range<usize>) -> Vec<Event> {
    let events = inflict(cluster, kind, &victims.collect::<Vec<_>>(), Duration::from_secs(2)).await;
    sleep(CALM).await;
    events
}

/// Copies a peer's folder, for it to come back with later.
fn keep_old_disk(cluster: &Cluster, index: usize) {
    let dir = &cluster.peers[index].dir;
    cluster.freeze(index);
    succeed(Command::new("cp").arg("-R").arg(dir).arg(dir.with_extension("old")));
    cluster.thaw(index);
}

/// A peer comes back with an old or empty disk while some that could tell it what it lacks are away.
async fn lose_a_disk_in_a_fault(cluster: &mut Cluster, dice: &mut fastrand::Rng) -> Vec<Event> {
    let mut peers = Vec::from_iter(0..PEERS);
    dice.shuffle(&mut peers);
    let loss = dice.choice([FaultKind::OldDisk, FaultKind::Replaced]).unwrap();
    if loss == FaultKind::OldDisk {
        keep_old_disk(cluster, peers[0]);
    }
    sleep(CALM).await;
    let kind = dice.choice([FaultKind::Kill, FaultKind::Pause, FaultKind::Partition]).unwrap();
    let away = if kind == FaultKind::Partition { &peers[..] } else { &peers[1..=dice.usize(1..=2)] };
    let mut lost = Vec::new();
    let events = inflict_during(cluster, kind, away, async |cluster| {
        lost = inflict(cluster, loss, &peers[..1], Duration::from_secs(2)).await;
        sleep(Duration::from_millis(dice.u64(2_000..7_000))).await;
    });
    let events = events.await;
    sleep(CALM).await;
    [events, lost].concat()
}

/// Records the workload of these flags while `faults` runs, and requires that each of `promises` was exercised and kept.
async fn check_under(
    flags: &str,
    promises: &[Promise],
    faults: impl AsyncFnOnce(&mut Cluster) -> Vec<Event>,
) -> Verdict {
    check_on(Cluster::with_cores(&CORES).await, flags, promises, faults).await
}

pub async fn check_on(
    mut cluster: Cluster,
    flags: &str,
    promises: &[Promise],
    faults: impl AsyncFnOnce(&mut Cluster) -> Vec<Event>,
) -> Verdict {
    let [stop_file, record, fault_list] = ["stop", "file", "faults"].map(|name| cluster.dir.path().join(name));
    let options = options(&cluster, "--out", &format!("{flags} --seconds 86400"));
    let recording = tokio::spawn(record::run(record::Options { stop_file: Some(stop_file.clone()), ..options }));
    sleep(Duration::from_secs(3)).await;
    // Until it writes, it is still getting its tokens and meeting the peers.
    while !recording.is_finished() && !record.metadata().is_ok_and(|file| file.len() > 0) {
        sleep(Duration::from_millis(50)).await;
    }
    let lines = faults(&mut cluster).await.into_iter().map(|fault| serde_json::to_string(&fault).unwrap() + "\n");
    std::fs::write(&fault_list, lines.collect::<String>()).unwrap();
    std::fs::write(stop_file, "").unwrap();
    cluster.dir.disable_cleanup(true);
    println!("the record and the disks are in {}, and stay there if this fails", cluster.dir.path().display());
    recording.await.unwrap().unwrap();

    let verdict = retract_check::check(&record::read(&[record, fault_list]).unwrap());
    println!("{verdict}");
    assert!(verdict.passed() && promises.iter().all(|&promise| verdict.status(promise) == Status::Passed));
    cluster.dir.disable_cleanup(false);
    verdict
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_promise_holds_through_kills_pauses_partitions_and_lost_disks() {
    let verdict = check_under("--documents 3", &Promise::ALL, async |cluster| {
        keep_old_disk(cluster, 1);
        let mut events = suffer(cluster, FaultKind::Partition, 0..PEERS).await;
        events.extend(suffer(cluster, FaultKind::Pause, 0..1).await);
        events.extend(suffer(cluster, FaultKind::OldDisk, 1..2).await);
        events.extend(suffer(cluster, FaultKind::Replaced, 2..3).await);
        events.extend(suffer(cluster, FaultKind::Kill, 0..PEERS).await);
        events
    });
    let verdict = verdict.await;
    assert!(verdict.occurred(Hazard::Race) > 0 && verdict.occurred(Hazard::PartialRun) > 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn prose_stays_right_through_a_split_a_pause_and_a_kill() {
    check_under("--documents 0 --prose 2 --seed 1", &Promise::OF_PROSE, async |cluster| {
        let mut events = Vec::new();
        for (kind, victims) in
            [(FaultKind::Partition, &[0, 1][..]), (FaultKind::Pause, &[2]), (FaultKind::Kill, &[3, 4])]
        {
            events.extend(inflict(cluster, kind, victims, Duration::from_secs(2)).await);
            sleep(Duration::from_secs(2)).await;
        }
        events
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "takes minutes; SEED, FAULTS, DISKS, MIXED and LONG set it up"]
async fn every_promise_holds_through_random_faults() {
    let setting = |name, default| std::env::var(name).map_or(default, |value| value.parse().unwrap());
    let (seed, faults, disks): (u64, _, _) = (setting("SEED", 1), setting("FAULTS", 20), setting("DISKS", 0));
    let promises = [&Promise::ALL[..], &Promise::OF_PROSE, &Promise::OF_CLAIMS].concat();
    let long = if setting("LONG", 0) > 0 { " --long" } else { "" };
    check_under(&format!("--documents 2 --prose 6 --claims --seed {seed}{long}"), &promises, async |cluster| {
        let (mut dice, mut events) = (fastrand::Rng::with_seed(seed), Vec::new());
        for _ in 0..faults {
            let kind = dice.choice([FaultKind::Kill, FaultKind::Pause, FaultKind::Partition]).unwrap();
            let count = dice.choice([1, 1, 1, 2, 2, 2, PEERS]).unwrap();
            let (victims, time) = (dice.choose_multiple(0..PEERS, count), Duration::from_millis(dice.u64(200..6_000)));
            events.extend(inflict(cluster, kind, &victims, time).await);
            // Half of the faults strike peers that are still recovering from the last.
            sleep(if dice.bool() { CALM } else { Duration::from_millis(dice.u64(..1_500)) }).await;
        }
        for kind in (0..disks).flat_map(|_| [FaultKind::OldDisk, FaultKind::Replaced]) {
            let victim = dice.usize(..PEERS);
            if kind == FaultKind::OldDisk {
                keep_old_disk(cluster, victim);
            }
            sleep(CALM).await;
            events.extend(suffer(cluster, kind, victim..victim + 1).await);
        }
        for _ in 0..setting("MIXED", 0) {
            events.extend(lose_a_disk_in_a_fault(cluster, &mut dice).await);
        }
        events
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn live_typing_and_reverts_end_in_the_expected_text_though_every_peer_is_killed() {
    let mut cluster = Cluster::with_cores(&CORES).await;
    load::create(options(&cluster, "--docs", "--count 100 --mean-chars 8000 --replicas 3")).await.unwrap();
    let load = "--rate 300 --authors 30 --run-edits 60 --stay 4 --ramp 1 --seconds 14";
    let loading = tokio::spawn(load::run(options(&cluster, "--docs", load)));
    sleep(Duration::from_secs(7)).await;
    suffer(&mut cluster, FaultKind::Kill, 0..PEERS).await;
    let results = loading.await.unwrap().unwrap();
    assert!(results.text_is_right() && results.reverts() > 0 && results.failures() == 0, "{results}");
}

#[tokio::test(flavor = "multi_thread")]
async fn every_disk_and_then_every_machine_is_replaced_under_load_and_nothing_is_lost() {
    let folder = tempfile::tempdir().unwrap();
    let (dir, retract) = (folder.path().join("drill"), Some(binary().into()));
    let options = drill::Options { dir, retract, documents: 100, chars: 2_000, authors: 4, pause_ms: 20 };
    let tally = drill::run(options).await.unwrap();
    assert!(tally.passed() && tally.failures.is_empty(), "{tally}");
    assert!(tally.saved_edits > 0 && tally.lists.whole > 0 && tally.sweeps.whole > 0, "{tally}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lawyers_correct_streaming_agents_in_real_text_and_every_review_is_right_though_a_peer_is_killed() {
    let mut cluster = Cluster::start(3).await;
    let text = cluster.dir.path().join("contract.md");
    std::fs::write(&text, include_str!("../../../../docs/reverts.md").replace('\'', "’")).unwrap();
    let create = format!("--count 60 --mean-chars 8000 --replicas 3 --age 100 {}", text.display());
    load::create(options(&cluster, "--docs", &create)).await.unwrap();
    let load = "--rate 300 --authors 30 --run-edits 120 --corrections 4 --undo-share 1 --stay 4 --ramp 1 --seconds 14";
    let loading = tokio::spawn(load::run(options(&cluster, "--docs", load)));
    sleep(Duration::from_secs(12)).await;
    inflict(&mut cluster, FaultKind::Kill, &[1], Duration::from_secs(1)).await;
    let results = loading.await.unwrap().unwrap();
    assert!(results.text_is_right() && results.failures() == 0, "{results}");
    assert!(results.reverts() > 0 && results.undos() > 0 && results.report_entries() > 0, "{results}");
}
