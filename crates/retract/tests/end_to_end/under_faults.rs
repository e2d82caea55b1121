//! The recorded workload and the load generator, on peers that are killed, paused, cut apart and given old or empty
//! disks. `docs/fault-testing.md` describes the same on real machines.

use std::ops::Range;
use std::process::Command;
use std::time::Duration;

use clap::Parser;
use retract_bench::{load, now_us, record};
use retract_check::{Event, Fault, FaultKind, Hazard, Promise, Status};
use tokio::time::sleep;

use crate::cluster::{CONVERGENCE, Cluster, succeed};

const PEERS: usize = 5;

/// Parses a command line of `retract-bench` that is aimed at this cluster.
fn options<T: clap::Args>(cluster: &Cluster, file_flag: &str, rest: &str) -> T {
    #[derive(Parser)]
    struct Line<T: clap::Args> {
        #[command(flatten)]
        options: T,
    }
    let urls = cluster.peers.iter().map(|peer| peer.url.as_str()).collect::<Vec<_>>().join(",");
    let [key, file] = [cluster.key(), cluster.dir.path().join("file")].map(|path| path.display().to_string());
    let start = ["bench", "--url", &urls, "--retract", env!("CARGO_BIN_EXE_retract"), "--key", &key, file_flag, &file];
    Line::parse_from(start.into_iter().chain(rest.split(' '))).options
}

/// Keeps a fault in force for two seconds. The calm after it gives the checker reads to hold against the heal.
async fn suffer(cluster: &mut Cluster, kind: FaultKind, victims: Range<usize>) -> Vec<Event> {
    match kind {
        FaultKind::Pause => victims.clone().for_each(|index| cluster.freeze(index)),
        FaultKind::Partition => cluster.cut(true),
        _ => cluster.kill(victims.clone()),
    }
    let from_us = now_us();
    sleep(Duration::from_secs(2)).await;
    let until_us = now_us();
    for index in victims.clone() {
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
    sleep(CONVERGENCE + Duration::from_secs(2)).await;
    victims.map(|index| Event::Fault(Fault { kind, machines: vec![format!("m{index}")], from_us, until_us })).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_promise_holds_through_kills_pauses_partitions_and_lost_disks() {
    let mut cluster = Cluster::start(PEERS).await;
    let (stop_file, old) = (cluster.dir.path().join("stop"), cluster.peers[1].dir.clone());
    let options = options(&cluster, "--out", "--documents 3 --seconds 600");
    let recording = tokio::spawn(record::run(record::Options { stop_file: Some(stop_file.clone()), ..options }));
    sleep(Duration::from_secs(3)).await;
    cluster.freeze(1);
    succeed(Command::new("cp").arg("-R").arg(&old).arg(old.with_extension("old")));
    cluster.thaw(1);

    let mut events = suffer(&mut cluster, FaultKind::Partition, 0..PEERS).await;
    events.extend(suffer(&mut cluster, FaultKind::Pause, 0..1).await);
    events.extend(suffer(&mut cluster, FaultKind::OldDisk, 1..2).await);
    events.extend(suffer(&mut cluster, FaultKind::Replaced, 2..3).await);
    events.extend(suffer(&mut cluster, FaultKind::Kill, 0..PEERS).await);
    std::fs::write(stop_file, "").unwrap();
    recording.await.unwrap().unwrap();

    events.extend(record::read(&[cluster.dir.path().join("file")]).unwrap());
    let verdict = retract_check::check(&events);
    println!("{verdict}");
    let passed = verdict.passed() && Promise::ALL.iter().all(|&promise| verdict.status(promise) == Status::Passed);
    cluster.dir.disable_cleanup(!passed);
    assert!(passed, "the record and the disks are in {}", cluster.dir.path().display());
    assert!(verdict.occurred(Hazard::Race) > 0 && verdict.occurred(Hazard::PartialRun) > 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn live_typing_and_reverts_end_in_the_expected_text_though_every_peer_is_killed() {
    let mut cluster = Cluster::start(PEERS).await;
    load::create(options(&cluster, "--docs", "--count 100 --mean-chars 8000 --replicas 3")).await.unwrap();
    let load = "--rate 300 --authors 30 --run-edits 60 --stay 4 --ramp 1 --seconds 14";
    let loading = tokio::spawn(load::run(options(&cluster, "--docs", load)));
    sleep(Duration::from_secs(7)).await;
    suffer(&mut cluster, FaultKind::Kill, 0..PEERS).await;
    let results = loading.await.unwrap().unwrap();
    assert!(results.text_is_right() && results.reverts() > 0 && results.failures() == 0, "{results}");
}
