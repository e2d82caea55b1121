use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::Parser;
use retract_traffic::paragraphs::Stories;
use retract_traffic::redrafted::Redrafting;
use retract_traffic::trace::Trace;
use retract_traffic::{Command, Product};

/// Plays generated and recorded editing on the text engine.
#[derive(Parser)]
enum Arguments {
    #[command(flatten)]
    Judge(Command),
    /// Judges reverts among whole paragraphs that are added, deleted and moved. Fails unless no story has a flaw.
    Paragraphs {
        #[command(flatten)]
        stories: Stories,
        /// Prints this many stories with each kind of flaw, the shortest first.
        #[arg(long, default_value_t = 0)]
        cases: usize,
    },
    /// Plays stories in a new document and after drafts that were taken back. Fails unless all read the same.
    Redrafted {
        #[command(flatten)]
        stories: Redrafting,
        /// Prints this many stories with each kind of difference, the shortest first.
        #[arg(long, default_value_t = 0)]
        cases: usize,
    },
    /// Replays recordings of typing (.json.gz), and checks their final text.
    Replay {
        #[arg(required = true)]
        recordings: Vec<PathBuf>,
    },
}

fn main() -> Result<ExitCode> {
    match Arguments::parse() {
        Arguments::Judge(command) => command.run(&Product::boxed),
        Arguments::Paragraphs { stories, cases } => {
            let engine = if stories.word { Product::with_file } else { Product::boxed };
            Ok(if stories.report(&engine, cases) { ExitCode::SUCCESS } else { ExitCode::FAILURE })
        }
        Arguments::Redrafted { stories, cases } => {
            Ok(if stories.report(cases)? { ExitCode::SUCCESS } else { ExitCode::FAILURE })
        }
        Arguments::Replay { recordings } => {
            for path in recordings {
                let edits = Trace::read(&path)?.replay().with_context(|| format!("replaying {}", path.display()))?;
                println!("{}: {edits} edits give the recorded text", path.display());
            }
            Ok(ExitCode::SUCCESS)
        }
    }
}
