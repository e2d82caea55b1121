//! Times commits and a start on a real disk: `cargo run --release -p retract-store --example measure -- [FOLDER]`.

use std::path::Path;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use retract_store::{Appends, DiskFile, Folder, Options, Request, Store};

const COMMITS: usize = 4_000;
const CHANGE_BYTES: usize = 80;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let parent = std::env::args().nth(1).map_or_else(std::env::temp_dir, Into::into);
    let scratch = || tempfile::tempdir_in(&parent);
    for appends in [1, 16, 256] {
        show(&format!("{appends} appends, a plain file that grows"), growing_file(scratch()?.path(), appends)?);
        show(&format!("{appends} appends, the store"), commits(scratch()?.path(), appends, 0)?);
    }
    show("16 appends, the store, beside 2.4 MB snapshots", commits(scratch()?.path(), 16, 2_400_000)?);
    start(scratch()?.path())
}

fn show(what: &str, mut times: Vec<Duration>) {
    times.sort_unstable();
    let [p50, p99] = [50, 99].map(|percent| times[times.len() * percent / 100].as_micros());
    println!("{what:<50} p50 {p50:>6} µs   p99 {p99:>6} µs");
}

fn doc(number: usize) -> [u8; 16] {
    (number as u128).to_be_bytes()
}

fn growing_file(folder: &Path, appends: usize) -> std::io::Result<Vec<Duration>> {
    let file = std::fs::File::create(folder.join("log"))?;
    let bytes = vec![1; appends * (CHANGE_BYTES + 41)];
    let commit = |number| {
        let began = Instant::now();
        file.write((number * bytes.len()) as u64, &bytes).and_then(|()| file.sync()).map(|()| began.elapsed())
    };
    (0..COMMITS).map(commit).collect()
}

/// Runs both workers as a peer does. A snapshot of `snapshot_bytes` is asked for every 50 commits, unless that is 0.
fn commits(folder: &Path, appends: usize, snapshot_bytes: usize) -> Result<Vec<Duration>, retract_store::Error> {
    let disk = Folder::lock(folder)?;
    let (mut store, _) = Store::open(disk.clone(), Options::default())?;
    let ((jobs, queue), (done, finished)) = (mpsc::channel::<retract_store::Job>(), mpsc::channel());
    let worker = std::thread::spawn(move || queue.into_iter().try_for_each(|job| done.send(job.run(&disk))).is_ok());
    let mut times = Vec::new();
    for number in 1..=COMMITS {
        let ticket = number as u64;
        if snapshot_bytes > 0 && number % 50 == 0 {
            let bytes = vec![2; snapshot_bytes];
            store.submit(Request::Snapshot { doc: doc(0), through: ticket - 1, bytes, summary: Vec::new() });
        }
        let began = Instant::now();
        finished.try_iter().for_each(|finished| store.finish(finished));
        for append in 0..appends {
            store.submit(Request::Append(Appends::of(doc(append), [[1; CHANGE_BYTES]], ticket)));
        }
        store.commit();
        times.push(began.elapsed());
        std::iter::from_fn(|| store.poll_job()).for_each(|job| jobs.send(job).expect("the worker runs"));
    }
    drop(jobs);
    assert!(worker.join().is_ok_and(|sent_all| sent_all));
    Ok(times)
}

/// 20,000 documents with snapshots, and a log as long as it gets.
fn start(folder: &Path) -> Result<(), Box<dyn std::error::Error>> {
    let options = Options::default();
    let (mut store, _) = Store::open(Folder::lock(folder)?, options.clone())?;
    for number in 0..20_000 {
        store.submit(Request::Snapshot { doc: doc(number), through: 0, bytes: vec![2; 2_000], summary: vec![3; 150] });
    }
    store.settle();
    let appends = (options.segment_bytes * (options.log_segments - 1)) as usize / (CHANGE_BYTES + 41);
    for number in 0..appends {
        store.submit(Request::Append(Appends::of(doc(number % 200), [[1; CHANGE_BYTES]], 1)));
        if number % 1_000 == 0 {
            store.settle();
        }
    }
    drop(store);
    let began = Instant::now();
    let (_store, found) = Store::open(Folder::lock(folder)?, options)?;
    println!("a start with {} documents and {appends} appends in the log: {:?}", found.docs.len(), began.elapsed());
    Ok(())
}
