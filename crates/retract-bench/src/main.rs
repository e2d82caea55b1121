//! The command line of the load generator and the recorder.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::Parser;
use retract_bench::{drill, load, overload, record};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// Puts a Retract cluster under load, and checks its answers.
#[derive(Parser)]
enum Command {
    /// Creates a firm's documents, and lists them in a file.
    Create(load::CreateOptions),
    /// Types into those documents, reverts agents' runs, times both, and checks the text on every replica.
    Load(load::Options),
    /// Times each step of those reverts on the engine alone, and prints a digest of all that it wrote and reported.
    Engine(load::EngineOptions),
    /// Adds up the results of several generators.
    Merge { results: Vec<PathBuf> },
    /// Starts servers that do only the unavoidable work of that load, and times them.
    #[cfg(target_os = "linux")]
    Floor(retract_bench::floor::Options),
    /// Has one agent edit many documents, and times taking all of it back at once.
    Sweep(load::SweepOptions),
    /// Polls the documents until all replicas of each hold one version, and says when that was.
    Agree(load::AgreeOptions),
    /// Offers more than the cluster can carry, and counts what is saved, refused and left unanswered.
    Overload(overload::Options),
    /// Edits, retries, reverts and undoes while you cause faults, and records every answer.
    Record(record::Options),
    /// Judges records, and files of faults in the same form, against the promises.
    Check { records: Vec<PathBuf> },
    /// Starts five machines, replaces every disk and then every machine under load, and looks for what was lost.
    Drill(drill::Options),
}

#[tokio::main]
async fn main() -> Result<ExitCode> {
    // The usual soft limit of 1,024 open files is fewer than a generator's connections.
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum.or(Some(10_240)), maximum }).ok();
    let right = match Command::parse() {
        Command::Create(options) => load::create(options).await.map(|()| true)?,
        Command::Load(options) => show(&load::run(options).await?),
        Command::Engine(options) => load::engine(&options)?,
        Command::Merge { results } => {
            let mut total = load::Results::default();
            for path in results {
                let text = std::fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
                total.add(serde_json::from_slice(&text)?);
            }
            show(&total)
        }
        #[cfg(target_os = "linux")]
        Command::Floor(options) => retract_bench::floor::run(options).map(|()| true)?,
        Command::Sweep(options) => load::sweep(options).await.map(|()| true)?,
        Command::Agree(options) => load::agree(options).await.map(|()| true)?,
        Command::Overload(options) => overload::run(options).await.map(|()| true)?,
        Command::Record(options) => record::run(options).await.map(|()| true)?,
        Command::Check { records } => {
            let verdict = retract_check::check(&record::read(&records)?);
            print!("{verdict}");
            verdict.passed()
        }
        Command::Drill(options) => {
            let tally = drill::run(options).await?;
            print!("{tally}");
            tally.passed()
        }
    };
    Ok(if right { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn show(results: &load::Results) -> bool {
    print!("{results}");
    results.text_is_right()
}
