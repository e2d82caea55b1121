//! The least that it costs to serve the load: its sockets, logs and replicas, with no documents behind them.
//!
//! Each edit is synced on its origin and another replica, confirmed, and told to every client on all replicas. There are
//! no opens, reverts or cursors. It is a measuring stick, so any failure of a socket or a file ends it.

mod clients;
mod conn;
mod format;
mod io;
mod log;
mod plan;
mod server;

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::atomic::Ordering;
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

use self::conn::Keys;

#[derive(Clone, Debug, clap::Args, Serialize, Deserialize)]
pub struct Options {
    /// Edits a second.
    #[arg(long, default_value_t = 50_000.0)]
    rate: f64,
    /// Seconds to measure.
    #[arg(long, default_value_t = 10)]
    seconds: u64,
    /// As in `load`.
    #[arg(long, default_value_t = 4_300)]
    authors: usize,
    /// One in a hundred is busy.
    #[arg(long, default_value_t = 60_000)]
    documents: usize,
    /// They take the first of the cores that this command may use, and the clients take the rest.
    #[arg(long, default_value_t = 10)]
    servers: usize,
    /// Cores for each server. Each has a thread with its own documents, and they share one log.
    #[arg(long, default_value_t = 1)]
    threads: usize,
    /// Whether the clients' connections are encrypted. Those between servers always are.
    #[arg(long, default_value_t = true, action = clap::ArgAction::Set)]
    tls: bool,
    /// Servers read their sockets only this often. With 0, each packet wakes them.
    #[arg(long, default_value_t = 1_000)]
    tick_us: u64,
    /// The least time between two rounds of notices in one document. `saved` is never held.
    #[arg(long, default_value_t = 8_000)]
    hold_us: u64,
    /// Each replica spins this long for each edit, in place of an engine.
    #[arg(long, default_value_t = 3_000)]
    work_ns: u64,
    /// Where to make a folder for the logs. It should be on the peers' disk.
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    dir: PathBuf,
    /// Be this server. The other options then come on the first line of the input.
    #[arg(long, hide = true)]
    serve: Option<usize>,
}

/// What a server has used and done so far: microseconds of processor, [`server::COUNTS`], and fsyncs.
type Counts = [u64; 4];

pub fn run(options: Options) -> Result<()> {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        std::process::exit(1)
    }));
    if let Some(server) = options.serve {
        serve(server);
    }
    ensure!(options.servers >= 3 && options.threads > 0, "a document needs three servers, with a thread each");
    ensure!(options.rate >= 100.0 && options.seconds > 0 && options.authors > 1, "that is too little load to measure");
    ensure!(allowed_cores().len() > options.servers * options.threads, "the servers would leave the clients no core");
    let folder = tempfile::tempdir_in(&options.dir)?;
    measure(&Options { dir: folder.path().into(), ..options }, folder.path());
    Ok(())
}

fn allowed_cores() -> Vec<usize> {
    let set = sched_getaffinity(None).unwrap();
    (0..CpuSet::MAX_CPU).filter(|&core| set.is_set(core)).collect()
}

fn pin(cores: &[usize]) {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    sched_setaffinity(None, &set).unwrap();
}

fn cpu_us() -> u64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    (time.tv_sec * 1_000_000 + time.tv_nsec / 1_000) as u64
}

/// Reads its options, prints its ports, reads everyone's, answers each further line with its counts, and ends with its input.
fn serve(server: usize) -> ! {
    let mut lines = std::io::stdin().lines().map(|line| line.unwrap());
    let options: &Options = &serde_json::from_str(&lines.next().unwrap()).unwrap();
    let cores = &allowed_cores()[server * options.threads..][..options.threads];
    pin(cores);
    let (documents, keys, log) = (&plan::documents(options), &Keys::read(&options.dir), &log::Log::default());
    let file = log::Log::create_file(&options.dir.join(format!("log-{server}")));
    let listeners: Vec<_> = cores.iter().map(|_| TcpListener::bind("127.0.0.1:0").unwrap()).collect();
    println!("{:?}", listeners.iter().map(|it| it.local_addr().unwrap().port()).collect::<Vec<_>>());
    let ports: &Vec<u16> = &serde_json::from_str(&lines.next().unwrap()).unwrap();
    scope(|scope| {
        scope.spawn(|| log.commit_forever(file));
        for (index, listener) in listeners.into_iter().enumerate() {
            scope.spawn(move || {
                pin(&cores[index..=index]);
                server::Shard { options, documents, keys, log, server, index }.serve(listener, ports);
            });
        }
        for _ in lines {
            let counts = server::COUNTS.iter().chain([&log.durable]).map(|count| count.load(Ordering::Relaxed));
            println!("{:?}", [cpu_us()].into_iter().chain(counts).collect::<Vec<_>>());
        }
        std::process::exit(0)
    })
}

fn tell(child: &mut Child, message: &impl Serialize) {
    writeln!(child.stdin.as_mut().unwrap(), "{}", serde_json::to_string(message).unwrap()).unwrap();
}

fn hear<T: serde::de::DeserializeOwned>(child: &mut Child) -> T {
    let line = BufReader::new(child.stdout.as_mut().unwrap()).lines().next().expect("a server has died");
    serde_json::from_str(&line.unwrap()).unwrap()
}

/// Each server's counts, and the clients' processor time.
fn counts_at(time: Instant, children: &mut [Child]) -> (Vec<Counts>, u64) {
    sleep(time.saturating_duration_since(Instant::now()));
    children.iter_mut().for_each(|child| tell(child, &()));
    (children.iter_mut().map(hear).collect(), cpu_us())
}

fn measure(options: &Options, folder: &Path) {
    let spare = &allowed_cores()[options.servers * options.threads..];
    Keys::create(folder);
    let spawn = |server: usize| {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command
            .args(["floor", &format!("--serve={server}")])
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .unwrap()
    };
    let mut children: Vec<_> = (0..options.servers).map(spawn).collect();
    children.iter_mut().for_each(|child| tell(child, options));
    let ports: Vec<u16> = children.iter_mut().flat_map(hear::<Vec<u16>>).collect();
    children.iter_mut().for_each(|child| tell(child, &ports));
    pin(spare);

    let (documents, keys, start) = (plan::documents(options), Keys::read(folder), clients::Start::new(spare.len() + 1));
    let mut shares = vec![(0.0, Vec::new()); spare.len()];
    for (id, document) in documents.iter().enumerate() {
        let lightest = shares.iter_mut().min_by(|a, b| f64::total_cmp(&a.0, &b.0)).unwrap();
        lightest.0 += document.weight();
        lightest.1.push((id, document));
    }
    let (before, after, mut waits) = scope(|scope| {
        let (ports, keys, start) = (&ports, &keys, &start);
        let generators = shares.iter().zip(spare).map(|((_, share), &core)| {
            scope.spawn(move || {
                pin(&[core]);
                clients::generate(options, share, ports, keys, start)
            })
        });
        let generators: Vec<_> = generators.collect();
        let from = start.wait() + clients::WARM_UP;
        let before = counts_at(from, &mut children);
        let after = counts_at(from + Duration::from_secs(options.seconds), &mut children);
        (before, after, generators.into_iter().flat_map(|it| it.join().unwrap()).collect::<Vec<u32>>())
    });
    children.iter_mut().for_each(|child| assert!(child.wait().unwrap().success()));

    waits.sort_unstable();
    let [p50, p99] = [50, 99].map(|percent| match waits.get(waits.len() * percent / 100) {
        None | Some(&u32::MAX) => "never".to_owned(),
        Some(&us) => format!("{:.1} ms", f64::from(us) / 1e3),
    });
    let grown = |count: usize| before.0.iter().zip(&after.0).map(move |(before, after)| after[count] - before[count]);
    let [us, frames, pushes, fsyncs] = [0, 1, 2, 3].map(|count| grown(count).sum::<u64>() as f64 / waits.len() as f64);
    let percent = |us: u64, cores: usize| us / 10_000 / options.seconds / cores as u64;
    let (busiest, clients) =
        (percent(grown(0).max().unwrap(), options.threads), percent(after.1 - before.1, spare.len()));
    println!(
        "Floor: {frames:.1} writes to clients, {pushes:.2} to servers and {fsyncs:.2} fsyncs an edit; clients {clients}% busy"
    );
    println!("Floor: {us:.0} us an edit, the busiest server {busiest}% busy, p50 {p50}, p99 {p99}");
}
