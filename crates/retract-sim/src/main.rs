//! Runs many seeds, or replays one.

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

use clap::Parser;

/// The system's takes a sixth of a seed's time.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
#[command(about = "Runs Retract clusters on a simulated clock, network and disk")]
enum Command {
    /// Plays a range of seeds, and prints those that fail and what the rest exercised.
    Seeds {
        #[arg(long, default_value_t = 0)]
        from: u64,
        #[arg(long, default_value_t = 1000)]
        count: u64,
        /// By default, one for each core.
        #[arg(long)]
        threads: Option<usize>,
        /// Stop once this many seeds have failed.
        #[arg(long, default_value_t = 20)]
        max_failures: u64,
    },
    /// Plays one seed, and prints all that happens.
    Replay { seed: u64 },
    /// Forms clusters with the usual settings and five peers to a machine, and measures what an idle peer costs.
    Scale {
        #[arg(default_values_t = [10, 50, 200])]
        machines: Vec<usize>,
    },
}

#[derive(Default)]
struct Totals {
    passed: u64,
    failed: u64,
    counts: BTreeMap<&'static str, u64>,
}

fn main() -> ExitCode {
    let passed = match Command::parse() {
        Command::Seeds { from, count, threads, max_failures } => {
            let threads = threads.unwrap_or_else(|| std::thread::available_parallelism().map_or(1, usize::from));
            let totals = play_seeds(from..from.saturating_add(count), threads, max_failures);
            totals.counts.iter().for_each(|(what, count)| println!("{count:>12} {what}"));
            println!("{} seeds passed, {} failed", totals.passed, totals.failed);
            totals.failed == 0
        }
        Command::Replay { seed } => {
            let result = retract_sim::run(seed, true);
            println!("seed {seed}: {}", result.as_ref().err().map_or("passed", String::as_str));
            result.is_ok()
        }
        Command::Scale { machines } => machines.into_iter().all(|machines| {
            let result = retract_sim::measure_scale(machines);
            println!("{machines} machines: {}", result.as_ref().map_or_else(String::clone, ToString::to_string));
            result.is_ok()
        }),
    };
    if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn play_seeds(seeds: std::ops::Range<u64>, threads: usize, max_failures: u64) -> Totals {
    let (next, totals) = (AtomicU64::new(seeds.start), Mutex::new(Totals::default()));
    let play = || {
        while let Some(seed) = Some(next.fetch_add(1, Ordering::Relaxed)).filter(|seed| seeds.contains(seed)) {
            let result = retract_sim::run(seed, false);
            let mut totals = totals.lock().expect("a seed's panic is caught");
            match result {
                Ok(passed) => {
                    totals.passed += 1;
                    passed
                        .counts
                        .into_iter()
                        .for_each(|(what, count)| *totals.counts.entry(what).or_default() += count);
                }
                Err(why) => {
                    totals.failed += 1;
                    println!("seed {seed}: {why}");
                }
            }
            if totals.failed >= max_failures {
                return;
            }
        }
    };
    std::thread::scope(|scope| (0..threads.max(1)).for_each(|_| _ = scope.spawn(play)));
    totals.into_inner().expect("a seed's panic is caught")
}
