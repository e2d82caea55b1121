use std::cmp::Reverse;
use std::path::PathBuf;
use std::process::ExitCode;
use std::thread;

use anyhow::{Context, Result};
use clap::{Args, Parser};
use retract_traffic::trace::Trace;
use retract_traffic::{Corpus, FaultKind, Tally, generate, shrink};

/// Plays generated and recorded editing on the text engine.
#[derive(Parser)]
enum Command {
    /// Counts what reverts get wrong when an agent and lawyers edit these contracts. Fails unless all counts are zero.
    Count(Count),
    /// Replays recordings of typing (.json.gz), and checks their final text.
    Replay {
        #[arg(required = true)]
        recordings: Vec<PathBuf>,
    },
}

#[derive(Args)]
struct Count {
    /// Contracts in Markdown or plain text.
    #[arg(required = true)]
    contracts: Vec<PathBuf>,
    #[arg(long, default_value_t = 10_000)]
    reverts: u64,
    /// The first story's seed. The others count up from it.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Prints this many failures of each kind, the worst first, shrunk to cases.
    #[arg(long, default_value_t = 0)]
    cases: usize,
    /// Prints cases of this kind only.
    #[arg(long)]
    kind: Option<FaultKind>,
}

fn main() -> Result<ExitCode> {
    match Command::parse() {
        Command::Count(options) => count(&options),
        Command::Replay { recordings } => {
            for path in recordings {
                let edits = Trace::read(&path)?.replay().with_context(|| format!("replaying {}", path.display()))?;
                println!("{}: {edits} edits give the recorded text", path.display());
            }
            Ok(ExitCode::SUCCESS)
        }
    }
}

fn count(options: &Count) -> Result<ExitCode> {
    let read =
        |path: &PathBuf| std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()));
    let contracts = options.contracts.iter().map(read).collect::<Result<Vec<_>>>()?;
    let corpus = &Corpus::new(&contracts).context("these files hold no paragraph of eight words or more")?;
    let threads = thread::available_parallelism()?.get().min(8);
    let tally = thread::scope(|scope| {
        let seeds = |first| (options.seed..options.seed.saturating_add(options.reverts)).skip(first).step_by(threads);
        let workers: Vec<_> = (0..threads).map(|first| scope.spawn(move || Tally::of(corpus, seeds(first)))).collect();
        workers.into_iter().map(|worker| worker.join().expect("no story panics")).fold(Tally::default(), Tally::merge)
    });
    for (&kind, seeds) in tally.faults.iter().filter(|(kind, _)| options.kind.is_none_or(|only| only == **kind)) {
        let mut worst: Vec<_> = seeds.iter().collect();
        worst.sort_by_key(|&(_, &words)| Reverse(words));
        for (&seed, words) in worst.into_iter().take(options.cases) {
            println!("{}", shrink(generate(corpus, seed).0, kind, &format!("seed {seed}, {words} words")));
        }
    }
    print!("{tally}");
    Ok(if tally.faults.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
